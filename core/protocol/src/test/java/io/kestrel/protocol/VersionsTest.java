package io.kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.platform.MalformedException;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Messages of one version as readers of another see them. */
class VersionsTest {
    record Line1(int id) {}

    record Page1(List<Line1> lines, boolean more) {}

    record Unit2(String symbol) {}

    record Line2(int id, @Since(2) Unit2 unit) {}

    record Page2(@Since(2) long timeMs, List<Line2> lines, boolean more) {}

    record Unit3(String symbol, @Since(3) int decimals) {}

    record Line3(int id, @Since(2) Unit3 unit) {}

    record Page3(
            @Since(2) long timeMs,
            List<Line3> lines,
            boolean more,
            @Since(3) List<Line3> gone) {}

    private static final Page1 FIRST = new Page1(List.of(new Line1(1), new Line1(300)), true);
    private static final Page2 SECOND =
            new Page2(7, List.of(new Line2(1, new Unit2("BTC")), new Line2(300, new Unit2("USD"))), true);
    private static final Page3 THIRD = new Page3(
            7,
            List.of(new Line3(1, new Unit3("BTC", 8)), new Line3(300, new Unit3("USD", 2))),
            true,
            List.of(new Line3(4, new Unit3("ETH", 9))));
    private static final Codec<Page3> NEWEST = Codec.of(Page3.class);

    @Test
    void anOlderReaderSeesTheFieldsThatItKnows() {
        DirectBuffer bytes = NEWEST.encode(THIRD);

        assertThat(NEWEST.decode(bytes)).isEqualTo(THIRD);
        assertThat(Codec.of(Page2.class).decode(bytes)).isEqualTo(SECOND);
        assertThat(Codec.of(Page1.class).decode(bytes)).isEqualTo(FIRST);
    }

    @Test
    void aNewerReaderSeesZerosForWhatIsMissing() {
        Unit3 none = new Unit3("", 0);

        assertThat(NEWEST.decode(Codec.of(Page1.class).encode(FIRST)))
                .isEqualTo(new Page3(0, List.of(new Line3(1, none), new Line3(300, none)), true, List.of()));
        assertThat(NEWEST.decode(Codec.of(Page2.class).encode(SECOND)).lines())
                .containsExactly(new Line3(1, new Unit3("BTC", 0)), new Line3(300, new Unit3("USD", 0)));
    }

    @Test
    void writingForAnOlderVersionGivesItsBytes() {
        assertThat(NEWEST.encode(THIRD, 1))
                .isEqualByComparingTo(Codec.of(Page1.class).encode(FIRST));
        assertThat(NEWEST.encode(THIRD, 2))
                .isEqualByComparingTo(Codec.of(Page2.class).encode(SECOND));
    }

    @Test
    void halfASectionIsMalformed() {
        DirectBuffer whole = NEWEST.encode(THIRD);

        assertThatThrownBy(() -> NEWEST.decode(new UnsafeBuffer(whole, 0, whole.capacity() - 1)))
                .isInstanceOf(MalformedException.class);
    }

    @Test
    void anAmendedResultStartsAsAReducedOne() {
        Result result = new Result();
        result.kind = Result.Kind.REDUCED;
        result.sequence = 9;
        result.instrument = 2;
        result.account = 3;
        result.request = 4;
        result.quantity = 5;
        Writer reduced = new Writer();
        result.write(reduced);
        result.kind = Result.Kind.AMENDED;
        result.timeMs = 1_800_000_000_000L;
        result.price = 100;
        result.open = 6;
        Writer amended = new Writer();
        result.write(amended);

        assertThat(reduced.length()).isEqualTo(6);
        assertThat((DirectBuffer) new UnsafeBuffer(amended.view(), 0, 6)).isEqualByComparingTo(reduced.view());
        assertThat(new Result().read(new Reader().wrap(amended.view())))
                .usingRecursiveComparison()
                .isEqualTo(result);
    }
}

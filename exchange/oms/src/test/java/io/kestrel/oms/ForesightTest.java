package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.Writer;
import io.kestrel.stream.LogCommand;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.Size;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Each test applies a batch that was foreseen under other circumstances. {@link OmsModelTest} does so at random. */
class ForesightTest {
    private final Exchange exchange = Exchange.underRules(1, 1, 1, 2);
    private final TestOms oms = exchange.groupOf(1);
    private final TradingDesk desk =
            new TradingDesk(oms, 1).deposit(0, 1_000_000).logIn(0);

    @Test
    void aBatchThatIsNeverCommittedLeavesNoTrace() {
        long digest = oms.machine.digest();
        foresee(Requests.buy(1, 1, 10, 7));
        assertThat(oms.machine.digest()).isEqualTo(digest);

        submit(Requests.buy(1, 1, 10, 8));

        assertThat(desk.balance(0).frozen()).isEqualTo(80);
    }

    @Test
    void anAccountMayBeOpenedMeanwhile() {
        Writer login = new Writer();
        Submission.login(login, 2, 1, 1, 1, 0);
        Request order = Requests.buy(2, 1, 10, 7);
        oms.machine.foresee(new LogCommand.Submit(login.view()));
        foresee(order);
        oms.submit(batch -> batch.bytes(login.view()));

        submit(order);

        assertThat(new TradingDesk(oms, 2).refusals()).containsExactly(Outcome.INSUFFICIENT_FUNDS);
    }

    @Test
    void theRulesMayChangeMeanwhile() {
        Request amend = desk.change(Action.AMEND, desk.buy(1, 10, 7), 20, 7);
        amend.number = 2;
        foresee(amend);
        exchange.startRules(2);

        submit(amend);

        assertThat(desk.balance(0).frozen()).isEqualTo(140);
    }

    @Test
    void anInstrumentMayBeListedMeanwhile() {
        exchange.startRules(OmsMachine.RULES_VERSION);
        exchange.groupOf(1).command(TestOms.NODE, new OmsCall.SetMemory(0, 0, 0, 1));
        desk.deposit(1, 1_000);
        Request order = Requests.buy(1, 1, 10, 7);
        order.instrument = 9;
        foresee(order);
        oms.apply(new OmsChange.ListInstruments(List.of(new Instrument(9, "CROSS", "1", "1", 1, 2, 1))));

        submit(order);

        assertThat(desk.balance(0).frozen()).isZero();
        assertThat(desk.balance(1).frozen()).isPositive();
    }

    @Test
    void aTableMayMoveMeanwhile() {
        Writer batch = new Writer();
        IntStream.rangeClosed(1, 1_000).forEach(number -> Submission.request(batch, 1, Requests.buy(1, number, 10, 7)));
        oms.machine.foresee(new LogCommand.Submit(batch.view()));

        oms.submit(same -> same.bytes(batch.view()));

        assertThat(desk.balance(0).frozen()).isEqualTo(70_000);
    }

    @Property(tries = 200, seed = "1", shrinking = ShrinkingMode.OFF)
    void anyBytesMayBeForeseen(@ForAll @Size(max = 300) byte[] bytes) {
        long digest = oms.machine.digest();
        DirectBuffer junk = new UnsafeBuffer(bytes);

        oms.machine.foresee(new LogCommand.Submit(junk));
        oms.machine.foresee(
                new LogCommand.Intake("results-1", new Excerpt(Position.START, Position.START, 0, 0, junk)));

        assertThat(oms.machine.digest()).isEqualTo(digest);
    }

    private void foresee(Request request) {
        Writer batch = new Writer();
        Submission.request(batch, 1, request);
        oms.machine.foresee(new LogCommand.Submit(batch.view()));
    }

    private void submit(Request request) {
        oms.submit(batch -> Submission.request(batch, 1, request));
    }
}

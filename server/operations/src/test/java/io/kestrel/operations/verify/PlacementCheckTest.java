package io.kestrel.operations.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.TradingState;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlacementCheckTest {
    private static final long HALF = Long.MAX_VALUE / 2;
    private static final OmsReply.Venue ODD = group(1, HALF, new AccountRange(1, 9, 2));
    private static final OmsReply.Venue EVEN = group(2, HALF, new AccountRange(2, 10, 2));

    @Test
    void passesGroupsThatShareNothing() {
        assertThat(PlacementCheck.check(List.of(ODD, EVEN), List.of(on(1), on(1))))
                .contains("10 accounts and 1 instruments");
    }

    @Test
    void findsAnAccountInTwoGroups() {
        assertThatThrownBy(() ->
                        PlacementCheck.check(List.of(ODD, group(2, HALF, new AccountRange(6, 8, 1))), List.of()))
                .hasMessageContaining("account 7");
    }

    @Test
    void findsCapsThatCouldOverflow() {
        assertThatThrownBy(() ->
                        PlacementCheck.check(List.of(ODD, group(2, HALF + 2, new AccountRange(2, 2, 1))), List.of()))
                .hasMessageContaining("supply caps");
    }

    @Test
    void findsAnInstrumentOnTwoMatchingGroups() {
        assertThatThrownBy(() -> PlacementCheck.check(List.of(ODD, EVEN), List.of(on(1), on(2))))
                .hasMessageContaining("matchingGroup=2");
    }

    private static List<Instrument> on(int matchingGroup) {
        return List.of(new Instrument(1, "I1", "1", "1", matchingGroup));
    }

    private static OmsReply.Venue group(int number, long cap, AccountRange accounts) {
        return new OmsReply.Venue(
                number,
                1,
                cap,
                TradingState.HALTED,
                List.of(accounts),
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                1,
                List.of(),
                false,
                0,
                0,
                List.of(),
                0);
    }
}

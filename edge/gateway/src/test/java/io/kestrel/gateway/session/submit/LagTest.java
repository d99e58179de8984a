package io.kestrel.gateway.session.submit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.NodeMessage;
import io.kestrel.testkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which traders a gateway's loop sheds while its queue stands. */
class LagTest {
    private static final long MILLI_NS = 1_000_000;
    private static final int BACKLOG_BYTES = 1_000;

    private long nowNs;
    private final Overload overload = new Overload(nowNs);

    @Test
    void aTraderThatStaysFarBehindIsShed() {
        Lag heavy = behind();

        overloadFor(6_000, 10, heavy);

        assertThat(heavy.isOverdue(BACKLOG_BYTES, nowNs)).isTrue();
    }

    @Test
    void oneThatLogsOnDuringAStallHasANewcomersTime() {
        overloadFor(3_000, 10, behind());
        nowNs += 100 * MILLI_NS;
        Lag newcomer = behind();

        overloadFor(200, 200, newcomer);

        KnownBug.expectFailure(
                "review D1",
                "[shed]",
                () -> assertThat(newcomer.isOverdue(BACKLOG_BYTES, nowNs))
                        .as("shed")
                        .isFalse());
    }

    @Test
    void stallsExcuseAHeavyTraderForAMinuteAtMost() {
        Lag heavy = behind();

        overloadFor(180_000, 300, heavy);

        KnownBug.expectFailure(
                "review D2",
                "[shed]",
                () -> assertThat(heavy.isOverdue(BACKLOG_BYTES, nowNs))
                        .as("shed")
                        .isTrue());
    }

    @Test
    void oneThatHasCaughtUpToItsLastTurnIsNotShed() {
        Lag light = behind();

        overloadFor(6_000, 10, light);

        KnownBug.expectFailure(
                "review D3",
                "[shed]",
                () -> assertThat(light.isOverdue(0, nowNs)).as("shed").isFalse());
    }

    private Lag behind() {
        var lag = new Lag(overload, nowNs);
        lag.onBacklog(nowNs);
        return lag;
    }

    /** The window stays full, and the trader has a turn at each confirmation. */
    private void overloadFor(long ms, long confirmedEveryMs, Lag trader) {
        for (long leftMs = ms; leftMs > 0; leftMs -= confirmedEveryMs) {
            nowNs += confirmedEveryMs * MILLI_NS;
            overload.onConfirmed(new NodeMessage.Submitted(0, 0, 0, List.of(), 0, 0, true), nowNs);
            overload.poll(nowNs, true, new Unconfirmed());
            trader.onTurn();
        }
    }
}

package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Result;
import io.kestrel.simulator.exchange.Exchange;
import io.kestrel.simulator.exchange.ExchangeSize;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** The audit of a matching leader that loses time between taking a block and reading its clock. */
class SlowTurnTest {
    static final int DEADLINE_MS = 30;

    private final World world = new World(1);
    private final Exchange exchange = new Exchange(world, ExchangeSize.of(3));

    @Test
    void anOrderWhoseDeadlinePassesMeanwhileIsRightlyCancelled() {
        tradeThroughAStallOf(DEADLINE_MS + 5);

        assertThat(cancelledAsLate()).isOne();
    }

    @Test
    void oneWithTimeLeftIsNot() {
        tradeThroughAStallOf(DEADLINE_MS - 10);

        assertThat(cancelledAsLate()).isZero();
    }

    void tradeThroughAStallOf(long stallMs) {
        exchange.traders().setDeadlines(account -> DEADLINE_MS);
        exchange.open();
        // Too little for order management to be told, so only the sender's time can make the order late.
        exchange.group("matching-1").hosts().forEach(host -> host.jumpWallClock(-80));
        world.runFor(2 * World.SECONDS);
        SimHost leader = exchange.awaitLeader(exchange.group("matching-1")).host();
        world.trace().onReceive((link, frame) -> {
            if (link.local().equals(leader) && hasMessages(frame)) {
                leader.spend(stallMs * World.MILLIS);
            }
        });
        // An account's first request is a new order.
        exchange.trade(1);
        exchange.drainAndAudit();
    }

    private static boolean hasMessages(DirectBuffer frame) {
        return Codec.isOfKind(frame, NodeMessage.Append.class)
                && NodeMessage.CODEC.decode(frame) instanceof NodeMessage.Append append
                && append.block().count() > 0;
    }

    private long cancelledAsLate() {
        return exchange.wiretap().stream("results-1").decode(in -> new Result().read(in)).stream()
                .filter(result -> result.reason == CancelReason.DEADLINE)
                .count();
    }
}

package io.kestrel.node.oms;

import io.kestrel.protocol.Submission;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.agrona.DirectBuffer;

/**
 * Whose batch goes into the log next, while gateways' loops wait for room. They get equal amounts served. What a loop sheds hardly counts,
 * or the one with the heaviest traders would fall behind with their cancels while the others were served. See journal/shedding.md.
 */
final class GatewayTurns<G> {
    private static final int SHED_PARTS = 64;

    /** {@code dueBytes} is on a clock that counts what one loop has been served, if it has always been waiting. */
    private record Turn<G>(G gateway, long dueBytes, long serial) {}

    private final PriorityQueue<Turn<G>> turns = new PriorityQueue<>(
            Comparator.<Turn<G>>comparingLong(Turn::dueBytes).thenComparingLong(Turn::serial));
    private long nowBytes;
    private long serial;

    boolean isEmpty() {
        return turns.isEmpty();
    }

    /** For one that is not in line, with the batch that it will pass. */
    void add(G gateway, DirectBuffer batch) {
        int shedBytes = Submission.shedBytesIn(batch);
        turns.add(new Turn<>(gateway, nowBytes + batch.capacity() - shedBytes + shedBytes / SHED_PARTS, serial++));
    }

    G next() {
        Turn<G> turn = turns.remove();
        nowBytes = turn.dueBytes;
        return turn.gateway;
    }

    void remove(G gateway) {
        turns.removeIf(turn -> turn.gateway.equals(gateway));
    }

    void clear() {
        turns.clear();
    }
}

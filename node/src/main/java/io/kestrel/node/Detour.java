package io.kestrel.node;

import io.kestrel.client.NodeConnection;
import io.kestrel.platform.Key;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Hands leadership to a member that can reach a receiver which this leader cannot. Both groups then have a majority, so
 * neither would hold an election. A receiver that no member reaches causes none here either.
 */
final class Detour {
    /** The streams whose other end has no leader that a member can see. */
    record Blind(List<String> streams) {
        static final Codec<Blind> CODEC = Codec.of(Blind.class);
    }

    private static final long LOOK_NS = 250_000_000;

    /** Far longer than the other group takes to elect a leader and announce it. */
    private static final long FIRST_PATIENCE_NS = 1_000_000_000;

    private static final long LAST_PATIENCE_NS = 64 * FIRST_PATIENCE_NS;
    private static final Duration ANSWER = Duration.ofSeconds(1);

    private final Parts parts;
    private final Routes routes;
    private final Key key;
    private final List<NodeConnection> asked = new ArrayList<>();
    private long nextLookNs;
    private long blindSinceNs;
    private long handedOverNs;
    private long patienceNs = FIRST_PATIENCE_NS;

    Detour(Parts parts, Routes routes, Key key) {
        this.parts = parts;
        this.routes = routes;
        this.key = key;
        this.nextLookNs = parts.platform().nanoTime();
        this.blindSinceNs = nextLookNs;
        this.handedOverNs = nextLookNs;
    }

    Blind blind() {
        return new Blind(routes.outOfSight());
    }

    void poll(long nowNs) {
        if (nowNs - nextLookNs < 0) {
            return;
        }
        nextLookNs = nowNs + LOOK_NS;

        if (nowNs - handedOverNs > 2 * LAST_PATIENCE_NS) {
            patienceNs = FIRST_PATIENCE_NS;
        }
        if (!parts.replica().isLeading() || routes.outOfSight().isEmpty()) {
            blindSinceNs = nowNs;
            hangUp();
        } else if (nowNs - blindSinceNs >= patienceNs) {
            blindSinceNs = nowNs;
            hangUp();
            parts.replica().members().stream()
                    .filter(member -> !member.name().equals(parts.replica().name()))
                    .forEach(this::ask);
        }
    }

    private void ask(Member member) {
        NodeConnection connection = new NodeConnection(parts.platform(), member, key);
        asked.add(connection);
        // A member that has not answered by the next round is no candidate.
        var unused = connection
                .control(NodeMessage.GetBlindSpots::new, ANSWER)
                .thenAccept(body -> consider(member, Blind.CODEC.decode(body).streams()));
    }

    /** Only a member that is strictly better off will do, so that leadership cannot go round in a circle. */
    private void consider(Member member, List<String> theirs) {
        List<String> own = routes.outOfSight();
        if (own.size() > theirs.size()
                && own.containsAll(theirs)
                && parts.replica()
                        .control(new NodeMessage.TransferLeadership(0, member.name()))
                        .isEmpty()) {
            parts.platform()
                    .log("handing over to " + member.name() + ", because this node cannot reach the other end of "
                            + own);
            // A link that comes and goes must not cause an election each time.
            handedOverNs = parts.platform().nanoTime();
            patienceNs = Math.min(2 * patienceNs, LAST_PATIENCE_NS);
        }
    }

    private void hangUp() {
        asked.forEach(NodeConnection::close);
        asked.clear();
    }
}

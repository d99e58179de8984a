package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.ClusterConfig;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.Lineage;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.routing.GroupLink;
import io.kestrel.simulator.world.World;
import io.kestrel.stream.Positions;
import io.kestrel.stream.intake.Origin;
import java.io.IOException;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** With no bus, order management takes results only from a leader whose receipts it would take. Matching is a stand-in. */
class ResultsOriginTest {
    private static final long TERM = 5;
    private static final Lineage FORMER = Lineage.NONE.withReign(new Lineage.Mark(1, 1));
    private static final Lineage CURRENT = FORMER.withChange(new Lineage.Mark(1, 2));

    private final Site site = new Site("oms-1");
    private final ClusterConfig file = site.file(List.of("a1"), "matching-1", "bus-1");
    private final Site.Machine oms = site.new Machine("a1", file).format().start();
    private int subscriptions;

    @Test
    void theFencedLeaderIsRead() {
        assertThat(isRead(origin(1, TERM, CURRENT))).isTrue();
    }

    @Test
    void soIsItsSuccessor() {
        assertThat(isRead(origin(1, TERM + 1, CURRENT))).isTrue();
    }

    @Test
    void anEarlierLeaderIsNot() {
        assertThat(isRead(origin(1, TERM - 1, CURRENT))).isFalse();
    }

    @Test
    void norIsOneOfAnotherGeneration() {
        assertThat(isRead(origin(2, TERM, CURRENT))).isFalse();
    }

    @Test
    void norOneThatFormerMembersHaveElected() {
        assertThat(isRead(origin(1, TERM + 1, FORMER))).isFalse();
    }

    @Test
    void norOneOfAReleaseThatShowsNoOrigin() {
        assertThat(isRead(null)).isFalse();
        assertThat(subscriptions).isOne();
    }

    private Origin origin(long generation, long term, Lineage lineage) {
        return new Origin(new Epoch(file.id(), generation, term), lineage);
    }

    private boolean isRead(@Nullable Origin origin) {
        site.await(
                "rules with lineages start", () -> oms.node().machine().rules().started() >= Lineage.SINCE_RULES);
        site.run("matching-1", (platform, disk, pad) -> new Matching(platform, origin));
        site.world.runFor(3 * World.SECONDS);
        assertThat(subscriptions).isPositive();
        return Positions.of(oms.status()).received("results-1").id() > 0;
    }

    /** Fences the receipts as the rightful leader, and then offers one result, which is another group's. */
    private final class Matching implements Link.Listener, GroupLink.Listener {
        private final @Nullable Origin origin;
        private final GroupLink receipts;
        private long endId;

        Matching(Platform platform, @Nullable Origin origin) throws IOException {
            this.origin = origin;
            Key key = new Key(new Identity(Scope.NODE, "matching-1-a", 0), "");
            receipts = new GroupLink(platform, file.members("oms-1"), key, this);
            platform.network().listen(file.node("matching-1-a").listening(), Link.MAX_FRAME_BYTES, this);
            platform.add(nowNs -> {
                receipts.poll(nowNs);
                return false;
            });
        }

        @Override
        public void onLeaderChange() {
            receipts.send(new NodeMessage.Fence("receipts-1-1", 1, new Epoch(file.id(), 1, TERM), CURRENT));
        }

        @Override
        public void onMessage(NodeMessage message) {
            endId = message instanceof NodeMessage.Tail ? 1 : endId;
        }

        @Override
        public void onOpen(Link link) {}

        @Override
        public void onFrame(Link link, DirectBuffer frame) {
            NodeMessage message = NodeMessage.CODEC.decode(frame);
            if (message instanceof NodeMessage.Watch) {
                receipts.send(link, new NodeMessage.Leadership(TERM, true, file.members("matching-1")));
            } else if (message instanceof NodeMessage.GetEnd) {
                receipts.send(link, new NodeMessage.End(endId));
            } else if (message instanceof NodeMessage.SubscribeFor request) {
                subscriptions++;
                if (origin != null) {
                    receipts.send(link, new NodeMessage.Reply(request.subscription(), Origin.CODEC.encode(origin)));
                }
                var excerpt = new Excerpt(Position.START, new Position(1, 7), 0, 0, new UnsafeBuffer(new byte[0]));
                receipts.send(link, new NodeMessage.Picked(request.subscription(), excerpt));
            }
        }

        @Override
        public void onClose(Link link, String cause) {}
    }
}

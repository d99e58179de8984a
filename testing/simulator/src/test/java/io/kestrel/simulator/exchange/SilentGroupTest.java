package io.kestrel.simulator.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TraderOptions;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A maker with cancel-on-disconnect has three quotes in the book. Any result is the cancel of one. */
class SilentGroupTest {
    private final TradingFloor floor = new TradingFloor();
    private final World world = floor.world;

    SilentGroupTest() {
        TradingFloor.Seat maker = floor.logOn(
                TradingFloor.FIRST_ACCOUNT, TraderOptions.DEFAULT.withCancelOnDisconnect(), TradingFloor.WATCHED);
        maker.order(3, true, TimeInForce.GTC);
        floor.await("the quotes rest", () -> maker.answers.size() == 3);
    }

    @Test
    void theQuotesGoFifteenSecondsAfterTheirGroupWhateverMatchingsClocksAndLeadersDo() {
        hosts("oms-1").forEach(SimHost::pause);
        world.runFor(3 * World.SECONDS);
        hosts("matching-1").forEach(host -> host.jumpWallClock(3_600_000));
        world.runFor(3 * World.SECONDS);
        floor.exchange.awaitLeader(floor.exchange.group("matching-1")).host().crash();
        hosts("matching-1").forEach(host -> host.jumpWallClock(-3_600_000));

        world.runFor(8_800 * World.MILLIS);
        assertThat(results()).isZero();
        world.runFor(2 * World.SECONDS);
        assertThat(results()).isEqualTo(3);
    }

    @Test
    void theQuotesGoIfTheirGroupStillCallsButCannotCommit() {
        SimHost leader =
                floor.exchange.awaitLeader(floor.exchange.group("oms-1")).host();
        hosts("oms-1").stream()
                .filter(host -> !host.equals(leader))
                .forEach(host -> host.disk().setStuck(true));

        world.runFor(15 * World.SECONDS);
        assertThat(results()).isZero();
        world.runFor(4 * World.SECONDS);
        assertThat(results()).isEqualTo(3);
    }

    @Test
    void neitherIdlenessNorShortOutagesNorMatchingsOwnPullAny() {
        world.runFor(17 * World.SECONDS);
        for (int outage = 0; outage < 12; outage++) {
            freeze("oms-1", 2);
        }
        freeze("matching-1", 20);
        assertThat(results()).isZero();
        assertThat(floor.orders(TradingFloor.FIRST_ACCOUNT)).hasSize(3);
    }

    @Test
    void theyAlsoGoAfterAHandoverFailedWithALookInTheLog() {
        SimReplica leader = floor.exchange.awaitLeader(floor.exchange.group("matching-1"));
        List<SimReplica> followers = floor.exchange.group("matching-1").others(leader);
        NodeStatus before = leader.status().orElseThrow();
        hosts("oms-1").forEach(SimHost::pause);
        world.runFor(3 * World.SECONDS);
        // Looks are 500 ms apart and commit in less than the 10 ms between an await's checks, which could miss them
        // all.
        assertThat(world.runUntil(() -> hasUncommitted(leader), World.SECONDS))
                .as("a look is logged")
                .isTrue();

        // The disks hold the look up until the leader has yielded, and its heir never stands.
        followers.forEach(follower -> follower.host().disk().setStuck(true));
        world.runFor(World.SECONDS);
        var unused = floor.exchange
                .operator()
                .control(
                        leader,
                        call -> new NodeMessage.TransferLeadership(
                                call, followers.get(0).name()));
        floor.await("it yields", () -> !leader.hasRole("leader"));
        followers.get(0).host().crash();
        followers.get(1).host().disk().setStuck(false);
        world.runFor(16 * World.SECONDS);

        assertThat(leader.status().orElseThrow().term()).isEqualTo(before.term());
        assertThat(results()).isEqualTo(3);
    }

    private static boolean hasUncommitted(SimReplica replica) {
        NodeStatus status = replica.status().orElseThrow();
        return status.lastIndex() > status.commitIndex();
    }

    private void freeze(String group, int seconds) {
        hosts(group).forEach(SimHost::pause);
        world.runFor(seconds * World.SECONDS);
        hosts(group).forEach(SimHost::resume);
        world.runFor(2 * World.SECONDS);
    }

    private long results() {
        return floor.exchange.wiretap().stream("results-1").lastId();
    }

    private List<SimHost> hosts(String group) {
        return floor.exchange.group(group).replicas().stream()
                .map(SimReplica::host)
                .toList();
    }
}

package io.kestrel.lab.drill;

import io.kestrel.lab.bench.Trial;
import io.kestrel.lab.check.Stage;
import io.kestrel.lab.check.Waits;
import io.kestrel.lab.tape.Workload;
import io.kestrel.operations.Maintenance;
import io.kestrel.operations.Venue;
import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.OmsChange;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Times a snapshot, restarts and a rebuild in a venue with many funded accounts and resting orders. */
final class LargeState implements Drill {
    private static final int RATE = 100_000;
    private static final int MOVEMENTS_AT_ONCE = 10_000;
    private static final int REST_SECONDS = 5;

    private final String group;
    private Duration rest = Duration.ZERO;
    private int firstIdleAccount;
    private int idleAccounts;
    private int restingOrders;
    private int placingSeconds;
    private long quietUs;
    private long snapshotStartUs;
    private long snapshotEndUs;

    LargeState(String group) {
        this.group = group;
    }

    @Override
    public void plan(DrillPlan plan) {
        plan.rate = plan.settings.rateOr(RATE);
        plan.mix = Workload.Mix.STEADY;
        firstIdleAccount = plan.accounts() + 3;
        idleAccounts = plan.settings.scaled(1_000_000);
        restingOrders = plan.settings.scaled(2_000_000);
        placingSeconds = 1 + restingOrders / (3 * plan.rate);
        rest = Duration.ofSeconds(Math.min(REST_SECONDS, plan.settings.scaled(REST_SECONDS)));
        plan.resting = restingOrders;
        plan.restingSeconds = placingSeconds;
        plan.seconds = placingSeconds + 80 + plan.settings.scaled(10);
    }

    @Override
    public void stock(Rig rig) throws IOException {
        rig.cluster.up();
        Venue venue = rig.cluster.venue();
        int end = firstIdleAccount + idleAccounts;
        venue.changeEverywhere(new OmsChange.SetCapacity(Capacity.ACCOUNTS, end + 10_000L, true));
        venue.changeEverywhere(new OmsChange.SetCapacity(Capacity.HOLDINGS, end + 4_000_000L, true));
        venue.changeEverywhere(new OmsChange.SetCapacity(Capacity.OPEN_ORDERS, restingOrders + 4_000_000L, true));
        venue.addAccounts(firstIdleAccount, end - 1, 1);
        for (int first = firstIdleAccount; first < end; first += MOVEMENTS_AT_ONCE) {
            venue.transfer(new OmsChange.Transfer(
                    "idle-" + first,
                    IntStream.range(first, Math.min(end, first + MOVEMENTS_AT_ONCE))
                            .mapToObj(account -> new OmsChange.Movement(account, 0, 1_000_000L + account))
                            .toList()));
        }
    }

    @Override
    public void play(Rig rig) throws IOException {
        rig.scene().sleepUntil(Duration.ofSeconds(placingSeconds));
        settle(rig);
        rig.evidence.add("%,d idle accounts are funded, and %,d more orders rest", idleAccounts, restingOrders);
        takeSnapshot(rig);
        restartFollower(rig);
        killLeaderBesideARestart(rig);
        rebuildAcrossAHandover(rig);
        restartEverything(rig);
    }

    private void takeSnapshot(Rig rig) throws IOException {
        quietUs = rig.scene().tapeUs();
        rig.idle(rest);
        String leader = rig.look.leader(group);
        long terms = rig.look.terms();
        snapshotStartUs = rig.scene().tapeUs();
        new Maintenance(rig.cluster, progress -> {}).snapshot(leader);
        snapshotEndUs = rig.scene().tapeUs();
        rig.idle(rest);
        rig.evidence.requireIfTimed(rig.look.terms() == terms, "the leader's snapshot caused no election");
    }

    private void restartFollower(Rig rig) throws IOException {
        String follower = followerOf(rig, 0);
        rig.kill(List.of(follower));
        long startUs = rig.scene().tapeUs();
        rig.start(follower);
        rig.look.awaitCaughtUp(follower);
        report(rig, "a restarted follower had caught up", startUs);
        settle(rig);
    }

    private void killLeaderBesideARestart(Rig rig) throws IOException {
        String follower = followerOf(rig, 1);
        String leader = rig.look.leader(group);
        rig.kill(List.of(follower));
        rig.start(follower);
        rig.idle(Duration.ofSeconds(1));
        long startUs = rig.scene().tapeUs();
        rig.kill(List.of(leader));
        rig.look.successor(group, leader);
        rig.look.awaitTrading();
        report(rig, "with the leader killed 1 s into a follower's restart, trading went on", startUs);
        rig.start(leader);
        settle(rig);
    }

    private void rebuildAcrossAHandover(Rig rig) throws IOException {
        String wiped = followerOf(rig, 0);
        String heir = followerOf(rig, 1);
        rig.kill(List.of(wiped));
        rig.data(wiped).empty();
        Lookout.LogTail log = rig.look.log(wiped);
        long startUs = rig.scene().tapeUs();
        rig.start(wiped);
        log.await("following");
        rig.handOver(heir);
        rig.look.awaitCaughtUp(wiped);
        report(rig, "across a change of leader, a wiped follower was rebuilt", startUs);
        settle(rig);
    }

    private static void restartEverything(Rig rig) throws IOException {
        rig.kill(rig.everyNode());
        long startUs = rig.scene().tapeUs();
        rig.start(rig.everyNode());
        for (String each : rig.cluster.config().replicatedGroups()) {
            rig.look.leader(each);
        }
        rig.look.awaitTrading();
        report(rig, "with every process killed and started, trading went on", startUs);
        rig.look.awaitHealthy(rig.everyNode());
    }

    @Override
    public void judge(Rig rig, Trial.Findings findings) {
        rig.evidence.add(
                "an answer's p99 was %,d us before the leader's snapshot, and %,d us in its %,d ms",
                Waits.of(findings.record(), Stage.ANSWER, quietUs, snapshotStartUs)
                        .p99Us(),
                Waits.of(findings.record(), Stage.ANSWER, snapshotStartUs, snapshotEndUs)
                        .p99Us(),
                (snapshotEndUs - snapshotStartUs) / 1_000);
    }

    private String followerOf(Rig rig, int place) throws IOException {
        return rig.look.peersOf(rig.look.leader(group)).get(place);
    }

    private void settle(Rig rig) throws IOException {
        for (String member : rig.look.members(group)) {
            rig.look.awaitCaughtUp(member);
        }
        rig.idle(rest);
    }

    private static void report(Rig rig, String what, long startUs) {
        rig.evidence.add("%s after %,d ms", what, (rig.scene().tapeUs() - startUs) / 1_000);
    }
}

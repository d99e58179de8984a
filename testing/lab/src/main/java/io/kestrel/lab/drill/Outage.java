package io.kestrel.lab.drill;

import io.kestrel.lab.bench.Trial;
import io.kestrel.lab.check.Stage;
import io.kestrel.lab.check.Waits;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** A stream's receiver is away while trading goes on, and the backlog is refilled from disk when it returns. */
final class Outage implements Drill {
    /** What else goes wrong. */
    enum Twist {
        NONE,
        KILL_IN_REFILL,
        DAMAGED_SEGMENTS
    }

    static final int EXCHANGE_RATE = 300_000;
    private static final int MESSAGE_BYTES = 12;

    /** New orders wait at the gateways once about 100,000 wait for matching. */
    private static final int MOST_ORDERS = 90_000;

    /** Enough for each follower to lose several of the smallest segments. */
    private static final int LEAST_PER_FOLLOWER = 3_000;

    private final Flow flow;
    private final Twist twist;
    private int seconds;
    private long backlog;
    private long awayUs;
    private long backUs;

    Outage(String stream, Twist twist) {
        this.flow = Flow.of(stream);
        this.twist = twist;
    }

    @Override
    public void plan(DrillPlan plan) {
        flow.plan(plan);
        plan.rate = plan.settings.rateOr(isToBus() ? EXCHANGE_RATE : DrillPlan.USUAL_RATE);
        plan.relayed = twist == Twist.KILL_IN_REFILL;
        seconds = plan.settings.scaled(30);
        plan.seconds = seconds + 15;
        backlog = Math.max(
                (long) (plan.rate * flow.perRequest() * seconds),
                (long) LEAST_PER_FOLLOWER * (plan.settings.replicas() - 1));
        backlog = isToBus() ? backlog : Math.min(backlog, MOST_ORDERS);
        plan.spill(backlog * MESSAGE_BYTES);
    }

    @Override
    public void play(Rig rig) throws IOException {
        Lookout look = rig.look;
        List<String> receivers = look.members(flow.receiver());
        look.awaitTrading();
        long residentMib = Footprint.residentMib(rig, look.leader(flow.producer()));
        rig.kill(receivers);
        awayUs = rig.scene().tapeUs();
        long firstId = look.stream(flow.stream()).publishedId();
        look.await(
                backlog + " messages to queue", () -> look.stream(flow.stream()).lastId() >= firstId + backlog);
        backUs = rig.scene().tapeUs();
        long lastId = look.stream(flow.stream()).lastId();
        rig.evidence.add(
                "%,d messages of %s queued in %.1f s; the leader's memory went from %,d to %,d MiB",
                lastId - firstId,
                flow.stream(),
                (backUs - awayUs) / 1e6,
                residentMib,
                Footprint.residentMib(rig, look.leader(flow.producer())));
        switch (twist) {
            case NONE -> refill(rig, lastId);
            case KILL_IN_REFILL -> killInRefill(rig, firstId, lastId);
            case DAMAGED_SEGMENTS -> refillFromPeers(rig, firstId, lastId);
        }
        look.awaitHealthy(receivers);
        look.awaitTrading();
        Footprint.requireBounded(rig, look.members(flow.producer()), Footprint.openOrders(rig));
    }

    @Override
    public void judge(Rig rig, Trial.Findings findings) {
        if (isToBus()) {
            Waits waits = Waits.of(findings.record(), Stage.ANSWER, awayUs, backUs);
            long[] answered = {0};
            findings.record()
                    .forEach(
                            Stage.ANSWER,
                            (stream, dueUs, seenUs) -> answered[0] += seenUs >= awayUs && seenUs < backUs ? 1 : 0);
            rig.evidence.add(
                    "during the outage %,d requests a second fell due, and %,d were accepted",
                    waits.count() * 1_000_000 / (backUs - awayUs), answered[0] * 1_000_000 / (backUs - awayUs));
            rig.evidence.within("their answers' p99", waits.p99Us(), Duration.ofSeconds(1));
        }
    }

    private boolean isToBus() {
        return Streams.kind(flow.receiver()).equals("bus");
    }

    private void refill(Rig rig, long lastId) throws IOException {
        long startUs = rig.scene().tapeUs();
        rig.scene().note("start " + flow.receiver());
        rig.start(rig.look.members(flow.receiver()));
        rig.look.leader(flow.receiver());
        rig.evidence.add(
                "%s had a leader %,d ms after it was started",
                flow.receiver(), (rig.scene().tapeUs() - startUs) / 1_000);
        awaitRefill(rig, lastId, "the refill, from its return", Duration.ofSeconds(3));
    }

    private void killInRefill(Rig rig, long firstId, long lastId) throws IOException {
        List<String> receivers = rig.look.members(flow.receiver());
        Drip drip = new Drip(rig, List.of(rig.look.leader(flow.producer())), receivers, flow);
        drip.hold();
        rig.bringBack(receivers);
        long reachedId = drip.until(firstId + (lastId - firstId) / 3, backlog * MESSAGE_BYTES / 20);
        String old = rig.killLeader(flow.producer());
        rig.evidence.require(
                reachedId < lastId,
                "%s died with the refill at %,d, between %,d and %,d",
                old,
                reachedId,
                firstId,
                lastId);
        rig.look.successor(flow.producer(), old);
        // What the dead leader had sent arrives in the middle of its successor's refill.
        rig.relay().heal();
        awaitRefill(rig, lastId, "the rest of the refill, from the election", Duration.ofSeconds(5));
        rig.bringBack(List.of(old));
    }

    /** Each follower loses another part of the backlog, so whichever is elected needs a peer. */
    private void refillFromPeers(Rig rig, long firstId, long lastId) throws IOException {
        List<String> followers = rig.look.peersOf(rig.look.leader(flow.producer()));
        String old = rig.killLeader(flow.producer());
        String heir = rig.look.successor(flow.producer(), old);
        long partIds = (lastId - firstId) / 2 / followers.size();
        for (int i = 0; i < followers.size(); i++) {
            damage(rig, followers.get(i), firstId + i * partIds, firstId + (i + 1) * partIds);
        }
        refill(rig, lastId);
        long peerReads = rig.look.output(heir, flow.stream()).peerReads();
        rig.evidence.require(peerReads > 0, "%s fetched %,d blocks from its peers", heir, peerReads);
        rig.bringBack(List.of(old));
    }

    private void damage(Rig rig, String node, long afterId, long lastId) throws IOException {
        List<DataFolder.Segment> segments = rig.data(node).segments(flow.stream()).stream()
                .filter(segment -> segment.afterId() >= afterId && segment.lastId() <= lastId)
                .toList();
        for (int i = 0; i < segments.size(); i++) {
            Path file = segments.get(i).file();
            if (i % 2 == 0) {
                DataFolder.flip(file, Files.size(file) / 2, 1);
            } else {
                Files.delete(file);
            }
        }
        rig.evidence.require(segments.size() > 1, "%d segments of %s are damaged or deleted", segments.size(), node);
    }

    private void awaitRefill(Rig rig, long lastId, String what, Duration limit) throws IOException {
        long startUs = rig.scene().tapeUs();
        rig.look.await("the refill", () -> rig.look.receivedId(flow) >= lastId);
        rig.evidence.within(what, rig.scene().tapeUs() - startUs, limit);
        String leader = rig.look.leader(flow.producer());
        long diskReads = rig.look.output(leader, flow.stream()).diskReads();
        rig.evidence.require(diskReads > 0, "%s read %,d segments from disk", leader, diskReads);
    }
}

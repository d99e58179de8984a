package io.kestrel.lab.drill;

import io.kestrel.lab.tape.Workload;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The link to matching carries a tenth of the load. Requests must wait with their senders, and not in the cluster. */
final class Choke implements Drill {
    private static final int ORDER_BYTES = 10;
    private static final int STEPS_PER_SECOND = 20;

    /** What order management lets wait for matching, and what its gateways' windows and its log may add at once. */
    private static final long MOST_WAITING = 400_000;

    private int rate;
    private int seconds;

    @Override
    public void plan(DrillPlan plan) {
        plan.relayed = true;
        plan.mix = Workload.Mix.STEADY;
        plan.rate = plan.settings.rateOr(100_000);
        rate = plan.rate;
        seconds = Math.max(plan.settings.scaled(30), (int) (2 * MOST_WAITING / rate));
        plan.seconds = seconds + 10;
    }

    @Override
    public void play(Rig rig) throws IOException {
        Lookout look = rig.look;
        Flow flow = Flow.of(Streams.orders(1, 1));
        long termsBefore = look.terms();
        long firstId = look.receivedId(flow);
        long mostWaiting = 0;
        rig.scene().mark("choke the link to " + flow.receiver());
        List<String> leader = List.of(look.leader(flow.receiver()));
        for (long endUs = rig.scene().tapeUs() + seconds * 1_000_000L;
                rig.scene().tapeUs() < endUs; ) {
            rig.relay().allow(look.members(flow.producer()), leader, (long) rate * ORDER_BYTES / 10 / STEPS_PER_SECOND);
            rig.idle(Duration.ofSeconds(1).dividedBy(STEPS_PER_SECOND));
            mostWaiting = Math.max(
                    mostWaiting, rig.cluster.venue().groups().get(0).venue().awaitingReceipt());
        }
        long servedRate = (look.receivedId(flow) - firstId) / seconds;
        rig.evidence.require(
                servedRate > 0 && servedRate <= rate / 10,
                "%,d of %,d requests a second were served",
                servedRate,
                rate);
        rig.evidence.require(
                mostWaiting <= MOST_WAITING,
                "at most %,d orders waited in the cluster, of %,d unserved",
                mostWaiting,
                (rate - servedRate) * seconds);
        rig.scene().note("heal");
        rig.relay().heal();
        look.awaitGrowth("the backlog to be served", firstId + (long) rate * seconds, () -> look.receivedId(flow));
        rig.evidence.requireIfTimed(look.terms() == termsBefore, "every group kept its leader");
        Footprint.requireBounded(rig, rig.everyNode(), Footprint.openOrders(rig));
    }
}

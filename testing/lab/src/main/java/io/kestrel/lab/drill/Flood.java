package io.kestrel.lab.drill;

import io.kestrel.lab.bench.Trial;
import io.kestrel.lab.check.Stage;
import io.kestrel.lab.check.Waits;
import io.kestrel.lab.tape.Tape;
import io.kestrel.lab.tape.Workload;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Streams;
import java.io.IOException;

/** Minutes of requests fall due within a moment. The cluster slows the senders, and keeps its memory and its leaders. */
final class Flood implements Drill {
    private static final long START_US = 5_000_000;
    private static final long LENGTH_US = 100_000;
    private static final int OVERLOAD = 10;

    private int requests;
    private int rowsBefore;

    @Override
    public void plan(DrillPlan plan) {
        requests = plan.settings.scaled(plan.rate * 1_000);
        long squeezedUs = requests * 1_000_000L / plan.rate;
        plan.mix = Workload.Mix.STEADY;
        plan.seconds += (int) (squeezedUs / 1_000_000);
        plan.editTape = calm -> squeeze(calm, squeezedUs);
    }

    private Tape squeeze(Tape calm, long squeezedUs) {
        Tape tape = new Tape();
        Request request = new Request();
        for (int row = 0; row < calm.rows(); row++) {
            long dueUs = calm.dueUs(row);
            long floodedUs = Math.max(0, Math.min(dueUs - START_US, squeezedUs));
            rowsBefore += dueUs < START_US ? 1 : 0;
            tape.add(dueUs - floodedUs + floodedUs * LENGTH_US / squeezedUs, calm.get(row, request));
        }
        return tape;
    }

    @Override
    public void play(Rig rig) throws IOException {
        Lookout look = rig.look;
        long termsBefore = look.terms();
        long[] openOrders = {0};
        look.awaitGrowth("the flood to be served", rowsBefore + requests, () -> {
            openOrders[0] = Math.max(openOrders[0], Footprint.openOrders(rig));
            return look.receivedId(Flow.of(Streams.orders(1, 1)));
        });
        look.awaitTrading();
        rig.evidence.requireIfTimed(look.terms() == termsBefore, "every group kept its leader");
        Footprint.requireBounded(rig, rig.everyNode(), openOrders[0]);
    }

    @Override
    public void judge(Rig rig, Trial.Findings findings) {
        Waits waits = Waits.of(findings.record(), Stage.ANSWER, START_US, START_US + LENGTH_US);
        rig.evidence.require(
                waits.maxUs() >= OVERLOAD * LENGTH_US,
                "%,d requests fell due at %,d times the %,d a second that were served, and none was refused",
                waits.count(),
                waits.maxUs() / LENGTH_US,
                waits.count() * 1_000_000 / waits.maxUs());
        rig.evidence.add(
                "traders lost %,d connections", findings.played().progress().disconnects());
    }
}

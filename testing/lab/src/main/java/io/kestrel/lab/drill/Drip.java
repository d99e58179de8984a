package io.kestrel.lab.drill;

import io.kestrel.operations.Await;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Lets a backlog through the relay a little at a time, so that a fault can strike at a known point in it. */
record Drip(Rig rig, List<String> senders, List<String> receivers, Flow flow) {
    private static final Duration STEP = Duration.ofMillis(300);

    void hold() {
        rig.relay().hold(senders, receivers);
    }

    /** Returns how much the receiver holds, which is at least {@code id}. The rest stays held. */
    long until(long id, long stepBytes) throws IOException {
        rig.look.await(flow.receiver() + " to reach ID " + id + " of " + flow.stream(), () -> {
            long beforeId = rig.look.receivedId(flow);
            if (beforeId < id) {
                rig.relay().allow(senders, receivers, stepBytes);
                Await.until(STEP, () -> rig.look.receivedId(flow) > beforeId);
            }
            return beforeId >= id;
        });
        hold();
        return rig.look.receivedId(flow);
    }
}

package io.kestrel.lab.load;

import io.kestrel.client.KestrelException;
import io.kestrel.lab.load.Scoreboard.Counter;
import io.kestrel.lab.tape.Tape;
import io.kestrel.operations.Await;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Tls;
import io.kestrel.platform.real.Writers;
import io.kestrel.protocol.Request;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * Plays the start of a tape to a {@link StageGateway}, so that a lane's code is compiled before its lateness counts
 * as the cluster's. It has neither the cluster's addresses nor its keys.
 */
final class PlayerRehearsal {
    /** Several times what the optimising compiler waits for. A shorter tape would never have been compiled. */
    static final int MOST_REQUESTS = 60_000;

    /** A busy lane's rate, so that its loop also turns as often. */
    private static final long GAP_US = 30;

    private static final int ACCOUNTS = 64;

    private PlayerRehearsal() {}

    /** Returns how many requests were answered. */
    static long play(Tape tape, Consumer<Throwable> fatal) throws IOException {
        Tape part = startOf(tape);
        Scoreboard scoreboard = new Scoreboard();
        try (StageGateway gateway = new StageGateway(fatal);
                EventLoop loop = EventLoop.client("rehearsal", Tls.NONE, PlayerLane.READS_PER_TURN, fatal)) {
            PlayerLane.Target target = new PlayerLane.Target(
                    ACCOUNTS,
                    gateway::key,
                    account -> List.of(gateway.address()),
                    new Writers("writer", 0),
                    cause -> {});
            PlayerLane lane = new PlayerLane(
                    0, part, false, false, scoreboard, loop, target, () -> scoreboard.start(loop.nanoTime(), 0));
            loop.execute(() -> loop.add(lane));
            if (!Await.until(Load.PATIENCE, () -> scoreboard.total(Counter.ANSWERED) == part.rows())) {
                throw new KestrelException("the generator could not warm up against itself on " + gateway.address());
            }
        }
        return scoreboard.total(Counter.ANSWERED);
    }

    private static Tape startOf(Tape tape) {
        Tape part = new Tape();
        Request request = new Request();
        for (int row = 0; row < Math.min(tape.rows(), MOST_REQUESTS); row++) {
            tape.get(row, request);
            request.account = row % ACCOUNTS + 1;
            request.number = row / ACCOUNTS + 1L;
            part.add(row * GAP_US, request);
        }
        return part;
    }
}

package io.kestrel.lab.load;

import io.kestrel.client.KestrelException;
import io.kestrel.lab.tape.Tape;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Together;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Writers;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.HdrHistogram.Histogram;

/**
 * A child process of a load, which holds some of its lanes. It reads their tapes from its input and plays them until
 * the input says to stop or ends, so it never outlives its parent.
 */
public final class Player {
    static final int FINISH = 1;

    private Player() {}

    /** See {@link PlayerProcess} for the other end. */
    public static void play(Cluster cluster, DataInputStream parent) throws IOException {
        Path scoreboardFile = Path.of(parent.readUTF());
        Path answersFile = Path.of(parent.readUTF());
        Scoreboard scoreboard = new Scoreboard(scoreboardFile, parent.readInt());
        boolean inOrder = parent.readBoolean();
        boolean mayBeShed = parent.readBoolean();
        Map<Integer, Tape> tapes = new TreeMap<>();
        for (int left = parent.readInt(); left > 0; left--) {
            tapes.put(parent.readInt(), Tape.receive(parent));
        }
        if (!inOrder) {
            var unused =
                    Together.all(tapes.values().stream().map(tape -> () -> PlayerRehearsal.play(tape, Player::fail)));
        }

        List<EventLoop> loops = new ArrayList<>();
        List<PlayerLane> lanes = new ArrayList<>();
        PlayerLane.Target target = new PlayerLane.Target(
                cluster.config().accounts(),
                cluster::tradeKey,
                new GatewayChoice(cluster)::of,
                new Writers("writer", 0),
                System.err::println);
        AtomicInteger connecting = new AtomicInteger(tapes.size());
        // The tape and the connections are moved once, before the clock starts. The rest then fits in the young space.
        Runnable onConnected = () -> {
            if (connecting.decrementAndGet() == 0) {
                System.gc();
            }
        };
        tapes.forEach((index, tape) -> {
            EventLoop loop = EventLoop.client(
                    "lane-" + index, cluster.secrets().clientTls(), PlayerLane.READS_PER_TURN, Player::fail);
            PlayerLane lane = new PlayerLane(index, tape, inOrder, mayBeShed, scoreboard, loop, target, onConnected);
            loop.execute(() -> loop.add(lane));
            loops.add(loop);
            lanes.add(lane);
        });
        if (parent.read() != FINISH) {
            return;
        }
        loops.parallelStream().forEach(EventLoop::close);
        try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(answersFile)))) {
            for (PlayerLane lane : lanes) {
                lane.answers().send(out);
                lane.samples().send(out);
                send(lane.lagUs(), out);
            }
        }
    }

    private static void send(Histogram histogram, DataOutputStream out) throws IOException {
        byte[] bytes = new byte[histogram.getNeededByteBufferCapacity()];
        int length = histogram.encodeIntoByteBuffer(ByteBuffer.wrap(bytes));
        out.writeInt(length);
        out.write(bytes, 0, length);
    }

    private static void fail(Throwable failure) {
        if (failure instanceof KestrelException) {
            System.err.println(failure.getMessage());
        } else {
            failure.printStackTrace();
        }
        Runtime.getRuntime().halt(1);
    }
}

package io.kestrel.simulator.kafka;

import io.kestrel.protocol.Position;
import io.kestrel.simulator.check.Wiretap;
import io.kestrel.simulator.world.World;
import io.kestrel.stream.BusAccess;
import io.kestrel.stream.Receiver;
import io.kestrel.stream.Source;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** The brokers. They acknowledge without syncing, and write back only while they run. */
public final class SimKafka {
    /** Above the time until a write-back and the longest silence that the margin counts, together. */
    public static final long TRIM_MARGIN_MS = 1_500;

    private static final long WRITE_BACK_NS = 200 * World.MILLIS;

    private final World world;
    private final Wiretap wiretap;
    private final Map<String, Partition> partitions = new TreeMap<>();
    private boolean running = true;
    private long stalledFromNs = -1;
    private long stalledUntilNs;
    private int boots;

    public SimKafka(World world, Wiretap wiretap) {
        this.world = world;
        this.wiretap = wiretap;
        writeBackForever();
    }

    public BusAccess access() {
        return new BusAccess() {
            @Override
            public Receiver receiver(String stream) {
                return new PartitionReceiver(() -> new Connection(partition(stream)));
            }

            @Override
            public Source source(String stream, String consumer) {
                return new PartitionSource(() -> new Connection(partition(stream)), consumer);
            }

            @Override
            public long trimMarginNs() {
                return TRIM_MARGIN_MS * World.MILLIS;
            }
        };
    }

    public void register(String stream, String consumer) {
        partition(stream).commit(consumer, 0);
    }

    public Position tail(String stream) {
        return partition(stream).tail();
    }

    /** Holds up what is sent on the connections that are open now. New ones overtake them. */
    public void stall(long durationNs) {
        world.trace().event("kafka", "* has its connections stalled for " + durationNs / World.MILLIS + " ms");
        stalledFromNs = world.nowNs();
        stalledUntilNs = world.nowNs() + durationNs;
    }

    public void cutPower() {
        running = false;
        boots++;
        partitions.values().forEach(partition -> partition.losePower(world.random()));
    }

    public void start() {
        running = true;
    }

    private Partition partition(String stream) {
        return partitions.computeIfAbsent(
                stream,
                name -> new Partition(
                        name, wiretap.stream(name), event -> world.trace().event("kafka", "* " + event)));
    }

    private void writeBackForever() {
        if (running) {
            partitions.values().forEach(Partition::writeBack);
        }
        world.after(WRITE_BACK_NS, this::writeBackForever);
    }

    /** Its requests arrive in order, also after their sender has given up or died, until the brokers restart. */
    final class Connection {
        private final Partition partition;
        private final int boot = running ? boots : -1;
        private final Deque<Runnable> answers = new ArrayDeque<>();
        private final long openedNs = world.nowNs();
        private long lastArrivalNs;
        private boolean broken;

        private Connection(Partition partition) {
            this.partition = partition;
        }

        <T> void call(Function<Partition, T> request, Consumer<T> then) {
            long sentNs = Math.max(world.nowNs(), openedNs <= stalledFromNs ? stalledUntilNs : 0);
            lastArrivalNs = Math.max(lastArrivalNs, sentNs + world.spread(100 * World.MICROS, World.MILLIS));
            world.after(lastArrivalNs - world.nowNs(), () -> {
                broken |= boot != boots;
                if (!broken) {
                    T answer = request.apply(partition);
                    answers.add(() -> then.accept(answer));
                }
            });
        }

        /** On the caller's loop, so that a frozen process hears nothing. False once the connection has closed. */
        boolean poll() {
            while (!answers.isEmpty()) {
                answers.remove().run();
            }
            return !broken;
        }

        /** Answers stop, but not requests. */
        void abandon() {
            answers.clear();
        }
    }
}

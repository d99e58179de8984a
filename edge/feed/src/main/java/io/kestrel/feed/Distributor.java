package io.kestrel.feed;

import io.kestrel.gateway.session.listing.Listed;
import io.kestrel.gateway.text.MemoryPool;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.protocol.metrics.Readings;
import io.kestrel.websocket.MarketData;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes shared frames to the subscribers of one loop, who take turns. A write holds all that has come since the
 * subscriber's last turn, so the further behind the loop is, the less each update costs it.
 */
public final class Distributor implements MarketData {
    /** The slice for a loop that also takes orders. They are served between any two slices. */
    public static final long BESIDE_ORDERS_NS = 100_000;

    /** The slice for a loop that has only subscribers. */
    public static final long ALONE_NS = 2_000_000;

    /** With this much posted and not taken, the books are not read any further. */
    private static final long MOST_POSTED_BYTES = 4 << 20;

    private static final int POST_OVERHEAD_BYTES = 128;

    /** Nothing tells of room in a socket, so those that are full are looked at this often. */
    private static final long LOOK_NS = 5_000_000;

    private static final long SYMBOLS_NS = 500_000_000;

    /** Tells topics apart. */
    record Name(int instrument, Channel channel) {
        static Name of(Topic topic) {
            return new Name(topic.listed.id(), topic.channel);
        }
    }

    private record Post(LongConsumer task, int bytes, long timeNs) {}

    final BookSource upstream;
    final FrameBatch batch = new FrameBatch();
    final Delays delays;

    private final LongSupplier clockNs;
    private final Executor loop;
    private final MemoryPool subscriptionMemory;
    private final long sliceNs;
    private final long mostKeptBytes;
    private final Map<Name, Topic> topics = new HashMap<>();
    private final Queue<Subscriber> due = new ArrayDeque<>();
    private final Queue<Subscriber> full = new ArrayDeque<>();
    private final Map<Channel, Integer> subscriptions = new EnumMap<>(Channel.class);
    private final Queue<Post> posts = new ConcurrentLinkedQueue<>();
    private final AtomicLong postedBytes = new AtomicLong();
    private long nowNs;
    private long symbolsCheckedNs;
    private long keptBytes;
    private long gaps;

    /** How long the subscriber whose turn is next has waited, or recent updates if that is longer. */
    private volatile long waitNs;

    /** Only for the loop that posts. */
    private boolean unwoken;

    Distributor(
            BookSource upstream,
            LongSupplier clockNs,
            Executor loop,
            MemoryPool subscriptionMemory,
            long sliceNs,
            long mostKeptBytes) {
        this.upstream = upstream;
        this.clockNs = clockNs;
        this.loop = loop;
        this.subscriptionMemory = subscriptionMemory;
        this.sliceNs = sliceNs;
        this.mostKeptBytes = mostKeptBytes;
        nowNs = clockNs.getAsLong();
        symbolsCheckedNs = nowNs;
        delays = new Delays(nowNs);
    }

    @Override
    public Subscriptions join(Outlet connection) {
        return new Subscriber(this, connection, subscriptionMemory, nowNs);
    }

    public void measure(Readings out) {
        for (Channel channel : Channel.values()) {
            out.add(Metric.MARKET_SUBSCRIPTIONS, channel, subscriptions.getOrDefault(channel, 0));
        }
        out.add(Metric.MARKET_SENT_BYTES, batch.sentBytes());
        out.add(Metric.MARKET_GAPS, gaps);
        out.add(Metric.QUEUE_BYTES, "market_unsent", keptBytes + postedBytes.get());
        out.add(Metric.QUEUE_ITEMS, "full_subscribers", full.size());
    }

    /** From the loop that reads the books. The task is run on this one, in order, and is given the time of this call. */
    void post(int bytes, LongConsumer task) {
        postedBytes.addAndGet(bytes + POST_OVERHEAD_BYTES);
        posts.add(new Post(task, bytes + POST_OVERHEAD_BYTES, clockNs.getAsLong()));
        unwoken = true;
    }

    /** From that loop, once a turn. */
    void wakeIfPosted() {
        if (unwoken) {
            unwoken = false;
            loop.execute(() -> {});
        }
    }

    /** Any thread may ask. */
    boolean isFull() {
        return postedBytes.get() > MOST_POSTED_BYTES;
    }

    /** How long a new update would wait to be offered to all subscribers. Any thread may ask. */
    long lagNs() {
        Post oldest = posts.peek();
        return waitNs + (oldest == null ? 0 : Math.max(0, clockNs.getAsLong() - oldest.timeNs));
    }

    /** Works for one slice, and returns whether more is due. */
    boolean poll(long turnNs) {
        if (turnNs - symbolsCheckedNs >= SYMBOLS_NS) {
            symbolsCheckedNs = turnNs;
            endRelisted();
        }
        if (posts.isEmpty() && due.isEmpty() && full.isEmpty()) {
            nowNs = turnNs;
            waitNs = delays.meanNs(nowNs);
            return false;
        }
        nowNs = clockNs.getAsLong();
        long startNs = nowNs;
        while (!posts.isEmpty() && nowNs - startNs < sliceNs / 2) {
            take(posts.remove());
            nowNs = clockNs.getAsLong();
        }
        // At least one, however long the posts have taken.
        for (Subscriber next = nextDue(); next != null; next = nowNs - startNs < sliceNs ? nextDue() : null) {
            next.serve(nowNs);
            nowNs = clockNs.getAsLong();
        }
        waitNs = Math.max(delays.meanNs(nowNs), due.isEmpty() ? 0 : nowNs - due.element().queuedNs);
        return !posts.isEmpty() || !due.isEmpty() || isLookDue();
    }

    Topic topic(Listed listed, Channel channel, Function<String, Listed> listings) {
        Topic open = topics.get(new Name(listed.id(), channel));
        if (open != null && open.hasLostItsSymbol()) {
            open.finish(open.causeOfLoss());
        }
        return topics.computeIfAbsent(new Name(listed.id(), channel), name -> {
            Topic topic = new Topic(this, listed, channel, listings);
            upstream.open(topic);
            return topic;
        });
    }

    void forget(Topic topic) {
        if (topics.remove(Name.of(topic), topic)) {
            upstream.close(topic);
        }
    }

    void serveSoon(Subscriber subscriber) {
        subscriber.queuedNs = nowNs;
        due.add(subscriber);
    }

    void lookLater(Subscriber subscriber) {
        subscriber.queuedNs = nowNs + LOOK_NS;
        full.add(subscriber);
    }

    void countKept(long bytes) {
        keptBytes += bytes;
    }

    void countGap() {
        gaps++;
    }

    void countSubscriptions(Channel channel, int change) {
        subscriptions.merge(channel, change, Integer::sum);
    }

    private void endRelisted() {
        topics.values().stream()
                .filter(Topic::hasLostItsSymbol)
                .toList()
                .forEach(topic -> topic.finish(topic.causeOfLoss()));
    }

    private void take(Post post) {
        postedBytes.addAndGet(-post.bytes);
        post.task.accept(post.timeNs);
        while (keptBytes > mostKeptBytes) {
            Collections.max(topics.values(), Comparator.comparingLong(topic -> topic.bytesFrom(0)))
                    .dropHalf();
        }
    }

    /** Whoever has been due for longest. */
    private @Nullable Subscriber nextDue() {
        boolean look = isLookDue() && (due.isEmpty() || full.element().queuedNs - due.element().queuedNs < 0);
        return look ? full.poll() : due.poll();
    }

    private boolean isLookDue() {
        return !full.isEmpty() && nowNs - full.element().queuedNs >= 0;
    }
}

package io.kestrel.feed;

import static java.util.Objects.requireNonNull;

import io.kestrel.config.ClusterConfig;
import io.kestrel.gateway.session.listing.Listed;
import io.kestrel.gateway.text.MemoryPool;
import io.kestrel.platform.Key;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.protocol.metrics.Readings;
import io.kestrel.protocol.routing.GroupLink;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The books that one process's subscribers want, on a loop of their own. Each is read once and each message is encoded
 * once, however many {@link Distributor}s and subscribers there are.
 */
public final class WatchedBooks {
    /** A process that is further behind than this is not ready. */
    private static final long BEHIND_NS = 1_000_000_000;

    /** Once updates wait this long to be sent, they are cut less often and cover more. */
    private static final long CROWDED_NS = 20_000_000;

    private static final long PACE_NS = 500_000;
    private static final long TICK_NS = 1_000_000_000;
    private static final long ASK_AGAIN_NS = 5_000_000;
    private static final long PAGING_NS = 1_000_000;

    private record Question(Interest asker, PageStart from, long askedNs) {}

    /** One channel's editions that have changed. They go out together, so that a subscriber of many gets one write. */
    private static final class Round {
        final List<FollowedBook.Edition> changed = new ArrayList<>();
        long publishedNs;
    }

    private final EventLoop loop;
    private final Key key;
    private final Map<Integer, GroupBooks> groups = new TreeMap<>();
    /** In place of those groups, until there is one. */
    private final List<GroupLink> lookouts = new ArrayList<>();

    private final Map<Integer, FollowedBook> books = new HashMap<>();
    private final Map<Topic, FollowedBook.Edition> open = new HashMap<>();
    private final Map<Channel, Round> rounds = new EnumMap<>(Channel.class);
    private final Queue<Question> questions = new ArrayDeque<>();
    private final List<Question> postponed = new ArrayList<>();
    private final List<Distributor> distributors = new CopyOnWriteArrayList<>();
    private ClusterConfig config;
    private long tickedNs;
    private long retriedNs;

    /** When the books were last known to be current. Any thread reads it. */
    private volatile long currentNs;

    /** Call it on the loop, to which it adds its duty cycle. The key reads book streams, watches and asks for levels. */
    public WatchedBooks(EventLoop loop, ClusterConfig config, Key key) {
        this.loop = loop;
        this.config = config;
        this.key = key;
        tickedNs = loop.nanoTime();
        retriedNs = tickedNs;
        currentNs = tickedNs;
        for (Channel channel : Channel.values()) {
            Round round = new Round();
            round.publishedNs = tickedNs;
            rounds.put(channel, round);
        }
        loop.pace(PACE_NS);
        loop.add(this::poll);
    }

    /**
     * Call it on another loop, which then serves subscribers for at most {@code sliceNs} in each turn.
     *
     * @param subscriptions what they are charged to
     */
    public Distributor distributeOn(EventLoop other, MemoryPool subscriptions, long sliceNs) {
        long backlogBytes = Runtime.getRuntime().maxMemory() / 16;
        var distributor = new Distributor(new Inlet(), other::nanoTime, other, subscriptions, sliceNs, backlogBytes);
        distributors.add(distributor);
        other.add(distributor::poll);
        return distributor;
    }

    /** Even before its first subscription, it then has {@link #trouble} while it sees no matching group. Call it on the loop. */
    public WatchedBooks lookingOut() {
        for (int group = 1; group <= config.groups("matching"); group++) {
            lookouts.add(GroupLink.watching(loop, config.members("matching-" + group), key));
        }
        currentNs = loop.nanoTime() - BEHIND_NS;
        return this;
    }

    /** Learns of the matching groups that are new in the cluster's file. Call it on the loop. */
    public void onGrowth(ClusterConfig grown) {
        config = grown;
    }

    /** Why subscribers get stale data, or empty. Any thread may ask. */
    public String trouble() {
        long readingNs = readingLagNs();
        long sendingNs = sendingLagNs();
        if (Math.max(readingNs, sendingNs) <= BEHIND_NS) {
            return "";
        }
        return readingNs > sendingNs
                ? "it is " + readingNs / 1_000_000 + " ms behind matching, or sees no leader there"
                : "updates wait " + sendingNs / 1_000_000 + " ms to be sent, as there are too many subscribers";
    }

    /** Any thread may ask. */
    public void measure(Readings out) {
        out.add(Metric.MARKET_LAG_SECONDS, "reading", readingLagNs());
        out.add(Metric.MARKET_LAG_SECONDS, "sending", sendingLagNs());
    }

    void publishSoon(FollowedBook.Edition edition) {
        requireNonNull(rounds.get(edition.channel)).changed.add(edition);
    }

    void forget(int instrument) {
        books.remove(instrument);
    }

    void end(Topic topic, String cause) {
        close(topic);
        topic.postEnd(cause);
    }

    private long readingLagNs() {
        return Math.max(0, loop.nanoTime() - currentNs);
    }

    private long sendingLagNs() {
        long lagNs = 0;
        for (Distributor distributor : distributors) {
            lagNs = Math.max(lagNs, distributor.lagNs());
        }
        return lagNs;
    }

    private boolean poll(long nowNs) {
        loop.doze(groups.isEmpty());
        // The changes then wait at the follower, which keeps them on disk.
        if (distributors.stream().anyMatch(Distributor::isFull)) {
            return false;
        }
        boolean more = false;
        long lagNs = 0;
        for (GroupBooks group : groups.values()) {
            more |= group.poll(nowNs);
            lagNs = Math.max(lagNs, group.lagNs(nowNs));
        }
        boolean seesMatching = lookouts.isEmpty();
        for (GroupLink lookout : lookouts) {
            lookout.poll(nowNs);
            seesMatching |= lookout.hasLeader();
        }
        if (seesMatching) {
            currentNs = nowNs - lagNs;
        }
        if (nowNs - tickedNs > TICK_NS) {
            tickedNs = nowNs;
            books.values().removeIf(book -> book.tick(nowNs));
        }
        publish(nowNs);
        more |= answer(nowNs);
        distributors.forEach(Distributor::wakeIfPosted);
        return more;
    }

    private void publish(long nowNs) {
        long waitNs = sendingLagNs();
        long leastIntervalNs = waitNs < CROWDED_NS ? 0 : Math.min(waitNs / 2, Channel.TICKER.intervalNs);
        rounds.forEach((channel, round) -> {
            if (!round.changed.isEmpty()
                    && nowNs - round.publishedNs >= Math.max(channel.intervalNs, leastIntervalNs)) {
                round.publishedNs = nowNs;
                round.changed.forEach(FollowedBook.Edition::publish);
                round.changed.clear();
            }
        });
    }

    /** Returns whether questions are left. */
    private boolean answer(long nowNs) {
        if (questions.isEmpty() && nowNs - retriedNs > ASK_AGAIN_NS) {
            retriedNs = nowNs;
            questions.addAll(postponed);
            postponed.clear();
        }
        long endNs = questions.isEmpty() ? 0 : loop.nanoTime() + PAGING_NS;
        while (!questions.isEmpty() && loop.nanoTime() - endNs < 0) {
            Question question = questions.remove();
            FollowedBook.Edition edition = open.get(question.asker.topic);
            SubscriberPage page = edition == null
                    ? new SubscriberPage.Gap("the subscription has ended")
                    : edition.page(question.from, nowNs - question.askedNs);
            if (page == null) {
                postponed.add(question);
            } else {
                question.asker.topic.postPage(question.asker, page);
            }
        }
        return !questions.isEmpty();
    }

    private void open(Topic topic) {
        Listed listed = topic.listed;
        int number = listed.matchingGroup();
        if (number < 1 || number > config.groups("matching")) {
            topic.postEnd("this process's file has no group matching-" + number);
            return;
        }
        GroupBooks group = groups.computeIfAbsent(number, unused -> new GroupBooks(loop, config, number, key));
        lookouts.forEach(GroupLink::close);
        lookouts.clear();
        FollowedBook former = books.get(listed.id());
        if (former != null && !former.shows(listed)) {
            former.onGap("the listing has changed");
        }
        boolean followed = books.containsKey(listed.id());
        FollowedBook book = books.computeIfAbsent(listed.id(), unused -> new FollowedBook(this, loop, group, listed));
        FollowedBook.Edition edition = book.editionOf(topic.channel);
        edition.topics.add(topic);
        open.put(topic, edition);
        if (!followed) {
            // Last, since a refused call is a gap at once.
            group.follow(listed.id(), book);
        }
    }

    private void close(Topic topic) {
        FollowedBook.Edition edition = open.remove(topic);
        if (edition != null) {
            edition.topics.remove(topic);
        }
    }

    /** Brings other loops' calls here. Connections send only so many messages, and have only so many questions open. */
    private final class Inlet implements BookSource {
        @Override
        public void open(Topic topic) {
            loop.execute(() -> WatchedBooks.this.open(topic));
        }

        @Override
        public void close(Topic topic) {
            loop.execute(() -> WatchedBooks.this.close(topic));
        }

        @Override
        public void ask(Interest asker, PageStart from) {
            loop.execute(() -> questions.add(new Question(asker, from, loop.nanoTime())));
        }
    }
}

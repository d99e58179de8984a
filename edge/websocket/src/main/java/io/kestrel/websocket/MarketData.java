package io.kestrel.websocket;

import io.kestrel.client.BookFeed;
import io.kestrel.config.ClusterConfig;
import io.kestrel.gateway.session.Listed;
import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The books that one loop's connections subscribe to. Each is fetched once, however many they are. */
public final class MarketData {
    private static final long SWEEP_NS = 1_000_000_000;
    /** Keeps pages from delaying the loop's orders when many subscribe at once. */
    private static final int PAGES_PER_CYCLE = 4;
    /** How many subscribers a cycle asks whether they have room for a page. */
    private static final int LOOKS_PER_CYCLE = 256;
    /** Updates that have not gone by then wait for the next cycle, and cover more. */
    private static final long PUBLISHING_NS = 2_000_000;

    private final Platform platform;
    private final Key nodeKey;
    private final Map<Integer, BookFeed> feeds = new TreeMap<>();
    private final Map<Integer, Topic> topics = new HashMap<>();
    private final Set<Topic> changed = new LinkedHashSet<>();
    private final Set<Topic.Subscriber> awaitingPages = new LinkedHashSet<>();
    private ClusterConfig config;
    private long sweptNs;

    public MarketData(Platform platform, ClusterConfig config, Key nodeKey) {
        this.platform = platform;
        this.config = config;
        this.nodeKey = nodeKey;
        sweptNs = platform.nanoTime();
    }

    /** Learns of the matching groups that are new in the cluster's file. */
    public void onGrowth(ClusterConfig grown) {
        config = grown;
    }

    /** Returns whether work is left. */
    public boolean poll(long nowNs) {
        boolean behind = false;
        for (BookFeed feed : feeds.values()) {
            behind |= feed.poll(nowNs);
        }
        long endNs = changed.isEmpty() ? 0 : platform.nanoTime() + PUBLISHING_NS;
        while (!changed.isEmpty() && platform.nanoTime() < endNs) {
            takeFirst(changed).publish();
        }
        if (nowNs - sweptNs > SWEEP_NS) {
            sweptNs = nowNs;
            topics.values().removeIf(topic -> topic.dropIfUnused(nowNs));
        }
        return sendPages() || !changed.isEmpty() || behind;
    }

    /** Starts with a new snapshot, whether or not the connection was subscribed. */
    void subscribe(Listed listed, WebSocketConnection connection) {
        int group = listed.matchingGroup();
        if (group < 1 || group > config.groups("matching")) {
            connection.send(Topic.gap(listed, "this gateway's file has no group matching-" + group));
            return;
        }
        Topic topic = topics.get(listed.id());
        if (topic == null) {
            BookFeed feed = feeds.computeIfAbsent(
                    group, unused -> new BookFeed(platform, group, config.members("matching-" + group), nodeKey));
            topic = new Topic(this, listed, feed, platform.nanoTime());
            topics.put(listed.id(), topic);
            topic.add(connection);
            feed.follow(listed.id(), topic);
        } else {
            topic.add(connection);
        }
    }

    void unsubscribe(int instrument, WebSocketConnection connection) {
        Topic topic = topics.get(instrument);
        if (topic != null) {
            topic.remove(connection);
        }
    }

    void publishSoon(Topic topic) {
        changed.add(topic);
    }

    Set<Topic.Subscriber> awaitingPages() {
        return awaitingPages;
    }

    void forget(int instrument) {
        topics.remove(instrument);
    }

    private boolean sendPages() {
        int pages = 0;
        for (int looks = Math.min(awaitingPages.size(), LOOKS_PER_CYCLE);
                looks > 0 && pages < PAGES_PER_CYCLE;
                looks--) {
            Topic.Subscriber subscriber = takeFirst(awaitingPages);
            boolean hasRoom = subscriber.hasRoomForPage();
            pages += hasRoom ? 1 : 0;
            if (!hasRoom || subscriber.sendPage()) {
                awaitingPages.add(subscriber);
            }
        }
        return pages > 0;
    }

    private static <T> T takeFirst(Set<T> queue) {
        T first = queue.iterator().next();
        queue.remove(first);
        return first;
    }
}

package io.kestrel.feed;

import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** What can be subscribed to, for each symbol. */
enum Channel {
    BOOK(0, false),
    LEVELS(100, false),
    BEST(0, true),
    TRADES(0, false),
    TICKER(1_000, true),
    STATUS(0, true);

    static final List<Channel> ALL = List.of(values());
    static final List<String> LABELS = ALL.stream().map(Channel::label).toList();

    /** The least time between two updates. */
    final long intervalNs;

    /** Whether each message replaces those before it, so that a slow reader needs only the latest. */
    final boolean onlyLatest;

    Channel(long intervalMs, boolean onlyLatest) {
        this.intervalNs = TimeUnit.MILLISECONDS.toNanos(intervalMs);
        this.onlyLatest = onlyLatest;
    }

    String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}

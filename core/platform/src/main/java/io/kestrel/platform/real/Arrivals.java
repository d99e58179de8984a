package io.kestrel.platform.real;

import java.util.ArrayDeque;

/**
 * Accepted connections whose handshakes have yet to begin. When a gateway is lost, thousands come to each of the others at once, and
 * taking them together would hold up the traders who are already there. See journal/lost-gateway.md.
 */
final class Arrivals {
    /** Well within the silence after which a client tries another gateway. */
    static final long LONGEST_WAIT_NS = 450_000_000;

    private record Arrival(long sinceNs, Runnable begin) {}

    private final ArrayDeque<Arrival> waiting = new ArrayDeque<>();
    private long polledNs;

    void add(long nowNs, Runnable begin) {
        if (waiting.isEmpty()) {
            polledNs = nowNs;
        }
        waiting.add(new Arrival(nowNs, begin));
    }

    /** Begins one, or as many as will get through them all in time. Returns whether any are left. */
    boolean poll(long nowNs) {
        if (waiting.isEmpty()) {
            return false;
        }
        long turnNs = Math.max(1, nowNs - polledNs);
        long leftNs = Math.max(turnNs, waiting.element().sinceNs + LONGEST_WAIT_NS - nowNs);
        polledNs = nowNs;
        for (long due = Math.max(1, waiting.size() * turnNs / leftNs); due > 0; due--) {
            waiting.remove().begin.run();
        }
        return !waiting.isEmpty();
    }

    void beginAll() {
        while (!waiting.isEmpty()) {
            waiting.remove().begin.run();
        }
    }
}

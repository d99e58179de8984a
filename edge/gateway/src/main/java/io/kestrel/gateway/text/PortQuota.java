package io.kestrel.gateway.text;

import io.kestrel.platform.Identity;
import io.kestrel.platform.real.Admissions;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The places on one port, over all its loops. Connections that have shown no key have places of their own, and a
 * newcomer always gets one: it ousts the oldest from the host that holds the most.
 */
final class PortQuota {
    /** An account has one session, so the others are being ousted or closed. */
    static final int CONNECTIONS_PER_KEY = 16;

    private final int maxSessions;
    private final int maxStrangers;
    private final Admissions process;
    private final Map<String, Set<Place>> strangersByHost = new LinkedHashMap<>();
    private final Map<Identity, Integer> connectionsByKey = new HashMap<>();
    private int strangers;
    private int sessions;

    PortQuota(int maxSessions, int maxStrangers, Admissions process) {
        this.process = process;
        this.maxSessions = maxSessions;
        this.maxStrangers = maxStrangers;
    }

    /** {@code oust} closes the connection, and may be called on any loop. */
    synchronized Place enter(String host, Runnable oust) {
        if (strangers == maxStrangers || process.isCrowdedFor(strangers)) {
            Place oldest = Collections.max(strangersByHost.values(), Comparator.comparingInt(Set::size))
                    .iterator()
                    .next();
            oldest.leave();
            oldest.oust.run();
        }
        Place place = new Place(host, oust);
        strangersByHost.computeIfAbsent(host, unused -> new LinkedHashSet<>()).add(place);
        strangers++;
        process.countGuests(1);
        return place;
    }

    /** One connection's. */
    final class Place {
        private final String host;
        private final Runnable oust;
        private @Nullable Identity key;
        private boolean left;

        private Place(String host, Runnable oust) {
            this.host = host;
            this.oust = oust;
        }

        /** Makes it a session's place. Returns why not, or empty. */
        String logOn(Identity identity) {
            synchronized (PortQuota.this) {
                int connections = connectionsByKey.getOrDefault(identity, 0);
                if (connections == CONNECTIONS_PER_KEY) {
                    return "the key has " + CONNECTIONS_PER_KEY + " connections to this port";
                }
                // A trader who reconnects is about to free the place that it has.
                if (left || (connections == 0 && sessions >= maxSessions)) {
                    return "this port is full; it takes " + maxSessions + " sessions";
                }
                String objection = process.join(identity);
                if (objection != null) {
                    return objection;
                }
                stopBeingStranger();
                key = identity;
                connectionsByKey.put(identity, connections + 1);
                sessions++;
                return "";
            }
        }

        void leave() {
            synchronized (PortQuota.this) {
                if (left) {
                    return;
                }
                left = true;
                if (key == null) {
                    stopBeingStranger();
                } else {
                    connectionsByKey.computeIfPresent(key, (identity, count) -> count == 1 ? null : count - 1);
                    sessions--;
                    process.onClosed(key);
                }
            }
        }

        private void stopBeingStranger() {
            strangersByHost.computeIfPresent(host, (name, places) -> {
                places.remove(this);
                return places.isEmpty() ? null : places;
            });
            strangers--;
            process.countGuests(-1);
        }
    }
}

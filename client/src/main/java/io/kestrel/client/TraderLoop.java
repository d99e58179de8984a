package io.kestrel.client;

import io.kestrel.platform.Address;
import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Writer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.MutableLong;

/** Any number of trader sessions on one loop. Its work in a cycle depends only on those that have something to do. */
public final class TraderLoop {
    final Platform platform;
    final Timers timers = new Timers();

    // Scratch space, shared by the sessions so that it stays in the cache.
    final Writer out = new Writer();
    final Reader in = new Reader();
    final Reader message = new Reader();
    final Request request = new Request();
    final Report report = new Report();

    private final ArrayDeque<TraderSession> unflushed = new ArrayDeque<>();
    private final Map<Address, MutableLong> framesByGateway = new HashMap<>();

    public TraderLoop(Platform platform) {
        this.platform = platform;
    }

    /** Starts connecting as the account that a trade key names. Accounts spread themselves over the gateways. */
    public TraderSession open(List<Address> gateways, Key key, TraderOptions options, TraderListener listener) {
        TraderSession session = new TraderSession(this, gateways, key, options, listener);
        session.connect();
        return session;
    }

    /**
     * Sends what the sessions have been given. Call it last in a duty cycle.
     *
     * @return whether work is left
     */
    public boolean poll(long nowNs) {
        boolean more = timers.poll(nowNs);
        for (TraderSession session = unflushed.poll(); session != null; session = unflushed.poll()) {
            session.flush();
        }
        return more;
    }

    /** Counts what all of this loop's connections have had from one gateway. */
    MutableLong framesFrom(Address gateway) {
        return framesByGateway.computeIfAbsent(gateway, first -> new MutableLong());
    }

    void flushSoon(TraderSession session) {
        unflushed.add(session);
    }
}

package io.kestrel.platform.real;

import io.kestrel.platform.Allowance;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A loop that is kept for crowds, such as a lost gateway's traders. A logon costs as much as a dozen orders, so a crowd would hold up
 * the traders of loops that are already at work. See journal/lost-gateway.md.
 */
public final class Reserve {
    /** Connections that come no closer together than this are no crowd. */
    private static final long TRICKLE_NS = 10_000_000;

    static final int TRICKLE_BURST = 8;

    private final Allowance trickle = new Allowance(System.nanoTime(), TRICKLE_BURST * TRICKLE_NS, TRICKLE_NS);
    private @Nullable EventLoop loop;
    private BooleanSupplier othersAreAtWork = () -> false;

    private Reserve() {}

    /** Call it before the loop listens. The condition is asked on whichever loop accepts. */
    public static void appoint(EventLoop loop, BooleanSupplier othersAreAtWork) {
        Reserve reserve = among(loop);
        synchronized (reserve) {
            reserve.loop = loop;
            reserve.othersAreAtWork = othersAreAtWork;
        }
    }

    static Reserve among(EventLoop sibling) {
        return sibling.shared(Reserve.class, Reserve::new);
    }

    synchronized boolean is(EventLoop other) {
        return other.equals(loop);
    }

    /** Whether a connection that comes now should be kept from the other loops. */
    synchronized boolean isWanted(long nowNs) {
        if (trickle.isSpent(nowNs)) {
            return othersAreAtWork.getAsBoolean();
        }
        trickle.spend(nowNs, TRICKLE_NS);
        return false;
    }
}

package io.kestrel.client;

import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.TradingState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Follows a change of state that an order-management group has taken, until matching has decided on it. */
final class TradingChange {
    private static final long FIRST_POLL_NS = 1_000_000;
    private static final long LAST_POLL_NS = 100_000_000;

    private final OmsClient oms;
    private final OmsChange.SetTrading change;

    TradingChange(OmsClient oms, OmsChange.SetTrading change) {
        this.oms = oms;
        this.change = change;
    }

    /** Waits for matching to confirm all that the group has sent it so far, and returns the groups that have not. */
    List<String> unconfirmedAfter(Duration patience) {
        return awaitedAfter(patience, TradingChange::unconfirmed);
    }

    /** Call it after an {@link io.kestrel.protocol.OmsCall.CallRoll}. */
    void awaitOtherGroups(Duration timeout) {
        List<String> awaited = awaitedAfter(
                timeout,
                (first, now, only) -> now.matching().stream()
                        .filter(link -> only == 0 || link.group() == only)
                        .flatMap(link -> link.unheard().stream())
                        .distinct()
                        .map(group -> "oms-" + group)
                        .toList());
        if (!awaited.isEmpty()) {
            throw stillWaiting(
                    awaited, timeout, "The books have opened, but a halt that waits there would close them again");
        }
    }

    private static KestrelException stillWaiting(List<String> awaited, Duration timeout, String meanwhile) {
        return new KestrelException("still waiting for " + String.join(" and ", awaited) + " after "
                + timeout.toSeconds() + " s. " + meanwhile + "; send this again to be sure of it");
    }

    /** Names the groups that are waited for. {@code only} is the one matching group that counts, or zero. */
    private interface Awaited {
        List<String> of(OmsReply.Venue first, OmsReply.Venue now, int only);
    }

    private List<String> awaitedAfter(Duration patience, Awaited groups) {
        long startNs = System.nanoTime();
        int only = change.instrument() == 0
                ? 0
                : oms.listing(change.instrument()).instrument().matchingGroup();
        OmsReply.Venue first = oms.venue();
        for (OmsReply.Venue now = first; ; now = oms.venue()) {
            List<String> awaited = groups.of(first, now, only);
            long waitedNs = System.nanoTime() - startNs;
            if (awaited.isEmpty() || waitedNs > patience.toNanos()) {
                return awaited;
            }
            LockSupport.parkNanos(Math.min(FIRST_POLL_NS + waitedNs / 8, LAST_POLL_NS));
        }
    }

    private static List<String> unconfirmed(OmsReply.Venue first, OmsReply.Venue now, int only) {
        return first.matching().stream()
                .filter(then -> only == 0 || then.group() == only)
                .filter(then -> now.matching().stream()
                        .anyMatch(link -> link.group() == then.group() && link.confirmed() < then.sent()))
                .map(then -> "matching-" + then.group())
                .toList();
    }

    /** The state that matching has decided on. Where its groups differ, it is one that was not asked for. */
    TradingState outcome(Duration timeout) {
        List<String> awaited = unconfirmedAfter(timeout);
        if (!awaited.isEmpty()) {
            throw stillWaiting(
                    awaited,
                    timeout,
                    change.state() == TradingState.OPEN
                            ? "New orders are already admitted, and wait too"
                            : "New orders are already refused, but those admitted earlier may yet trade");
        }
        if (change.instrument() != 0) {
            return oms.listing(change.instrument()).ownState();
        }
        OmsReply.Venue venue = oms.venue();
        return venue.matching().stream()
                .map(OmsReply.Matching::state)
                .filter(state -> state != change.state())
                .findFirst()
                .orElse(venue.state());
    }

    void require(TradingState outcome) {
        if (outcome != change.state()) {
            throw new KestrelException(OmsChange.OVERTAKEN);
        }
    }
}

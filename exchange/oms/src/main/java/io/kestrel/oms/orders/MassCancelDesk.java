package io.kestrel.oms.orders;

import io.kestrel.oms.output.MatchingLink;
import io.kestrel.oms.runs.Incoming;
import io.kestrel.oms.tables.Capacities;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.SentRequests;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Pressure;
import io.kestrel.protocol.TradingState;
import java.util.List;

/** Decides on a mass cancel that names no instrument, and sends it to the matching groups that it concerns. */
final class MassCancelDesk {
    private final VenueTable venue;
    private final SentRequests sent;
    private final Capacities capacities;
    private final IdleRequests idle;
    private final MatchingLink matching;

    MassCancelDesk(OmsState state, IdleRequests idle, MatchingLink matching) {
        venue = state.venue;
        sent = state.sent;
        capacities = state.capacities;
        this.idle = idle;
        this.matching = matching;
    }

    /** No one instrument's state stops it, because an answer of "accepted" must leave no order behind. */
    Outcome cancelEverywhere(Incoming request, long timeMs) {
        List<Integer> groups = venue.matchingGroups();
        List<Integer> awaited = venue.hasRules3() ? matching.stillCancelling(request.slot, groups) : List.of();
        Outcome outcome = Outcome.ACCEPTED;
        List<Integer> anyOf = List.of();
        if (groups.isEmpty()) {
            outcome = Outcome.UNKNOWN_INSTRUMENT;
        } else if (venue.state(0) == TradingState.HALTED) {
            outcome = Outcome.HALTED;
        } else if (venue.pressure(0) == Pressure.FULL) {
            outcome = Outcome.OVERLOADED;
        } else if (awaited.stream().anyMatch(this::hasNoRoomToWait)) {
            outcome = overdraw(request, awaited) ? Outcome.ACCEPTED : Outcome.OVERLOADED;
        } else if (!matching.hasOrdersToCancel(request.slot)) {
            anyOf = awaited.isEmpty() ? groupsToAnswer(groups) : awaited;
            outcome = anyOf.isEmpty() || venue.pressure(anyOf.get(0)) == Pressure.FULL
                    ? Outcome.OVERLOADED
                    : idle.admit(request, anyOf.get(0), timeMs);
        }
        if (outcome == Outcome.ACCEPTED) {
            matching.cancelEverywhere(request, awaited, anyOf);
        }
        return outcome;
    }

    /**
     * One that has something to cancel waits even in a full queue. So that this cannot be repeated without end, it keeps the room of
     * one of the orders that it cancels until it is answered. Returns whether it may.
     */
    private boolean overdraw(Incoming request, List<Integer> awaited) {
        if (!venue.hasRules6()
                || !matching.hasOrdersToCancel(request.slot)
                || awaited.stream().anyMatch(group -> venue.pressure(group) == Pressure.FULL)) {
            return false;
        }
        sent.overdrafts.add(request.slot, request.number);
        return true;
    }

    /**
     * Where a mass cancel with nothing to cancel may get its sequence. Nothing here shows which groups are lost, so the copies
     * that pile up for one leave half of its queue to others.
     */
    private List<Integer> groupsToAnswer(List<Integer> groups) {
        if (!venue.hasRules4()) {
            return groups.subList(0, 1);
        }
        return groups.stream()
                .filter(group -> venue.pressure(group) != Pressure.FULL
                        && sent.waiting(group) < capacities.of(Capacity.WAITING_REQUESTS)
                        && 2 * sent.waitingCopies(group) < capacities.of(Capacity.WAITING_REQUESTS))
                .toList();
    }

    /** Waiting for a group takes a place in its queue but cancels nothing there, so it could be repeated without end. */
    private boolean hasNoRoomToWait(int group) {
        return venue.pressure(group) == Pressure.FULL
                || sent.waiting(group) >= 2 * capacities.of(Capacity.WAITING_REQUESTS);
    }
}

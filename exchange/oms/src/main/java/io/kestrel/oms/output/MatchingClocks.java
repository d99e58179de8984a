package io.kestrel.oms.output;

import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.SentRequests;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Request;
import io.kestrel.state.LongArray;

/**
 * Only for the fifth and sixth rules, under which each group judged deadlines by its own date.
 *
 * <p>How far each matching group's log time is ahead of this group's, so that a deadline means the same moment to both. Matching
 * commits a request after it was sent and before its receipt is committed here. An estimate moves only when that contradicts it,
 * so it stays at zero between healthy clocks, however long a request or a receipt takes. From the sixth rules on it then takes the
 * least value that is possible, which can only shorten deadlines. That is too low by as long as the receipt took, so a slow one is
 * followed by a question, whose receipt measures again.
 *
 * <p>Matching's time may go back while requests wait for it. So the leader sends {@link #mostAheadMs} beyond its own time with each
 * block, and matching takes deadlines before that as past.
 */
final class MatchingClocks {
    /** A round trip this short settles an estimate. Each question allows as much again, so that they end over a slow link too. */
    private static final long QUICK_MS = 100;

    private final SentRequests sent;
    private final VenueTable venue;

    // By matching group.
    private final LongArray aheadMs;
    /** With {@link #markedMs}: whatever is beyond this place in the orders stream was sent no earlier than that. */
    private final LongArray markedPlaces;

    private final LongArray markedMs;

    /** With {@link #formerAheadMs}: requests through this place may have been translated by as much as that. */
    private final LongArray formerPlaces;

    private final LongArray formerAheadMs;

    /** Zero if the estimate is settled, and otherwise one more than the questions that have been asked. */
    private final LongArray doubts;

    MatchingClocks(OmsState state) {
        sent = state.sent;
        venue = state.venue;
        formerPlaces = state.sinceRules6.array(Instrument.MAX_MATCHING_GROUP + 1);
        formerAheadMs = state.sinceRules6.array(Instrument.MAX_MATCHING_GROUP + 1);
        doubts = state.sinceRules6.array(Instrument.MAX_MATCHING_GROUP + 1);
        aheadMs = state.sinceRules5.array(Instrument.MAX_MATCHING_GROUP + 1);
        markedPlaces = state.sinceRules5.array(Instrument.MAX_MATCHING_GROUP + 1);
        markedMs = state.sinceRules5.array(Instrument.MAX_MATCHING_GROUP + 1);
    }

    long mostAheadMs(int group) {
        return sent.lastAnswered(group) < formerPlaces.get(group)
                ? Math.max(formerAheadMs.get(group), aheadMs.get(group))
                : aheadMs.get(group);
    }

    /** Call it before the request is sent. */
    long translate(int group, long deadlineMs, long ownMs) {
        markIfQuiet(group, ownMs);
        return Math.max(1, Math.min(deadlineMs, Request.LATEST_MS) + (isRetired() ? 0 : aheadMs.get(group)));
    }

    /** Call it before the receipt's requests are answered. */
    void onReceipt(int group, int count, long theirMs, long ownMs) {
        if (isRetired()) {
            return;
        }
        long estimateMs = aheadMs.get(group);
        boolean passesMark = sent.lastAnswered(group) + count > markedPlaces.get(group);
        boolean quick =
                passesMark && Math.abs(ownMs - markedMs.get(group)) <= QUICK_MS * Math.max(1, doubts.get(group));
        if (passesMark) {
            if (markedMs.get(group) != 0 && estimateMs > theirMs - markedMs.get(group)) {
                estimateMs = theirMs - (venue.hasRules6() ? ownMs : markedMs.get(group));
            }
            markedPlaces.set(group, sent.lastAnswered(group) + sent.waiting(group));
            markedMs.set(group, ownMs);
        }
        estimateMs = Math.max(estimateMs, theirMs - ownMs);
        if (estimateMs < aheadMs.get(group) && venue.hasRules6()) {
            formerAheadMs.set(group, mostAheadMs(group));
            formerPlaces.set(group, sent.lastAnswered(group) + sent.waiting(group));
        }
        boolean moved = estimateMs != aheadMs.get(group);
        if (moved) {
            aheadMs.set(group, estimateMs);
        }
        if (venue.hasRules6() && (moved || doubts.get(group) != 0)) {
            doubts.set(group, quick ? 0 : Math.max(1, doubts.get(group)));
        }
    }

    void doubt(int group) {
        if (venue.hasRules6() && !isRetired()) {
            doubts.set(group, Math.max(1, doubts.get(group)));
        }
    }

    boolean needsQuestion(int group) {
        return !isRetired() && doubts.get(group) != 0 && sent.waiting(group) == 0;
    }

    /** Call it before the question is sent. */
    void onQuestion(int group, long ownMs) {
        markIfQuiet(group, ownMs);
        doubts.add(group, Long.signum(doubts.get(group)));
    }

    private boolean isRetired() {
        return venue.has(Feature.DEADLINES_BY_TICK);
    }

    /** In a quiet market the last receipt may be hours old, and would then contradict nothing. */
    private void markIfQuiet(int group, long ownMs) {
        if (venue.hasRules6() && !isRetired() && sent.waiting(group) == 0) {
            markedPlaces.set(group, sent.lastAnswered(group));
            markedMs.set(group, ownMs);
        }
    }
}

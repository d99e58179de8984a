package io.kestrel.oms.output;

import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.OrderCursor;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.OrderEvent;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.TradingState;
import io.kestrel.state.LongArray;
import io.kestrel.stream.Outbox;

/**
 * Cuts the requests stream into parts, takes its censuses, and knows how far the ledgers have it. Since the log decides the cuts, every
 * ledger makes the same files. See journal/record-of-requests.md.
 */
public final class RecordParts {
    static final int PART_MESSAGES = 1 << 20;
    private static final long HOUR_MS = 3_600_000;
    private static final long DAY_MS = 24 * HOUR_MS;

    /** So many messages for each order lie between two censuses. A past book is rebuilt from as many. */
    private static final int CENSUS_SPACING = 32;

    private static final int FEW_ORDERS = 1_024;
    private static final int CENSUS_ORDERS_A_MS = 64;
    private static final int CENSUS_SLICE_ORDERS = 8_192;

    private static final int LIFE = 0;
    private static final int LIFE_AFTER_ID = 1;
    private static final int LIFE_CHECKSUM = 2;

    /** A restore moves the stream, so it is kept here too. */
    private static final int LAST_ID = 3;

    private static final int CUT_AFTER_ID = 4;
    private static final int CUT_MS = 5;
    private static final int RELEASED_ID = 6;
    private static final int CENSUSES = 7;
    private static final int CENSUS_AFTER_ID = 8;

    /** The census has yet to look at the records of open orders from this one down. */
    private static final int UNCOUNTED = 9;

    private static final int COUNTED_MS = 10;
    private static final int LED_MS = 11;
    private static final int WORDS = 12;

    public final RecordWriter writer;

    private final OmsState state;
    private final Outbox outbox;
    private final OrderCursor order;
    private final LongArray words;

    // By matching group: the last place that was sent before the part and before the census, and the last census that
    // is complete for it.
    private final LongArray sentBeforeCut;
    private final LongArray sentBeforeCensus;
    private final LongArray counted;

    /** The time of every cut of an interim life, or zero. Only a promotion sets it, and that machine is stored and then discarded. */
    private long interimMs;

    public RecordParts(OmsState state, Outbox outbox) {
        this.state = state;
        this.outbox = outbox;
        writer = new RecordWriter(state, outbox);
        order = new OrderCursor(state);
        words = state.sinceRules5.array(WORDS);
        sentBeforeCut = state.sinceRules5.array(Instrument.MAX_MATCHING_GROUP + 1);
        sentBeforeCensus = state.sinceRules5.array(Instrument.MAX_MATCHING_GROUP + 1);
        counted = state.sinceRules5.array(Instrument.MAX_MATCHING_GROUP + 1);
    }

    /** Call it when the fifth rules start, and with each leader's first entry. */
    public void noticeLife(long timeMs) {
        if (!state.venue.hasRules5()) {
            return;
        }
        if (dueLife() != words.get(LIFE)) {
            Recorded.Point before = beginLife(timeMs);
            noteLeader(timeMs);
            beginCensus(timeMs);
            if (state.venue.hasRules6()
                    && Generations.of(before.id()) < Generations.of(outbox.lastId())
                    && state.venue.state(0) != TradingState.OPEN) {
                awaitAReceiptOfEach();
            }
            count(CENSUS_SLICE_ORDERS, timeMs);
        } else {
            noteLeader(timeMs);
        }
        noteEnd();
    }

    /**
     * For a promotion, which has moved the stream to the generation in which it delivers what was between the groups. That life has no
     * leader and no census. Its rows have the times of the kept moment, and its cuts that of the promotion, since the lost site went on.
     */
    public void beginInterimLife(long timeMs) {
        interimMs = timeMs;
        beginLife(timeMs);
        words.set(LED_MS, 0);
        words.set(UNCOUNTED, 0);
        state.venue.matchingGroups().forEach(group -> counted.set(group, words.get(CENSUSES)));
        noteEnd();
    }

    public long ledMs() {
        return words.get(LED_MS);
    }

    private long dueLife() {
        return Generations.of(outbox.lastId()) * Epoch.FIRST_LIFE + state.venue.get(VenueTable.ERA);
    }

    /** Returns the point that it goes on from. */
    private Recorded.Point beginLife(long timeMs) {
        var before = new Recorded.Point(words.get(LIFE), words.get(LAST_ID));
        words.set(LIFE, dueLife());
        words.set(LIFE_AFTER_ID, outbox.lastId());
        words.set(LIFE_CHECKSUM, outbox.last().checksum());
        cut(before, timeMs);
        return before;
    }

    /** Only a receipt shows when a restored venue began by matching's clock. Handing over a halt brings one, and a restore that does not halt has lost nothing. */
    private void awaitAReceiptOfEach() {
        for (int group : state.venue.matchingGroups()) {
            sentBeforeCensus.set(group, Math.max(sentBeforeCensus.get(group), state.sent.lastAnswered(group) + 1));
        }
    }

    private void noteLeader(long timeMs) {
        words.set(LED_MS, timeMs);
        write(new Recorded.Led(outbox.lastId(), timeMs));
    }

    /** Call it before a piece of work that may write, and {@link #noteEnd} afterwards. */
    public void onTime(long timeMs) {
        if (words.get(LIFE) == 0) {
            return;
        }
        if (isFull() || (timeMs / HOUR_MS != words.get(CUT_MS) / HOUR_MS && interimMs == 0)) {
            seal(timeMs);
        }
        if (isCounting() && timeMs != words.get(COUNTED_MS)) {
            count(Math.min(CENSUS_SLICE_ORDERS, Math.abs(timeMs - words.get(COUNTED_MS)) * CENSUS_ORDERS_A_MS), timeMs);
        }
    }

    /** For entries that have no time. */
    public void cutIfFull(long timeMs) {
        if (isFull()) {
            seal(timeMs);
        }
    }

    private boolean isFull() {
        return outbox.lastId() - words.get(CUT_AFTER_ID) >= PART_MESSAGES;
    }

    /** Call it after each piece of work that may have written. */
    public void noteEnd() {
        if (words.get(LIFE) != 0 && words.get(LAST_ID) != outbox.lastId()) {
            words.set(LAST_ID, outbox.lastId());
        }
    }

    /** Ends the part, unless it is empty. */
    public void seal(long timeMs) {
        if (interimMs != 0) {
            cut(new Recorded.Point(words.get(LIFE), outbox.lastId()), interimMs);
        } else if (words.get(LIFE) != 0 && outbox.lastId() > words.get(CUT_AFTER_ID) + 1) {
            boolean newDay = timeMs / DAY_MS != words.get(CUT_MS) / DAY_MS;
            cut(new Recorded.Point(words.get(LIFE), outbox.lastId()), timeMs);
            if (!isCounting() && outbox.lastId() - words.get(CENSUS_AFTER_ID) > censusSpacing(newDay)) {
                beginCensus(timeMs);
                count(CENSUS_ORDERS_A_MS, timeMs);
            }
        }
    }

    /** Times alone do not show which rows came before the date was set. */
    public void onDateSet(long timeMs) {
        if (words.get(LIFE) != 0 && state.venue.has(Feature.RECORDING_SET_DATES)) {
            cut(new Recorded.Point(words.get(LIFE), outbox.lastId()), timeMs, true);
        }
    }

    /** The retention can delete only what lies before a census, so there is one each day, and in each part while that is cheap. */
    private long censusSpacing(boolean newDay) {
        long orders = state.orders.limit();
        if (state.venue.hasRules6() && (newDay || orders <= FEW_ORDERS)) {
            // More than the last census and its two cuts, or an idle group would count for ever.
            return orders + state.venue.matchingGroups().size() + 2;
        }
        return newDay ? 2 * orders + Instrument.MAX_MATCHING_GROUP : CENSUS_SPACING * orders;
    }

    public boolean isCounting() {
        return words.get(UNCOUNTED) > 0;
    }

    /** The requests through this place are in earlier parts. */
    public long sentBeforeCut(int matchingGroup) {
        return sentBeforeCut.get(matchingGroup);
    }

    /** A census has orders that were on their way to a book, so it holds for a group only once they have arrived. */
    public void announceCensus(int matchingGroup, long timeMs) {
        if (counted.get(matchingGroup) != words.get(CENSUSES)
                && !isCounting()
                && state.sent.lastAnswered(matchingGroup) >= sentBeforeCensus.get(matchingGroup)) {
            counted.set(matchingGroup, words.get(CENSUSES));
            write(new Recorded.Counted(
                    matchingGroup, words.get(CENSUS_AFTER_ID), timeMs, writer.matchedMs(matchingGroup)));
        }
    }

    public long releasedId() {
        return words.get(RELEASED_ID);
    }

    public void release(Recorded.Point through) {
        if (through.life() == words.get(LIFE) && through.id() > releasedId() && through.id() <= outbox.lastId()) {
            words.set(RELEASED_ID, through.id());
        }
    }

    public OmsReply.RequestRecord describe() {
        return new OmsReply.RequestRecord(
                words.get(LIFE),
                new Position(words.get(LIFE_AFTER_ID), (int) words.get(LIFE_CHECKSUM)),
                outbox.trimmed(),
                outbox.lastId());
    }

    private void cut(Recorded.Point before, long timeMs) {
        cut(before, timeMs, false);
    }

    private void cut(Recorded.Point before, long timeMs, boolean dateSet) {
        words.set(CUT_AFTER_ID, outbox.lastId());
        words.set(CUT_MS, timeMs);
        noteSent(sentBeforeCut);
        boolean founding = before.life() == 0 && state.accounts.lastSlot() == 0;
        write(new Recorded.Cut(words.get(LIFE), timeMs, before, founding, words.get(LED_MS), matchedMs(), dateSet));
    }

    private long matchedMs() {
        long latestMs = 1;
        for (int group : state.venue.matchingGroups()) {
            if (writer.matchedMs(group) == 0 && state.sent.lastAnswered(group) > 0) {
                return 0;
            }
            latestMs = Math.max(latestMs, writer.matchedMs(group));
        }
        return latestMs;
    }

    private void beginCensus(long timeMs) {
        words.add(CENSUSES, 1);
        words.set(CENSUS_AFTER_ID, words.get(CUT_AFTER_ID));
        words.set(UNCOUNTED, state.orders.limit() - 1);
        words.set(COUNTED_MS, timeMs);
        noteSent(sentBeforeCensus);
    }

    private void noteSent(LongArray places) {
        for (int group : state.venue.matchingGroups()) {
            places.set(group, state.sent.lastAnswered(group) + state.sent.waiting(group));
        }
    }

    private void count(long records, long timeMs) {
        int left = (int) Math.max(0, words.get(UNCOUNTED) - records);
        for (int record = (int) words.get(UNCOUNTED); record > left; record--) {
            if (state.orders.isInUse(record)) {
                order.moveTo(record);
                order.account.lookAt(state.orders.slot(order.address()));
                writer.note(
                        order.waits() ? OrderEvent.Kind.WAITING : OrderEvent.Kind.OPEN,
                        order,
                        state.orders.request(order.address()),
                        state.venue.matchingGroup(order.instrument()),
                        0,
                        timeMs);
            }
        }
        words.set(UNCOUNTED, left);
        words.set(COUNTED_MS, timeMs);
        if (left == 0) {
            state.venue.matchingGroups().forEach(group -> announceCensus(group, timeMs));
        }
    }

    private void write(Recorded mark) {
        Recorded.CODEC.write(mark, outbox.begin(), state.venue.rulesVersion());
        outbox.end();
    }
}

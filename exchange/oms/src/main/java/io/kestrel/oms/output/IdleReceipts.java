package io.kestrel.oms.output;

import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.SentRequests;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Position;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.state.Table;

/**
 * Remembers each matching group's latest run of receipts that a survivor of that group can do without. They answer only questions, which
 * change nothing there but the settings that ride on them. Orders and their receipts write nothing here.
 */
public final class IdleReceipts {
    private static final int MOST_RECEIPTS = 1 << 13;
    private static final int CHECKSUM_BEFORE = 0;

    /** By matching group, the latest run of consecutive numbers. */
    private record Runs(LongArray after, LongArray last) {
        Runs(Memory memory) {
            this(memory.array(Instrument.MAX_MATCHING_GROUP + 1), memory.array(Instrument.MAX_MATCHING_GROUP + 1));
        }

        void add(int group, long number) {
            if (number != last.get(group) + 1) {
                after.set(group, number - 1);
            }
            last.set(group, number);
        }

        boolean cover(int group, long afterNumber, long lastNumber) {
            return lastNumber <= last.get(group) && afterNumber >= after.get(group);
        }
    }

    private final SentRequests sent;
    private final Runs questionPlaces;
    private final Runs receiptIds;
    private final Table checksums;

    IdleReceipts(OmsState state) {
        sent = state.sent;
        questionPlaces = new Runs(state.sinceRules6);
        receiptIds = new Runs(state.sinceRules6);
        checksums = new Table(state.sinceRules6, 1);
    }

    /** The last message to the group was a question. */
    void onQuestion(int group) {
        questionPlaces.add(group, sent.lastAnswered(group) + sent.waiting(group));
    }

    /** Whether the next so many messages that await a receipt are questions. */
    public boolean areQuestions(int group, int count) {
        return questionPlaces.cover(group, sent.lastAnswered(group), sent.lastAnswered(group) + count);
    }

    public void add(int group, long id, int checksumBefore) {
        receiptIds.add(group, id);
        checksums.set(checksums.findOrInsert(group, id % MOST_RECEIPTS), CHECKSUM_BEFORE, checksumBefore);
    }

    /** A survivor's log may end in entries that were never committed, so its receipts must also be the ones that came here. */
    public boolean follow(int group, Position held, long lastId) {
        return held.id() < lastId
                && receiptIds.cover(group, held.id(), lastId)
                && lastId - held.id() <= MOST_RECEIPTS
                && checksums.get(checksums.find(group, (held.id() + 1) % MOST_RECEIPTS), CHECKSUM_BEFORE)
                        == held.checksum();
    }
}

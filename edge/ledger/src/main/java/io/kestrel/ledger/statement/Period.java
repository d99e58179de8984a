package io.kestrel.ledger.statement;

import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Trade;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** What an {@link Outline} knows of one order-management group's history from an opening to the next. */
final class Period {
    final Change start;
    final int generation;
    final int house;
    final Entry.Kind kind;

    /** It is the first in the record, and yet follows a restore or a forced admission. */
    final boolean lacksPast;

    /** Those that had funds at some time. A restore may free an account's number for another group. */
    final IntHashSet accounts = new IntHashSet();

    /** Each instrument as it was first listed. */
    final Int2ObjectHashMap<Change.Listed> listings = new Int2ObjectHashMap<>();

    /** By matching group, the last result that the opening includes. */
    final Long2LongHashMap included = new Long2LongHashMap(0);

    /** By matching group, the last result that was applied before marks began. Null if they have not. */
    @Nullable
    Long2LongHashMap unmarked;

    Period(int group, long startId, Change start, Change.Cause cause, boolean first) {
        house = AccountRange.houseOf(group);
        accounts.add(house);
        this.lacksPast = first && cause != Change.Cause.START;
        this.start = start;
        this.generation = Generations.of(startId);
        this.kind = switch (cause) {
            case START -> Entry.Kind.BROUGHT_FORWARD;
            case RESTORE -> Entry.Kind.RESTORE;
            case FORCED_ADMISSION -> Entry.Kind.FORCED_ADMISSION;
        };
    }

    /** A restore's opening says nothing of a matching group that only an earlier generation had. */
    boolean follows(Trade trade) {
        return trade.resultId <= included.get(trade.matchingGroup)
                || (kind == Entry.Kind.RESTORE && trade.generation < generation);
    }

    boolean holdsASideOf(Trade trade) {
        return accounts.contains(trade.buyer) || accounts.contains(trade.seller);
    }
}

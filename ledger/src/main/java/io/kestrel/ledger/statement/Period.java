package io.kestrel.ledger.statement;

import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Trade;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;

/** One order-management group's history from an opening to the next. */
final class Period {
    final Change start;
    final long startId;
    final Entry.Kind kind;
    final Int2ObjectHashMap<Asset> assets = new Int2ObjectHashMap<>();
    final Int2ObjectHashMap<Change.Listed> listings = new Int2ObjectHashMap<>();

    /** By matching group, the last result that the opening includes. */
    final Long2LongHashMap settledThrough = new Long2LongHashMap(0);

    /** By holding. An absent one is zero. */
    final Long2LongHashMap opening = new Long2LongHashMap(0);

    final Long2LongHashMap closing = new Long2LongHashMap(0);

    /** Whether all of the opening has been read. */
    boolean opened;

    Period(long startId, Change start, Change.Cause cause) {
        this.startId = startId;
        this.start = start;
        this.kind = switch (cause) {
            case START -> Entry.Kind.BROUGHT_FORWARD;
            case RESTORE -> Entry.Kind.RESTORE;
            case FORCED_ADMISSION -> Entry.Kind.FORCED_ADMISSION;
        };
    }

    /** A restore's opening says nothing of a matching group that only an earlier generation had. */
    boolean follows(Trade trade) {
        return trade.resultId <= settledThrough.get(trade.matchingGroup)
                || (kind == Entry.Kind.RESTORE && trade.generation < Generations.of(startId));
    }

    static void add(Long2LongHashMap balances, long holding, long units) {
        long sum = balances.get(holding) + units;
        if (sum == 0) {
            balances.remove(holding);
        } else {
            balances.put(holding, sum);
        }
    }
}

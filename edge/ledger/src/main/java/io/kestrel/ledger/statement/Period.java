package io.kestrel.ledger.statement;

import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Trade;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What an {@link Outline} knows of one order-management group's history from an opening to the next. */
final class Period {
    final Change start;
    final int generation;
    final int house;
    final Movement.Kind kind;

    /** It is the first in the record, and yet follows a restore or a forced admission. */
    final boolean lacksPast;

    /** Those that had funds at some time. A restore may free an account's number for another group. */
    final AccountSet accounts;

    /** Each instrument as it was first listed. */
    final Map<Integer, Change.Listed> listings = new HashMap<>();

    /** By matching group, the last result that the opening includes. */
    final Map<Long, Long> included = new HashMap<>();

    /** By matching group, the last result that was applied before marks began. Null if they have not. */
    @Nullable
    Map<Long, Long> unmarked;

    /** Whether its opening has been read to the end. */
    boolean opened;

    record Stored(
            Change start,
            int generation,
            Movement.Kind kind,
            boolean lacksPast,
            boolean opened,
            AccountSet.Stored accounts,
            List<Change.Listed> listings,
            List<Change.SettledThrough> included,
            boolean marked,
            List<Change.SettledThrough> unmarked) {}

    Period(int group, long startId, Change start, Change.Cause cause, boolean first) {
        house = AccountRange.houseOf(group);
        accounts = new AccountSet();
        accounts.add(house);
        this.lacksPast = first && cause != Change.Cause.START;
        this.start = start;
        this.generation = Generations.of(startId);
        this.kind = switch (cause) {
            case START -> Movement.Kind.BROUGHT_FORWARD;
            case RESTORE -> Movement.Kind.RESTORE;
            case FORCED_ADMISSION -> Movement.Kind.FORCED_ADMISSION;
        };
    }

    Period(int group, Stored stored) {
        house = AccountRange.houseOf(group);
        start = stored.start;
        generation = stored.generation;
        kind = stored.kind;
        lacksPast = stored.lacksPast;
        opened = stored.opened;
        accounts = new AccountSet(stored.accounts);
        stored.listings.forEach(listed -> listings.put(listed.instrument().id(), listed));
        included.putAll(Place.mapOf(stored.included));
        unmarked = stored.marked ? Place.mapOf(stored.unmarked) : null;
    }

    Stored stored() {
        return new Stored(
                start,
                generation,
                kind,
                lacksPast,
                opened,
                accounts.stored(),
                List.copyOf(listings.values()),
                Place.listOf(included),
                unmarked != null,
                unmarked == null ? List.of() : Place.listOf(unmarked));
    }

    long includedThrough(long matchingGroup) {
        return included.getOrDefault(matchingGroup, 0L);
    }

    /** Whether, with several groups, it may have a maker's fill that no mark places. */
    boolean mayHaveUnmarkedFills() {
        return unmarked == null
                || unmarked.entrySet().stream().anyMatch(last -> last.getValue() > includedThrough(last.getKey()));
    }

    /** A restore's opening says nothing of a matching group that only an earlier generation had. */
    boolean follows(Trade trade) {
        return trade.resultId <= includedThrough(trade.matchingGroup)
                || (kind == Movement.Kind.RESTORE && trade.generation < generation);
    }

    boolean holdsASideOf(Trade trade) {
        return accounts.contains(trade.buyer) || accounts.contains(trade.seller);
    }
}

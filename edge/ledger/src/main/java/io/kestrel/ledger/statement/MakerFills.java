package io.kestrel.ledger.statement;

import io.kestrel.ledger.record.RecordSource;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One matching group's fills that other groups published as the taker's, and one group settled as the maker's, in the
 * order of their results. Each has its own place in those streams, because a group may be far ahead in one matching
 * group's results and far behind in another's.
 */
final class MakerFills {
    final int matchingGroup;

    private final RecordSource record;
    private final Outline makers;
    private final Outline firstGroup;
    private final List<Source> all = new ArrayList<>();

    /** Those that have a head, in the order of its result. */
    private final List<Source> sources = new ArrayList<>();

    private final Messages ownTrades;
    private final Trade ownTrade = new Trade();

    private final class Source {
        final Outline takers;
        final Messages trades;
        final Trade head = new Trade();

        /** Of the last trade of this matching group that has been read. */
        long resultId;

        /** See {@link Place.Taken}. */
        long takenId;

        /** Those before the head. */
        final List<MissingTrades> gaps = new ArrayList<>();

        Source(Outline takers, long afterId) {
            this.takers = takers;
            trades = new Messages(
                    record,
                    Streams.trades(takers.group),
                    afterId,
                    gap -> takers.tradesIn(gap, matchingGroup, record)
                            .ifPresent(found -> gaps.add(found.after(resultId))));
            takenId = afterId;
        }

        /** A promotion publishes some trades again after a jump, and only its cutoff hides the first ones. */
        boolean repeats(Trade trade) {
            return !gaps.isEmpty() && gaps.stream().anyMatch(gap -> trade.resultId <= gap.afterResultId());
        }
    }

    private MakerFills(RecordSource record, List<Outline> groups, Outline makers, int matchingGroup, Place from) {
        this.record = record;
        this.matchingGroup = matchingGroup;
        this.makers = makers;
        firstGroup = groups.get(0);
        ownTrades = new Messages(record, Streams.trades(makers.group), from.tradeId());
        for (Outline takers : groups) {
            if (takers.group != makers.group) {
                all.add(new Source(takers, from.takenThrough(matchingGroup, takers.group)));
            }
        }
        all.forEach(this::keepIfMore);
    }

    /** One for each matching group in which a group has listed an instrument. */
    static List<MakerFills> of(RecordSource record, List<Outline> groups, Outline makers, Place from) {
        return groups.size() == 1
                ? List.of()
                : makers.periods.stream()
                        .flatMap(period -> period.listings.values().stream())
                        .map(listed -> listed.instrument().matchingGroup())
                        .distinct()
                        .sorted()
                        .map(matchingGroup -> new MakerFills(record, groups, makers, matchingGroup, from))
                        .toList();
    }

    /** Whether no fill up to this result can still be posted. Ask when none before it is left. */
    boolean isCompleteThrough(long resultId) {
        for (Source source : all) {
            if (source.resultId < resultId
                    && !source.takers.hasPassed(matchingGroup, resultId, source.trades.id(), firstGroup)) {
                return false;
            }
        }
        return true;
    }

    /**
     * Where to go on from, when the makers have passed this result. It is not simply before each head: a trade that was passed
     * over as another group's may be of an account whose first deposit has yet to be posted.
     */
    List<Place.Taken> taken(long settledId) {
        var trade = new Trade();
        for (Source source : all) {
            long lastId = source.trades.id() - (sources.contains(source) ? 1 : 0);
            for (MissingTrades gap : source.gaps) {
                lastId = gap.lastResultId() > settledId
                        ? Math.min(lastId, gap.missing().gap().from().id())
                        : lastId;
            }
            var behind = new Messages(record, Streams.trades(source.takers.group), source.takenId);
            while (behind.next(lastId)
                    && (trade.read(behind.message).matchingGroup != matchingGroup || trade.resultId <= settledId)) {
                source.takenId = behind.id();
            }
        }
        return all.stream()
                .map(source -> new Place.Taken(matchingGroup, source.takers.group, source.takenId))
                .toList();
    }

    /** A gap that may hold a fill up to this result, which the period's opening does not include. */
    Optional<MissingTrades> missingThrough(long resultId, Period period) {
        for (Source source : all) {
            for (MissingTrades gap : source.gaps) {
                if (gap.afterResultId() < resultId && !gap.areIncludedIn(period, matchingGroup)) {
                    return Optional.of(gap);
                }
            }
        }
        return Optional.empty();
    }

    /** The next one, which is valid until {@link #remove}. */
    @Nullable
    Trade peek() {
        return sources.isEmpty() ? null : sources.get(0).head;
    }

    /** Whether a fill comes before all of the makers' own trades that follow an ID. Ask with IDs that never fall. */
    boolean precedesOwnTrades(Trade fill, long afterId) {
        while (ownTrades.id() <= afterId || ownTrade.matchingGroup != matchingGroup) {
            if (!ownTrades.next(makers.lastTradeId)) {
                return true;
            }
            ownTrade.read(ownTrades.message);
        }
        return fill.resultId < ownTrade.resultId;
    }

    /** A fill of which the makers hold no side may be met again after {@link #taken}, which does no harm. */
    void remove(boolean held) {
        Source source = sources.remove(0);
        source.takenId = held ? source.trades.id() : source.takenId;
        keepIfMore(source);
    }

    void dropWhile(Predicate<Trade> past) {
        while (!sources.isEmpty() && past.test(sources.get(0).head)) {
            remove(true);
        }
    }

    private void keepIfMore(Source source) {
        while (source.trades.next(source.takers.lastTradeId)) {
            Trade trade = source.head.read(source.trades.message);
            source.resultId = trade.matchingGroup == matchingGroup ? trade.resultId : source.resultId;
            if (trade.matchingGroup == matchingGroup
                    && !source.repeats(trade)
                    && (makers.knows(trade.buyer) || makers.knows(trade.seller))) {
                int place = 0;
                while (place < sources.size() && sources.get(place).head.resultId < trade.resultId) {
                    place++;
                }
                sources.add(place, source);
                return;
            }
        }
    }
}

package io.kestrel.ledger.statement;

import io.kestrel.ledger.RecordSource;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One matching group's fills that other groups published as the taker's, and one group settled as the maker's, in the
 * order of their results. Each has its own place in those streams, because a group may be far ahead in one matching
 * group's results and far behind in another's.
 */
final class MakerFills {
    final int matchingGroup;

    private final Outline makers;
    private final List<Source> sources = new ArrayList<>();
    private final Messages ownTrades;
    private final Trade ownTrade = new Trade();

    private record Source(Messages trades, long lastId, Trade head) {}

    private MakerFills(RecordSource record, List<Outline> groups, Outline makers, int matchingGroup) {
        this.matchingGroup = matchingGroup;
        this.makers = makers;
        ownTrades = new Messages(record, Streams.trades(makers.group), gap -> {});
        for (Outline takers : groups) {
            if (takers.group != makers.group) {
                // The taker's own replay answers for its gaps.
                var trades = new Messages(record, Streams.trades(takers.group), gap -> {});
                keepIfMore(new Source(trades, takers.lastTradeId, new Trade()));
            }
        }
    }

    /** One for each matching group in which a group has listed an instrument. */
    static List<MakerFills> of(RecordSource record, List<Outline> groups, Outline makers) {
        return groups.size() == 1
                ? List.of()
                : makers.periods.stream()
                        .flatMap(period -> period.listings.values().stream())
                        .map(listed -> listed.instrument().matchingGroup())
                        .distinct()
                        .sorted()
                        .map(matchingGroup -> new MakerFills(record, groups, makers, matchingGroup))
                        .toList();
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

    void remove() {
        keepIfMore(sources.remove(0));
    }

    void dropWhile(Predicate<Trade> past) {
        while (!sources.isEmpty() && past.test(sources.get(0).head)) {
            remove();
        }
    }

    private void keepIfMore(Source source) {
        while (source.trades.next(source.lastId)) {
            Trade trade = source.head.read(source.trades.message);
            if (trade.matchingGroup == matchingGroup && (makers.knows(trade.buyer) || makers.knows(trade.seller))) {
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

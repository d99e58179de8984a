package io.kestrel.operations.trace;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.operations.trace.Scene.End;
import io.kestrel.operations.trace.Story.Step;
import io.kestrel.operations.trace.Tracer.Fill;
import io.kestrel.operations.trace.Tracer.Terms;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Follows an order's fills into the trades streams and the ledger.
 *
 * <p>A trade names its result, but a result is trimmed long before the trade that a dead ledger holds. Such a fill is
 * found by counting: an account's fills on the same terms are reported in the order of their trades, so the nth from
 * the end of one list is the nth from the end of the other.
 */
final class TradeTracer {
    private static final Duration LEDGER_TIMEOUT = Duration.ofSeconds(2);

    private record Found(int omsGroup, long id, String text, String venueId) {}

    private final Scene scene;
    private final Story story;
    private final StageTimes times;
    private final int account;
    private final int omsGroup;
    private final int omsGroups;
    private final Map<Fill, Found> byFill = new HashMap<>();
    private final Map<Terms, NavigableMap<Long, Found>> byTerms = new HashMap<>();
    private final List<NodeStatus> ledgers = new ArrayList<>();
    private final List<String> ledgerTroubles = new ArrayList<>();
    private boolean searchedAll = true;

    TradeTracer(Scene scene, Story story, StageTimes times, int account, int omsGroup) {
        this.scene = scene;
        this.story = story;
        this.times = times;
        this.account = account;
        this.omsGroup = omsGroup;
        this.omsGroups = scene.cluster().config().groups("oms");
    }

    /** {@code trimmed} has the fills that are known only from their reports, by the report's ID. */
    void follow(Map<Long, Terms> trimmed, Set<Fill> fills) {
        if (trimmed.isEmpty() && fills.isEmpty()) {
            return;
        }
        Map<Terms, List<Long>> reportIds = reportsOnTermsOf(trimmed);
        reportIds.keySet().forEach(terms -> byTerms.put(terms, new TreeMap<>()));
        for (int group = 1; group <= omsGroups; group++) {
            findTrades(group, fills);
        }
        askLedgers();
        Map<Terms, List<Found>> alike = new HashMap<>();
        byTerms.forEach((terms, trades) -> alike.put(terms, List.copyOf(trades.values())));
        trimmed.forEach((reportId, terms) -> {
            List<Long> reports = requireNonNull(reportIds.get(terms));
            List<Found> trades = requireNonNull(alike.get(terms));
            int place = trades.size() - reports.size() + Collections.binarySearch(reports, reportId);
            // Several groups emit and trim at their own pace, which can shift the count.
            String doubt = omsGroups > 1 && !trades.isEmpty() ? " (or another on the same terms)" : "";
            story.tell(
                    Step.TRADE,
                    (place < 0 ? trimmedTrade("report ID " + reportId) : describe(trades.get(place))) + doubt);
        });
        for (Fill fill : fills) {
            Found trade = byFill.get(fill);
            story.tell(Step.TRADE, trade != null ? describe(trade) : describeAbsent(fill));
        }
    }

    /** The IDs of the account's fill reports on each of these terms, from the first of the given ones on. */
    private Map<Terms, List<Long>> reportsOnTermsOf(Map<Long, Terms> fills) {
        if (fills.isEmpty()) {
            return Map.of();
        }
        long firstId = Collections.min(fills.keySet());
        Map<Terms, Set<Long>> ids = new HashMap<>();
        fills.forEach((id, terms) ->
                ids.computeIfAbsent(terms, unused -> new TreeSet<>()).add(id));
        Report report = new Report();
        scene.searchReports(omsGroup, account, (id, message) -> {
            if (id > firstId && report.read(message).kind == Report.Kind.FILL) {
                Optional.ofNullable(ids.get(Tracer.termsOf(report))).ifPresent(alike -> alike.add(id));
            }
            return id <= firstId;
        });
        return ids.entrySet().stream()
                .collect(Collectors.toMap(Map.Entry::getKey, alike -> List.copyOf(alike.getValue())));
    }

    private void findTrades(int group, Set<Fill> fills) {
        Fill first = fills.stream().findFirst().orElse(new Fill(0, 0));
        Trade trade = new Trade();
        End end = scene.search("oms-" + group, Streams.trades(group), (id, message) -> {
            if (trade.read(message).buyer == account || trade.seller == account) {
                Fill fill = new Fill(trade.matchingGroup, trade.resultId);
                var alike =
                        byTerms.get(new Terms(trade.instrument, trade.buyer == account, trade.price, trade.quantity));
                if (fills.contains(fill)) {
                    byFill.put(fill, new Found(group, id, Wording.of(trade), Wording.idOf(trade)));
                }
                if (alike != null) {
                    alike.put(trade.resultId, new Found(group, id, Wording.of(trade), Wording.idOf(trade)));
                }
            }
            return byTerms.isEmpty()
                    && trade.matchingGroup == first.matchingGroup()
                    && trade.resultId < first.resultId();
        });
        if (end == End.NO_MEMBER_ANSWERS) {
            searchedAll = false;
            story.unknown("what is in " + Streams.trades(group) + ", because no member of oms-" + group + " answers");
        }
    }

    private void askLedgers() {
        for (var ledger : scene.status().group(NodeConfig.LEDGER)) {
            if (!ledger.isHealthy()) {
                ledgerTroubles.add(ledger.summary());
            }
            try {
                ledgers.add(scene.cluster().node(ledger.name()).status(LEDGER_TIMEOUT));
            } catch (KestrelException away) {
                // The cursor that it last gave the bus still says what it has posted.
            }
        }
    }

    private String describe(Found trade) {
        String stream = Streams.trades(trade.omsGroup);
        times.onPublished(stream, trade.id);
        return stream + " ID " + trade.id + ": " + trade.text + "; " + progressOf(stream, trade.id) + " ("
                + trade.venueId + ")";
    }

    private String progressOf(String trades, long id) {
        boolean committed = scene.status().stream(trades).stream()
                .anyMatch(stream -> id <= stream.consumedId()
                        || stream.consumers().stream()
                                .anyMatch(cursor -> Ledgers.isCursor(cursor.consumer()) && id <= cursor.id()));
        if (committed || ledgers.stream().anyMatch(ledger -> id <= Scene.receivedId(ledger, trades))) {
            return "posted by the ledger";
        }
        if (scene.isPublished(trades, id)) {
            story.heldUp("the ledger has not posted a trade that is on the bus"
                    + Scene.because(String.join("; ", ledgerTroubles)));
            return "on the bus, not yet posted";
        }
        story.heldUp("a trade in " + trades + " is not on the bus" + scene.whyUnpublished(trades));
        return "not yet on the bus";
    }

    /** The taker's group emits the trade in the step that applies the fill, so it is either to come or trimmed. */
    private String describeAbsent(Fill fill) {
        String results = Streams.results(fill.matchingGroup());
        String source = results + " ID " + fill.resultId();
        List<String> behind = IntStream.rangeClosed(1, omsGroups)
                .mapToObj(group -> "oms-" + group)
                .filter(group -> fill.resultId() > scene.receivedId(group, results))
                .toList();
        if (behind.isEmpty()) {
            return trimmedTrade(source);
        }
        if (scene.isPublished(results, fill.resultId())) {
            behind.forEach(group ->
                    story.heldUp(group + " has not applied a result that is on the bus" + scene.troubleOf(group)));
        }
        return "none found for " + source + ", which is not yet applied everywhere";
    }

    private String trimmedTrade(String source) {
        return "the one for " + source + (searchedAll ? " is trimmed, so the ledger has posted it" : " was not found");
    }
}

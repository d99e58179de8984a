package io.kestrel.operations.recovery;

import io.kestrel.protocol.Streams;
import io.kestrel.requests.Matched;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What the ledgers' records of requests show of matching. Traders have been told all of it, whether or not the bus has it. */
final class RecordedMatches {
    private final Map<String, Map<Integer, Matched>> byLedger = new TreeMap<>();

    void add(String ledger, Map<Integer, Matched> shown) {
        shown.forEach((group, matched) ->
                byLedger.computeIfAbsent(ledger, first -> new TreeMap<>()).merge(group, matched, Matched::max));
    }

    /** A line for each thing that a ledger has of a matching group, and a log does not. */
    List<String> beyond(int matchingGroup, Matched held) {
        List<String> lines = new ArrayList<>();
        byLedger.forEach((ledger, groups) -> {
            Matched shown = groups.getOrDefault(matchingGroup, Matched.NOTHING);
            String where = ", which " + ledger + " has in its record of requests";
            if (shown.resultId() > held.resultId()) {
                lines.add(Streams.results(matchingGroup) + ": " + Wiring.range(held.resultId(), shown.resultId())
                        + where);
            }
            if (shown.sequence() > held.sequence()) {
                lines.add("matching-" + matchingGroup + ": accepted requests through sequence " + shown.sequence()
                        + where);
            }
        });
        return lines;
    }
}

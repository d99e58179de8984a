package io.kestrel.operations.recovery;

import io.kestrel.protocol.Streams;
import io.kestrel.requests.Matched;
import io.kestrel.requests.RecordTail;
import io.kestrel.stream.apply.Rehearsal;
import java.util.ArrayList;
import java.util.List;

/** What the ends of the ledgers' records of requests show. Traders have been told all of it, whether or not the bus has it. */
final class RecordedTails {
    private record Copy(String ledger, int omsGroup, RecordTail tail) {}

    private final List<Copy> copies = new ArrayList<>();

    void add(String ledger, int omsGroup, RecordTail tail) {
        copies.add(new Copy(ledger, omsGroup, tail));
    }

    /** A line for each thing that a ledger has of a matching group, and a log does not. */
    List<String> beyond(int matchingGroup, Matched held) {
        List<String> lines = new ArrayList<>();
        for (Copy copy : copies) {
            Matched shown = copy.tail.matched().getOrDefault(matchingGroup, Matched.NOTHING);
            String where = ", which " + copy.ledger + " has in its record of requests";
            if (shown.resultId() > held.resultId()) {
                lines.add(Streams.results(matchingGroup) + ": " + Wiring.range(held.resultId(), shown.resultId())
                        + where);
            }
            if (shown.sequence() > held.sequence()) {
                lines.add("matching-" + matchingGroup + ": accepted requests through sequence " + shown.sequence()
                        + where);
            }
        }
        return lines.stream().distinct().toList();
    }

    /** Whether a leader that a member's log does not know of began before that log ends. */
    boolean forksFrom(int omsGroup, Rehearsal.Findings member) {
        long lastId =
                member.positions().output(Streams.requests(omsGroup)).last().id();
        return copies.stream()
                .filter(copy -> copy.omsGroup == omsGroup)
                .flatMap(copy -> copy.tail.leaders().stream())
                .anyMatch(led -> led.afterId() < lastId && led.timeMs() > member.ledMs());
    }
}

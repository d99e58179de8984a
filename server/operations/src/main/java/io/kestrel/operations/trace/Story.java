package io.kestrel.operations.trace;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** What a trace prints: a few lines for each step, then whatever holds the request up. */
final class Story {
    private static final int LINES_A_STEP = 20;

    /** In the order of a request's path. */
    enum Step {
        REQUEST,
        ANSWER,
        RESULT,
        REPORT,
        TRADE,
        TIME,
        NOW
    }

    private final Map<Step, List<String>> lines = new EnumMap<>(Step.class);
    private final Map<Step, Long> counts = new EnumMap<>(Step.class);
    private final Set<String> holdUps = new LinkedHashSet<>();
    private final Set<String> gaps = new LinkedHashSet<>();

    void tell(Step step, String line) {
        if (counts.merge(step, 1L, Long::sum) <= LINES_A_STEP) {
            lines.computeIfAbsent(step, unused -> new ArrayList<>()).add(line);
        }
    }

    void tellIfSilent(Step step, String line) {
        if (!lines.containsKey(step)) {
            tell(step, line);
        }
    }

    void heldUp(String where) {
        holdUps.add(where);
    }

    /** Something that the trace could not find out, and so must not call complete. */
    void unknown(String what) {
        gaps.add(what);
    }

    @Override
    public String toString() {
        List<String> text = new ArrayList<>();
        lines.forEach((step, told) -> {
            String label = String.format("%-9s", step.name().toLowerCase(Locale.ROOT));
            told.forEach(line -> text.add(label + line));
            long untold = counts.getOrDefault(step, 0L) - told.size();
            if (untold > 0) {
                text.add(label + "and " + untold + " more");
            }
        });
        text.add("");
        holdUps.forEach(where -> text.add("Held up: " + where + "."));
        gaps.forEach(what -> text.add("Not known: " + what + "."));
        if (holdUps.isEmpty() && gaps.isEmpty()) {
            text.add("Nothing is held up.");
        }
        // Causes quote other programs, such as the ledger's database.
        return text.stream().map(line -> line.replaceAll("\\p{Cc}", "?") + "\n").collect(Collectors.joining());
    }
}

package io.kestrel.bus;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Tells one registration of a name from the next, and remembers the last that were retired. So two lists of consumers can be
 * merged without knowing which is the newer.
 */
public final class Lives {
    private static final int ENDED_KEPT = 1_024;

    /** {@code bornMs} is about when it was registered, or 0 if that was under earlier rules. */
    public record Life(String stream, String consumer, long bornMs) {}

    /** As it is stored. {@code ended} is oldest first. */
    record State(long lastBornMs, List<Life> living, List<Life> ended) {}

    private record Name(String stream, String consumer) {}

    private final NavigableMap<Name, Life> living =
            new TreeMap<>(Comparator.comparing(Name::stream).thenComparing(Name::consumer));
    private final List<Life> ended = new ArrayList<>();
    private long lastBornMs;

    /** Of a consumer that is registered. */
    public Life of(String stream, String consumer) {
        return living.getOrDefault(new Name(stream, consumer), new Life(stream, consumer, 0));
    }

    /** Oldest first. */
    public List<Life> ended() {
        return List.copyOf(ended);
    }

    void begin(String stream, String consumer, long timeMs) {
        recall(new Life(stream, consumer, Math.max(timeMs, lastBornMs + 1)));
    }

    void recall(Life life) {
        lastBornMs = Math.max(lastBornMs, life.bornMs);
        living.put(new Name(life.stream, life.consumer), life);
    }

    void end(String stream, String consumer) {
        ended.add(of(stream, consumer));
        living.remove(new Name(stream, consumer));
        if (ended.size() > ENDED_KEPT) {
            ended.remove(0);
        }
    }

    State state() {
        return new State(lastBornMs, List.copyOf(living.values()), ended());
    }

    void restore(State state) {
        lastBornMs = state.lastBornMs;
        state.living.forEach(this::recall);
        ended.addAll(state.ended);
    }
}

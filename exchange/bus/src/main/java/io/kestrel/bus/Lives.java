package io.kestrel.bus;

import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.BusHolds;
import io.kestrel.protocol.ConsumerList;
import io.kestrel.protocol.ConsumerList.Entry;
import io.kestrel.protocol.ConsumerList.Name;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * How rules 4 tell one registration of a name from the next, and remember the last that were retired. It is used until the bus
 * adopts its first {@link ConsumerList}. Release 0.4.0 could store a registration as both ended and living; such a one is living.
 */
final class Lives {
    private static final int ENDED_KEPT = 1_024;

    /** {@code bornMs} is about when it was registered, or 0 if that was under earlier rules. */
    record Life(String stream, String consumer, long bornMs) {}

    /** As it is stored. {@code ended} is oldest first. */
    record State(long lastBornMs, List<Life> living, List<Life> ended) {}

    private final NavigableMap<Name, Life> living =
            new TreeMap<>(Comparator.comparing(Name::stream).thenComparing(Name::consumer));
    private final List<Life> ended = new ArrayList<>();
    private long lastBornMs;

    /** Of a consumer that is registered. */
    Life of(String stream, String consumer) {
        return living.getOrDefault(new Name(stream, consumer), new Life(stream, consumer, 0));
    }

    /** Oldest first. */
    List<Entry> lastRetired() {
        List<Entry> retired = ended.stream()
                .filter(life -> !BusHolds.isHold(life.consumer))
                .filter(life -> !life.equals(living.get(new Name(life.stream, life.consumer))))
                .map(life -> new Entry(life.stream, life.consumer, 0, life.bornMs, true))
                .toList();
        return retired.subList(Math.max(0, retired.size() - ConsumerList.RETIRED_KEPT), retired.size());
    }

    /** What a bus must log to have all that its copy has. Of two registrations of a name, the later stands. */
    List<BusCall> missed(ConsumerList own, ConsumerList copy) {
        Map<Name, Entry> held = own.living();
        Map<Name, Entry> kept = copy.living();
        List<BusCall> missed = new ArrayList<>();
        for (Entry theirs : copy.entries()) {
            if (theirs.retired() && kept.containsKey(theirs.key())) {
                continue;
            }
            Entry ours = held.get(theirs.key());
            if (ours != null && ours.bornMs() < theirs.bornMs() + (theirs.retired() ? 1 : 0)) {
                missed.add(new BusCall.Retire(theirs.stream(), theirs.name()));
                held.remove(theirs.key());
                ours = null;
            }
            boolean lacks = ours == null
                    ? !ended.contains(new Life(theirs.stream(), theirs.name(), theirs.bornMs()))
                    : ours.bornMs() == theirs.bornMs() && ours.committedId() < theirs.committedId();
            if (lacks && !theirs.retired()) {
                missed.add(new BusCall.Recall(theirs.stream(), theirs.name(), theirs.committedId(), theirs.bornMs()));
            }
        }
        return missed;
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
        return new State(lastBornMs, List.copyOf(living.values()), List.copyOf(ended));
    }

    void restore(State state) {
        lastBornMs = state.lastBornMs;
        state.living.forEach(this::recall);
        ended.addAll(state.ended);
    }
}

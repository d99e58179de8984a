package io.kestrel.api;

import io.kestrel.ledger.record.RecordSource;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Streams;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** For each range of {@link LostRows}, the time of the first change that followed it. One thread reads the record, and any may ask. */
final class LossDates {
    private final Map<LostRows, Long> readIds = new HashMap<>();
    private final Map<LostRows, Long> timesMs = new ConcurrentHashMap<>();

    /** Reads on in their group's changes, unless it has found that one. */
    void seek(LostRows lost, RecordSource record, long postedId) {
        String changes = Streams.changes(Streams.source(lost.stream()));
        if (timesMs.containsKey(lost)) {
            return;
        }
        var message = new Reader();
        record.forEach(changes, readIds.getOrDefault(lost, 0L), postedId, block -> {
            long id = block.after().id();
            for (Reader all = new Reader().wrap(block.messages()); all.nextMessage(message); ) {
                Change change = Change.CODEC.read(message);
                if (lost.precede(++id, change)) {
                    timesMs.putIfAbsent(lost, change.timeMs());
                }
            }
            readIds.put(lost, id);
        });
    }

    /** The end of time while no change has followed. */
    long followedAtMs(LostRows lost) {
        return timesMs.getOrDefault(lost, Long.MAX_VALUE);
    }

    void clear() {
        readIds.clear();
        timesMs.clear();
    }
}

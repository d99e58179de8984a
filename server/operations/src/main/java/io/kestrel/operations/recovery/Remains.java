package io.kestrel.operations.recovery;

import io.kestrel.client.Chain;
import io.kestrel.client.KestrelException;
import io.kestrel.client.StreamReader;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.ledger.record.Copies;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.LedgerRecord;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Generations;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads what was published after a backup or a survivor ends: from the ledgers, and then from the bus. {@code spare} fills in what both lack. */
record Remains(Cluster cluster, boolean busLost, RecordSource spare) implements LaterMessages {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    Remains(Cluster cluster, boolean busLost) {
        this(cluster, busLost, new Copies(List.of()));
    }

    Remains or(StandbyLedger standby) {
        return new Remains(cluster, busLost, standby.rows());
    }

    /** How far any ledger that can be read has posted a stream; 0 if there is none. */
    long postedId(String stream) throws IOException {
        if (!isRecorded(stream)) {
            return 0;
        }
        try (LedgerRecord record = new LedgerRecord(cluster)) {
            return record.lastId(stream);
        } catch (KestrelException unreadable) {
            return 0;
        }
    }

    /** The same once a ledger has posted through an ID, or none gets any further. */
    long awaitPosted(String stream, long lastId) throws IOException {
        long postedId = postedId(stream);
        while (isRecorded(stream) && postedId < lastId) {
            long beforeId = postedId;
            if (!Await.until(TIMEOUT, () -> postedId(stream) > beforeId)) {
                break;
            }
            postedId = postedId(stream);
        }
        return postedId;
    }

    @Override
    public List<String> read(String stream, long afterId, long lastId, Consumer<Block> visitor) throws IOException {
        Progress progress = new Progress(afterId, visitor);
        if (afterId < lastId && isRecorded(stream)) {
            try (LedgerRecord record = new LedgerRecord(cluster)) {
                RecordSource either = (name, id) -> {
                    Piece own = readIfAble(record, name, id);
                    return own instanceof Piece.Held ? own : readSpare(name, id).orElse(own);
                };
                either.forEach(stream, afterId, lastId, progress);
            } catch (KestrelException ignored) {
                // The bus may have the rest.
            }
        }
        if (progress.id < lastId && !busLost) {
            try {
                readBus(stream, lastId, progress);
            } catch (KestrelException ignored) {
                // What is left is named below.
            }
        }
        progress.passOver(lastId);
        return progress.passed;
    }

    /** The bus comes first, since after a forced admission the spare may have other messages than were published. */
    private Optional<Piece> readSpare(String stream, long afterId) {
        if (!(spare.read(stream, afterId) instanceof Piece.Held held)) {
            return Optional.empty();
        }
        long trimmedId = busLost
                ? Long.MAX_VALUE
                : cluster.bus()
                        .call(new BusCall.Describe(stream), TIMEOUT)
                        .trimmed()
                        .id();
        return afterId < trimmedId ? Optional.of(held.through(trimmedId)) : Optional.empty();
    }

    private static Piece readIfAble(LedgerRecord record, String stream, long afterId) {
        try {
            return record.read(stream, afterId);
        } catch (KestrelException unreadable) {
            return new Piece.End(0, String.valueOf(unreadable.getMessage()));
        }
    }

    private void readBus(String stream, long lastId, Progress progress) {
        BusCall.Cursors bus = cluster.bus().call(new BusCall.Describe(stream), TIMEOUT);
        long endId = Math.min(lastId, bus.tail().id());
        try (StreamReader reader = cluster.bus()
                .read(stream, Chain.after(Math.max(progress.id, bus.trimmed().id())))) {
            while (Math.max(progress.id, bus.trimmed().id()) < endId) {
                Block block = reader.poll(TIMEOUT);
                if (block == null) {
                    return;
                }
                progress.accept(block);
            }
        }
    }

    boolean isRecorded(String stream) {
        return Ledgers.isRecorded(stream) && !Ledgers.all(cluster.config()).isEmpty();
    }

    /** Passes blocks on, and notes the ranges between them. */
    static final class Progress implements Consumer<Block> {
        private final Consumer<Block> visitor;
        final List<String> passed = new ArrayList<>();
        private long id;

        Progress(long afterId, Consumer<Block> visitor) {
            this.id = afterId;
            this.visitor = visitor;
        }

        @Override
        public void accept(Block block) {
            passOver(block.after().id());
            visitor.accept(block);
            id = block.last().id();
        }

        void passOver(long throughId) {
            if (throughId > id) {
                if (!Generations.isStart(throughId)) {
                    passed.add(Wiring.range(id, throughId));
                }
                id = throughId;
            }
        }
    }
}

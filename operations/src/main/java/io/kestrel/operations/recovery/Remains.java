package io.kestrel.operations.recovery;

import io.kestrel.client.Chain;
import io.kestrel.client.KestrelException;
import io.kestrel.client.StreamReader;
import io.kestrel.ledger.Ledgers;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.LedgerRecord;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Reader;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads what was published after a backup or a survivor ends: from the ledgers, and then from the bus. */
record Remains(Cluster cluster, boolean busLost) {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final int MOST_NAMED = 1000;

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

    /** A line for each transfer, revocation and other change in a range, and for each part that nobody can supply. */
    List<String> changes(String stream, long afterId, long lastId) throws IOException {
        List<String> lines = new ArrayList<>();
        long[] unnamed = {0};
        List<String> unread = read(stream, afterId, lastId, block -> {
            Reader messages = new Reader().wrap(block.messages());
            Reader message = new Reader();
            for (long id = block.after().id() + 1; id <= lastId && messages.nextMessage(message); id++) {
                Change change = Change.CODEC.read(message);
                // An opening restates what was there, so to lose one is to lose nothing.
                if (change.event() instanceof Change.Operated operated) {
                    // A key that works again is a danger until somebody acts, so each is named.
                    if (lines.size() < MOST_NAMED || operated.action().startsWith("revoke")) {
                        lines.add(stream + ": ID " + id + ", at " + Instant.ofEpochMilli(change.timeMs()) + " by "
                                + printable(operated.by() + ": " + operated.action()));
                    } else {
                        unnamed[0]++;
                    }
                }
            }
        });
        if (unnamed[0] > 0) {
            lines.add(stream + ": " + unnamed[0] + " more changes, through ID " + lastId);
        }
        unread.forEach(range -> lines.add(stream + ": " + range + ", which neither the bus nor a ledger can supply"));
        return lines;
    }

    /** Visits the messages after one ID, through another. Returns the ranges that it had to pass over. */
    List<String> read(String stream, long afterId, long lastId, Consumer<Block> visitor) throws IOException {
        Progress progress = new Progress(afterId, visitor);
        if (afterId < lastId && isRecorded(stream)) {
            try (LedgerRecord record = new LedgerRecord(cluster)) {
                record.forEach(stream, afterId, lastId, progress);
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

    private boolean isRecorded(String stream) {
        return Ledgers.isRecorded(stream) && !Ledgers.all(cluster.config()).isEmpty();
    }

    /** A transfer's ID is its sender's text, which must not forge a line of the list. */
    private static String printable(String text) {
        return text.replaceAll("\\p{Cc}", "?");
    }

    private static final class Progress implements Consumer<Block> {
        private final Consumer<Block> visitor;
        private final List<String> passed = new ArrayList<>();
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
                passed.add(Wiring.range(id, throughId));
                id = throughId;
            }
        }
    }
}

package io.kestrel.operations.recovery;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.LedgerRecord;
import io.kestrel.protocol.Generations;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * Finds the rows of a backup that a later restore gave up as {@link Gap.Cause#UNPROVED unproved}. Statements have been given without
 * them, and ask every ledger, so no ledger may get them: not even one that has lost its own note of the gap.
 */
record GivenUpRows(Cluster cluster, Backup backup) {
    /** What a ledger may get of a stream: the rows through an ID, and then the gap that another ledger has there. */
    record Limit(long lastId, Optional<Gap> gap) {}

    /** For a restore of the whole venue, which starts the record anew if no ledger has it. */
    Limit byLedgers(String stream) throws IOException {
        return askLedgers(stream).orElse(new Limit(lastIdOf(stream), Optional.empty()));
    }

    /** Refuses a restore of the whole venue that would bring back such rows, while one of the other ledgers cannot say so. */
    void requireKnown(String stream, Plan plan, List<NodeConfig> others) throws IOException {
        Optional<Plan> closer = closerOf(stream, plan.generation() - 1);
        // One that keeps every row may never have been carried out.
        while (closer.isPresent() && lastKeptId(stream, closer.get()) == lastIdOf(stream)) {
            closer = closerOf(stream, closer.get().generation() - 1);
        }
        if (closer.isEmpty() || askLedgers(stream).isPresent()) {
            return;
        }
        for (NodeConfig ledger : others) {
            try {
                LedgerRecord.endIn(cluster, ledger, stream);
            } catch (KestrelException e) {
                throw new KestrelException(
                        "an earlier plan gives up rows of " + stream + " that this backup has, and "
                                + ledger.name() + " may have finished days without them: " + e.getMessage()
                                + "\nNothing was changed. Restore that ledger's host first, and start the ledger. If that plan was never"
                                + " carried out, or no ledger has the record any more, remove generations/"
                                + closer.get().generation()
                                + ".plan from beside the cluster's file.",
                        e);
            }
        }
    }

    /** For a venue that goes on as it is. */
    Limit byLedgersOrPlans(String stream) throws IOException {
        Optional<Limit> known = askLedgers(stream);
        return known.isPresent() ? known.get() : new Limit(askPlans(stream), Optional.empty());
    }

    private Optional<Limit> askLedgers(String stream) throws IOException {
        long lastId = lastIdOf(stream);
        Optional<Limit> whole = Optional.of(new Limit(lastId, Optional.empty()));
        if (lastId == 0 || backup.manifest().generation() >= new GenerationRecord(cluster.file()).highest()) {
            return whole;
        }
        try (LedgerRecord record = new LedgerRecord(cluster)) {
            Piece last = record.read(stream, lastId - 1);
            if (last instanceof Piece.Missing missing && missing.gap().cause() == Gap.Cause.UNPROVED) {
                // A backup that ends with the jump was taken after it, from the ledgers that statements ask.
                return Generations.isStart(lastId)
                        ? whole
                        : Optional.of(new Limit(missing.gap().from().id(), Optional.of(missing.gap())));
            }
            return last instanceof Piece.Held ? whole : Optional.empty();
        } catch (KestrelException unreadable) {
            return Optional.empty();
        }
    }

    private long askPlans(String stream) throws IOException {
        GenerationRecord generations = new GenerationRecord(cluster.file());
        long latest = generations.highest();
        if (generations.planOf(latest).isEmpty()) {
            throw new KestrelException(
                    "the venue has been restored since this backup, and no ledger shows which rows of "
                            + stream
                            + " that gave up. Nothing was changed; start a ledger that has the record, use a later backup, or copy"
                            + " generations/*.plan from beside the cluster's file on the host that restored it");
        }
        return closerOf(stream, latest).map(plan -> lastKeptId(stream, plan)).orElse(lastIdOf(stream));
    }

    /** The latest plan that found the record in the backup's range of IDs, or before it, is the one that closed that range. */
    private Optional<Plan> closerOf(String stream, long latest) throws IOException {
        GenerationRecord generations = new GenerationRecord(cluster.file());
        for (long generation = latest; generation > backup.manifest().generation(); generation--) {
            Optional<Plan> plan = generations.planOf(generation).filter(Plan::losesData);
            Optional<Long> endId = plan.flatMap(found -> found.recordEndOf(stream));
            if (endId.isPresent() && Generations.of(endId.get()) <= Generations.of(lastIdOf(stream))) {
                return plan;
            }
        }
        return Optional.empty();
    }

    private long lastKeptId(String stream, Plan closer) {
        long lastId = lastIdOf(stream);
        return closer.recordUnproved() ? Math.min(closer.recordEndOf(stream).orElseThrow(), lastId) : lastId;
    }

    private long lastIdOf(String stream) {
        return backup.published(stream).last().id();
    }
}

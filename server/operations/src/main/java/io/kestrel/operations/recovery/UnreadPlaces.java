package io.kestrel.operations.recovery;

import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.StoredRecord;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.LedgerRecord;
import io.kestrel.protocol.KeyBans;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** This machine's folders and ledgers that a plan has not read, since they were named lost or seemed empty. They may have turned up. */
record UnreadPlaces(Cluster cluster, Backup backup, Plan plan, Consumer<String> report) {
    /** Refuses the plan if one shows a ban or a date that it lacks. Otherwise saves what a folder may not have published. */
    void requireNothingNew(Predicate<NodeConfig> isRestored) throws IOException {
        EvidenceFolder scratch = EvidenceFolder.scratchOf(cluster);
        try {
            FolderReader reader = new FolderReader(cluster, backup);
            List<Evidence> found = new ArrayList<>();
            for (NodeConfig node : reader.localNodes()) {
                if (!plan.hasRead(node.name()) && GenerationSearch.ofFolder(cluster, node) < plan.generation()) {
                    reader.read(node, scratch, why -> report.accept(node.name() + " still cannot be read: " + why))
                            .filter(folder -> folder.generation() > 0)
                            .ifPresent(found::add);
                }
            }
            for (Evidence folder : found) {
                long timeMs = Streams.kind(folder.group()).equals("oms")
                        ? folder.log().timeMs()
                        : 0;
                require(
                        folder.node(),
                        folder.bans(),
                        reader.savedBans(folder.group()),
                        folder.answers().closedMs(),
                        timeMs);
            }
            for (String ledger : plan.unreadLedgers()) {
                if (isRestored.test(cluster.config().node(ledger))) {
                    checkLedger(cluster.config().node(ledger));
                }
            }
            for (Evidence folder : plan.losesData() ? found : List.<Evidence>of()) {
                saveUnpublished(folder, scratch);
            }
        } finally {
            scratch.delete();
        }
    }

    private void checkLedger(NodeConfig ledger) throws IOException {
        if (LedgerRecord.isEmptyHere(cluster, ledger)) {
            return;
        }
        try (StoredRecord rows = new StoredRecord(ledger, cluster.config().id())) {
            LaterMessages own = (stream, afterId, lastId, visitor) -> {
                rows.forEach(stream, afterId, lastId, visitor);
                return List.of();
            };
            for (String stream : Ledgers.streams(cluster.config())) {
                if (Streams.kind(stream).equals("changes")) {
                    var later = new LostChanges(
                            own, stream, backup.published(stream).last().id(), Long.MAX_VALUE);
                    require(
                            ledger.name(),
                            new KeyBans(List.copyOf(later.revoked()), List.copyOf(later.claims())),
                            Evidence.Answers.NONE.bans(),
                            later.closedMs(),
                            later.lastTimeMs());
                }
            }
        }
    }

    /** A date before the plan was made needs no place in it, since the clocks had passed that. */
    private void require(String node, KeyBans shown, KeyBans saved, long closedMs, long timeMs) {
        List<String> news = new ArrayList<>();
        shown.revoked().stream()
                .filter(key -> !plan.revoked().contains(key) && !saved.revoked().contains(key))
                .forEach(key -> news.add("that " + key + " is revoked"));
        shown.claims().stream()
                .filter(key -> !plan.claims().contains(key) && !saved.claims().contains(key))
                .forEach(key -> news.add("the claim of " + key));
        if (closedMs > Math.max(plan.closedMs(), plan.timeMs())) {
            news.add("a closing of days at " + Instant.ofEpochMilli(closedMs));
        } else if (timeMs > Math.max(plan.lastTimeMs(), plan.timeMs())) {
            news.add("the date " + Instant.ofEpochMilli(timeMs));
        }
        if (!news.isEmpty()) {
            throw new KestrelException("the plan was made without " + node + ", which shows " + String.join(", ", news)
                    + ". Nothing was changed; make a new plan that reads it.");
        }
    }

    private void saveUnpublished(Evidence folder, EvidenceFolder messages) throws IOException {
        var unpublished = new UnpublishedMessages(messages::forEach, UnpublishedMessages.besideFileOf(cluster), report);
        for (String stream : cluster.config().publishedStreams()) {
            long publishedId = plan.busTails().stream()
                    .filter(tail -> tail.stream().equals(stream))
                    .mapToLong(tail -> tail.position().id())
                    .reduce(backup.published(stream).last().id(), Math::max);
            unpublished.save(stream, publishedId, List.of(folder));
        }
    }
}

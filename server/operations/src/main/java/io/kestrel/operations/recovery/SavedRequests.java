package io.kestrel.operations.recovery;

import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.RecordedRequests;
import io.kestrel.protocol.Streams;
import io.kestrel.requests.Followers;
import io.kestrel.requests.RecordBackup;
import io.kestrel.requests.RecordGap;
import io.kestrel.requests.RequestRecord;
import io.kestrel.requests.RequestSource;
import io.kestrel.requests.Shelf;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A backup's copy of one group's record of requests. It has the layout of a ledger's. */
record SavedRequests(Path backup, String clusterId, int omsGroup) {
    /**
     * Copies what the ledgers have, and the rest through {@code lastId} from the group. Returns the files and their folders.
     *
     * @param unanswered is told why, if the copy has a gap that a ledger may fill which could not be read
     */
    List<Path> take(Cluster cluster, long lastId, Consumer<String> progress, Consumer<String> unanswered)
            throws IOException {
        var recorded = new RecordedRequests(cluster, omsGroup);
        List<RequestSource> ledgers = recorded.copies();
        var group = new Followers(cluster.connections(), cluster.config().members("oms-" + omsGroup), omsGroup);
        RecordBackup.Taken taken = saved().take(ledgers, group, lastId);
        for (RecordGap gap : taken.record().gaps(recorded.keptFromMs())) {
            progress.accept("in the backup, " + gap.text());
            // An operator can accept only what every ledger lacks.
            if (!taken.unanswered().isEmpty() && !new RequestRecord(ledgers).hasAccepted(gap)) {
                unanswered.accept(taken.unanswered());
            }
        }
        try (Stream<Path> all = Files.walk(backup.resolve(Streams.requests(omsGroup)))) {
            return all.toList();
        }
    }

    /** The ledger must be stopped. */
    void giveTo(NodeConfig ledger) throws IOException {
        if (Files.exists(backup.resolve(Streams.requests(omsGroup)))) {
            saved().giveTo(new Shelf(ledger.dataDir(), clusterId, omsGroup));
        }
    }

    private RecordBackup saved() {
        return new RecordBackup(new Shelf(backup, clusterId, omsGroup));
    }
}

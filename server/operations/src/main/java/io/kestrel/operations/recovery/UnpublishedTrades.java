package io.kestrel.operations.recovery;

import io.kestrel.client.KestrelException;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Streams;
import io.kestrel.stream.Positions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;

/** Traders go on trading while the bus is away, so order management may be the last to hold trades that a restore undoes. */
record UnpublishedTrades(
        Cluster cluster, Backup backup, boolean busLost, Planner.Choices choices, Consumer<String> report) {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** Saves those of a group, which must be running, if the operator has asked for that or is about to give them up. */
    void save(String group, Positions own) throws IOException {
        String stream = Streams.trades(Streams.source(group));
        Path parent = choices.missingFolder();
        if (parent == null && !choices.acceptLoss()) {
            return;
        }
        Path folder =
                parent != null ? parent.resolve("unpublished") : cluster.file().resolveSibling("unpublished");
        long lastId = own.output(stream).last().id();
        try {
            long afterId = Math.max(own.output(stream).trimmed().id(), keptId(stream));
            if (afterId < lastId) {
                String leader = cluster.status()
                        .leader(group)
                        .orElseThrow(() -> new KestrelException("it has lost its leader"))
                        .name();
                try (CsvFile file = CsvFile.besideEarlierOnes(folder, stream)) {
                    cluster.node(leader).read(stream, afterId, lastId, TIMEOUT, file::add);
                    report.accept(file + " has the trades that " + group + " settled and may not have published, "
                            + Wiring.range(afterId, lastId));
                }
            }
        } catch (KestrelException e) {
            report.accept("the trades that " + group + " has not published could not be saved: " + e.getMessage());
        }
    }

    /** The backup or the bus has the trades up to this one. */
    private long keptId(String stream) throws IOException {
        long savedId = backup.published(stream).last().id();
        return busLost
                ? savedId
                : Math.max(
                        savedId,
                        cluster.bus()
                                .call(new BusCall.Describe(stream), TIMEOUT)
                                .tail()
                                .id());
    }
}

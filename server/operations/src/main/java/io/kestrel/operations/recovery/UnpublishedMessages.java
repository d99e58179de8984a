package io.kestrel.operations.recovery;

import io.kestrel.operations.Cluster;
import io.kestrel.protocol.Block;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Traders go on trading while the bus is away, so data folders may be the last to hold trades, changes and results that a restore undoes. */
record UnpublishedMessages(Source source, Path folder, Consumer<String> report) {
    static final String FOLDER = "unpublished";

    /** Has the messages that a node's evidence names. */
    interface Source {
        void forEach(String node, Evidence.Range range, Consumer<Block> visitor) throws IOException;
    }

    static Path besideFileOf(Cluster cluster) {
        return cluster.file().resolveSibling(FOLDER);
    }

    /**
     * Saves as CSV what the sender's folders hold after an ID. Nothing is written if they hold none.
     *
     * @param senders the one to prefer first
     */
    void save(String stream, long afterId, List<Evidence> senders) throws IOException {
        if (next(stream, afterId, senders).isEmpty()) {
            return;
        }
        try (CsvFile file = CsvFile.besideEarlierOnes(folder, stream)) {
            var progress = new Remains.Progress(afterId, file::add);
            for (Optional<Part> part = next(stream, afterId, senders); part.isPresent(); ) {
                source.forEach(part.get().sender.node(), part.get().range, progress);
                part = next(stream, part.get().range.lastId(), senders);
            }
            report.accept(file + " has what " + senders.get(0).group() + " wrote after ID " + afterId
                    + " and may not have published"
                    + (progress.passed.isEmpty() ? "" : ", except " + String.join(" and ", progress.passed)));
        }
    }

    private record Part(Evidence sender, Evidence.Range range) {}

    /** The range that goes on soonest after an ID. */
    private static Optional<Part> next(String stream, long id, List<Evidence> senders) {
        return senders.stream()
                .flatMap(sender -> sender.messages().stream()
                        .filter(held -> held.stream().equals(stream) && held.lastId() > id)
                        .map(held -> new Part(
                                sender, new Evidence.Range(stream, Math.max(id, held.afterId()), held.lastId()))))
                .sorted(Comparator.comparingLong(part -> part.range.afterId()))
                .findFirst();
    }
}

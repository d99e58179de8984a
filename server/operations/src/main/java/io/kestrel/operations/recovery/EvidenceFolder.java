package io.kestrel.operations.recovery;

import io.kestrel.ledger.record.Blocks;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.DurableFiles;
import io.kestrel.platform.Disk;
import io.kestrel.platform.real.disk.FileDisk;
import io.kestrel.platform.real.disk.PrivateFiles;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Writer;
import io.kestrel.replication.log.Envelope;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** A folder with the {@link Evidence} of some nodes, and the messages that each holds. Several hosts' may be copied into one. */
record EvidenceFolder(Path path) {
    private static final Envelope<Evidence> EVIDENCE = new Envelope<>(Evidence.class);

    /** For this machine's own folders, while a command reads them. */
    static EvidenceFolder scratchOf(Cluster cluster) {
        return new EvidenceFolder(cluster.file().resolveSibling("evidence.partial"));
    }

    void delete() {
        IoUtil.delete(path.toFile(), false);
    }

    Optional<Evidence> read(String node) throws IOException {
        Path file = evidenceOf(node);
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        Evidence evidence = EVIDENCE.open(new UnsafeBuffer(Files.readAllBytes(file)), 0);
        if (evidence == null || !evidence.node().equals(node)) {
            throw new IllegalArgumentException(file + " is damaged, or is not the evidence of " + node);
        }
        return Optional.of(evidence);
    }

    /** Visits a node's messages of a stream after one ID, through another. Its evidence must name them. */
    void forEach(String node, Evidence.Range range, Consumer<Block> visitor) throws IOException {
        Path file = messagesOf(node, range.stream());
        long id = range.afterId();
        try (Disk.File blocks = FileDisk.reading(file)) {
            for (long at = 0; id < range.lastId(); ) {
                ByteBuffer length = ByteBuffer.allocate(Integer.BYTES);
                blocks.read(at, length);
                int bytes = length.getInt(0);
                at += Integer.BYTES;
                Block block = bytes > 0 && bytes <= blocks.size() - at ? Backup.BLOCK.read(blocks, at, bytes) : null;
                if (block == null || block.after().id() > id) {
                    throw new IllegalArgumentException(file + " is damaged or cut short; copy it again");
                }
                if (block.last().id() > id) {
                    visitor.accept(Blocks.slice(block, id, range.lastId()));
                    id = block.last().id();
                }
                at += bytes;
            }
        }
    }

    /** Takes the place of any earlier evidence of the node. */
    Draft begin(String node) throws IOException {
        PrivateFiles.folder(path);
        Files.deleteIfExists(evidenceOf(node));
        return new Draft(this, node);
    }

    private Path evidenceOf(String node) {
        return path.resolve(node + ".evidence");
    }

    private Path messagesOf(String node, String stream) {
        return path.resolve(node + "." + stream + ".messages");
    }

    /** One node's files while they are written. The evidence comes last, so none is left by an interrupted command. */
    static final class Draft implements Closeable {
        private final EvidenceFolder folder;
        private final String node;
        private final Map<String, DataOutputStream> files = new HashMap<>();
        private final Map<String, List<Evidence.Range>> ranges = new TreeMap<>();
        private final Writer scratch = new Writer();

        private Draft(EvidenceFolder folder, String node) {
            this.folder = folder;
            this.node = node;
        }

        /** It must follow the stream's earlier blocks. */
        void add(String stream, Block block) throws IOException {
            DataOutputStream file = files.get(stream);
            if (file == null) {
                file = new DataOutputStream(new BufferedOutputStream(
                        Files.newOutputStream(PrivateFiles.file(folder.messagesOf(node, stream))), 1 << 16));
                files.put(stream, file);
            }
            DirectBuffer sealed = Backup.BLOCK.seal(block, scratch);
            file.writeInt(sealed.capacity());
            file.write(sealed.byteArray(), sealed.wrapAdjustment(), sealed.capacity());
            List<Evidence.Range> held = ranges.computeIfAbsent(stream, first -> new ArrayList<>());
            long afterId = block.after().id();
            if (!held.isEmpty() && held.get(held.size() - 1).lastId() == afterId) {
                afterId = held.remove(held.size() - 1).afterId();
            }
            held.add(new Evidence.Range(stream, afterId, block.last().id()));
        }

        List<Evidence.Range> ranges() {
            return ranges.values().stream().flatMap(List::stream).toList();
        }

        void finish(Evidence evidence) throws IOException {
            close();
            for (String stream : files.keySet()) {
                DurableFiles.sync(folder.messagesOf(node, stream));
            }
            DurableFiles.write(
                    folder.evidenceOf(node),
                    Writer.copyOf(EVIDENCE.seal(evidence)).byteArray());
        }

        @Override
        public void close() throws IOException {
            for (DataOutputStream file : files.values()) {
                file.close();
            }
        }
    }
}

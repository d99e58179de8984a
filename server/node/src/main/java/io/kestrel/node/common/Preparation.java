package io.kestrel.node.common;

import io.kestrel.platform.Disk;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Worker;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Since;
import io.kestrel.protocol.machine.LostExchange;
import io.kestrel.replication.log.Envelope;
import io.kestrel.replication.raft.Handovers;
import io.kestrel.stream.LogCommand;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What this node must log if it is the first to lead after a forced admission, kept in a file. Logging it again changes
 * nothing, so it is taken back only if its sender's key turns out to be revoked.
 */
public final class Preparation {
    private static final String FILE = "admission";
    private static final String DRAFT = FILE + ".new";
    private static final long INCOMPLETE = -1;

    /**
     * @param term the node's when the last part came
     * @param publishedBy the key that gave those tails, if any has
     * @param forked see {@link NodeMessage.KeepRevoked}
     */
    record Stored(
            long term,
            List<NodeStatus.Input> published,
            List<Identity> publishedBy,
            List<LogCommand.Revoke> revocations,
            @Since(6) List<LostExchange> exchanges,
            @Since(6) List<Identity> claims,
            @Since(8) boolean forked) {}

    private static final Envelope<Stored> ENVELOPE = new Envelope<>(Stored.class);

    private final Platform platform;
    private final Disk disk;
    private final Handovers handovers;
    private Stored stored = new Stored(INCOMPLETE, List.of(), List.of(), List.of(), List.of(), List.of(), false);
    private @Nullable Worker worker;

    /** A damaged or unreadable file counts as none, so the node is then not the first to lead. */
    public Preparation(Platform platform, Disk disk, Handovers handovers) throws IOException {
        this.platform = platform;
        this.disk = disk;
        this.handovers = handovers;
        if (disk.list().contains(FILE)) {
            try (Disk.File file = disk.open(FILE)) {
                try {
                    Stored found = ENVELOPE.read(file, 0, Math.toIntExact(file.size()));
                    stored = found == null ? stored : found;
                } catch (IOException badSector) {
                    platform.log("the file " + FILE + " cannot be read: " + badSector.getMessage());
                }
            }
            handovers.setPreparedIn(stored.term);
        }
    }

    /** A node without a leader takes the parts from a key whose revocation it has missed. {@code revoked} may be costly. */
    void dropWhatIsFrom(Supplier<Set<Identity>> revoked) {
        if (stored.published.isEmpty()
                && stored.revocations.isEmpty()
                && stored.exchanges.isEmpty()
                && stored.claims.isEmpty()) {
            return;
        }
        Set<Identity> keys = revoked.get();
        boolean untrusted = stored.publishedBy.stream().anyMatch(keys::contains);
        stored = new Stored(
                stored.term,
                untrusted ? List.of() : stored.published,
                stored.publishedBy,
                stored.revocations.stream()
                        .filter(revoke -> !keys.contains(revoke.by()))
                        .toList(),
                untrusted ? List.of() : stored.exchanges,
                untrusted ? List.of() : stored.claims,
                stored.forked);
    }

    /** The tails from which the group's output goes on, if it is behind them. */
    List<NodeStatus.Input> published() {
        return stored.published;
    }

    List<LostExchange> exchanges() {
        return stored.exchanges;
    }

    List<Identity> claims() {
        return stored.claims;
    }

    boolean isForked() {
        return stored.forked;
    }

    List<LogCommand.Revoke> revocations() {
        return stored.revocations;
    }

    /** The first part, which only order management may need. */
    public void goOnFrom(Identity by, NodeMessage.GoOnFrom given, Runnable durable) {
        store(
                new Stored(
                        stored.term,
                        given.published(),
                        List.of(by),
                        stored.revocations,
                        given.exchanges(),
                        given.claims(),
                        stored.forked),
                durable);
    }

    /** The last part. An earlier admission may have seen keys that this one has not. */
    void keepRevoked(long term, Identity by, NodeMessage.KeepRevoked given, Runnable durable) {
        Set<Identity> seen = new HashSet<>();
        List<LogCommand.Revoke> all = Stream.concat(
                        given.keys().stream().map(key -> new LogCommand.Revoke(by, key)), stored.revocations.stream())
                .filter(revoke -> Identity.isSubject(revoke.key().subject()) && seen.add(revoke.key()))
                .toList();
        store(
                new Stored(
                        term,
                        stored.published,
                        stored.publishedBy,
                        all,
                        stored.exchanges,
                        stored.claims,
                        given.forked()),
                () -> {
                    handovers.setPreparedIn(term);
                    durable.run();
                });
    }

    private void store(Stored next, Runnable durable) {
        stored = next;
        worker = worker == null ? platform.worker(FILE) : worker;
        worker.run(
                () -> {
                    try (Disk.File file = disk.create(DRAFT)) {
                        ENVELOPE.write(next, file, 0);
                        file.sync();
                    }
                    disk.rename(DRAFT, FILE);
                    disk.syncFolder();
                },
                durable);
    }
}

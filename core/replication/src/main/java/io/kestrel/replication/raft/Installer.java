package io.kestrel.replication.raft;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Link;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Eras;
import io.kestrel.replication.ReplicaSettings;
import io.kestrel.replication.snapshot.Snapshot;
import io.kestrel.replication.snapshot.SnapshotFile;
import io.kestrel.replication.snapshot.Snapshots;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a follower's state with a snapshot: another member's, if it needs entries which the leader no longer has, or its
 * own, if entries that it has applied may have been given up.
 */
final class Installer {
    /** A snapshot that a leader or a candidate has for this node. */
    record Offer(String from, Link link, long id, long index, int pieceBytes) {
        Offer {
            pieceBytes = pieceBytes > 0 ? pieceBytes : SnapshotFile.CHUNK_BYTES;
        }
    }

    private final Platform platform;
    private final ReplicaSettings settings;
    private final History history;
    private final Snapshots snapshots;
    private final Peers peers;
    private final Applier applier;
    private final Compactor compactor;
    private Snapshots.@Nullable Partial partial;
    private @Nullable SnapshotFetch fetch;

    /** That of the last offer. */
    private @Nullable Link offerer;

    private long movedNs;

    /** Set from when the snapshot is in memory until it is valid on disk. The log is behind the state meanwhile. */
    private @Nullable Snapshot restored;

    private boolean rewinding;

    Installer(
            Platform platform,
            ReplicaSettings settings,
            History history,
            Peers peers,
            Applier applier,
            Compactor compactor) {
        this.platform = platform;
        this.settings = settings;
        this.history = history;
        this.snapshots = history.snapshots;
        this.peers = peers;
        this.applier = applier;
        this.compactor = compactor;
    }

    boolean isBusy() {
        return partial != null;
    }

    /** The index of the snapshot that is being fetched, or 0. */
    long fetchingIndex() {
        return fetch == null ? 0 : fetch.index();
    }

    /** Whether the state is being replaced in a way that must finish, before the log may change. */
    boolean isReplacing() {
        return restored != null || rewinding;
    }

    /**
     * A leader of a later era was admitted by force, or follows one that was, and may lack entries that this node knows
     * to be committed. The node goes back to its snapshot, and applies again only what that leader commits.
     */
    void onLeaderFound() {
        if (Eras.of(history.term()) <= Eras.of(history.log.lastTerm())
                || history.commitIndex() <= snapshots.valid().index()
                || isReplacing()) {
            return;
        }
        Snapshots.Partial file = snapshots.begin();
        partial = file;
        fetch = null;
        rewinding = true;
        // A snapshot that is being renamed becomes the valid one first.
        file.finish(() -> {
            applier.settle();
            try {
                applier.rewindTo(snapshots.reload());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            rewinding = false;
            abandon();
            platform.log("went back to entry " + applier.appliedIndex() + ", because an admission was forced");
        });
    }

    /** The index of a snapshot that is in memory but not yet valid, or 0. */
    long restoredIndex() {
        return restored == null ? 0 : restored.index();
    }

    /** Whether there is such a snapshot, and no admission has been forced since, so that every leader has its entries. */
    boolean hasRestoredInThisEra() {
        return restored != null && Eras.of(restored.term()) == Eras.of(history.term());
    }

    /** The offerer has the log after {@code logAfterIndex}, which is 0 if it does not say. */
    void onOffer(Offer offer, long logAfterIndex) {
        movedNs = platform.nanoTime();
        offerer = offer.link();
        if (fetch != null && fetch.goesOnDespite(offer, logAfterIndex)) {
            return;
        }
        // An image that is being taken must be read to its end, because this fetch may yet be abandoned.
        if (!snapshots.isReadingImage()) {
            partial = snapshots.begin();
            fetch = new SnapshotFetch(platform, settings, history, peers, offer, partial);
        }
    }

    void onClose(Link link) {
        if (fetch != null) {
            fetch.onClose(link);
        }
    }

    void onProgress(long nowNs) {
        movedNs = nowNs;
    }

    /** How long ago a leader last offered a snapshot, or sent any of one. */
    long idleNs(long nowNs) {
        return nowNs - movedNs;
    }

    /** Gives up a fetch whose leader is gone or no longer offers it. One that is already in memory must finish. */
    void abandon() {
        if (partial != null && !isReplacing()) {
            partial.cancel();
            partial = null;
            fetch = null;
        }
    }

    /** Both ends of a transfer: any node serves its snapshot, whatever its role. */
    void onMessage(Link link, PeerMessage message) {
        if (message instanceof PeerMessage.SnapshotPiece piece) {
            onPiece(link, piece);
        } else if (message instanceof PeerMessage.FetchSnapshot asked) {
            snapshots.read(asked.id(), asked.offset(), bytes -> {
                replaceIfDamaged();
                peers.reply(
                        link,
                        new PeerMessage.SnapshotPiece(
                                asked.id(),
                                asked.offset(),
                                bytes.isEmpty(),
                                bytes.orElseGet(() -> new UnsafeBuffer(new byte[0]))));
            });
        } else if (message instanceof PeerMessage.SnapshotBad bad) {
            snapshots.onDamage(bad.id());
            replaceIfDamaged();
        }
    }

    private void replaceIfDamaged() {
        if (snapshots.isDamaged() && !snapshots.isBusy()) {
            compactor.requestSnapshot();
        }
    }

    private void onPiece(Link link, PeerMessage.SnapshotPiece piece) {
        Snapshots.Partial file = partial;
        if (file == null || fetch == null || !fetch.isNext(link, piece)) {
            return;
        }
        movedNs = platform.nanoTime();
        if (piece.gone()) {
            abandon();
        } else {
            long id = fetch.id();
            fetch.onPiece(piece, () -> install(link, id, file));
        }
    }

    private void install(Link link, long id, Snapshots.Partial file) {
        applier.settle();
        Snapshot snapshot;
        try {
            snapshot = file.restore();
        } catch (SnapshotFile.DamagedException e) {
            platform.log("the fetched copy is bad: " + e.getMessage());
            peers.reply(link, new PeerMessage.SnapshotBad(id));
            abandon();
            return;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        restored = snapshot;
        applier.skipTo(snapshot);
        if (history.log.lastIndex() > snapshot.index()) {
            // The log lacks the snapshot's last entry, so whatever follows that index was never committed.
            history.cutAfter(snapshot.index());
        }
        file.validate(snapshot, () -> {
            history.restartAfter(snapshot);
            restored = null;
            partial = null;
            fetch = null;
            // The leader counts on no follower that is fetching, and need not wait for its next heartbeat to know
            // better.
            peers.reply(
                    requireNonNull(offerer),
                    new PeerMessage.Ack(history.term(), 0, snapshot.index(), 0, history.standing(), 0, 0, 0));
            platform.log("installed a snapshot at " + snapshot.index());
        });
    }
}

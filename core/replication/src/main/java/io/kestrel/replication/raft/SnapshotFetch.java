package io.kestrel.replication.raft;

import io.kestrel.platform.Link;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Trickle;
import io.kestrel.protocol.Eras;
import io.kestrel.protocol.Writer;
import io.kestrel.replication.ReplicaSettings;
import io.kestrel.replication.snapshot.Snapshots;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Copies one snapshot from the member that offered it, whatever role that has since. Members' files differ even at one
 * index, so no other can supply the rest.
 */
final class SnapshotFetch {
    /** Asked for and not yet on the disk. Twice this would have the source close the link as too full. */
    private static final long WINDOW_PIECES = 32;

    private final Platform platform;
    private final ReplicaSettings settings;
    private final History history;
    private final Peers peers;
    private final Installer.Offer first;
    private final Snapshots.Partial file;
    private final long era;
    private final Trickle trickle = new Trickle();
    private @Nullable Link link;
    private long heardNs;
    private long askedBytes;
    private long writtenBytes;
    private boolean ended;

    SnapshotFetch(
            Platform platform,
            ReplicaSettings settings,
            History history,
            Peers peers,
            Installer.Offer offer,
            Snapshots.Partial file) {
        this.platform = platform;
        this.settings = settings;
        this.history = history;
        this.peers = peers;
        this.first = offer;
        this.file = file;
        this.era = Eras.of(history.term());
        onSourceHeard(offer.link());
    }

    long id() {
        return first.id();
    }

    long index() {
        return first.index();
    }

    /**
     * Whether this is still the quickest way to the offerer's log. Taking each new offer would send the copy back to its
     * start at every election. A forced admission may have given up what an earlier era's snapshot holds.
     */
    boolean goesOnDespite(Installer.Offer offer, long logAfterIndex) {
        if (offer.id() != id() && (index() < logAfterIndex || Eras.of(history.term()) != era)) {
            return false;
        }
        if (offer.from().equals(first.from()) || offer.id() == id()) {
            if (offer.pieceBytes() != first.pieceBytes()) {
                return false;
            }
            onSourceHeard(offer.link());
        } else if (link != null && trickle.hasMoved(link)) {
            heardNs = platform.nanoTime();
        }
        return link != null && platform.nanoTime() - heardNs <= settings.stuckDiskNs();
    }

    private void onSourceHeard(Link via) {
        heardNs = platform.nanoTime();
        if (!via.equals(link)) {
            link = via;
            askedBytes = file.size();
            ask();
        }
    }

    void onClose(Link closed) {
        if (closed.equals(link)) {
            link = null;
        }
    }

    boolean isNext(Link via, PeerMessage.SnapshotPiece piece) {
        return !ended && via.equals(link) && piece.id() == id() && piece.offset() == file.size();
    }

    /** Takes the next piece. Only the last is short, and {@code whole} runs once that is synced. */
    void onPiece(PeerMessage.SnapshotPiece piece, Runnable whole) {
        heardNs = platform.nanoTime();
        int length = piece.bytes().capacity();
        file.append(ByteBuffer.wrap(Writer.copyOf(piece.bytes()).byteArray(), 0, length), () -> {
            heardNs = platform.nanoTime();
            writtenBytes += length;
            ask();
        });
        if (length < first.pieceBytes()) {
            ended = true;
            file.finish(whole);
        }
    }

    private void ask() {
        for (;
                link != null && !ended && askedBytes < writtenBytes + WINDOW_PIECES * first.pieceBytes();
                askedBytes += first.pieceBytes()) {
            peers.reply(link, new PeerMessage.FetchSnapshot(id(), askedBytes));
        }
    }
}

package io.kestrel.operations.standby;

import static java.util.Objects.requireNonNull;

import io.kestrel.operations.DurableFiles;
import io.kestrel.platform.Key;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Worker;
import io.kestrel.protocol.LogPiece;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.routing.GroupLink;
import io.kestrel.replication.raft.Lag;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** On the loop, fetches one group's committed log from its leader, and for a new copy the snapshot before it. */
final class Puller implements GroupLink.Listener {
    private static final long EVERY_NS = 20_000_000;

    /** Pieces that have been asked for and are not yet synced. */
    private static final int WINDOW = 16;

    private static final int MOST_HORIZONS = 4_096;
    private static final long SNAPSHOT_CALL = 0;
    private static final long LOG_CALL = 1;

    private final Worker disk;
    private final Copy.Part part;
    private final GroupLink link;
    private final Deque<Long> askedNs = new ArrayDeque<>();
    private final Deque<Lag.Horizon> horizons = new ArrayDeque<>();
    private final List<LogPiece> unwritten = new ArrayList<>();
    private final Consumer<String> onUseless;
    private int syncing;
    private long lastIndex;
    private long lastTerm;
    private long nextAskNs;
    private String refusal = "";

    /** Null once there is none to fetch. */
    private @Nullable Path snapshot;

    private boolean current;
    private long asOfNs;

    /** {@code onUseless} hears why the copy can be taken no further. */
    Puller(
            Platform platform,
            Worker disk,
            Copy.Part part,
            @Nullable Path snapshot,
            List<Member> members,
            Key key,
            Consumer<String> onUseless) {
        this.disk = disk;
        this.part = part;
        this.snapshot = snapshot;
        this.onUseless = onUseless;
        lastIndex = part.log.lastIndex();
        lastTerm = part.log.lastTerm();
        nextAskNs = platform.nanoTime();
        asOfNs = nextAskNs;
        link = new GroupLink(platform, members, key, this);
    }

    String group() {
        return part.group;
    }

    boolean hasSnapshot() {
        return snapshot == null;
    }

    /** Whether the copy has at some time applied all that was committed. */
    boolean hasCaughtUp() {
        return current;
    }

    /** It has applied all that was committed by then. */
    long asOfNs() {
        while (!horizons.isEmpty() && horizons.getFirst().index() <= part.appliedIndex) {
            asOfNs = horizons.removeFirst().asOfNs();
            current = true;
        }
        return asOfNs;
    }

    String trouble() {
        return link.isInSight() ? refusal : "it hears no leader of " + part.group;
    }

    void poll(long nowNs) {
        link.poll(nowNs);
    }

    void ask(long nowNs, boolean promotable, long lagMs) {
        if (link.hasLeader() && nowNs - nextAskNs >= 0 && askedNs.size() + unwritten.size() + syncing < WINDOW) {
            nextAskNs = nowNs + EVERY_NS;
            askedNs.add(nowNs);
            link.send(new NodeMessage.ReadLog(
                    LOG_CALL, part.life, lastIndex, lastTerm, promotable ? part.appliedIndex : 0, lagMs));
        }
    }

    void close() {
        link.close();
    }

    @Override
    public void onLeaderChange() {
        askedNs.clear();
        if (snapshot != null && part.life != 0) {
            onUseless.accept("it lost the leader of " + part.group + " while it fetched the snapshot");
        }
    }

    @Override
    public void onMessage(NodeMessage message) {
        if (message instanceof NodeMessage.Reply reply && reply.call() == SNAPSHOT_CALL) {
            onSnapshotPiece(Writer.copyOf(reply.body()).byteArray());
        } else if (message instanceof NodeMessage.Reply reply) {
            refusal = "";
            onPiece(LogPiece.CODEC.decode(Writer.copyOf(reply.body())), askedNs.remove());
        } else if (message instanceof NodeMessage.Rejected rejected && rejected.call() == SNAPSHOT_CALL) {
            onUseless.accept(rejected.cause());
        } else if (message instanceof NodeMessage.Rejected rejected) {
            askedNs.remove();
            refusal = rejected.cause();
        }
    }

    private void onPiece(LogPiece piece, long sentNs) {
        if (piece.life() < part.life) {
            refusal = "the leader of " + part.group + " is from before a restore or a forced admission";
            return;
        } else if (piece.end() == LogPiece.End.GONE) {
            onUseless.accept(
                    piece.life() > part.life
                            ? part.group + " has been restored or forced"
                            : "it fell behind the log that " + part.group + " keeps");
            return;
        } else if (part.life == 0) {
            part.life = piece.life();
            snapshot = piece.afterIndex() == 0 ? null : snapshot;
            askForSnapshot(0);
        } else if (piece.afterIndex() != lastIndex) {
            throw new MalformedException("the log goes on after entry " + piece.afterIndex() + ", not " + lastIndex);
        }
        lastIndex = piece.lastIndex();
        lastTerm = piece.lastTerm();
        if (piece.end() == LogPiece.End.NOTHING_YET && horizons.size() < MOST_HORIZONS) {
            horizons.add(new Lag.Horizon(lastIndex, sentNs));
        }
        if (piece.lastIndex() > piece.afterIndex() || part.log.lacksAnUnknownRest()) {
            nextAskNs = piece.end() == LogPiece.End.MORE ? sentNs : nextAskNs;
            unwritten.add(piece);
            write();
        }
    }

    private void write() {
        if (syncing > 0 || unwritten.isEmpty()) {
            return;
        }
        List<LogPiece> pieces = List.copyOf(unwritten);
        unwritten.clear();
        syncing = pieces.size();
        disk.run(() -> part.log.append(pieces), () -> {
            syncing = 0;
            write();
        });
    }

    private void askForSnapshot(long offset) {
        if (snapshot != null) {
            link.send(new NodeMessage.ReadSnapshot(SNAPSHOT_CALL, offset));
        }
    }

    private void onSnapshotPiece(byte[] bytes) {
        Path file = requireNonNull(snapshot);
        if (bytes.length == 0) {
            disk.run(
                    () -> {
                        DurableFiles.sync(file);
                        DurableFiles.sync(requireNonNull(file.getParent()));
                    },
                    () -> snapshot = null);
        } else {
            disk.call(
                    () -> Files.size(Files.write(file, bytes, StandardOpenOption.CREATE, StandardOpenOption.APPEND)),
                    this::askForSnapshot);
        }
    }
}

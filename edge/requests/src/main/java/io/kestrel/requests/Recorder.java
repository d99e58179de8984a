package io.kestrel.requests;

import io.kestrel.client.KestrelException;
import io.kestrel.client.RangeUnavailableException;
import io.kestrel.platform.real.disk.PrivateFiles;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Recorded.Point;
import io.kestrel.requests.parquet.DamagedException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Writes a group's requests stream to a shelf, in blocking steps on one thread, while others seal. After any failure it goes on from what the disk has. */
public final class Recorder implements Closeable {
    static final int STEP_MESSAGES = 1 << 17;

    /** A busy spool is sealed and deleted sooner than this, and so never reaches the disk. */
    private static final long BUSY_SYNC_NS = 8_000_000_000L;

    private static final long QUIET_SYNC_NS = 1_000_000_000;
    private static final long QUIET_BYTES = 1 << 20;
    private static final long ASK_NS = 1_000_000_000;

    private final Shelf shelf;
    private final long mostUnsyncedBytes;
    private final Sealing sealing;
    private @Nullable Spool spool;
    private long life;
    private Position last = Position.START;
    private long writtenNs;
    private boolean hasFailed;
    private long askedNs = System.nanoTime() - ASK_NS;
    private volatile Point durable = Point.START;

    /** Only what is synced can be trimmed, so {@code mostUnsyncedBytes} must be well within the stream's budget. */
    public Recorder(Shelf shelf, long mostUnsyncedBytes) {
        this(shelf, mostUnsyncedBytes, Sealing.SHARED_THREADS);
    }

    Recorder(Shelf shelf, long mostUnsyncedBytes, Executor sealers) {
        this.shelf = shelf;
        this.mostUnsyncedBytes = mostUnsyncedBytes;
        sealing = new Sealing(shelf, sealers, this::onSealed);
    }

    /** How far a power cut would leave the shelf. Any thread may ask. */
    public Point durable() {
        return durable;
    }

    public Point end() {
        return new Point(life, last.id());
    }

    /** What the next block must follow. */
    public Position last() {
        return last;
    }

    /** Takes what is new. Returns whether more is waiting. {@code peers} are all other copies. */
    public boolean step(Upstream group, List<RequestSource> peers) throws IOException {
        try {
            load();
            sealing.collect();
            long waitedNs = spools().mapToLong(Spool::unsyncedNs).max().orElse(0);
            boolean quiet = unsyncedBytes() < QUIET_BYTES || System.nanoTime() - writtenNs > QUIET_SYNC_NS;
            if (waitedNs >= (quiet ? QUIET_SYNC_NS : BUSY_SYNC_NS)) {
                sync();
            }
            boolean more = follow(group, peers);
            if (hasFailed) {
                // A spool that failed before it had a successor is tried again only when the stream cuts it.
                sealing.awaitNext();
                hasFailed = false;
            }
            return more;
        } catch (IOException e) {
            if (!(e instanceof OtherStream)) {
                shelf.keepReadable();
            }
            forget();
            throw e;
        }
    }

    /** Takes the next part from the first copy that has one, for when the group cannot supply it. Returns whether one had. */
    public boolean copyNext(List<RequestSource> peers) throws IOException {
        load();
        for (RequestSource peer : peers) {
            try {
                List<Part> ahead = Question.Parts.CODEC
                        .decode(peer.ask(new Question.ListParts(end(), 0)))
                        .parts();
                if (!ahead.isEmpty()) {
                    goOnFrom(peer, ahead.get(0));
                    return true;
                }
            } catch (KestrelException ignored) {
                // The next may answer.
            } catch (IOException e) {
                forget();
                throw e;
            }
        }
        return false;
    }

    /** Takes the next messages from a caller that has the stream itself. */
    public void take(Block block) throws IOException {
        try {
            load();
            if (!block.after().equals(last)) {
                throw new OtherStream(shelf, last);
            }
            append(block);
        } catch (IOException e) {
            forget();
            throw e;
        }
    }

    /** For such a caller: unless it is there already, the stream goes on after a position, with the cut of a new life. */
    public void jump(Position to) throws IOException {
        try {
            load();
            if (last.id() < to.id()) {
                seal();
                moveTo(life, to);
            }
        } catch (IOException e) {
            forget();
            throw e;
        }
    }

    /** Takes all that another copy has and this one lacks. If some part cannot be had, it takes the others and then throws. */
    void copyFrom(RequestSource other) throws IOException {
        load();
        KestrelException failure = null;
        Question.Parts first = RequestRecord.page(other, Point.START, 0);
        var promoted = new OldPromotions(shelf);
        for (Point end : first.lifeEnds()) {
            if (promoted.allows(end)) {
                shelf.lifeEnds.extendTo(end);
            }
        }
        for (Part part : RequestRecord.pagesFrom(other, first)
                .filter(part -> promoted.allows(part.end()))
                .toList()) {
            try {
                copy(other, part);
            } catch (KestrelException e) {
                // A spool's file is gone once it is sealed. This also throws if the other has gone away.
                List<Part> now = RequestRecord.partsOf(other, part.start(), 0);
                Optional<Part> sealed = now.stream()
                        .filter(later -> !part.sealed() && later.sealed() && later.contains(part))
                        .findFirst();
                if (sealed.isPresent()) {
                    copy(other, sealed.get());
                } else {
                    failure = e;
                }
            }
        }
        if (failure != null) {
            throw failure;
        }
    }

    /** Reads every sealed part, so that a damaged one is not taken for a copy. */
    void forgetDamaged() throws IOException {
        load();
        for (Part part : shelf.sealedParts()) {
            shelf.checkSealed(part);
        }
    }

    private void copy(RequestSource other, Part part) throws IOException {
        if (end().isBefore(part.end())) {
            goOnFrom(other, part);
        } else if (!shelf.holds(part, other)) {
            new Copier(shelf, other).copySealed(part);
        }
    }

    public void sync() throws IOException {
        try {
            sealing.collect();
        } catch (IOException e) {
            forget();
            throw e;
        }
        if (unsyncedBytes() > 0) {
            for (Spool each : spools().toList()) {
                each.sync();
            }
            durable = end();
        }
    }

    void awaitSealing() throws IOException {
        sealing.awaitAll();
    }

    /** Waits until all but the last part are sealed. */
    @Override
    public void close() throws IOException {
        try {
            awaitSealing();
        } finally {
            sealing.abandon();
            closeSpool();
            shelf.deleteReplaced();
        }
    }

    private Stream<Spool> spools() {
        return Stream.concat(sealing.waiting(), Stream.ofNullable(spool));
    }

    private long unsyncedBytes() {
        return spools().mapToLong(Spool::unsyncedBytes).sum();
    }

    private void onSealed(Point end) {
        if (durable.isBefore(end)) {
            durable = end;
        }
    }

    private void closeSpool() throws IOException {
        Spool open = spool;
        spool = null;
        if (open != null) {
            open.close();
        }
    }

    private void forget() {
        hasFailed = true;
        shelf.setLoaded(false);
        durable = Point.START;
    }

    private void load() throws IOException {
        if (shelf.isLoaded() && Files.exists(spool == null ? shelf.folder : spool.file)) {
            return;
        }
        shelf.setLoaded(false);
        moveTo(0, Position.START);
        sealing.abandon();
        closeSpool();
        Shelf.sync(PrivateFiles.folder(shelf.folder).resolve(".."));
        shelf.deleteDrafts();
        List<Path> spools = shelf.list();
        for (Part newest : shelf.sealedParts().descendingSet()) {
            try {
                moveTo(newest.life(), shelf.describe(newest).last());
                break;
            } catch (DamagedException e) {
                shelf.onDamage(newest);
            }
        }
        for (Path file : spools) {
            resume(file, false);
        }
        // A failure to seal must not look mended between two tries.
        sealing.awaitNext();
        shelf.setLoaded(true);
    }

    /** Goes on in a spool, unless it has nothing new, or a power cut may have torn the one before it. */
    private void resume(Path file, boolean copied) throws IOException {
        try {
            Spool found = Spool.open(file, shelf.cluster);
            boolean counts = found.part().lastId() > found.part().afterId()
                    && (copied || found.wasSynced || found.header.after().equals(last));
            if (counts && end().isBefore(found.part().end())) {
                startSealing();
                spool = found;
                found.sync();
                shelf.putSpooled(found.part());
                moveTo(found.part().life(), found.last());
                return;
            }
            found.close();
            if (counts) {
                shelf.seal(file, found.last().id());
            }
            Files.delete(file);
        } catch (DamagedException e) {
            Files.move(file, Path.of(file + ".damaged"), StandardCopyOption.REPLACE_EXISTING);
        }
    }

    private boolean follow(Upstream group, List<RequestSource> peers) throws IOException {
        Block block;
        try {
            block = group.read(last.id());
        } catch (RangeUnavailableException e) {
            if (e.absence() != NodeMessage.Absence.TRIMMED) {
                throw e;
            }
            OmsReply.RequestRecord state = group.state();
            // A restored group has yet to begin its new life.
            return Generations.of(state.start().id())
                            == Generations.of(state.trimmed().id())
                    && state.trimmed().id() > last.id()
                    && rejoin(group, state, peers);
        }
        if (block.after().equals(last)) {
            append(block);
            return block.count() >= STEP_MESSAGES;
        }
        boolean differs = block.after().id() == last.id();
        if (!differs && System.nanoTime() - askedNs < ASK_NS) {
            return false;
        }
        // The member is merely behind, unless a forced admission has taken the stream back.
        askedNs = System.nanoTime();
        OmsReply.RequestRecord state = group.state();
        if (state.life() <= life && (differs || state.lastId() < last.id())) {
            throw new OtherStream(shelf, last);
        }
        return state.life() > life && (differs || state.start().id() < last.id()) && rejoin(group, state, peers);
    }

    /** The stream does not go on from here. What no copy has either is passed over, or the venue would stop for it. */
    private boolean rejoin(Upstream group, OmsReply.RequestRecord state, List<RequestSource> peers) throws IOException {
        boolean anew =
                state.life() > life && state.start().id() >= state.trimmed().id();
        Position next = anew ? state.start() : state.trimmed();
        var wanted = new Point(state.life(), next.id());
        KestrelException silence = null;
        for (RequestSource peer : peers) {
            try {
                List<Part> ahead = RequestRecord.partsOf(peer, end(), 0);
                if (!ahead.isEmpty()) {
                    goOnFrom(
                            peer,
                            ahead.stream()
                                    .filter(part -> !part.end().isBefore(wanted))
                                    .findFirst()
                                    .orElse(ahead.get(ahead.size() - 1)));
                    shelf.onJump();
                    return true;
                }
            } catch (KestrelException e) {
                silence = e;
            }
        }
        if (silence != null && !anew) {
            throw new Stranded("it waits for a ledger that has ID " + (last.id() + 1) + ": " + silence.getMessage());
        }
        seal();
        if (anew) {
            SurvivorsLog.Place shared = new SurvivorsLog(group, state).lastShared(shelf);
            moveTo(shared.life(), shared.position());
        } else {
            moveTo(state.life(), next);
        }
        shelf.onJump();
        return true;
    }

    /** What is missing before the part is left to the {@link Curator}. */
    private void goOnFrom(RequestSource peer, Part part) throws IOException {
        var copier = new Copier(shelf, peer);
        if (part.sealed()) {
            seal();
            copier.copySealed(part);
            moveTo(part.life(), shelf.describe(part).last());
        } else {
            Path draft = copier.copySpool(part);
            if (spool != null && spool.isPrefixOf(draft)) {
                closeSpool();
            }
            seal();
            resume(
                    Files.move(draft, part.fileIn(shelf.folder, PartTable.REQUESTS), StandardCopyOption.ATOMIC_MOVE),
                    true);
        }
    }

    private void append(Block block) throws IOException {
        DirectBuffer messages = block.messages();
        int start = 0;
        int count = 0;
        for (int at = 0; at < messages.capacity(); at += 1 + (messages.getByte(at) & 0xFF), count++) {
            if ((messages.getByte(at + 1) & 0xFF) == Recorded.CUT) {
                write(Block.of(last, count, new UnsafeBuffer(messages, start, at - start)));
                startSealing();
                life = ((Recorded.Cut)
                                Recorded.CODEC.decode(new UnsafeBuffer(messages, at + 1, messages.getByte(at) & 0xFF)))
                        .life();
                start = at;
                count = 0;
            }
        }
        write(new Block(last, block.last(), new UnsafeBuffer(messages, start, messages.capacity() - start)));
        if (unsyncedBytes() >= mostUnsyncedBytes) {
            sync();
        }
    }

    private void write(Block block) throws IOException {
        if (block.count() == 0) {
            return;
        }
        if (spool == null) {
            spool = Spool.create(shelf.folder, shelf.cluster, life, last);
        }
        spool.append(block);
        shelf.putSpooled(spool.part());
        last = block.last();
        writtenNs = System.nanoTime();
    }

    private void seal() throws IOException {
        startSealing();
        awaitSealing();
    }

    private void startSealing() throws IOException {
        Spool full = spool;
        spool = null;
        if (full != null) {
            sealing.add(full);
        }
    }

    private void moveTo(long newLife, Position synced) {
        life = newLife;
        last = synced;
        durable = end();
    }

    /** What the shelf has may not be the group's record. */
    private static final class OtherStream extends IOException {
        OtherStream(Shelf shelf, Position last) {
            super("the stream is not the one that " + shelf.folder + " has through ID " + last.id());
        }
    }

    /** The next messages are trimmed, and a copy that may have them does not answer. */
    public static final class Stranded extends KestrelException {
        Stranded(String cause) {
            super(cause);
        }
    }
}

package io.kestrel.ledger.database;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.record.Copies;
import io.kestrel.ledger.record.CountedRecord;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Generations;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Reads one stream's rows over and over, a piece at a time, and fetches damaged and missing ones from other ledgers. */
public final class Mender {
    private static final long STEP_NS = 50_000_000;
    private static final long REST_NS = 5_000_000_000L;

    /** A routine pass takes its steps at a tenth of the pace once it has had so many, to spare a large database. */
    private static final int QUICK_STEPS = 20;

    private static final long SLOW_STEP_NS = 10 * STEP_NS;

    private final Tables tables;
    private final RecordSource peers;
    private final String stream;
    private final List<String> found = new ArrayList<>();
    private long id;
    private long endId;
    private int steps;

    /** Whether the last pass found nothing amiss. The first is not routine. */
    private boolean routine;

    private String incident = "";
    private long dueNs = System.nanoTime();
    private volatile boolean wanted;
    private boolean hurried;
    private int lostRanges;

    /** A ledger that did not answer in this pass may have rows before a jump that count. */
    private boolean awaitsPeer;

    private volatile String unmended = "";
    private volatile boolean damaged;

    public Mender(Tables tables, RecordSource peers, String stream) {
        this.tables = tables;
        this.peers = peers;
        this.stream = stream;
    }

    /** What the last pass could not mend, apart from what a restore has passed over. Any thread may ask. */
    public String unmended() {
        return unmended;
    }

    /** Whether some of {@link #unmended} is this database's own fault, and not a range that it was never given. */
    public boolean isDamaged() {
        return damaged;
    }

    /** What the last step has mended; empty if nothing. */
    public String takeIncident() {
        String taken = incident;
        incident = "";
        return taken;
    }

    /** Has a whole pass run soon and without pauses, because a reader has met damage. From any thread. */
    public void hurry() {
        wanted = true;
    }

    /** How long it is until a step is due, unless it is hurried. */
    public long dueInNs() {
        return dueNs - System.nanoTime();
    }

    /** Does one piece, if one is due. Returns whether the next is due at once. */
    public boolean step() {
        if (!hurried && !wanted && System.nanoTime() - dueNs < 0) {
            return false;
        }
        boolean mended = false;
        try {
            if (id == 0) {
                steps = 0;
                hurried = wanted;
                wanted = false;
                found.clear();
                lostRanges = 0;
                awaitsPeer = false;
                endId = tables.in(stream, PostedStream::cursor).id();
            }
            mended = checkNext();
            if (id >= endId && found.isEmpty()) {
                deleteTwins();
            }
        } catch (SQLException | MalformedException e) {
            // A database that gives no cursor is the poster's to report, and is not known to be damaged.
            if (endId > 0) {
                found.add("its rows could not be checked or mended: " + Database.explain(e));
            }
            id = endId;
        }
        long nowNs = System.nanoTime();
        if (id < endId) {
            routine &= !mended && found.isEmpty();
            dueNs = mended ? nowNs : nowNs + (++steps > QUICK_STEPS && routine ? SLOW_STEP_NS : STEP_NS);
            return mended || hurried || wanted;
        }
        unmended = found.stream().limit(3).collect(Collectors.joining(", ")) + (found.size() > 3 ? ", and more" : "");
        damaged = found.size() > lostRanges;
        routine = found.isEmpty() && !awaitsPeer;
        // The quick steps are paid for afterwards.
        dueNs = nowNs + Math.max(REST_NS, routine ? Math.min(steps, QUICK_STEPS) * (SLOW_STEP_NS - STEP_NS) : 0);
        // The next pass must not be answered from this connection's cache.
        tables.close();
        hurried = false;
        id = 0;
        endId = 0;
        return false;
    }

    private boolean checkNext() throws SQLException {
        Piece piece = tables.in(stream, posted -> posted.read(id));
        if (piece instanceof Piece.Missing missing) {
            return mend(missing.gap());
        }
        id = piece instanceof Piece.Held held ? held.block().last().id() : endId;
        return false;
    }

    /** A row whose key was changed has been copied again by now, so it stands twice. */
    private void deleteTwins() throws SQLException {
        for (Strays.Key key : tables.in(stream, posted -> posted.strays().find())) {
            if (tables.in(stream, posted -> posted.strays().hasTwin(key))
                    && tables.in(stream, posted -> posted.strays().delete(key))) {
                incident = "a second row of a message, under a wrong key, was deleted";
            }
        }
    }

    private boolean mend(Gap gap) throws SQLException {
        long afterId = id;
        Piece theirs = ask(peers, afterId);
        if (theirs instanceof Piece.Held held && mayShorten(gap, afterId)) {
            id = tables.in(stream, posted -> posted.replace(gap, held.block()));
            if (isFault(gap, afterId, id)) {
                incident = "damaged or missing rows after ID " + afterId + " were copied from another ledger";
            }
            return true;
        }
        if (gap.cause() != Gap.Cause.DAMAGED
                && !gap.cause().isRestore()
                && theirs instanceof Piece.Missing known
                && known.gap().cause().isRestore()
                && tables.in(stream, posted -> posted.adoptCause(known))) {
            return true;
        }
        id = Math.min(
                gap.to().id(),
                theirs instanceof Piece.Missing too ? too.gap().to().id() : Long.MAX_VALUE);
        awaitsPeer |= gap.cause() == Gap.Cause.JUMP && !theirs.unanswered().isEmpty() && !isHidden(afterId, id);
        if (isFault(gap, afterId, id)) {
            lostRanges += gap.cause() == Gap.Cause.LOST ? 1 : 0;
            found.add("IDs " + (afterId + 1) + " to " + id + " are "
                    + gap.cause().name().toLowerCase(Locale.ROOT) + " and no other ledger supplies them");
        }
        return false;
    }

    private Piece ask(RecordSource copies, long afterId) {
        try {
            return copies.read(stream, afterId);
        } catch (KestrelException e) {
            return new Piece.End(0, String.valueOf(e.getMessage()));
        }
    }

    /**
     * A gap that stands in for a cutoff may be the last to say which rows the restore left out. So it gives way only to the rows of a
     * ledger that knows that restore's jump too.
     */
    private boolean mayShorten(Gap gap, long afterId) {
        if (gap.isExcusedHole()) {
            long inJumpId = Generations.start(Generations.of(afterId) + 1L) - 1;
            Piece after = ask(everyCopy(), inJumpId);
            List<Gap> holes = after instanceof Piece.Missing jump ? jump.holes() : List.of();
            return holes.stream()
                    .noneMatch(hole ->
                            hole.from().id() <= afterId && afterId < hole.to().id());
        }
        return !gap.isOldJump()
                || (ask(peers, gap.to().id() - 1) instanceof Piece.Missing theirs
                        && theirs.gap().cause().isRestore());
    }

    /** Whether it is wrong to lack this part of a gap. */
    private boolean isFault(Gap gap, long afterId, long lastId) {
        return gap.cause() == Gap.Cause.DAMAGED
                || (gap.cause() == Gap.Cause.LOST && !Generations.isStart(lastId) && !isHidden(afterId, lastId));
    }

    private boolean isHidden(long afterId, long lastId) {
        try {
            return CountedRecord.forStatements(everyCopy()).hides(stream, afterId, lastId);
        } catch (KestrelException unreadable) {
            return false;
        }
    }

    private RecordSource everyCopy() {
        return new Copies(List.of(this::readOwn, peers));
    }

    private Piece readOwn(String ofStream, long afterId) {
        try {
            return tables.in(ofStream, posted -> posted.read(afterId));
        } catch (SQLException e) {
            throw new KestrelException(Database.explain(e), e);
        }
    }
}

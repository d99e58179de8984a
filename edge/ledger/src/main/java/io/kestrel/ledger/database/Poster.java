package io.kestrel.ledger.database;

import io.kestrel.client.Bus;
import io.kestrel.client.Chain;
import io.kestrel.client.KestrelException;
import io.kestrel.client.StreamReader;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecentBlocks;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Moves one stream into the database, in blocking steps: from the bus, or from other ledgers where the bus no longer has
 * it. The database's cursor is the only truth. It is read at every step, since a failover may take it back unasked.
 */
public final class Poster implements AutoCloseable {
    /** Each transaction costs a sync, on a disk that the replicas may share. */
    private static final long STEP_NS = 50_000_000;

    /** A step that has nothing to post only reads the cursor. */
    private static final long IDLE_STEP_NS = 200_000_000;

    private static final long RETRY_NS = 500_000_000;
    private static final long MAX_MESSAGES_A_STEP = 100_000;
    private static final Duration BUS_TIMEOUT = Duration.ofSeconds(2);

    /**
     * The outcome of a step.
     *
     * @param held whether the database was seen to hold the cursor
     * @param server see {@link Database#server}
     * @param serverSeenNs see {@link Tables#serverSeenNs}
     * @param trouble why the ledger is not following the bus; empty if it is
     * @param incident what this step has found wrong with the database; empty if nothing
     */
    public record Progress(
            Position cursor, boolean held, String server, long serverSeenNs, String trouble, String incident) {
        public static final Progress NONE = new Progress(Position.START, false, "", 0, "opening the database", "");
    }

    private final Tables tables;
    private final Bus bus;
    private final RecordSource peers;
    private final String stream;
    private final RecentBlocks recent;
    private final List<Block> batch = new ArrayList<>();
    private @Nullable StreamReader reader;
    private Position cursor = Position.START;

    /** The bus's trim point, when it was last found to be beyond the cursor. */
    private Position trimmed = Position.START;

    /** Up to here, messages come from other ledgers. */
    private long copyThroughId;

    private long heardNs;
    private String incident = "";

    Poster(Tables tables, Bus bus, RecordSource peers, String stream) {
        this(tables, bus, peers, stream, new RecentBlocks());
    }

    public Poster(Tables tables, Bus bus, RecordSource peers, String stream, RecentBlocks recent) {
        this.recent = recent;
        this.tables = tables;
        this.bus = bus;
        this.peers = peers;
        this.stream = stream;
    }

    Progress step() {
        return step(0);
    }

    /** Other ledgers are known to hold the messages through {@code owedId}, so a silent bus does not hold those up. */
    public Progress step(long owedId) {
        incident = "";
        try {
            readCursor();
            if (isRebuilding()) {
                copyFromPeers();
            } else {
                postFromBus();
                if (cursor.id() < owedId && System.nanoTime() - heardNs > BUS_TIMEOUT.toNanos() && peersGoOn()) {
                    closeReader();
                    copyThroughId = owedId;
                }
            }
            String trouble = isRebuilding() ? "copying IDs up to " + copyThroughId + " from other ledgers" : "";
            return new Progress(cursor, true, tables.server(), tables.serverSeenNs(), trouble, incident);
        } catch (SQLException | KestrelException | MalformedException e) {
            closeReader();
            LockSupport.parkNanos(RETRY_NS);
            return new Progress(cursor, false, tables.server(), tables.serverSeenNs(), Database.explain(e), incident);
        }
    }

    @Override
    public void close() {
        closeReader();
        tables.close();
    }

    private boolean isRebuilding() {
        return cursor.id() < copyThroughId;
    }

    private void readCursor() throws SQLException {
        Position stored = tables.in(stream, PostedStream::cursor);
        recent.onCursor(stored);
        if (stored.id() < cursor.id()) {
            incident = "the database went back from ID " + cursor.id() + " to " + stored.id();
        }
        if (!stored.equals(cursor)) {
            closeReader();
            cursor = stored;
        }
    }

    private void postFromBus() throws SQLException {
        if (reader == null) {
            reader = bus.read(stream, Chain.after(cursor));
            heardNs = System.nanoTime();
        }
        batch.clear();
        try {
            gather(reader);
        } catch (KestrelException e) {
            closeReader();
            turnToPeers(e);
        }
        postBatch();
    }

    /** Apart from a trim, a repair or a restore may have left a gap in the middle of a Kafka topic. */
    private void turnToPeers(KestrelException refusal) {
        try {
            trimmed = bus.call(new BusCall.Describe(stream), BUS_TIMEOUT).trimmed();
            copyThroughId = cursor.id() < trimmed.id() ? trimmed.id() : peers.lastId(stream);
        } catch (KestrelException e) {
            refusal.addSuppressed(e);
        }
        if (!isRebuilding()) {
            throw refusal;
        }
        if (incident.isEmpty() && cursor.id() < trimmed.id() && !Generations.isStart(trimmed.id())) {
            incident = "the database ended at ID " + cursor.id() + ", before the bus's trim point";
        }
    }

    private boolean peersGoOn() {
        try {
            Piece next = peers.read(stream, cursor.id());
            return next instanceof Piece.Held
                    || (next instanceof Piece.Missing missing && isDueToARestore(missing.gap()));
        } catch (KestrelException away) {
            return false;
        }
    }

    private static boolean isDueToARestore(Gap gap) {
        return gap.isJump() || gap.cause().isRestore();
    }

    private void gather(StreamReader from) {
        long startNs = System.nanoTime();
        long messages = 0;
        for (long leftNs = IDLE_STEP_NS; leftNs > 0 && messages < MAX_MESSAGES_A_STEP; ) {
            Block block = from.poll(Duration.ofNanos(leftNs));
            if (block != null) {
                heardNs = System.nanoTime();
                batch.add(block);
                messages += block.count();
            }
            leftNs = startNs + (batch.isEmpty() ? IDLE_STEP_NS : STEP_NS) - System.nanoTime();
        }
    }

    private void copyFromPeers() throws SQLException {
        batch.clear();
        Chain chain = Chain.after(cursor);
        long endNs = System.nanoTime() + STEP_NS;
        do {
            Piece piece = peers.read(stream, chain.lastId());
            if (!(piece instanceof Piece.Held held)) {
                if (batch.isEmpty()) {
                    passOver(piece);
                }
                break;
            }
            Optional<KestrelException> fault = chain.advance(stream, held.block());
            if (fault.isPresent()) {
                throw fault.get();
            }
            batch.add(held.block());
        } while (chain.lastId() < copyThroughId && System.nanoTime() - endNs < 0);
        postBatch();
    }

    /** Waiting for messages that nobody has would stop the venue too. If they turn up, {@link Mender} fills the gap. */
    private void passOver(Piece piece) throws SQLException {
        Gap theirs = piece instanceof Piece.Missing missing
                ? tables.in(stream, posted -> posted.asItHoldsHere(missing))
                : Gaps.between(cursor, trimmed);
        boolean trimmedAway = cursor.id() < trimmed.id();
        if (!trimmedAway && !(piece instanceof Piece.Missing && isDueToARestore(theirs))) {
            copyThroughId = 0;
            throw new KestrelException("neither the bus nor another ledger supplies ID " + (cursor.id() + 1));
        }
        // Nothing that follows the start of a generation depends on what came before it.
        String unanswered = piece.unanswered();
        if (!unanswered.isEmpty() && !Generations.isStart(trimmed.id()) && !isDueToARestore(theirs)) {
            throw new KestrelException("waiting for a ledger that has ID " + (cursor.id() + 1) + ": " + unanswered);
        }
        Gap gap = Gaps.between(cursor, trimmedAway && trimmed.id() < theirs.to().id() ? trimmed : theirs.to(), theirs);
        if (tables.in(stream, posted -> posted.skip(gap))) {
            cursor = gap.to();
        }
    }

    private void postBatch() throws SQLException {
        if (batch.isEmpty()) {
            return;
        }
        if (tables.in(stream, posted -> posted.post(batch))) {
            cursor = batch.get(batch.size() - 1).last();
            recent.onPosted(batch);
            tables.keepLogShort();
        } else {
            closeReader();
        }
    }

    private void closeReader() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}

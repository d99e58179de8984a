package io.kestrel.ledger;

import io.kestrel.client.Bus;
import io.kestrel.client.Chain;
import io.kestrel.client.KestrelException;
import io.kestrel.client.StreamReader;
import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import java.sql.BatchUpdateException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Moves one stream's trades from the bus into the database, in blocking steps. The database's cursor is the only truth:
 * after any failure, even of a commit whose outcome is unknown, reading starts again from there.
 */
final class Poster implements AutoCloseable {
    static final String CONSUMER = "ledger";

    /** Each transaction costs a sync, on a disk that the replicas may share. */
    private static final long STEP_NS = 50_000_000;

    private static final long CONFIRM_NS = 200_000_000;
    private static final long RETRY_NS = 500_000_000;
    private static final long MAX_TRADES_A_STEP = 100_000;
    private static final Duration BUS_TIMEOUT = Duration.ofSeconds(2);

    /** Where a stream's posted trades end, and why posting is held up, if it is. */
    record Progress(Position cursor, String trouble) {}

    private final Database database;
    private final Bus bus;
    private final String cluster;
    private final int omsGroup;
    private final String stream;
    private final List<Block> batch = new ArrayList<>();
    private @Nullable TradeTable table;
    private @Nullable StreamReader reader;
    private Position cursor = Position.START;
    private boolean registered;
    private long confirmedId;
    private long confirmedNs = System.nanoTime();
    private String busTrouble = "";

    Poster(Database database, Bus bus, String cluster, int omsGroup) {
        this.database = database;
        this.bus = bus;
        this.cluster = cluster;
        this.omsGroup = omsGroup;
        this.stream = Streams.trades(omsGroup);
    }

    Progress step() {
        try {
            postNextBatch();
            confirm();
            return new Progress(cursor, busTrouble);
        } catch (SQLException | KestrelException | MalformedException e) {
            close();
            LockSupport.parkNanos(RETRY_NS);
            // A failed batch repeats its whole statement, while its cause says what went wrong.
            Throwable cause = e instanceof BatchUpdateException && e.getCause() != null ? e.getCause() : e;
            return new Progress(cursor, String.valueOf(cause.getMessage()).replaceAll("\\s+", " "));
        }
    }

    @Override
    public void close() {
        closeReader();
        TradeTable closing = table;
        table = null;
        try {
            if (closing != null) {
                closing.close();
            }
        } catch (SQLException ignored) {
            // A connection that cannot be closed is already lost, and its transaction with it.
        }
    }

    private void postNextBatch() throws SQLException {
        if (table == null) {
            table = TradeTable.open(database, cluster, omsGroup);
        }
        if (reader == null) {
            cursor = table.cursor();
            reader = bus.read(stream, Chain.after(cursor));
        }
        gather(reader);
        if (batch.isEmpty()) {
            return;
        }
        if (table.post(batch)) {
            cursor = batch.get(batch.size() - 1).last();
        } else {
            closeReader();
        }
    }

    private void gather(StreamReader from) {
        batch.clear();
        long endNs = System.nanoTime() + STEP_NS;
        long trades = 0;
        for (long leftNs = STEP_NS; leftNs > 0 && trades < MAX_TRADES_A_STEP; leftNs = endNs - System.nanoTime()) {
            Block block = from.poll(Duration.ofNanos(leftNs));
            if (block != null) {
                batch.add(block);
                trades += block.count();
            }
        }
    }

    /** Lets the bus trim. It only ever hears of a cursor that the database has committed. */
    private void confirm() {
        if (System.nanoTime() - confirmedNs < CONFIRM_NS) {
            return;
        }
        try {
            if (!registered) {
                bus.call(new BusCall.Register(stream, CONSUMER), BUS_TIMEOUT);
                registered = true;
            }
            if (cursor.id() > confirmedId) {
                bus.call(new BusCall.Commit(stream, CONSUMER, cursor.id()), BUS_TIMEOUT);
                confirmedId = cursor.id();
            }
            busTrouble = "";
        } catch (KestrelException e) {
            busTrouble = "the bus has not taken the cursor: " + e.getMessage();
        }
        confirmedNs = System.nanoTime();
    }

    private void closeReader() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}

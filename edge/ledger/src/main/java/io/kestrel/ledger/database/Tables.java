package io.kestrel.ledger.database;

import static java.util.Objects.requireNonNull;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One thread's way into the database. It connects on first use, and again after any failure. */
public final class Tables implements AutoCloseable {
    private final Database database;
    private final String cluster;
    private final Map<String, PostedStream> streams = new HashMap<>();
    private @Nullable Connection connection;
    private String server = "";
    private long serverSeenNs;

    public Tables(Database database, String cluster) {
        this.database = database;
        this.cluster = cluster;
    }

    /** Work on one stream's tables. */
    @FunctionalInterface
    public interface Work<T> {
        T on(PostedStream posted) throws SQLException;
    }

    /** Does the work in one transaction. If that finds the storage corrupt, it is set aside. */
    public <T> T in(String stream, Work<T> work) throws SQLException {
        boolean committed = false;
        try {
            PostedStream posted = open(stream);
            Connection open = requireNonNull(connection);
            database.begin(open);
            server = database.server(open);
            T result = work.on(posted);
            long beforeCommitNs = System.nanoTime();
            open.commit();
            serverSeenNs = beforeCommitNs;
            committed = true;
            return result;
        } catch (SQLException e) {
            if (connection != null) {
                database.onFailure(connection, e);
            }
            throw e;
        } finally {
            if (!committed) {
                close();
            }
        }
    }

    /** For another thread. */
    Tables another() {
        return new Tables(database, cluster);
    }

    /** See {@link Database#keepLogShort}. */
    void keepLogShort() throws SQLException {
        if (connection != null) {
            database.keepLogShort(connection);
        }
    }

    public Database database() {
        return database;
    }

    /** Of the last transaction. See {@link Database#server}. */
    String server() {
        return server;
    }

    /** A time after which the server of the last committed transaction still ran. */
    long serverSeenNs() {
        return serverSeenNs;
    }

    @Override
    public void close() {
        Connection closing = connection;
        connection = null;
        streams.clear();
        try {
            if (closing != null) {
                closing.close();
            }
        } catch (SQLException ignored) {
            // A connection that cannot be closed is already lost, and its transaction with it.
        }
    }

    private PostedStream open(String stream) throws SQLException {
        database.checkStorage();
        if (connection != null && (connection.isClosed() || !database.isCurrent(connection))) {
            close();
        }
        PostedStream posted = streams.get(stream);
        if (posted != null) {
            return posted;
        }
        // One at a time, because neither database lets two sessions create one table.
        synchronized (Tables.class) {
            if (connection == null) {
                connection = database.connect();
                database.schema().complete(connection, database);
            }
            database.begin(connection);
            posted = PostedStream.open(connection, database, cluster, stream);
            connection.commit();
        }
        streams.put(stream, posted);
        return posted;
    }
}

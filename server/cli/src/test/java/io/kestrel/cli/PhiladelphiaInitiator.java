package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.FIXConfig;
import com.paritytrading.philadelphia.FIXConnection;
import com.paritytrading.philadelphia.FIXConnectionStatusListener;
import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXValue;
import com.paritytrading.philadelphia.FIXVersion;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.real.Keys;
import java.io.EOFException;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * An initiator on Philadelphia, an engine that shares no code with the gateway's, with its default capacities. It reads
 * only while it is asked for a message, and parses every decimal.
 */
final class PhiladelphiaInitiator implements FIXConnectionStatusListener, AutoCloseable {
    private static final Set<Integer> DECIMALS = Set.of(6, 14, 31, 32, 38, 44, 151);
    private static final Set<String> TIMED = Set.of("D", "F", "G", "q");

    final FIXConnection connection;

    private final ArrayDeque<Map<Integer, String>> received = new ArrayDeque<>();
    private final FIXMessage outgoing;
    private final String password;

    /** Connects, with these next sequence numbers. */
    PhiladelphiaInitiator(Cluster cluster, int account, long nextIn, long nextOut) throws IOException {
        NodeConfig gateway = cluster.config().node("gateway-1");
        SocketChannel socket = SocketChannel.open(
                new InetSocketAddress(gateway.address().host(), gateway.ports().fix()));
        socket.socket().setSoTimeout((int) TestCluster.PATIENCE.toMillis());
        socket.socket().setTcpNoDelay(true);
        FIXConfig config = FIXConfig.newBuilder()
                .setVersion(FIXVersion.FIX_4_4)
                .setSenderCompID("FIRM")
                .setTargetCompID("KESTREL")
                .setInMsgSeqNum(nextIn)
                .setOutMsgSeqNum(nextOut)
                .build();
        connection = new FIXConnection(
                Channels.newChannel(socket.socket().getInputStream()),
                socket,
                config,
                this::take,
                this,
                System.currentTimeMillis());
        // A key is longer than the default field.
        outgoing = new FIXMessage(32, 256);
        password = Keys.format(cluster.tradeKey(account));
    }

    /** Logs on with a reset, and any further fields. */
    static PhiladelphiaInitiator afresh(Cluster cluster, int account, String fields) throws IOException {
        PhiladelphiaInitiator fix = new PhiladelphiaInitiator(cluster, account, 1, 1);
        fix.logOn("141=Y " + fields);
        return fix;
    }

    Map<Integer, String> logOn(String fields) throws IOException {
        send("A", "98=0 108=300 554=" + password + (fields.contains("8014=") ? " " : " 8014=0 ") + fields);
        return expect("35=A");
    }

    void send(String type, String fields) throws IOException {
        connection.setCurrentTimeMillis(System.currentTimeMillis());
        connection.prepare(outgoing, type);
        StockInitiator.parse(fields)
                .forEach((tag, value) -> outgoing.addField(tag).setString(value));
        if (TIMED.contains(type)) {
            outgoing.addField(60).setString(connection.getCurrentTimestamp());
        }
        connection.send(outgoing);
    }

    /** Takes the next application message, logon, logout or reject, which must have these fields. */
    Map<Integer, String> expect(String fields) throws IOException {
        while (received.isEmpty()) {
            connection.setCurrentTimeMillis(System.currentTimeMillis());
            if (connection.receive() < 0) {
                throw new EOFException("the gateway has closed the connection");
            }
        }
        Map<Integer, String> message = received.remove();
        assertThat(message).containsAllEntriesOf(StockInitiator.parse(fields));
        return message;
    }

    /** Passes over messages until one has these fields. */
    Map<Integer, String> skipTo(String fields) throws IOException {
        Map<Integer, String> message;
        do {
            message = expect("");
        } while (!message.entrySet().containsAll(StockInitiator.parse(fields).entrySet()));
        return message;
    }

    private void take(FIXMessage message) {
        Map<Integer, String> fields = new HashMap<>();
        for (int i = 0; i < message.getFieldCount(); i++) {
            FIXValue value = message.valueAt(i);
            fields.put(message.tagAt(i), value.toString());
            if (DECIMALS.contains(message.tagAt(i))) {
                assertThat(value.asFloat()).isEqualTo(new BigDecimal(value.toString()).doubleValue());
            }
        }
        received.add(fields);
    }

    @Override
    public void logon(FIXConnection from, FIXMessage message) {
        take(message);
    }

    @Override
    public void logout(FIXConnection from, FIXMessage message) {
        take(message);
    }

    @Override
    public void reject(FIXConnection from, FIXMessage message) {
        take(message);
    }

    @Override
    public void sequenceReset(FIXConnection from) {
        throw new AssertionError("a sequence reset that is no gap fill");
    }

    @Override
    public void tooLowMsgSeqNum(FIXConnection from, long got, long expected) {
        throw new AssertionError("MsgSeqNum " + got + " came in place of " + expected);
    }

    @Override
    public void close(FIXConnection from, String cause) {
        throw new AssertionError(cause);
    }

    @Override
    public void close() throws IOException {
        connection.close();
    }
}

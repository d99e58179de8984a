package io.kestrel.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.Key;
import io.kestrel.platform.real.Keys;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quickfix.Message;
import quickfix.field.SendingTime;
import quickfix.field.TransactTime;

/** A FIX connection with no session logic, so that a test can take up a stored session at its sequence number. */
final class NumberedFixSession implements AutoCloseable {
    private final Socket socket;
    private final InputStream in;
    private int nextSent;

    NumberedFixSession(Cluster cluster, int account, int nextSent) throws IOException {
        this(cluster, account, nextSent, "8014=0");
    }

    NumberedFixSession(Cluster cluster, int account, int nextSent, String logonFields) throws IOException {
        this(cluster, cluster.tradeKey(account), nextSent, logonFields);
    }

    NumberedFixSession(Cluster cluster, Key key, int nextSent, String logonFields) throws IOException {
        NodeConfig gateway = cluster.config().node("gateway-1");
        this.socket = new Socket(gateway.address().host(), gateway.ports().fix());
        this.in = new BufferedInputStream(socket.getInputStream());
        this.nextSent = nextSent;
        socket.setSoTimeout((int) TestCluster.PATIENCE.toMillis());
        send("A", "98=0 108=120 " + logonFields + " 554=" + Keys.format(key));
    }

    int nextSent() {
        return nextSent;
    }

    /** Sends a message of this type with fields such as {@code 11=a 55=I1}. */
    void send(String type, String fields) throws IOException {
        Message message = new Message();
        parse("8=FIX.4.4 49=STORED 56=KESTREL 35=" + type + " 34=" + nextSent++, " ")
                .forEach(message.getHeader()::setString);
        LocalDateTime now = LocalDateTime.now(ZoneOffset.UTC);
        message.getHeader().setUtcTimeStamp(SendingTime.FIELD, now);
        parse(fields, " ")
                .forEach((tag, value) ->
                        (tag == SendingTime.FIELD ? message.getHeader() : message).setString(tag, value));
        if ("DFG".contains(type)) {
            message.setUtcTimeStamp(TransactTime.FIELD, now);
        }
        socket.getOutputStream().write(message.toString().getBytes(ISO_8859_1));
    }

    /** Reads through the first message that has these fields, and returns all that it has read. */
    List<Map<Integer, String>> readThrough(String fields) throws IOException {
        List<Map<Integer, String>> read = new ArrayList<>();
        var wanted = parse(fields, " ").entrySet();
        // Test requests keep the socket from timing out.
        long endNs = System.nanoTime() + TestCluster.PATIENCE.toNanos();
        try {
            do {
                if (System.nanoTime() - endNs > 0) {
                    throw new SocketTimeoutException();
                }
                read.add(readMessage());
            } while (!read.get(read.size() - 1).entrySet().containsAll(wanted));
        } catch (IOException e) {
            throw new IOException("no " + fields + " after " + read, e);
        }
        return read;
    }

    private Map<Integer, String> readMessage() throws IOException {
        StringBuilder text = new StringBuilder();
        while (text.length() < 8 || !text.substring(text.length() - 8).matches("\00110=[0-9]{3}\001")) {
            int next = in.read();
            if (next < 0) {
                throw new EOFException();
            }
            text.append((char) next);
        }
        Map<Integer, String> message = parse(text.toString(), "\001");
        message.replaceAll((tag, value) -> value.matches("[0-9]+\\.[0-9]+")
                ? new BigDecimal(value).stripTrailingZeros().toPlainString()
                : value);
        return message;
    }

    void endOutput() throws IOException {
        socket.shutdownOutput();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private static Map<Integer, String> parse(String fields, String separator) {
        Map<Integer, String> byTag = new HashMap<>();
        for (String field : fields.split(separator, -1)) {
            if (!field.isEmpty()) {
                String[] pair = field.split("=", 2);
                byTag.put(Integer.parseInt(pair[0]), pair[1]);
            }
        }
        return byTag;
    }
}

package io.kestrel.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.real.Keys;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.util.List;

/** A WebSocket that sends many messages in one write, which the JDK's client cannot. Its JSON has single quotes. */
final class BurstSocket implements AutoCloseable {
    static final int CLOSE = 8;
    static final int PING = 9;
    static final int PONG = 10;

    private static final String UPGRADE = """
            GET / HTTP/1.1\r
            Host: localhost\r
            Upgrade: websocket\r
            Connection: Upgrade\r
            Sec-WebSocket-Version: 13\r
            Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
            \r
            """;
    private static final int END_OF_HEADERS = 0x0D0A0D0A;
    private static final int TEXT = 1;
    private static final int FINAL = 0x80;
    private static final int MASKED = 0x80;
    private static final int LONG_LENGTH = 126;

    /** The text has a character for each byte. */
    record Frame(int opcode, String text) {
        /** That of a Close frame. */
        int status() {
            return text.charAt(0) << 8 | text.charAt(1);
        }
    }

    private final Socket socket;
    private final DataInputStream in;

    BurstSocket(NodeConfig gateway) throws IOException {
        socket = new Socket(gateway.address().host(), gateway.ports().webSocket());
        socket.setSoTimeout((int) TestCluster.PATIENCE.toMillis());
        in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        socket.getOutputStream().write(UPGRADE.getBytes(UTF_8));
        for (int last = 0; last != END_OF_HEADERS; ) {
            last = last << 8 | in.readUnsignedByte();
        }
    }

    static BurstSocket logOn(Cluster cluster, int account, int heartbeatMs) throws IOException {
        return logOn(cluster, account, "'heartbeat_ms':" + heartbeatMs);
    }

    static BurstSocket logOn(Cluster cluster, int account, String fields) throws IOException {
        BurstSocket socket = new BurstSocket(cluster.config().node("gateway-1"));
        String key = Keys.format(cluster.tradeKey(account));
        socket.send(frames(List.of("{'type':'logon','key':'" + key + "'," + fields + "}")));
        for (String next = socket.next(); !next.contains("logged_on"); next = socket.next()) {
            assertThat(next).startsWith("{\"type\":\"heartbeat\"");
            socket.send(frames(List.of("{'type':'heartbeat'}")));
        }
        return socket;
    }

    static byte[] frames(List<String> messages) {
        return join(messages.stream()
                .map(message -> frame(TEXT, message.replace('\'', '"').getBytes(UTF_8)))
                .toArray(byte[][]::new));
    }

    /** Its mask is of zeros. */
    static byte[] frame(int opcode, byte[] payload) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(FINAL | opcode);
        out.write(MASKED | Math.min(payload.length, LONG_LENGTH));
        if (payload.length >= LONG_LENGTH) {
            out.write(payload.length >> 8);
            out.write(payload.length);
        }
        out.writeBytes(new byte[4]);
        out.writeBytes(payload);
        return out.toByteArray();
    }

    private static byte[] join(byte[]... parts) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        for (byte[] part : parts) {
            out.writeBytes(part);
        }
        return out.toByteArray();
    }

    void send(byte[]... frames) throws IOException {
        socket.getOutputStream().write(join(frames));
    }

    String next() throws IOException {
        return new String(nextFrame().text().getBytes(ISO_8859_1), UTF_8);
    }

    Frame nextFrame() throws IOException {
        int opcode = in.readUnsignedByte() & ~FINAL;
        int length = in.readUnsignedByte();
        byte[] payload = in.readNBytes(length == LONG_LENGTH ? in.readUnsignedShort() : length);
        return new Frame(opcode, new String(payload, ISO_8859_1));
    }

    /** A gateway that closes with input unread resets the connection, behind what it has sent. */
    boolean isAtEnd() throws IOException {
        try {
            return in.read() < 0;
        } catch (SocketException reset) {
            return true;
        }
    }

    void endOutput() throws IOException {
        socket.shutdownOutput();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}

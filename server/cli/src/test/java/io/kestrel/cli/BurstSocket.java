package io.kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.config.NodeConfig;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.List;

/** A WebSocket that sends many messages in one write, which the JDK's client cannot. Its JSON has single quotes. */
final class BurstSocket implements AutoCloseable {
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
    private static final int TEXT_FRAME = 0x81;
    private static final int MASKED = 0x80;
    private static final int LONG_LENGTH = 126;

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

    /** Frames the messages, with a mask of zeros. */
    static byte[] frames(List<String> messages) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        for (String message : messages) {
            byte[] text = message.replace('\'', '"').getBytes(UTF_8);
            out.write(TEXT_FRAME);
            out.write(MASKED | Math.min(text.length, LONG_LENGTH));
            if (text.length >= LONG_LENGTH) {
                out.write(text.length >> 8);
                out.write(text.length);
            }
            out.writeBytes(new byte[4]);
            out.writeBytes(text);
        }
        return out.toByteArray();
    }

    void send(byte[] frames) throws IOException {
        socket.getOutputStream().write(frames);
    }

    String next() throws IOException {
        in.readByte();
        int length = in.readUnsignedByte();
        return new String(in.readNBytes(length == LONG_LENGTH ? in.readUnsignedShort() : length), UTF_8);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}

package io.kestrel.lab.access;

import io.kestrel.config.NodeConfig;
import io.kestrel.platform.Key;
import io.kestrel.platform.real.Keys;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** JSON over WebSocket. */
final class WebSocketWire extends SocketWire {
    private static final int FINAL_TEXT = 0x81;
    private static final int MASKED = 0x80;
    private static final int TWO_BYTE_LENGTH = 126;

    WebSocketWire(NodeConfig gateway, Key key) throws IOException {
        super(gateway.address().host(), gateway.ports().webSocket());
        write("""
GET / HTTP/1.1\r
Host: kestrel\r
Upgrade: websocket\r
Connection: Upgrade\r
Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
Sec-WebSocket-Version: 13\r
\r
""".getBytes(StandardCharsets.ISO_8859_1));
        readThrough("\r\n\r\n");
        sendText("{\"type\":\"logon\",\"heartbeat_ms\":30000,\"key\":\"" + Keys.format(key) + "\"}");
        String answer = readText();
        if (!answer.contains("logged_on")) {
            throw new IOException("the logon was answered with " + answer);
        }
    }

    @Override
    public void send(int order) throws IOException {
        sendText("{\"type\":\"new\",\"request\":" + order
                + ",\"symbol\":\"I1\",\"side\":\"buy\",\"tif\":\"ioc\",\"price\":\"1\",\"quantity\":\"1\"}");
    }

    @Override
    int readAcceptance() throws IOException {
        String message = readText();
        return message.startsWith("{\"type\":\"accepted\"")
                ? Integer.parseInt(between(message, "\"request\":", ','))
                : 0;
    }

    private String readText() throws IOException {
        in.readUnsignedByte();
        int length = in.readUnsignedByte();
        return read(length == TWO_BYTE_LENGTH ? in.readUnsignedShort() : length);
    }

    /** With a mask of zero. */
    private void sendText(String text) throws IOException {
        boolean small = text.length() < TWO_BYTE_LENGTH;
        ByteBuffer frame = ByteBuffer.allocate((small ? 6 : 8) + text.length());
        frame.put((byte) FINAL_TEXT).put((byte) (MASKED | (small ? text.length() : TWO_BYTE_LENGTH)));
        if (!small) {
            frame.putShort((short) text.length());
        }
        write(frame.putInt(0).put(text.getBytes(StandardCharsets.ISO_8859_1)).array());
    }
}

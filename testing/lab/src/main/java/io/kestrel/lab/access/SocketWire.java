package io.kestrel.lab.access;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.function.IntConsumer;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** A text protocol on a bare socket, so that the time is the gateway's and not a client library's. */
abstract class SocketWire implements AccessWire {
    private static final int LOGON_MS = 30_000;

    protected final DataInputStream in;

    private final Socket socket;

    SocketWire(String host, int port) throws IOException {
        this(host, port, null);
    }

    SocketWire(String host, int port, @Nullable InetAddress from) throws IOException {
        socket = new Socket(host, port, from, 0);
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(LOGON_MS);
        in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16));
    }

    /** Reads one message, and returns the order that it accepts, or zero. */
    abstract int readAcceptance() throws IOException;

    /** Reads until the socket fails, and then closes it, so that its next order fails the run. */
    final AccessWire listen(IntConsumer accepted) {
        Thread reader = new Thread(() -> {
            try {
                while (true) {
                    int order = readAcceptance();
                    if (order > 0) {
                        accepted.accept(order);
                    }
                }
            } catch (IOException e) {
                if (!socket.isClosed()) {
                    System.err.println("a connection failed: " + e);
                    CloseHelper.quietClose(socket);
                }
            }
        });
        reader.setDaemon(true);
        reader.start();
        return this;
    }

    final void write(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    /** The text between the two marks, or empty. */
    static String between(String text, String start, char end) {
        int at = text.indexOf(start);
        return at < 0 ? "" : text.substring(at + start.length(), text.indexOf(end, at + start.length()));
    }

    final String readThrough(String end) throws IOException {
        StringBuilder text = new StringBuilder();
        while (text.indexOf(end, text.length() - end.length()) < 0) {
            text.append((char) in.readUnsignedByte());
        }
        return text.toString();
    }

    final String read(int bytes) throws IOException {
        byte[] text = new byte[bytes];
        in.readFully(text);
        return new String(text, StandardCharsets.ISO_8859_1);
    }

    @Override
    public final void close() throws IOException {
        socket.close();
    }
}

package io.kestrel.ledger.database;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.SocketFactory;
import org.agrona.CloseHelper;

/**
 * Sockets whose timeout also ends a write that makes no progress. Java's bounds only reads, so a write to a lost host would last until
 * TCP gives up, and one to a frozen server for ever. PostgreSQL's driver loads this by its name, and connects each socket itself.
 */
public final class TimedSockets extends SocketFactory {
    private static final int PIECE_BYTES = 64 << 10;

    @Override
    public Socket createSocket() {
        return new Socket() {
            @Override
            public OutputStream getOutputStream() throws IOException {
                return new TimedOutput(this, super.getOutputStream());
            }
        };
    }

    @Override
    public Socket createSocket(String host, int port) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
        throw new UnsupportedOperationException();
    }

    private static final class TimedOutput extends FilterOutputStream {
        private final Socket socket;

        TimedOutput(Socket socket, OutputStream plain) {
            super(plain);
            this.socket = socket;
        }

        @Override
        public void write(int one) throws IOException {
            write(new byte[] {(byte) one}, 0, 1);
        }

        @Override
        @SuppressWarnings("FutureReturnValueIgnored") // The write itself fails once the socket is closed.
        public void write(byte[] bytes, int offset, int length) throws IOException {
            for (int done = 0; done < length; done += PIECE_BYTES) {
                var written = new CompletableFuture<Boolean>();
                if (socket.getSoTimeout() > 0) {
                    written.completeOnTimeout(false, socket.getSoTimeout(), TimeUnit.MILLISECONDS)
                            .thenAccept(inTime -> CloseHelper.quietClose(inTime ? null : socket));
                }
                try {
                    out.write(bytes, offset + done, Math.min(PIECE_BYTES, length - done));
                } finally {
                    written.complete(true);
                }
            }
        }
    }
}

package io.kestrel.ledger.database;

import io.kestrel.testkit.PortBlock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.agrona.CloseHelper;

/** Forwards connections to a local port, and can delay every answer. */
final class SlowLink implements AutoCloseable {
    volatile long delayMs;

    private final ServerSocket listener = new ServerSocket(PortBlock.onePort(), 0, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();

    SlowLink(int serverPort) throws IOException {
        var unused = threads.submit(() -> {
            while (true) {
                Socket client = listener.accept();
                var server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
                sockets.addAll(List.of(client, server));
                threads.execute(() -> forward(client, server, false));
                threads.execute(() -> forward(server, client, true));
            }
        });
    }

    int port() {
        return listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
        CloseHelper.quietCloseAll(sockets);
    }

    private void forward(Socket from, Socket to, boolean answers) {
        byte[] bytes = new byte[1 << 20];
        try (from;
                to) {
            for (int length; (length = from.getInputStream().read(bytes)) > 0; ) {
                Thread.sleep(answers ? delayMs : 0);
                to.getOutputStream().write(bytes, 0, length);
            }
        } catch (IOException | InterruptedException ended) {
            // One side has hung up.
        }
    }
}

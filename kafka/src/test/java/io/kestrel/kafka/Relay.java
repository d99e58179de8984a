package io.kestrel.kafka;

import io.kestrel.platform.Worker;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.protocol.ApiKeys;

/** Stands between the test's clients and its brokers, and can lose or delay the request that commits a transaction. */
final class Relay implements AutoCloseable {
    /** What happens to a commit. */
    enum Fate {
        DELIVERED,
        ANSWER_LOST,
        /** It waits in the network until {@link #deliverHeld}, although its producer has long given up. */
        HELD
    }

    final AtomicInteger intercepted = new AtomicInteger();
    volatile Fate fate = Fate.DELIVERED;

    private final List<ServerSocket> listeners = new ArrayList<>();
    private final List<Callable<Integer>> held = new CopyOnWriteArrayList<>();

    void forward(int fromPort, int toPort) throws IOException {
        var listener = new ServerSocket(fromPort, 50, InetAddress.getLoopbackAddress());
        listeners.add(listener);
        spawn(() -> {
            while (true) {
                Socket client = listener.accept();
                spawn(() -> serve(client, toPort));
            }
        });
    }

    /** Sends the held commits, and returns once the brokers have answered them. */
    void deliverHeld() throws Exception {
        for (Callable<Integer> commit : held) {
            commit.call();
        }
        held.clear();
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket listener : listeners) {
            listener.close();
        }
    }

    private void serve(Socket client, int port) throws IOException {
        try (client;
                Socket broker = connect(port)) {
            client.setTcpNoDelay(true);
            spawn(() -> {
                try (client) {
                    broker.getInputStream().transferTo(client.getOutputStream());
                }
            });
            var requests = new DataInputStream(client.getInputStream());
            while (true) {
                int length = requests.readInt();
                ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + length).putInt(length);
                requests.readFully(frame.array(), Integer.BYTES, length);
                Fate now = frame.getShort(Integer.BYTES) == ApiKeys.END_TXN.id ? fate : Fate.DELIVERED;
                switch (now) {
                    case DELIVERED -> broker.getOutputStream().write(frame.array());
                    case ANSWER_LOST -> sendAside(port, frame.array());
                    case HELD -> held.add(() -> sendAside(port, frame.array()));
                }
                if (now != Fate.DELIVERED) {
                    intercepted.incrementAndGet();
                }
            }
        }
    }

    private static int sendAside(int port, byte[] request) throws IOException {
        try (Socket broker = connect(port)) {
            broker.getOutputStream().write(request);
            return new DataInputStream(broker.getInputStream()).readInt();
        }
    }

    private static Socket connect(int port) throws IOException {
        var socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setTcpNoDelay(true);
        return socket;
    }

    private static void spawn(Worker.Job job) {
        Brokers.daemon("relay", () -> {
                    try {
                        job.run();
                    } catch (IOException closed) {
                        // Either end has gone, and the other sees the same.
                    }
                })
                .start();
    }
}

package io.kestrel.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Ports that no other test on this machine gets until the block is closed, even while nothing listens on them. The
 * reservation is a socket on the port before them, so it ends with the process.
 */
public final class PortBlock implements AutoCloseable {
    public static final int PORTS = 79;

    private static final int LOWEST = Integer.parseInt(System.getenv().getOrDefault("KESTREL_TEST_PORT", "21600"));
    /** Linux gives outgoing connections their ports from here up. */
    private static final int EPHEMERAL = 32_768;

    private static final List<PortBlock> keptForGood = new ArrayList<>();
    private static int singlePorts;

    private final ServerSocket reservation;

    private PortBlock(ServerSocket reservation) {
        this.reservation = reservation;
    }

    /** Takes the lowest block that is neither reserved nor in use. */
    public static PortBlock reserve() {
        for (int port = LOWEST; port + PORTS < EPHEMERAL; port += 1 + PORTS) {
            try {
                return reserveAfter(port);
            } catch (BindException taken) {
                // On to the next.
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        throw new IllegalStateException(
                "no free ports from " + LOWEST + " to " + EPHEMERAL + "; set KESTREL_TEST_PORT lower");
    }

    /** A port that is the caller's until this process ends. */
    public static synchronized int onePort() {
        if (singlePorts % PORTS == 0) {
            keptForGood.add(reserve());
        }
        return keptForGood.get(keptForGood.size() - 1).first() + singlePorts++ % PORTS;
    }

    public int first() {
        return reservation.getLocalPort() + 1;
    }

    @Override
    public void close() {
        try {
            reservation.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static PortBlock reserveAfter(int port) throws IOException {
        var block = new PortBlock(listen(port));
        try {
            for (int i = 0; i < PORTS; i++) {
                listen(block.first() + i).close();
            }
            return block;
        } catch (IOException e) {
            block.close();
            throw e;
        }
    }

    private static ServerSocket listen(int port) throws IOException {
        return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
    }
}

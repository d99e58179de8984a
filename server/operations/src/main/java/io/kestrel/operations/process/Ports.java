package io.kestrel.operations.process;

import io.kestrel.client.KestrelException;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.platform.Address;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.Optional;
import java.util.stream.IntStream;

/** Finds out early, and in the operator's terminal, whether a node could listen on this machine. */
public final class Ports {
    private static final int CONNECT_MS = 1_000;

    private Ports() {}

    public static boolean isLocal(NodeConfig node) throws IOException {
        try {
            InetAddress host = InetAddress.getByName(node.address().host());
            return host.isLoopbackAddress() || NetworkInterface.getByInetAddress(host) != null;
        } catch (UnknownHostException elsewhere) {
            return false;
        }
    }

    /** Whether anything takes connections at a local node's address. A pid file says so only beside the node's own file. */
    public static boolean isListening(NodeConfig node) {
        try (Socket socket = new Socket()) {
            socket.connect(
                    new InetSocketAddress(node.address().host(), node.address().port()), CONNECT_MS);
            return true;
        } catch (IOException refused) {
            return false;
        }
    }

    /** Debian gives a host's own name the address 127.0.1.1, where a node would listen unheard. */
    public static void requireReachable(ClusterConfig config, NodeConfig node) {
        String host = node.listening().host();
        Optional<InetAddress> loopback = resolve(host).filter(InetAddress::isLoopbackAddress);
        if (loopback.isPresent()
                && !NetUtil.isValidIpV4Address(host)
                && !NetUtil.isValidIpV6Address(host)
                && !host.equals("localhost")
                && config.nodes().stream()
                        .map(other -> other.address().host())
                        .distinct()
                        .flatMap(other -> resolve(other).stream())
                        .anyMatch(other -> !other.isLoopbackAddress())) {
            throw new IllegalArgumentException(host + " means " + loopback.get().getHostAddress()
                    + " on this machine, where no other host could reach " + node.name()
                    + "; correct /etc/hosts, or give the node an IP address");
        }
    }

    private static Optional<InetAddress> resolve(String host) {
        return Optional.ofNullable(new InetSocketAddress(host, 0).getAddress());
    }

    /** Another local cluster may have been given the ports that follow this one's. */
    public static int firstFree(int from, int count) {
        return IntStream.rangeClosed(from, 65_536 - count)
                .filter(first -> IntStream.range(first, first + count).allMatch(Ports::isFree))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no ports are free above " + from + "; give --port"));
    }

    public static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
        } catch (IOException taken) {
            return false;
        }
    }

    /** Whether a local node could listen now. If so it does not run, whatever a proxy in front of it does. */
    public static boolean areFree(NodeConfig node) {
        try {
            requireFree(node);
            return true;
        } catch (KestrelException taken) {
            return false;
        }
    }

    public static void requireFree(NodeConfig node) {
        for (Address reached : node.addresses()) {
            Address address = node.listening(reached.port());
            try (ServerSocket socket = new ServerSocket()) {
                socket.bind(new InetSocketAddress(address.host(), address.port()));
            } catch (IOException refused) {
                throw new KestrelException(node.name() + " cannot listen on " + address + ": " + refused.getMessage());
            }
        }
    }
}

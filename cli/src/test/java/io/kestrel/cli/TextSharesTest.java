package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A gateway with the least heap, beside traders who take all they can. */
class TextSharesTest extends SharedVenue {
    private NodeConfig gateway;

    @BeforeAll
    void shrinkHeaps() throws IOException {
        Path file = Cluster.fileIn(venue.processes.dir());
        Files.writeString(file, Files.readString(file).replaceAll("heap_mib = [0-9]+", "heap_mib = 128"));
        venue.processes.ok("stop gateway-1");
        venue.processes.ok("up");
        gateway = venue.cluster.config().node("gateway-1");
    }

    @Test
    void idleSocketsLockOutNeitherPort() throws Exception {
        List<Socket> idle = new ArrayList<>();
        try {
            for (int i = 0; i < 4_200; i++) {
                idle.add(new Socket(gateway.address().host(), gateway.ports().webSocket()));
            }
            for (int i = 0; i < 600; i++) {
                idle.add(new Socket(gateway.address().host(), gateway.ports().fix()));
            }
            for (int account = 1; account <= 4; account++) {
                PhiladelphiaInitiator.afresh(venue.cluster, account, "").close();
            }
            logOn(5, 1, "").close();
        } finally {
            for (Socket socket : idle) {
                socket.close();
            }
        }
    }

    @Test
    void theLargestHoldersOfOpenOrdersAreRefusedAndCanStillCancel() throws Exception {
        try (var large = PhiladelphiaInitiator.afresh(venue.cluster, 6, "");
                var small = PhiladelphiaInitiator.afresh(venue.cluster, 7, "")) {
            int sent = 0;
            for (boolean refused = false; !refused; ) {
                for (int i = 0; i < 500; i++) {
                    large.send("D", "55=I1 54=1 40=2 44=1 38=1 11=" + ++sent);
                }
                for (int i = 0; i < 500; i++) {
                    refused |= "3".equals(large.expect("35=8").get(103));
                }
            }
            assertThat(sent).isBetween(5_000, 20_000);

            small.send("D", "55=I1 54=1 40=2 44=1 38=1 11=a");
            small.expect("150=0");
            large.send("F", "55=I1 54=1 11=one 41=1");
            large.expect("150=4 11=one");
            large.send("q", "11=all 530=7");
            venue.awaitNoOrders(6);
        }
    }

    @Test
    void pingsAreNotReadWhileTheirAnswersPileUp() throws Exception {
        try (SocketChannel socket = SocketChannel.open(new InetSocketAddress(
                        gateway.address().host(), gateway.ports().webSocket()));
                Selector selector = Selector.open()) {
            String upgrade = """
                    GET / HTTP/1.1
                    Host: gateway
                    Upgrade: websocket
                    Connection: Upgrade
                    Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==
                    Sec-WebSocket-Version: 13

                    """;
            socket.write(StandardCharsets.US_ASCII.encode(upgrade.replace("\n", "\r\n")));
            socket.read(ByteBuffer.allocate(1_024));
            // Each has 122 bytes, and a mask of zeros.
            ByteBuffer pings = ByteBuffer.allocate(1 << 16);
            for (int at = 0; at < pings.capacity(); at += 128) {
                pings.put(at, (byte) 0x89).put(at + 1, (byte) (0x80 | 122));
            }
            socket.configureBlocking(false).register(selector, SelectionKey.OP_WRITE);
            long written = 0;
            try {
                while (selector.select(key -> {}, 1_000) > 0) {
                    written += socket.write(pings.hasRemaining() ? pings : pings.clear());
                }
            } catch (IOException noLogonInTime) {
                // What was written until then still counts.
            }
            assertThat(written).isLessThan(48 << 20);
        }
    }
}

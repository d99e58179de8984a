package io.kestrel.platform.real;

import static io.kestrel.platform.real.Loopback.NODE;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Link;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class WritersTest {
    private final List<Link> links = new ArrayList<>();
    private final List<Recorder> clients = new ArrayList<>();
    private final List<Link> clientLinks = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void framesArriveOnceAndInOrderAndThenTheClose(boolean encrypted, @TempDir Path folder) throws IOException {
        Tls tls = encrypted ? new Certificates(folder).node("127.0.0.1") : Tls.NONE;
        try (Loopback net = new Loopback(tls, tls);
                Writers writers = new Writers("writer", 2);
                EventLoop sibling = net.server.sibling("sibling")) {
            sibling.execute(() -> {
                sibling.pace(100_000);
                sibling.shareWrites(writers);
            });
            connect(net, writers, 400);
            List<List<byte[]>> sent = new ArrayList<>();
            links.forEach(link -> sent.add(new ArrayList<>()));
            SplittableRandom random = new SplittableRandom(1);
            int[] turnsLeft = {60};
            net.server.execute(() -> net.server.add(nowNs -> {
                for (int i = 0; i < links.size() && turnsLeft[0] > 0; i++) {
                    byte[] frame = new byte[random.nextInt(1 << random.nextInt(random.nextInt(50) == 0 ? 14 : 7))];
                    random.nextBytes(frame);
                    sent.get(i).add(frame);
                    if (random.nextInt(10) == 0) {
                        links.get(i).sendUnhurried(new UnsafeBuffer(frame));
                    } else {
                        links.get(i).send(new UnsafeBuffer(frame));
                    }
                }
                if (--turnsLeft[0] == -1) {
                    links.forEach(Link::close);
                }
                return turnsLeft[0] >= 0;
            }));

            for (int i = 0; i < clients.size(); i++) {
                Recorder client = clients.get(i);
                assertThat(client.awaitClose()).startsWith("closed by 127.0.0.1");
                sent.get(i).forEach(frame -> assertThat(client.awaitFrame()).isEqualTo(frame));
                assertThat(client.heardNothing()).isTrue();
            }
            assertThat(net.failure).isNotDone();
        }
    }

    @Test
    void aSpareThreadWritesForALoopThatIsHeldUp() throws IOException {
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        try (Loopback net = new Loopback();
                Writers writers = new Writers("writer", 1)) {
            connect(net, writers, 400);
            net.server.execute(() -> {
                sendToAll(new byte[] {1});
                net.server.network().flush();
                released.join();
            });

            // The loop itself has written only the first two batches.
            try {
                assertThat(clients.get(100).awaitFrame()).containsExactly(1);
            } finally {
                released.complete(true);
            }
        }
    }

    @Test
    void aLinkThatEndsWhileItsBytesAreLentSendsThemOnItsOwnSocket() throws IOException {
        try (Loopback net = new Loopback();
                Writers writers = new Writers("writer", 0)) {
            connect(net, writers, 64);
            net.server.execute(() -> {
                sendToAll(new byte[] {1});
                net.server.network().flush();
                ((TcpLink) links.get(40)).abort("a fault");
            });

            assertThat(clients.get(40).awaitFrame()).containsExactly(1);
            assertThat(clients.get(40).awaitClose()).startsWith("closed by");
            assertThat(clients.get(63).awaitFrame()).containsExactly(1);
        }
    }

    @Test
    void fullSocketsHoldTheirSenderBackAndLoseNothing() throws IOException {
        try (Loopback net = new Loopback();
                Writers writers = new Writers("writer", 0)) {
            connect(net, writers, WriteBatch.WRITES + 1);
            net.client.call(() -> {
                clientLinks.forEach(link -> link.pauseReads(true));
                return true;
            });
            int[] frames = {0};
            CompletableFuture<Integer> full = new CompletableFuture<>();
            net.server.execute(() -> net.server.add(nowNs -> {
                if (links.stream().allMatch(link -> link.queuedBytes() > 4 * WriteBatch.BYTES_PER_WRITE)) {
                    full.complete(frames[0]);
                } else if (!full.isDone()) {
                    sendToAll(numbered(frames[0]++));
                }
                return !full.isDone();
            }));
            int sent = full.join();

            net.client.execute(() -> clientLinks.forEach(link -> link.pauseReads(false)));
            for (Recorder client : clients) {
                for (int i = 0; i < sent; i++) {
                    assertThat(client.awaitFrame()).isEqualTo(numbered(i));
                }
            }
        }
    }

    @Test
    void aLoopThatEndsWritesWhatItHasLent() throws IOException {
        try (Loopback net = new Loopback();
                Writers writers = new Writers("writer", 0)) {
            connect(net, writers, 200);
            AtomicBoolean sent = new AtomicBoolean();
            net.server.execute(() -> net.server.add(nowNs -> {
                if (sent.getAndSet(true)) {
                    net.server.close();
                } else {
                    sendToAll(new byte[] {1});
                }
                return true;
            }));

            clients.forEach(client -> assertThat(client.awaitFrame()).containsExactly(1));
        }
    }

    @Test
    void aClientThatIsBehindWithItsReadingSendsWithoutASiblingToo() throws IOException {
        try (Loopback net = new Loopback();
                Writers writers = new Writers("writer", 0);
                EventLoop behind = EventLoop.client("behind", Tls.NONE, 1, net.failure::complete)) {
            Recorder server = net.listen();
            behind.execute(() -> {
                behind.shareWrites(writers);
                behind.add(nowNs -> {
                    // A task counts as input, so every poll is full.
                    behind.execute(() -> {});
                    return false;
                });
                behind.network().connect(net.address, NODE, new Recorder() {
                    @Override
                    public void onFrame(Link link, DirectBuffer frame) {
                        link.send(frame);
                    }
                });
            });
            Link link = server.awaitOpen();

            for (int i = 0; i < 100; i++) {
                byte[] frame = numbered(i);
                net.server.execute(() -> link.send(new UnsafeBuffer(frame)));
                assertThat(server.awaitFrame()).isEqualTo(frame);
            }
        }
    }

    private void connect(Loopback net, Writers writers, int count) {
        net.server.execute(() -> net.server.shareWrites(writers));
        Recorder server = net.listen();
        for (int i = 0; i < count; i++) {
            Recorder client = net.connect(NODE);
            clients.add(client);
            clientLinks.add(client.awaitOpen());
            links.add(server.awaitOpen());
        }
    }

    private void sendToAll(byte[] frame) {
        links.forEach(link -> link.send(new UnsafeBuffer(frame)));
    }

    private static byte[] numbered(int number) {
        byte[] frame = new byte[1_999];
        new SplittableRandom(number).nextBytes(frame);
        return frame;
    }
}

package io.kestrel.platform.real;

import static io.kestrel.platform.real.Loopback.TRADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.platform.Address;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LinkTest {
    private final Loopback net = new Loopback();

    @AfterEach
    void close() throws IOException {
        net.close();
        assertThat(net.failure).isNotDone();
    }

    @Test
    void framesOfEverySizeArriveWholeAndInOrderBeforeTheClose() {
        Recorder server = net.listen();
        Recorder client = net.connect(TRADER);
        Link link = client.awaitOpen();
        SplittableRandom random = new SplittableRandom(1);
        List<byte[]> frames = new ArrayList<>(List.of(new byte[0], new byte[Link.MAX_FRAME_BYTES]));
        for (int i = 0; i < 2000; i++) {
            frames.add(new byte[random.nextInt(1 << random.nextInt(16))]);
        }
        frames.forEach(random::nextBytes);

        net.client.execute(() -> {
            frames.forEach(frame -> link.send(new UnsafeBuffer(frame)));
            link.close();
        });

        assertThat(server.awaitOpen().identity()).isEqualTo(TRADER.identity());
        frames.forEach(frame -> assertThat(server.awaitFrame()).isEqualTo(frame));
        assertThat(server.awaitClose()).startsWith("closed by 127.0.0.1");
        assertThat(client.awaitClose()).isEqualTo("closed by this end");
    }

    @Test
    void unhurriedFramesGoAfterOtherLinksFramesAndInOrderWithTheirOwn() throws Exception {
        Recorder server = net.listen();
        List<Recorder> clients = new ArrayList<>();
        List<Link> links = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            clients.add(net.connect(TRADER));
            links.add(server.awaitOpen());
        }
        Link last = links.get(19);
        CompletableFuture<Long> overtaken = new CompletableFuture<>();

        net.server.execute(() -> {
            links.forEach(link -> link.sendUnhurried(new UnsafeBuffer(new byte[] {1})));
            last.send(new UnsafeBuffer(new byte[] {2}));
            net.server.add(nowNs -> last.queuedBytes() == 0
                    && overtaken.complete(links.stream()
                            .filter(link -> link.queuedBytes() > 0)
                            .count()));
        });

        assertThat(overtaken.get(30, TimeUnit.SECONDS)).isGreaterThan(15);
        clients.forEach(client -> assertThat(client.awaitFrame()).containsExactly(1));
        assertThat(clients.get(19).awaitFrame()).containsExactly(2);
    }

    @Test
    void aRefusedConnectionIsOnlyClosed() {
        assertThat(net.connect(TRADER).awaitClose()).contains("cannot connect to " + net.address, "Connection refused");
    }

    @Test
    void aHostNameIsResolved() {
        net.listen();
        assertThat(net.connect(new Address("localhost", net.address.port()), TRADER)
                        .awaitOpen())
                .isNotNull();
    }

    @Test
    void siblingsTakeConnectionsInTurnButAStrangerCannotBind() throws IOException {
        try (EventLoop sibling = net.server.sibling("sibling");
                Loopback other = new Loopback()) {
            Recorder first = net.listen();
            Recorder second = net.listen(sibling, 100, new Recorder());
            net.connect(TRADER);
            net.connect(TRADER);

            assertThat(first.awaitOpen()).isNotEqualTo(second.awaitOpen());
            assertThatThrownBy(() -> net.listen(other.server, 100, new Recorder()))
                    .hasMessage("cannot listen on " + net.address + ": Address already in use");
        }
    }

    @Test
    void aRestartedServerBindsItsPortAtOnce() throws IOException {
        net.listen();
        Recorder client = net.connect(TRADER);
        client.awaitOpen();
        net.server.close();
        client.awaitClose();

        try (Loopback restarted = new Loopback()) {
            Recorder server = net.listen(restarted.server, 100, new Recorder());
            net.connect(TRADER);
            assertThat(server.awaitOpen().identity()).isEqualTo(TRADER.identity());
        }
    }

    @Test
    void aFrameOverTheLimitClosesTheLinkOnItsLengthAlone() throws IOException {
        Recorder server = net.listen(net.server, 100, new Recorder());
        try (RawPeer peer = net.dialRaw()) {
            peer.logIn(Keys.format(TRADER));
            peer.send(new byte[100]);
            peer.sendLength(101);

            assertThat(server.awaitFrame()).hasSize(100);
            assertThat(server.awaitClose()).isEqualTo("a frame of 101 bytes is over the limit of 100");
            assertThat(peer.isAtEnd()).isTrue();
        }
    }

    @Test
    void aMalformedFrameClosesOnlyItsLinkAndAfterTheLastWord() {
        Recorder server = net.listen(net.server, 100, new Recorder() {
            @Override
            public void onFrame(Link link, DirectBuffer frame) {
                link.send(frame);
                throw new MalformedException("no such message");
            }
        });
        Recorder client = net.connect(TRADER);
        Link link = client.awaitOpen();
        net.client.execute(() -> {
            link.send(new UnsafeBuffer(new byte[] {1}));
            link.send(new UnsafeBuffer(new byte[] {2}));
        });

        assertThat(client.awaitClose()).startsWith("closed by");
        assertThat(client.awaitFrame()).containsExactly(1);
        assertThat(client.heardNothing()).isTrue();
        assertThat(server.awaitClose()).isEqualTo("no such message");
        assertThat(net.log).singleElement().asString().contains("42 at 127.0.0.1", "no such message");
        assertThat(net.connect(TRADER).awaitOpen()).isNotNull();
    }

    @Test
    void aPausedReaderHoldsTheSenderBackAndLosesNothing() {
        int frames = 16;
        Recorder server = net.listen();
        Link sender = net.connect(TRADER).awaitOpen();
        Link reader = server.awaitOpen();
        net.server.call(() -> {
            reader.pauseReads(true);
            return true;
        });
        net.client.execute(() -> {
            for (int i = 0; i < frames; i++) {
                sender.send(new UnsafeBuffer(new byte[Link.MAX_FRAME_BYTES]));
            }
        });

        Loopback.awaitTurns(net.server, 10);
        assertThat(net.client.call(sender::queuedBytes)).isGreaterThan(Link.MAX_FRAME_BYTES);
        assertThat(server.heardNothing()).isTrue();

        net.server.execute(() -> reader.pauseReads(false));
        for (int i = 0; i < frames; i++) {
            assertThat(server.awaitFrame()).hasSize(Link.MAX_FRAME_BYTES);
        }
        assertThat(net.client.call(sender::queuedBytes)).isZero();
    }

    @Test
    void closingWhileConnectingGivesOneLaterCallback() {
        net.listen();
        Recorder client = new Recorder();
        boolean quietInsideTheCall = net.client.call(() -> {
            Link link = net.client.network().connect(net.address, TRADER, client);
            link.send(new UnsafeBuffer(new byte[1]));
            link.close();
            link.close();
            return client.heardNothing();
        });

        assertThat(quietInsideTheCall).isTrue();
        assertThat(client.awaitClose()).isEqualTo("closed by this end");
        Loopback.awaitTurns(net.client, 5);
        assertThat(client.heardNothing()).isTrue();
    }
}

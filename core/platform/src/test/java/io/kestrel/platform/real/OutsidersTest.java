package io.kestrel.platform.real;

import static io.kestrel.platform.real.Loopback.KEYS;
import static io.kestrel.platform.real.Loopback.TRADER;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.Scope;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a client, with a key or without, can and cannot do to a server's port. */
class OutsidersTest {
    private static final int LIMIT = 200;

    private final Loopback net = new Loopback();
    private final EventLoop server = EventLoop.start(
            "small",
            new EventLoop.Host(
                    KEYS,
                    Tls.NONE,
                    600_000,
                    new ListeningSockets(() -> new Admissions(LIMIT)),
                    net.log::add,
                    net.failure::complete,
                    null));
    private final List<RawPeer> peers = new ArrayList<>();

    @AfterEach
    void close() throws IOException {
        for (RawPeer peer : peers) {
            peer.close();
        }
        server.close();
        net.close();
        assertThat(net.failure).isNotDone();
    }

    @Test
    void idleSocketsMakeWayForAKey() throws IOException {
        Recorder heard = net.listen(server, 100, new Recorder());
        RawPeer member = dial();
        member.logIn(Keys.format(TRADER));
        for (int i = 0; i < 2 * LIMIT; i++) {
            dial();
        }
        assertThat(peers.get(1).isAtEnd()).isTrue();
        Loopback.awaitTurns(server, 3);

        dial().logIn(Keys.format(TRADER));
        member.send(new byte[] {7});
        assertThat(heard.awaitFrame()).containsExactly(7);
    }

    @Test
    void oneKeyHasOnlyItsShareOfTheConnections() throws IOException {
        net.listen(server, 100, new Recorder());
        for (int i = 0; i < LIMIT / 4; i++) {
            dial().logIn(Keys.format(TRADER));
        }

        assertThat(net.connect(TRADER).awaitClose())
                .isEqualTo("refused: busy: this key has its limit of 50 connections here");
        net.connect(key(Scope.TRADE, "43")).awaitOpen();
    }

    @Test
    void readKeysTogetherLeaveRoomForAdminsAndBothForPeers() {
        Admissions admissions = new Admissions(LIMIT);
        for (Scope scope : List.of(Scope.READ, Scope.PUBLISH, Scope.ADMIN, Scope.NODE)) {
            long admitted = IntStream.range(0, LIMIT)
                    .filter(serial -> admissions.admit(new Identity(scope, "name", serial + 1)) == null)
                    .count();

            assertThat(admitted)
                    .as("%s", scope)
                    .isEqualTo(scope == Scope.READ ? LIMIT / 2 : scope == Scope.PUBLISH ? 0 : LIMIT / 4);
        }
    }

    @Test
    void aFaultInAClientsFrameClosesOnlyItsLink() throws IOException {
        net.listen(server, 100, new Recorder() {
            @Override
            public void onFrame(Link link, DirectBuffer frame) {
                if (frame.getByte(0) == 0) {
                    throw new IllegalStateException("planted");
                }
                link.send(new UnsafeBuffer(new byte[frame.getByte(0) == 1 ? Link.MAX_FRAME_BYTES + 1 : 1]));
            }
        });
        for (byte trigger = 0; trigger <= 2; trigger++) {
            RawPeer peer = dial();
            peer.logIn(Keys.format(TRADER));
            peer.send(new byte[] {trigger});

            assertThat(peer.isAtEnd()).isEqualTo(trigger < 2);
        }
        assertThat(net.log).anyMatch(line -> line.contains("it caused java.lang.IllegalStateException: planted at "));
    }

    @Test
    void aReadKeyCannotSendALongFrame() throws IOException {
        net.listen(server, Link.MAX_FRAME_BYTES, new Recorder());
        RawPeer peer = dial();
        peer.logIn(Keys.format(key(Scope.READ, "risk")));
        peer.sendLength(1 << 20);

        assertThat(peer.isAtEnd()).isTrue();
    }

    @Test
    void strangersCannotFillTheLog() throws IOException {
        net.listen(server, 100, new Recorder());
        long startNs = System.nanoTime();
        for (int i = 0; i < 300; i++) {
            try (RawPeer peer = net.dialRaw()) {
                peer.send(new byte[1]);
                peer.receiveRefusal();
            }
        }

        assertThat(net.log).hasSizeLessThan(103 + (int) ((System.nanoTime() - startNs) / 1_000_000_000));
    }

    private RawPeer dial() throws IOException {
        RawPeer peer = net.dialRaw();
        peers.add(peer);
        return peer;
    }

    private static Key key(Scope scope, String subject) {
        return KEYS.issue(new Identity(scope, subject, 1));
    }
}

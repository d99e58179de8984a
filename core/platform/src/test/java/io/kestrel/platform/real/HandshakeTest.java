package io.kestrel.platform.real;

import static io.kestrel.platform.real.Loopback.KEYS;
import static io.kestrel.platform.real.Loopback.TRADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.platform.Address;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Scope;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HandshakeTest {
    private static final String KEY = Keys.format(TRADER);

    private final Loopback net = new Loopback();
    private final Recorder server = net.listen();

    @AfterEach
    void close() throws IOException {
        net.close();
        assertThat(net.failure).isNotDone();
    }

    @Test
    void aSecretOpensOnlyItsOwnIdentity() {
        Key promoted = new Key(new Identity(Scope.ADMIN, "42", 1), TRADER.secret());
        assertThat(net.connect(promoted).awaitClose()).isEqualTo("refused: wrong key: the secret is not that of 42");
        assertThat(server.heardNothing()).isTrue();
    }

    @Test
    void aKeyOfAnotherClusterIsToldSo() {
        Key foreign = new Keys(Keys.newClusterSecret()).issue(TRADER.identity());
        assertThat(net.connect(foreign).awaitClose())
                .startsWith("refused: other cluster")
                .contains("or has been retired here");
        assertThat(server.heardNothing()).isTrue();
    }

    @Test
    void aClientThatIsTooNewLearnsBothRanges() throws IOException {
        try (RawPeer peer = net.dialRaw()) {
            peer.send(RawPeer.hello(200, 201, KEY));
            assertThat(peer.receiveRefusal()).isEqualTo("version: the client speaks 200 to 201, the server 2 to 2");
        }
    }

    @Test
    void aClientThatOffersVersionOneBesideTwoIsServed() throws IOException {
        try (RawPeer peer = net.dialRaw()) {
            peer.logIn(KEY, 2, 2);

            assertThat(server.awaitOpen().identity()).isEqualTo(TRADER.identity());
        }
    }

    @Test
    void aLinkKnowsHowLateTheProofMayBe() throws Exception {
        try (RawPeer peer = net.dialRaw()) {
            byte[] hello = RawPeer.hello(1, 2, KEY);
            peer.send(hello);
            byte[] proof = RawPeer.signed(2, KEY, hello, peer.receive());
            Thread.sleep(50);
            peer.send(proof);

            assertThat(server.awaitOpen().openingNs()).isGreaterThanOrEqualTo(50_000_000);
        }
    }

    @Test
    void versionOneIsRefusedWithTheUpgradeStep() throws IOException {
        for (Scope scope : Scope.values()) {
            try (RawPeer peer = net.dialRaw()) {
                peer.send(RawPeer.hello(1, 1, Keys.format(KEYS.issue(new Identity(scope, "7", 1)))));

                assertThat(peer.receiveRefusal())
                        .isEqualTo("version: the client speaks 1 to 1, the server 2 to 2. " + Link.UPGRADE_STEP);
            }
        }
    }

    @Test
    void anAdminMustOfferVersionThreeAndANodeTheRulesOfThePreviousRelease() throws IOException {
        for (Scope scope : List.of(Scope.NODE, Scope.GATEWAY, Scope.LEDGER, Scope.ADMIN)) {
            try (RawPeer peer = net.dialRaw()) {
                peer.send(RawPeer.hello(2, 2, Keys.format(KEYS.issue(new Identity(scope, "old", 1)))));

                assertThat(peer.receiveRefusal()).startsWith("version: ").endsWith(Link.UPGRADE_STEP);
            }
        }
        Key ledger = KEYS.issue(new Identity(Scope.LEDGER, "ledger-1", 1));
        try (RawPeer peer = net.dialRaw()) {
            peer.send(RawPeer.hello(2, 5, Keys.format(ledger)));

            assertThat(peer.receiveRefusal()).startsWith("version: ").endsWith(Link.UPGRADE_STEP);
        }
        try (RawPeer peer = net.dialRaw()) {
            byte[] hello = RawPeer.hello(2, 6, Keys.format(ledger));
            peer.send(hello);
            peer.send(RawPeer.signed(2, Keys.format(ledger), hello, peer.receive()));

            assertThat(server.awaitOpen().knownRules()).isEqualTo(6);
        }
    }

    @Test
    void aMetricsKeyOpensNoLink() {
        Key key = KEYS.issue(new Identity(Scope.METRICS, "prometheus", 1));

        assertThat(net.connect(key).awaitClose()).isEqualTo("refused: a metrics key opens only /metrics");
        assertThat(server.heardNothing()).isTrue();
    }

    @Test
    void aProofWorksOnlyOnce() throws IOException {
        try (RawPeer first = net.dialRaw();
                RawPeer second = net.dialRaw()) {
            byte[] proof = first.logIn(KEY);
            second.send(RawPeer.hello(1, 9, KEY));
            second.receive();
            second.send(proof);
            assertThat(second.receiveRefusal()).startsWith("wrong key");
        }
    }

    @Test
    void aLargeFrameIsRefusedBeforeLogin() throws IOException {
        for (int length : new int[] {513, Integer.MAX_VALUE, -1}) {
            try (RawPeer peer = net.dialRaw()) {
                peer.sendLength(length);
                assertThat(peer.receiveRefusal()).endsWith("over the limit of 512");
            }
        }
    }

    @Test
    void noDamagedHelloGetsIn() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        byte[] good = RawPeer.hello(2, 2, KEY);
        for (int i = 0; i < 200; i++) {
            byte[] hello = Arrays.copyOf(good, random.nextBoolean() ? good.length : random.nextInt(good.length + 9));
            if (hello.length == good.length) {
                hello[random.nextInt(hello.length)] ^= (byte) random.nextInt(1, 256);
            }
            try (RawPeer peer = net.dialRaw()) {
                peer.send(hello);
                byte[] reply = peer.receive();
                if (reply[0] == Handshake.CHALLENGE) {
                    peer.send(RawPeer.signed(2, KEY, good, reply));
                    reply = peer.receive();
                }
                assertThat(reply).startsWith(Handshake.REFUSAL);
            }
        }
        assertThat(server.heardNothing()).isTrue();
    }

    @Test
    void aServerThatEchoesTheProofIsNotBelieved() throws IOException {
        try (ServerSocket impostor = new ServerSocket(0, 1, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}))) {
            Recorder client = net.connect(new Address("127.0.0.1", impostor.getLocalPort()), TRADER);
            try (RawPeer peer = new RawPeer(impostor.accept())) {
                peer.receive();
                peer.send(Arrays.copyOf(new byte[] {1, 2}, 18));
                byte[] echo = peer.receive();
                echo[0] = Handshake.WELCOME;
                peer.send(echo);
                assertThat(client.awaitClose()).startsWith("the server could not prove");
                assertThat(client.heardNothing()).isTrue();
            }
        }
    }

    @Test
    void aSilentStrangerIsDroppedAndASilentMemberKept() throws IOException {
        net.server.close();
        var impatient = new EventLoop.Host(
                KEYS, Tls.NONE, 1000, new ListeningSockets(), net.log::add, net.failure::complete, null);
        try (EventLoop loop = EventLoop.start("impatient", impatient)) {
            Recorder heard = net.listen(loop, 100, new Recorder());
            try (RawPeer member = net.dialRaw()) {
                member.logIn(KEY);
                try (RawPeer stranger = net.dialRaw()) {
                    assertThat(stranger.isAtEnd()).isTrue();
                }
                member.send(new byte[] {7});
                assertThat(heard.awaitFrame()).containsExactly(7);
            }
        }
    }

    @Test
    void aTextKeyIsCheckedInEveryCharacter() {
        assertThat(Keys.parse(KEY + "\n")).isEqualTo(TRADER);
        assertThat(KEYS.verify(KEY)).isEqualTo(TRADER.identity());
        for (int i = 0; i < KEY.length(); i++) {
            String changed = KEY.substring(0, i) + (KEY.charAt(i) == '5' ? '6' : '5') + KEY.substring(i + 1);
            assertThatThrownBy(() -> KEYS.verify(changed))
                    .isInstanceOf(MalformedException.class)
                    .hasMessageNotContaining(KEY.substring(KEY.length() - 40, KEY.length() - 20));
        }
    }

    /** Keys in traders' hands must outlive any change here. The value is from Python's hmac module. */
    @Test
    void keysDeriveAsDocumented() {
        assertThat(KEY)
                .isEqualTo("trade:42:1:4a995cdb:3df76b930c0dbd5ddcc1b8a8618ba268b6da0b279d0aead64477888aa8e4190a");
    }

    @Test
    void aSubjectCannotSpillIntoTheOtherFields() {
        assertThatThrownBy(() -> KEYS.issue(new Identity(Scope.READ, "a:1", 1))).hasMessageContaining("'a:1'");
        assertThatThrownBy(() -> new Keys("short")).hasMessageContaining("at least 32");
    }
}

package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Connections;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Tuning;
import io.kestrel.platform.Address;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Link;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.testkit.PortBlock;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LedgerPortTest {
    private static final DirectBuffer QUESTION = NodeMessage.CODEC.encode(new NodeMessage.GetRules(Long.MAX_VALUE));

    private static final Platform IDLE = (Platform) Proxy.newProxyInstance(
            Platform.class.getClassLoader(), new Class<?>[] {Platform.class}, (self, method, arguments) -> null);

    @Test
    void aKeysUnreadAnswersCountOverAllItsLinksAndAnUnvettedKeyLearnsNoCredentials(@TempDir Path folder) {
        Keys keys = new Keys(Keys.newClusterSecret());
        Address address = new Address("127.0.0.1", PortBlock.onePort());
        List<NodeConfig> nodes = List.of(
                new NodeConfig("ledger-1", NodeConfig.LEDGER, address, folder),
                new NodeConfig("oms-1-a", "oms-1", address, folder));
        ClusterConfig config = ClusterConfig.of("unread", 0, 0, Tuning.DEFAULT, nodes);
        var none = new Ledger.Revocations(key -> false, () -> true);
        try (Connections connections = new Connections(keys.issue(new Identity(Scope.NODE, "test", 1)), Tls.NONE);
                EventLoop loop =
                        EventLoop.server("ledger-1", keys, Tls.NONE, event -> {}, Throwable::printStackTrace)) {
            Ledger ledger =
                    loop.call(() -> new Ledger(loop, config, "ledger-1", new GeneratedBus(0, 0), connections, none));
            LedgerPort port = new LedgerPort(IDLE, ledger, none);
            long unreadBytes = 0;
            for (int serial = 1; serial <= 40; serial++) {
                unreadBytes += askUntilClosed(port, new Identity(Scope.READ, "deaf", serial));
            }

            assertThat(unreadBytes).isLessThan(33 << 20);
            assertThat(askUntilClosed(port, new Identity(Scope.READ, "other", 1)))
                    .isGreaterThan(1 << 20);

            LedgerPort cutOff = new LedgerPort(IDLE, ledger, new Ledger.Revocations(key -> false, () -> false));
            for (NodeMessage question : List.of(new NodeMessage.GetCredentials(1), new NodeMessage.GetRules(1))) {
                DeafLink admin = new DeafLink(new Identity(Scope.ADMIN, "gone", 1));
                cutOff.onFrame(admin, NodeMessage.CODEC.encode(question));
                assertThat(admin.closed).as("closed after %s", question).isTrue();
            }
        }
    }

    private static long askUntilClosed(LedgerPort port, Identity key) {
        DeafLink link = new DeafLink(key);
        port.onOpen(link);
        for (int i = 0; i < 1 << 20 && !link.closed; i++) {
            port.onFrame(link, QUESTION);
        }
        return link.queuedBytes;
    }

    private static final class DeafLink implements Link {
        private final Identity identity;
        long queuedBytes;
        boolean closed;

        DeafLink(Identity identity) {
            this.identity = identity;
        }

        @Override
        public Identity identity() {
            return identity;
        }

        @Override
        public void send(DirectBuffer frame, int offset, int length) {
            queuedBytes += length;
        }

        @Override
        public long queuedBytes() {
            return queuedBytes;
        }

        @Override
        public void pauseReads(boolean paused) {}

        @Override
        public void close() {
            closed = true;
        }
    }
}

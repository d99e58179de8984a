package io.kestrel.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Link;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.NodeMessage;
import java.lang.reflect.Proxy;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class LedgerPortTest {
    private static final DirectBuffer QUESTION = NodeMessage.CODEC.encode(new NodeMessage.GetRules(Long.MAX_VALUE));

    @SuppressWarnings("NullAway") // That question needs neither the ledger nor a worker.
    private final LedgerPort port = new LedgerPort(
            (Platform) Proxy.newProxyInstance(
                    Platform.class.getClassLoader(),
                    new Class<?>[] {Platform.class},
                    (self, method, arguments) -> null),
            null,
            new Ledger.Revocations(key -> false, () -> true));

    @Test
    void aKeysUnreadAnswersCountOverAllItsLinksAndSerials() {
        long unreadBytes = 0;
        for (int serial = 1; serial <= 40; serial++) {
            unreadBytes += askUntilClosed(new Identity(Scope.READ, "deaf", serial));
        }

        assertThat(unreadBytes).isLessThan(33 << 20);
        assertThat(askUntilClosed(new Identity(Scope.READ, "other", 1))).isGreaterThan(1 << 20);
    }

    private long askUntilClosed(Identity key) {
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

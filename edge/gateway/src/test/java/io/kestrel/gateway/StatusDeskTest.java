package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.NodeMessage;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class StatusDeskTest {
    private final AtomicLong nowNs = new AtomicLong();
    private final Platform clock = (Platform) Proxy.newProxyInstance(
            Platform.class.getClassLoader(),
            new Class<?>[] {Platform.class},
            (self, method, arguments) -> nowNs.addAndGet(2_000_000));
    private final StatusDesk desk = new StatusDesk(
            clock, "gateway", () -> StatusDesk.serving("gateway-1", "", List.of()), key -> false, () -> true);

    @Test
    void aKeysUnreadAnswersCountOverAllItsLinksAndSerials() {
        long unreadBytes = 0;
        for (int serial = 1; serial <= 8; serial++) {
            unreadBytes += askUntilRefused(new Identity(Scope.READ, "deaf", serial));
        }

        assertThat(unreadBytes).isLessThan(2 << 20);
        assertThat(askUntilRefused(new Identity(Scope.READ, "other", 1))).isGreaterThan(1 << 20);
    }

    @Test
    void onlyAHolderOfTheSecretGetsTheStatusWhileRevocationsAreUnknown() {
        var served = new AtomicLong();
        var cutOff = new StatusDesk(
                clock,
                "gateway",
                () -> {
                    served.incrementAndGet();
                    return StatusDesk.serving("gateway-1", "", List.of());
                },
                key -> false,
                () -> false);
        for (Identity key : List.of(Identity.RECOVERY, new Identity(Scope.GATEWAY, "gateway-2", 1))) {
            Link link = new DeafLink(key, new AtomicLong());
            cutOff.onOpen(link);
            cutOff.onFrame(link, NodeMessage.CODEC.encode(new NodeMessage.GetStatus()));
            assertThat(served).as("after %s has asked", key).hasValue(1);
        }
    }

    private long askUntilRefused(Identity key) {
        Link link = new DeafLink(key, new AtomicLong());
        desk.onOpen(link);
        assertThatThrownBy(() -> {
                    for (int i = 0; i < 1 << 20; i++) {
                        desk.onFrame(link, NodeMessage.CODEC.encode(new NodeMessage.GetStatus()));
                    }
                })
                .isInstanceOf(MalformedException.class);
        return link.queuedBytes();
    }

    private record DeafLink(Identity identity, AtomicLong queued) implements Link {
        @Override
        public void send(DirectBuffer frame, int offset, int length) {
            queued.addAndGet(length);
        }

        @Override
        public long queuedBytes() {
            return queued.get();
        }

        @Override
        public void pauseReads(boolean paused) {}

        @Override
        public void close() {}
    }
}

package io.kestrel.platform.real;

import static io.kestrel.platform.real.Loopback.TRADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.platform.Address;
import io.kestrel.platform.Link;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class LinkTest {
    private final Loopback net = new Loopback();

    @AfterEach
    void close() {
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
    void siblingsTakeConnectionsInTurnButAStrangerCannotBind() {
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
    void aRestartedServerBindsItsPortAtOnce() {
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
}

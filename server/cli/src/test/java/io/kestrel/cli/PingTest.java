package io.kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** WebSocket's Ping and Pong frames. */
class PingTest extends SharedVenue {
    /** More than the kernel's buffers hold at both ends. */
    private static final int FLOOD_BYTES = 96 << 20;

    @Override
    int gateways() {
        return 1;
    }

    @Test
    void aClientWithNoKeyThatFloodsIsClosed() throws IOException {
        try (BurstSocket socket = new BurstSocket(venue.cluster.config().node("gateway-1"))) {
            assertThatThrownBy(() -> flood(socket)).isInstanceOf(IOException.class);
        }
    }

    @Test
    void aTraderWhoFloodsAndReadsNothingIsNotRead() throws Exception {
        try (BurstSocket socket = BurstSocket.logOn(venue.cluster, 1, 300_000)) {
            FutureTask<Long> flooding = new FutureTask<>(() -> flood(socket));
            new Thread(flooding).start();

            assertThatThrownBy(() -> flooding.get(5, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            logOn(2, 1, "").close();
        }
    }

    @Test
    void eachPingIsAnsweredEvenBeforeTheLogon() throws IOException {
        try (BurstSocket socket = new BurstSocket(venue.cluster.config().node("gateway-1"))) {
            socket.send(
                    BurstSocket.frame(BurstSocket.PING, "one".getBytes(UTF_8)),
                    BurstSocket.frame(BurstSocket.PING, "two".getBytes(UTF_8)));

            assertThat(List.of(socket.nextFrame(), socket.nextFrame()))
                    .containsExactly(
                            new BurstSocket.Frame(BurstSocket.PONG, "one"),
                            new BurstSocket.Frame(BurstSocket.PONG, "two"));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {BurstSocket.PING, BurstSocket.PONG})
    void theyKeepASessionAlive(int opcode) throws IOException {
        try (BurstSocket socket = BurstSocket.logOn(venue.cluster, opcode, 300)) {
            for (int heartbeats = 0; heartbeats < 8; ) {
                BurstSocket.Frame frame = socket.nextFrame();
                if (frame.opcode() != BurstSocket.PONG) {
                    assertThat(frame.text()).startsWith("{\"type\":\"heartbeat\"");
                    socket.send(BurstSocket.frame(opcode, new byte[0]));
                    heartbeats++;
                }
            }
        }
    }

    private static long flood(BurstSocket socket) throws IOException {
        byte[][] pings = Collections.nCopies(1_000, BurstSocket.frame(BurstSocket.PING, new byte[125]))
                .toArray(byte[][]::new);
        long sent = 0;
        for (; sent < FLOOD_BYTES; sent += (long) pings.length * pings[0].length) {
            socket.send(pings);
        }
        return sent;
    }
}

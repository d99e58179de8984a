package io.kestrel.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

class KafkaEndpointsTest {
    private static final int TIMEOUT_MS = 60_000;

    @Test
    void aNodeGreetsKafkaBeforeItHasAnyStreamAndNeedsNoAnswerToStart() throws IOException {
        try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            silent.setSoTimeout(TIMEOUT_MS);
            var settings = new KafkaSettings("127.0.0.1:" + silent.getLocalPort(), "early", Map.of(), 0);

            var endpoints = new KafkaEndpoints(settings, Duration.ZERO, Runnable::run, event -> {});

            try (endpoints) {
                assertThat(firstRequestAt(silent)).isEqualTo(ApiKeys.API_VERSIONS);
            }
        }
    }

    /** A client may give up on a connection before it has said anything. */
    private static ApiKeys firstRequestAt(ServerSocket broker) throws IOException {
        while (true) {
            try (Socket client = broker.accept()) {
                client.setSoTimeout(TIMEOUT_MS);
                var in = new DataInputStream(client.getInputStream());
                if (in.readNBytes(Integer.BYTES).length == Integer.BYTES) {
                    return ApiKeys.forId(in.readShort());
                }
            }
        }
    }
}

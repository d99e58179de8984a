package io.kestrel.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The JDK's WebSocket client, which keeps its session alive as a trader must. Its JSON is written with single quotes. */
final class JsonTrader implements WebSocket.Listener, AutoCloseable {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Executor NEXT_BEAT = CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS);

    private final BlockingQueue<String> received = new LinkedBlockingQueue<>();
    private final StringBuilder partial = new StringBuilder();
    private final WebSocket socket;
    private volatile boolean paused;

    JsonTrader(HttpClient client, String url) {
        socket = client.newWebSocketBuilder().buildAsync(URI.create(url), this).join();
    }

    JsonTrader send(String message) {
        socket.sendText(message.replace('\'', '"'), true).join();
        return this;
    }

    /** Stops reading from the socket, after one more message. */
    void pause() {
        paused = true;
    }

    void resume() {
        paused = false;
        socket.request(1);
    }

    /** Passes over the messages before the next of this type. */
    JsonNode skipTo(String type) throws IOException, InterruptedException {
        JsonNode message = expect("{}");
        return message.get("type").asText().equals(type) ? message : skipTo(type);
    }

    /** Takes the next message but heartbeats, which must have these fields. */
    JsonNode expect(String fields) throws IOException, InterruptedException {
        JsonNode message = JSON.readTree(requireNonNull(received.poll(1, TimeUnit.MINUTES), "no message came"));
        for (var field : JSON.readTree(fields.replace('\'', '"')).properties()) {
            assertThat((Object) message.get(field.getKey()))
                    .as("%s of %s", field.getKey(), message)
                    .isEqualTo(field.getValue());
        }
        return message;
    }

    @Override
    public @Nullable CompletionStage<?> onText(WebSocket from, CharSequence text, boolean last) {
        partial.append(text);
        if (last) {
            if (partial.toString().startsWith("{\"type\":\"logged_on\"")) {
                keepAlive(from);
            }
            if (!partial.toString().startsWith("{\"type\":\"heartbeat\"")) {
                received.add(partial.toString());
            }
            partial.setLength(0);
        }
        if (!paused) {
            from.request(1);
        }
        return null;
    }

    /** A Pong counts as a heartbeat, and may be sent while a text is being sent. */
    @SuppressWarnings("FutureReturnValueIgnored") // A closed socket fails the send, which ends the beats.
    private static void keepAlive(WebSocket socket) {
        NEXT_BEAT.execute(() -> socket.sendPong(ByteBuffer.allocate(0)).thenAccept(JsonTrader::keepAlive));
    }

    @Override
    public void close() {
        socket.abort();
    }
}

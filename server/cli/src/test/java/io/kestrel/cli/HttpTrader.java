package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.operations.Await;
import io.kestrel.protocol.shared.RequestId;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;

/** One key's calls to the API. Its JSON is written with single quotes, and each answer gains its status as {@code http}. */
record HttpTrader(String url, String key) {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    static String newId() {
        return idAt(System.currentTimeMillis());
    }

    static String idAt(long timeMs) {
        return RequestId.at(timeMs, ThreadLocalRandom.current()).toString();
    }

    /** A GET if the body is empty. */
    JsonNode once(String call, String body) throws IOException {
        var request = HttpRequest.newBuilder(URI.create(url + call)).header("Authorization", "Bearer " + key);
        if (!body.isEmpty()) {
            request.POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
        }
        try {
            HttpResponse<String> response = HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
            return ((ObjectNode) JSON.readTree(response.body())).put("http", response.statusCode());
        } catch (InterruptedException e) {
            throw new InterruptedIOException();
        }
    }

    /** Repeats a call for as long as its answer says to. */
    JsonNode call(String call, String body) throws IOException {
        return await(
                call,
                body,
                answer -> !Set.of(429, 503).contains(answer.get("http").asInt()));
    }

    JsonNode expect(String call, String body, String fields) throws IOException {
        return assertHas(call(call, body), fields);
    }

    /** Waits until the order has this status. */
    JsonNode order(String id, String status) throws IOException {
        return await(
                "order?client_order_id=" + id,
                "",
                order -> order.path("status").asText().equals(status));
    }

    static JsonNode assertHas(JsonNode answer, String fields) throws IOException {
        for (var field : JSON.readTree(fields.replace('\'', '"')).properties()) {
            assertThat((Object) answer.get(field.getKey()))
                    .as("%s of %s", field.getKey(), answer)
                    .isEqualTo(field.getValue());
        }
        return answer;
    }

    private JsonNode await(String call, String body, Predicate<JsonNode> wanted) throws IOException {
        Optional<JsonNode> answer = Await.value(
                TestCluster.PATIENCE, () -> Optional.of(once(call, body)).filter(wanted));
        if (answer.isEmpty()) {
            throw new AssertionError(call + " " + body + " still gives " + once(call, body));
        }
        return answer.get();
    }
}

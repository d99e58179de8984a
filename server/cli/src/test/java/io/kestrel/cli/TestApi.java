package io.kestrel.cli;

import io.kestrel.operations.Cluster;
import io.kestrel.platform.real.Keys;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;

/** Adds the HTTP API to a test's cluster, and calls it with accounts' trade keys. */
final class TestApi {
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Cluster cluster;
    final String url;

    TestApi(TestCluster test, Cluster cluster) {
        this.cluster = cluster;
        String added = test.ok("add-api --port " + (test.port() + 70)).get(0);
        url = added.substring(added.indexOf("http://"));
    }

    CompletableFuture<HttpResponse<String>> get(String call, int account) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url + call))
                .header("Authorization", "Bearer " + Keys.format(cluster.tradeKey(account)))
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofString());
    }

    /** Returns the status. The body has single quotes. */
    int post(String call, String key, String body) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url + call))
                .header("Authorization", "Bearer " + key)
                .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                .join()
                .statusCode();
    }
}

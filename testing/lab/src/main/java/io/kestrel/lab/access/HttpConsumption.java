package io.kestrel.lab.access;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Trader;
import io.kestrel.client.TraderListener;
import io.kestrel.client.TraderOptions;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Keys;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.TimeInForce;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Times one consumer that reads a backlog of trades as a plain program would: it parses, checks and commits each page in turn. */
final class HttpConsumption {
    private static final String NAME = "bench-access";
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int ORDERS_AT_ONCE = 10_000;
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Cluster cluster;
    private final String url;
    private final String key;
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    HttpConsumption(Cluster cluster, int apiPort) {
        this.cluster = cluster;
        url = "http://127.0.0.1:" + apiPort + "/v1/";
        key = Keys.format(cluster.key(new Identity(Scope.READ, NAME, 1)));
    }

    /** Returns trades a second. The venue must have made no others. */
    double run(int seller, int buyer, int trades) throws IOException, InterruptedException {
        String stream = Streams.trades(cluster.venue().holderOf(buyer).venue().group());
        cluster.bus().register(stream, NAME, TIMEOUT);
        trade(seller, buyer, trades);
        if (!Await.until(
                TIMEOUT,
                () -> cluster.bus()
                                .call(new BusCall.Describe(stream), TIMEOUT)
                                .tail()
                                .id()
                        == trades)) {
            throw new KestrelException(stream + " does not end at ID " + trades);
        }
        long startNs = System.nanoTime();
        String after = "0";
        for (long id = 0; id < trades; ) {
            JsonNode page = call(to("messages?stream=" + stream + "&after=" + after));
            for (JsonNode trade : page.get("messages")) {
                if (trade.get("id").asLong() != ++id || trade.get("buyer").asInt() != buyer) {
                    throw new KestrelException("in place of trade " + id + " came " + trade);
                }
            }
            after = page.get("next").asText();
            call(to("commit").POST(HttpRequest.BodyPublishers.ofString("{\"next\":\"" + after + "\"}")));
        }
        return trades * 1e9 / (System.nanoTime() - startNs);
    }

    private void trade(int seller, int buyer, int trades) {
        cluster.venue().transfer(deposit(seller, 1));
        cluster.venue().transfer(deposit(buyer, 0));
        try (Trader selling = connect(seller);
                Trader buying = connect(buyer)) {
            requireAccepted(selling.sell(1, 100, trades, TimeInForce.GTC).join());
            for (int left = trades; left > 0; left -= ORDERS_AT_ONCE) {
                IntStream.range(0, Math.min(left, ORDERS_AT_ONCE))
                        .mapToObj(order -> buying.buy(1, 100, 1, TimeInForce.IOC))
                        .toList()
                        .forEach(answer -> requireAccepted(answer.join()));
            }
        }
    }

    private static OmsChange.Transfer deposit(int account, int asset) {
        return new OmsChange.Transfer("access-" + account, List.of(new OmsChange.Movement(account, asset, 1L << 40)));
    }

    private static void requireAccepted(Trader.Answer answer) {
        if (!answer.isAccepted()) {
            throw new KestrelException("an order was answered with " + answer.outcome());
        }
    }

    private Trader connect(int account) {
        return Trader.connect(
                cluster.config().gatewayAddresses(),
                cluster.tradeKey(account),
                cluster.secrets().clientTls(),
                TraderOptions.DEFAULT.withoutDeadline(),
                new TraderListener() {});
    }

    private HttpRequest.Builder to(String call) {
        return HttpRequest.newBuilder(URI.create(url + call)).header("Authorization", "Bearer " + key);
    }

    private JsonNode call(HttpRequest.Builder request) throws IOException, InterruptedException {
        HttpResponse<byte[]> response = http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        JsonNode body = JSON.readTree(response.body());
        if (response.statusCode() != 200) {
            throw new KestrelException("a consumer's call was answered with " + body);
        }
        return body;
    }
}

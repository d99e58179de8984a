package io.kestrel.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.client.Trader;
import io.kestrel.monitoring.Endpoints;
import io.kestrel.monitoring.Https;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.operations.Layout;
import io.kestrel.platform.real.Keys;
import io.kestrel.protocol.TimeInForce;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Feeds, as real processes. */
class FeedTest {
    private static final String SUBSCRIBE = "{'type':'subscribe','symbol':'I1'}";

    @TempDir
    Path dir;

    @Test
    void servesEveryChannelWithoutAKeyAndTradesResumeOnAFeedThatIsAddedLater() throws Exception {
        try (AccessCluster venue = new AccessCluster(dir, new Layout().feeds(1).tlsOnLoopback(true));
                Trader seller = venue.trader(1);
                Trader buyer = venue.trader(2)) {
            HttpClient http = HttpClient.newBuilder()
                    .sslContext(Https.trusting(venue.cluster.secrets().certificates()))
                    .build();
            String url = "wss://127.0.0.1:"
                    + venue.cluster.config().node("feed-1").ports().webSocket();
            seller.sell(AccessCluster.DECIMAL, 199, 1_000, TimeInForce.GTC).get();
            try (JsonTrader keyed = new JsonTrader(http, url)) {
                keyed.send("{'type':'logon','key':'x'}").expect("{'type':'closed','cause':'malformed'}");
            }
            long through;
            try (JsonTrader json = new JsonTrader(http, url)) {
                json.send("{'type':'subscribe','symbol':'NONE'}").send("{'type':'get_instruments','after':4}");
                json.expect("{'type':'failed','symbol':'NONE'}");
                json.expect("{'instruments':[{'id':5,'symbol':'DEC/USD','tick':'0.05','lot':'0.1'}],'more':false}");
                subscribe(json, "book", "").expect("{'type':'book_snapshot','more':false}");
                subscribe(json, "levels", "").expect("{'type':'levels_snapshot','more':false}");
                subscribe(json, "best", "").expect("{'type':'best','ask':'9.95','ask_quantity':'100.0'}");
                subscribe(json, "ticker", "").expect("{'type':'ticker','count':0}");
                subscribe(json, "trades", "").expect("{'type':'trades','trades':[]}");

                buyer.buy(AccessCluster.DECIMAL, 200, 3, TimeInForce.IOC).get();
                Map<String, JsonNode> news = new HashMap<>();
                while (news.size() < 5) {
                    JsonNode message = json.expect("{'symbol':'DEC/USD'}");
                    assertThat(news.put(message.get("type").asText(), message)).isNull();
                }
                JsonNode book = requireNonNull(news.get("book_update"));
                JsonNode trades = requireNonNull(news.get("trades"));
                assertThat(book.at("/levels/0/quantity").asText()).isEqualTo("99.7");
                assertThat(requireNonNull(news.get("levels_update")).toString())
                        .contains(book.get("levels").toString(), "\"checksum\":" + book.get("checksum"));
                assertThat(trades.get("trades").toString())
                        .isEqualTo(book.get("trades").toString());
                assertThat(requireNonNull(news.get("best")).toString()).contains("\"ask_quantity\":\"99.7\"");
                assertThat(requireNonNull(news.get("ticker")).toString())
                        .contains("\"last\":\"9.95\"", "\"volume\":\"0.3\"");
                through = trades.get("through").asLong();

                assertThat(readersOf(venue, http, "follower")).isEqualTo(1);
                assertThat(readersOf(venue, http, "leader")).isZero();
                venue.cluster.process("feed-1").kill();
            }

            IntStream.range(0, 600)
                    .mapToObj(i -> buyer.buy(AccessCluster.DECIMAL, 200, 1, TimeInForce.IOC))
                    .toList()
                    .forEach(CompletableFuture::join);
            String added = venue.processes.ok("add-feed").get(0);
            assertThat(added).startsWith("feed-2 serves wss://");
            try (JsonTrader json = new JsonTrader(http, added.substring(added.indexOf("wss://")))) {
                subscribe(json, "trades", ",'after':" + through);
                // Nothing but these trades changes the book, so their IDs have no holes.
                through = readTrades(json, through, 600);

                for (NodeState member : venue.cluster.status().group("matching-1")) {
                    venue.restart(member.name());
                    buyer.buy(AccessCluster.DECIMAL, 200, 1, TimeInForce.IOC).get();
                    through = readTrades(json, through, 1);
                }

                venue.processes.ok("stop matching-1-a");
                venue.processes.ok("stop matching-1-b");
                venue.processes.awaitStatus(
                        "the feed to say that it is stale",
                        status -> status.node("feed-2").note().contains("behind matching"));
            }
        }
    }

    @Test
    void itLearnsTheListingsFromAnyGroupAndServesNoSymbolThatNoneVouchesFor() throws Exception {
        try (var test = new TestCluster(dir.resolve("cluster"));
                Cluster cluster =
                        test.up("--replicas 1 --oms-groups 2 --feeds 1").open()) {
            test.process("oms-1-a").kill();
            try (JsonTrader json = connect(cluster)) {
                awaitBook(json);

                test.process("oms-2-a").kill();
                test.awaitStatus(
                        "the feed to say so",
                        status -> status.node("feed-1").note().contains("what is listed"));
                json.expect("{'type':'book_gap'}");
                json.send(SUBSCRIBE).expect("{'type':'failed'}");

                test.ok("start oms-1-a");
                awaitBook(json);
            }
        }
    }

    @Test
    void itIsNotReadyUntilMatchingIsBackAlthoughItsSubscriptionsHaveEnded() throws Exception {
        try (var test = new TestCluster(dir.resolve("cluster"));
                Cluster cluster = test.up("--replicas 1 --feeds 1").open();
                JsonTrader json = connect(cluster)) {
            awaitBook(json);
            test.process("matching-1-a").kill();
            json.expect("{'type':'book_gap'}");
            test.awaitStatus(
                    "the feed to be stale",
                    status -> status.node("feed-1").note().contains("behind matching"));

            test.ok("start matching-1-a");
            test.awaitStatus(
                    "the feed to be ready",
                    status -> !status.node("feed-1").note().contains("behind matching"));
        }
    }

    @Test
    void norIsOneThatHasHadNoSubscriber() throws Exception {
        try (var test = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --feeds 1")) {
            test.process("matching-1-a").kill();
            test.awaitStatus(
                    "the feed to be stale",
                    status -> status.node("feed-1").note().contains("behind matching"));

            test.ok("start matching-1-a");
            test.awaitStatus(
                    "the feed to be ready",
                    status -> !status.node("feed-1").note().contains("behind matching"));
        }
    }

    @Test
    void aGatewayAndAFeedThatAreStoppedSaySo() throws Exception {
        try (var test = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --feeds 1");
                Cluster cluster = test.open();
                BurstSocket trader = BurstSocket.logOn(cluster, 1, 300_000);
                BurstSocket subscriber = new BurstSocket(cluster.config().node("feed-1"))) {
            subscriber.send(BurstSocket.frames(List.of("{'type':'get_instruments'}")));
            subscriber.next();

            test.ok("stop gateway-1");
            test.ok("stop feed-1");

            for (BurstSocket socket : List.of(trader, subscriber)) {
                while (!socket.next().contains("this node is stopping")) {}
                assertThat(socket.nextFrame().status()).isEqualTo(1013);
            }
        }
    }

    private static JsonTrader connect(Cluster cluster) throws Exception {
        return new JsonTrader(
                HttpClient.newHttpClient(),
                "ws://127.0.0.1:" + cluster.config().node("feed-1").ports().webSocket());
    }

    private static void awaitBook(JsonTrader json) throws Exception {
        for (int tries = 1;
                !json.send(SUBSCRIBE)
                        .expect("{'symbol':'I1'}")
                        .get("type")
                        .asText()
                        .equals("book_snapshot");
                tries++) {
            assertThat(tries).as("refused subscriptions").isLessThan(15);
        }
    }

    private static JsonTrader subscribe(JsonTrader json, String channel, String moreFields) {
        return json.send("{'type':'subscribe','symbol':'DEC/USD','channel':'" + channel + "'" + moreFields + "}");
    }

    private static long readTrades(JsonTrader json, long afterId, int count) throws Exception {
        long lastId = afterId;
        while (lastId < afterId + count) {
            for (JsonNode trade : json.expect("{'type':'trades'}").get("trades")) {
                assertThat(trade.get("id").asLong()).isEqualTo(++lastId);
            }
        }
        return lastId;
    }

    /** The subscriptions on matching's members with this role. */
    private static long readersOf(AccessCluster venue, HttpClient http, String role) throws Exception {
        long readers = 0;
        for (NodeState member : venue.cluster.status().group("matching-1")) {
            var request = HttpRequest.newBuilder(
                            URI.create(Endpoints.url(venue.cluster.config(), member.config(), "/metrics")))
                    .header("Authorization", "Bearer " + Keys.format(venue.cluster.adminKey()));
            readers += http.send(request.build(), HttpResponse.BodyHandlers.ofLines())
                    .body()
                    .filter(line -> member.role().equals(role) && line.contains("queue=\"subscriptions\""))
                    .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .sum();
        }
        return readers;
    }
}

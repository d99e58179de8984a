package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.client.Chain;
import io.kestrel.client.Message;
import io.kestrel.kafka.LocalKafka;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Keys;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Trade;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A consumer over HTTP, as docs/trading/consumers.md shows it, on both buses. */
@Timeout(600)
class HttpConsumerTest {
    private static final String TRADES = "messages?stream=trades-1";
    private static final String ONE_BROKER = "auto.create.topics.enable=false\n";

    @TempDir
    Path dir;

    @Test
    void eachMessageComesOnceThroughFailovers() throws Exception {
        try (var test = new TestCluster(dir.resolve("cluster")).up("")) {
            readThroughFailovers(test, "", List.of("bus-1", "oms-1", "matching-1"));
        }
    }

    @Test
    void eachMessageComesOnceThroughFailoversOnKafka() throws Exception {
        try (var kafka = LocalKafka.on(Files.createDirectories(dir.resolve("kafka")), 1);
                var test = new TestCluster(dir.resolve("cluster"))) {
            kafka.startAll(false, ONE_BROKER);
            test.up("--kafka " + kafka.bootstrap());
            readThroughFailovers(test, "--java-client", List.of("oms-1", "matching-1"));
        }
    }

    private void readThroughFailovers(TestCluster test, String registering, List<String> groups) throws Exception {
        try (Cluster cluster = test.open()) {
            var risk = new HttpTrader(new TestApi(test, cluster).url, keyOf(test, "read risk"));
            List<Follower> followers = List.of(new Follower(risk, "trades-1"), new Follower(risk, "results-1"));
            for (Follower follower : followers) {
                test.ok("register-consumer --stream " + follower.stream + " risk " + registering);
                test.ok("register-consumer --stream " + follower.stream + " keeper " + registering);
                new Thread(follower.task).start();
            }
            String load = Tapes.load(dir, 1000, 5);
            var loading = CompletableFuture.runAsync(() -> test.ok(load));
            assertThat(Await.until(
                            TestCluster.PATIENCE, () -> !followers.get(0).seen.isEmpty()))
                    .isTrue();
            for (String group : groups) {
                kill(test.process(test.leaderOf(group)));
            }
            kill(test.process("api-1"));
            test.ok("start api-1");
            loading.get();

            for (Follower follower : followers) {
                follower.lastId = describe(cluster, follower.stream).tail().id();
                follower.task.get();
                assertThat(follower.seen).hasSizeGreaterThan(100).isEqualTo(onTheBus(cluster, follower));
                assertThat(describe(cluster, follower.stream).consumers())
                        .contains(new BusCall.Cursor("risk", follower.lastId));
            }
        }
    }

    /** Reads and commits until it is told where the stream ends. It passes over every third answer, as if that were lost. */
    private static final class Follower {
        final String stream;
        final List<String> seen = new CopyOnWriteArrayList<>();
        final FutureTask<String> task;
        volatile long lastId = Long.MAX_VALUE;

        Follower(HttpTrader api, String stream) {
            this.stream = stream;
            task = new FutureTask<>(() -> follow(api));
        }

        private String follow(HttpTrader api) throws IOException {
            String next = "0";
            for (int call = 1; seen.size() < lastId; call++) {
                JsonNode page = persist(api, "messages?wait_ms=200&limit=300&stream=" + stream + "&after=" + next, "");
                if (call % 3 != 0) {
                    page.get("messages").forEach(message -> seen.add(summaryOf(message)));
                    next = page.get("next").asText();
                    persist(api, "commit", "{'next':'" + next + "'}");
                }
            }
            return next;
        }

        private String summaryOf(JsonNode message) {
            List<String> names = stream.startsWith("trades")
                    ? List.of("id", "instrument", "trade_id", "buyer", "seller", "price", "quantity")
                    : List.of("id", "instrument", "sequence", "account", "request");
            return names.stream()
                    .map(name -> message.get(name).asText())
                    .toList()
                    .toString();
        }

        private static JsonNode persist(HttpTrader api, String call, String body) throws IOException {
            JsonNode answer = Await.value(TestCluster.PATIENCE, () -> {
                        try {
                            return Optional.of(api.call(call, body));
                        } catch (IOException apiIsDown) {
                            return Optional.<JsonNode>empty();
                        }
                    })
                    .orElseThrow();
            return HttpTrader.assertHas(answer, "{'http':200}");
        }
    }

    private static List<String> onTheBus(Cluster cluster, Follower follower) {
        List<String> all = new ArrayList<>();
        try (var reader = cluster.bus().read(follower.stream, Chain.after(0))) {
            while (all.size() < follower.lastId) {
                for (Message message : Message.allOf(
                        Optional.ofNullable(reader.poll(TestCluster.PATIENCE)).orElseThrow())) {
                    all.add(summaryOf(follower.stream, message).toString());
                }
            }
        }
        return all;
    }

    private static List<Object> summaryOf(String stream, Message message) {
        if (stream.startsWith("trades")) {
            Trade trade = message.trade();
            return List.of(
                    message.id(), trade.instrument, trade.id(), trade.buyer, trade.seller, trade.price, trade.quantity);
        }
        Result result = message.result();
        return List.of(message.id(), result.instrument, result.sequence, result.account, result.request);
    }

    @Test
    void keysNamesAndPlacesAreCheckedAndARestoreLeavesAGap() throws Exception {
        try (var test = new TestCluster(dir.resolve("cluster")).up("--replicas 1 --oms-groups 2 --matching-groups 2")) {
            HttpTrader risk = checkKeysAndNames(test, "");
            expectTheSecondGroups(test, risk);
            test.awaitStatus(
                    "the trim",
                    status -> status.stream("trades-1").orElseThrow().trimmedId() == 2);
            risk.expect(TRADES + "&after=1", "", "{'http':410,'code':'trimmed','final':true,'trimmed_id':'2'}");

            String next = restoreWithLoss(test, risk);

            risk.expect(TRADES + "&after=" + next, "", "{'http':410,'code':'trimmed','final':true}");
            risk.expect(TRADES, "", "{'http':410,'code':'trimmed'}");
            String pastTheGap = TRADES + "&after=" + Generations.founding(2).id();
            HttpTrader.assertHas(messages(risk, pastTheGap).get(0), "{'symbol':'NEW'}");
            test.ok("skip-consumer --stream trades-1 risk");
            expectOnlyTheRestoredTrade(test, risk, TRADES);
        }
    }

    @Test
    void keysNamesAndPlacesAreCheckedAndARestoreLeavesAGapOnKafka() throws Exception {
        try (var kafka = LocalKafka.on(Files.createDirectories(dir.resolve("kafka")), 1);
                var test = new TestCluster(dir.resolve("cluster"))) {
            kafka.startAll(false, ONE_BROKER);
            HttpTrader risk = checkKeysAndNames(test.up("--replicas 1 --kafka " + kafka.bootstrap()), "--java-client");

            String next = restoreWithLoss(test, risk);

            risk.expect(TRADES + "&wait_ms=20000&after=" + next, "", "{'http':409,'code':'broken','final':true}");
            // Kafka still has the trade that was undone, whose instrument's number is now another's.
            HttpTrader.assertHas(messages(risk, TRADES + "&after=2").get(0), "{'symbol':'LOST','price':'3.50'}");
            expectOnlyTheRestoredTrade(
                    test, risk, TRADES + "&after=" + Generations.founding(2).id());
            expectNothingAfterARetirement(test, risk.url());
        }
    }

    /** Kafka has no connection of that key's to close. */
    private static void expectNothingAfterARetirement(TestCluster test, String url) throws Exception {
        var risk = new HttpTrader(url, keyOf(test, "read risk --serial 3"));
        String onward = TRADES + "&wait_ms=20000&after="
                + risk.expect(TRADES + "&wait_ms=20000", "", "{'http':200}")
                        .get("next")
                        .asText();
        test.ok("rotate secret add");
        test.ok("rotate secret use");
        var waiting = new FutureTask<>(() -> risk.once(onward, ""));
        new Thread(waiting).start();
        test.ok("rotate secret retire --scope read");
        try (Cluster cluster = test.open()) {
            trade(cluster, 7, 14, 1);
        }
        assertThat(waiting.get().path("messages")).isEmpty();
    }

    /** Leaves two trades, which risk has committed. */
    private HttpTrader checkKeysAndNames(TestCluster test, String registering) throws Exception {
        try (Cluster cluster = test.open()) {
            String url = new TestApi(test, cluster).url;
            var risk = new HttpTrader(url, keyOf(test, "read risk"));
            risk.expect(TRADES, "", "{'http':403,'code':'not_registered'}");
            for (Identity other : List.of(
                    new Identity(Scope.ADMIN, "risk", 1),
                    new Identity(Scope.TRADE, "1", 1),
                    new Identity(Scope.READ, "ledger-1", 1))) {
                var stranger = new HttpTrader(url, Keys.format(cluster.key(other)));
                stranger.expect(TRADES, "", "{'http':403,'code':'not_allowed'}");
                stranger.expect("commit", "{'next':'trades-1.0.0'}", "{'http':403,'code':'not_allowed'}");
            }
            String register = "register-consumer --stream trades-1 risk " + registering;
            test.ok(register);
            test.ok("register-consumer --stream trades-1 keeper " + registering);
            test.ok("deposit --account 1 --asset 0 --amount 100000 --id cash");
            list(test, 5, "ETH --tick 0.25 --lot 4");
            test.ok("fees --maker-bps 100 --taker-bps 200");
            trade(cluster, 5, 14, 2);

            JsonNode page = risk.expect(TRADES + "&limit=1&wait_ms=20000", "", "{'http':200}");
            assertThat(page.get("messages")).hasSize(1);
            HttpTrader.assertHas(page.at("/messages/0"), """
                    {'id':'1','symbol':'ETH','instrument':5,'price':'3.50','quantity':'400','buyer':1,'seller':2,
                     'trade_id':'1-1-1','taker_side':'buy','auction':false,'buyer_order':'1','seller_order':'1',
                     'maker_fee_units':'14','taker_fee_units':'2'}""");
            String first = page.get("next").asText();
            for (String wrong : List.of("&after=x", "&after=a.b", "&limit=0", "&wait_ms=20001", "&from=1")) {
                assertThat(risk.expect(TRADES + wrong, "", "{'http':400}")
                                .get("error")
                                .asText())
                        .contains("'" + wrong.substring(1, wrong.indexOf('=')) + "'");
            }
            risk.expect("messages?stream=results-1&after=" + first, "", "{'http':400}");
            risk.expect("messages?stream=reports-1", "", "{'http':404}");
            risk.expect("commit", "{'next':'" + first + "','id':'2'}", "{'http':400}");

            test.ok("retire-consumer --stream trades-1 risk");
            risk.expect("commit", "{'next':'" + first + "'}", "{'http':403,'code':'not_registered'}");
            test.ok(register);
            risk.expect("commit", "{'next':'" + first + "'}", "{'http':409,'code':'registered_again'}");
            risk.expect(TRADES + "&after=0&limit=2", "", "{'http':200}");
            risk.expect(TRADES + "&after=" + first, "", "{'http':409,'code':'registered_again'}");

            String second = risk.expect(TRADES + "&after=1&wait_ms=20000", "", "{'http':200}")
                    .get("next")
                    .asText();
            risk.expect("commit", "{'next':'" + second + "','id':1}", "{'stream':'trades-1','committed_id':'1'}");
            HttpTrader.assertHas(messages(risk, TRADES).get(0), "{'id':'2'}");
            risk.expect("commit", "{'next':'" + second + "'}", "{'committed_id':'2'}");
            risk.expect("commit", "{'next':'" + second + "','id':1}", "{'committed_id':'2'}");
            test.ok("retire-consumer --stream trades-1 keeper");

            test.ok("revoke read risk --serial 1");
            risk.expect(TRADES + "&after=" + second, "", "{'http':401}");
            risk.expect("commit", "{'next':'" + second + "'}", "{'http':401}");
            var renewed = new HttpTrader(url, keyOf(test, "read risk --serial 2"));
            renewed.expect(TRADES + "&wait_ms=0&after=" + second, "", "{'messages':[],'next':'" + second + "'}");
            return renewed;
        }
    }

    /** The taker's group publishes a trade. Even accounts and instruments are in the second groups. */
    private static void expectTheSecondGroups(TestCluster test, HttpTrader risk) throws IOException {
        test.ok("register-consumer --stream trades-2 risk");
        test.ok("register-consumer --stream results-2 risk");
        test.ok("deposit --account 3 --asset 0 --amount 100 --id second-cash");
        test.ok("deposit --account 4 --asset 2 --amount 1 --id second-stock");
        try (Cluster cluster = test.open();
                var maker = new TestTrader(cluster, cluster.tradeKey(3));
                var taker = new TestTrader(cluster, cluster.tradeKey(4))) {
            maker.buy(2, 7, 1);
            taker.sell(2, 7, 1);
        }
        String both = "{'id':'1','trade_id':'1-2-1','symbol':'I2','price':'7','taker_side':'sell'}";
        HttpTrader.assertHas(messages(risk, "messages?stream=trades-2").get(0), both);
        HttpTrader.assertHas(messages(risk, "messages?stream=results-2").get(0), both);
        JsonNode streams = risk.expect("streams", "", "{'consumer':'risk'}").get("streams");
        assertThat(streams)
                .extracting(row -> row.get("stream").asText() + " "
                        + row.get("last_id").asText() + " "
                        + row.path("committed_id").asText("none"))
                .containsExactlyInAnyOrder("results-1 2 none", "results-2 1 0", "trades-1 2 2", "trades-2 1 0");
    }

    /** Undoes a third trade and its instrument, and makes another. Returns the place after the third. */
    private String restoreWithLoss(TestCluster test, HttpTrader risk) throws IOException {
        test.ok("backup --hold-ms 1000 --to " + dir.resolve("backup"));
        list(test, 7, "LOST --tick 0.25 --lot 4");
        try (Cluster cluster = test.open()) {
            trade(cluster, 7, 14, 1);
        }
        JsonNode page = risk.expect(TRADES + "&wait_ms=20000", "", "{'http':200}");
        HttpTrader.assertHas(page.at("/messages/0"), "{'id':'3','symbol':'LOST'}");
        test.ok("verify");
        test.ok("down");
        test.ok("restore --accept-data-loss --from " + dir.resolve("backup"));
        test.ok("up");
        test.ok("resume");
        list(test, 7, "NEW");
        try (Cluster cluster = test.open()) {
            trade(cluster, 7, 14, 1);
        }
        return page.get("next").asText();
    }

    private static void expectOnlyTheRestoredTrade(TestCluster test, HttpTrader risk, String call) throws Exception {
        JsonNode page = risk.expect(call + "&wait_ms=20000", "", "{'http':200}");
        long id = Generations.founding(2).id() + 1;
        assertThat(page.get("messages")).hasSize(1);
        HttpTrader.assertHas(page.at("/messages/0"), "{'id':'" + id + "','instrument':7,'symbol':'NEW','price':'14'}");
        risk.expect("commit", "{'next':'" + page.get("next").asText() + "'}", "{'committed_id':'" + id + "'}");

        // A call that waits through its key's revocation gets nothing that comes after.
        String onward = TRADES + "&wait_ms=20000&after=" + page.get("next").asText();
        var waiting = new FutureTask<>(() -> risk.once(onward, ""));
        new Thread(waiting).start();
        test.ok("revoke read risk --serial 2");
        try (Cluster cluster = test.open()) {
            trade(cluster, 7, 14, 1);
        }
        assertThat(waiting.get().path("messages")).isEmpty();
    }

    private static JsonNode messages(HttpTrader api, String call) throws IOException {
        return api.expect(call + "&wait_ms=20000", "", "{'http':200}").get("messages");
    }

    private static void list(TestCluster test, int instrument, String symbolAndTerms) {
        test.ok("add-instrument --instrument " + instrument + " --symbol " + symbolAndTerms);
        test.ok("deposit --account 2 --asset " + instrument + " --amount 1000 --id stock-" + instrument);
    }

    /** Account 1 takes 100 lots from account 2, so many times. */
    private static void trade(Cluster cluster, int instrument, long ticks, int times) {
        try (var seller = new TestTrader(cluster, cluster.tradeKey(2));
                var buyer = new TestTrader(cluster, cluster.tradeKey(1))) {
            for (int i = 0; i < times; i++) {
                assertThat(seller.sell(instrument, ticks, 100)).isEqualTo(Outcome.ACCEPTED);
                assertThat(buyer.buy(instrument, ticks, 100)).isEqualTo(Outcome.ACCEPTED);
            }
        }
    }

    private static String keyOf(TestCluster test, String scopeAndSubject) {
        return test.ok("key " + scopeAndSubject).get(0);
    }

    private static BusCall.Cursors describe(Cluster cluster, String stream) {
        return cluster.bus().call(new BusCall.Describe(stream), TestCluster.PATIENCE);
    }

    private static void kill(NodeProcess node) throws IOException {
        node.kill();
        node.awaitExit();
    }
}

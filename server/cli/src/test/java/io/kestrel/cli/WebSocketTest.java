package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.client.Trader;
import io.kestrel.platform.real.Keys;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.testkit.Checkout;
import java.io.BufferedReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WebSocketTest extends SharedVenue {
    @Test
    void tradesInSymbolsAndDecimals() throws Exception {
        try (JsonTrader json = logOn(1, 1, "");
                Trader other = venue.trader(2)) {
            other.sell(AccessCluster.DECIMAL, 199, 5, TimeInForce.GTC).get();
            json.send("{'type':'new','request':1,'symbol':'DEC/USD','side':'buy','price':'10','quantity':'2.5'}");
            json.expect("{'type':'accepted','report':1,'request':1,'group':1}");
            json.expect(
                    "{'type':'fill','report':2,'fill_price':'9.95','quantity':'0.5','open':'2.0','average_price':'9.95','maker':false}");
            json.send("{'type':'reduce','request':2,'symbol':'DEC/USD','target':1,'quantity':'.5'}");
            json.expect("{'type':'accepted','request':2}");
            json.expect("{'type':'reduced','request':1,'cause':2,'open':'1.5'}");
            json.send("{'type':'get_orders','id':7}")
                    .expect(
                            "{'type':'orders','id':7,'more':false,'orders':[{'request':1,'symbol':'DEC/USD','side':'buy','price':'10.00','open':'1.5','filled':'0.5','average_price':'9.95','order_type':'limit'}]}");
            assertThat(json.send("{'type':'get_instruments'}")
                            .expect("{'type':'instruments'}")
                            .at("/instruments/4/tick")
                            .asText())
                    .isEqualTo("0.05");
            assertThat(json.send("{'type':'get_balances'}")
                            .expect("{'type':'balances'}")
                            .at("/balances/6/frozen")
                            .asText())
                    .isEqualTo("3000");
            json.send("{'type':'cancel_all','request':3,'symbol':'DEC/USD'}").expect("{'type':'accepted'}");
            json.expect("{'type':'cancelled','request':1,'quantity':'1.5','open':'0.0'}");
            json.send("{'type':'get_order','request':1}").expect("{'type':'order','stage':'closed'}");
        }
    }

    @Test
    void anEarlyAnswerSaysWhatTheReportDoes() throws Exception {
        try (JsonTrader json = logOn(18, 1, ",'early':true")) {
            Map<Long, Long> early = new HashMap<>();
            Map<Long, Long> numbered = new HashMap<>();
            for (int request = 1; request <= 20; request++) {
                json.send(order(request, "I1", "1"));
                while (numbered.size() < request) {
                    JsonNode answer = json.expect("{'group':1}");
                    (answer.get("type").asText().equals("accepted_early") ? early : numbered)
                            .put(
                                    answer.get("request").asLong(),
                                    answer.get("sequence").asLong());
                }
            }
            assertThat(early).isNotEmpty();
            assertThat(numbered).containsAllEntriesOf(early);
        }
    }

    @Test
    void balancesAndInstrumentsNameTheirAssets() throws Exception {
        try (JsonTrader json = logOn(11, 1, "")) {
            venue.processes.ok("add-asset --asset 201 --symbol ETH --decimals 8");
            venue.processes.ok("add-asset --asset 202 --symbol EUR --decimals 6");
            venue.processes.ok(
                    "add-instrument --instrument 7 --symbol ETH-EUR --base 201 --quote 202 --tick 0.01 --lot 0.0001");
            venue.processes.ok("deposit --account 11 --asset 202 --amount 5000000000 --id euros");
            json.send(order(1, "ETH-EUR", "3000.00")).expect("{'type':'accepted'}");

            json.send("{'type':'get_balances','after':200}")
                    .expect("{'balances':[{'asset':202,'symbol':'EUR','decimals':6,'unit':'0.000001',"
                            + "'available':'2000000000','available_amount':'2000.000000',"
                            + "'frozen':'3000000000','frozen_amount':'3000.000000'}]}");
            json.send("{'type':'get_instruments','after':6}")
                    .expect("{'instruments':[{'id':7,'symbol':'ETH-EUR','tick':'0.01','lot':'0.0001','state':'open',"
                            + "'retired':false,'base':201,'quote':202,'base_symbol':'ETH','quote_symbol':'EUR',"
                            + "'phase':'continuous','band_bps':0}]}");
            json.send("{'type':'get_assets','after':201}")
                    .expect("{'assets':[{'asset':202,'symbol':'EUR','decimals':6,'unit':'0.000001'}],'more':false}");
        }
    }

    @Test
    void anAmendKeepsTheOrderAndCountsItsFills() throws Exception {
        try (JsonTrader json = logOn(8, 1, "");
                Trader other = venue.trader(9)) {
            json.send("{'type':'new','request':1,'symbol':'I3','side':'buy','price':'100','quantity':'10'}")
                    .expect("{'type':'accepted'}");
            other.sell(3, 100, 4, TimeInForce.IOC).get();
            json.expect("{'type':'fill'}");
            String amend = "{'type':'amend','symbol':'I3','target':1,'price':'90','quantity':'9','request':";
            json.send(amend + "2,'tif':'ioc'}").expect("{'type':'refused','outcome':'invalid_tif'}");
            json.send(amend + "3}").expect("{'type':'accepted'}");
            json.expect(
                    "{'type':'amended','request':1,'cause':3,'price':'90','open':'5','filled':'4','average_price':'100'}");
        }
    }

    @Test
    void aDeadlineGoesByTheClockThatTheTraderNames() throws Exception {
        try (JsonTrader json = logOn(12, 1, ",'clock_ms':1000000")) {
            String order = "{'type':'new','symbol':'I1','side':'buy','price':'1','quantity':'1','request':";
            json.send(order + "1,'deadline_ms':1600000}").expect("{'type':'accepted'}");
            json.send(order + "2,'deadline_ms':400000}").expect("{'type':'refused','outcome':'expired'}");
            json.send("{'type':'heartbeat','clock_ms':9000000}");
            json.send(order + "3,'deadline_ms':1600000}").expect("{'type':'refused','outcome':'expired'}");
            json.send("{'type':'cancel','request':4,'symbol':'I1','target':1,'deadline_ms':1}")
                    .expect("{'type':'accepted'}");
            json.expect("{'type':'cancelled','request':1}");
        }
    }

    @Test
    void aCancelAllWithoutASymbolTakesEveryInstrumentAndAMisspeltOneNone() throws Exception {
        try (JsonTrader json = logOn(10, 1, "")) {
            json.send(order(1, "I1", "1")).expect("{'type':'accepted'}");
            json.send(order(2, "I2", "1")).expect("{'type':'accepted'}");
            json.send("{'type':'cancel_all','request':3,'symbol':'NONE'}")
                    .expect("{'type':'refused','outcome':'unknown_instrument'}");
            assertThat(venue.orders(10).orders()).hasSize(2);
            json.send("{'type':'cancel_all','request':4}");
            venue.awaitNoOrders(10);
        }
    }

    @Test
    void aRefusedRequestUsesItsNumberSoThoseBehindItFollowOn() throws Exception {
        try (JsonTrader json = logOn(3, 1, "")) {
            json.send(order(1, "NONE", "1"))
                    .send(order(2, "DEC/USD", "1.01"))
                    .send(order(3, "I1", "1e3"))
                    .send(order(4, "I1", "1"));
            json.expect("{'type':'refused','request':1,'outcome':'unknown_instrument'}");
            json.expect("{'type':'refused','request':2,'outcome':'invalid_price'}");
            json.expect("{'type':'refused','request':3,'outcome':'invalid_price'}");
            json.expect("{'type':'accepted','request':4}");
        }
    }

    @Test
    void aSymbolThatIsListedAfterABacklogOfItsRefusalsIsFound() throws Exception {
        try (JsonTrader json = logOn(19, 1, "")) {
            int backlog = 4_000;
            for (int request = 1; request <= backlog; request++) {
                json.send(order(request, "LATE", "1"));
            }
            for (int request = 1; request <= backlog; request++) {
                json.expect("{'type':'refused','request':" + request + ",'outcome':'unknown_instrument'}");
            }
            venue.processes.ok("add-instrument --instrument 6 --symbol LATE --base 1 --quote 0 --tick 1 --lot 1");
            json.send(order(backlog + 1, "LATE", "1")).expect("{'type':'accepted'}");
        }
    }

    @Test
    void resumesAndResendsOnAnotherGateway() throws Exception {
        try (JsonTrader first = logOn(4, 1, "")) {
            long streamId = first.send(order(1, "I1", "1"))
                    .expect("{'report':1}")
                    .get("stream_id")
                    .asLong();
            first.send(order(2, "I1", "2")).expect("{'report':2}");
            try (JsonTrader second = logOn(4, 2, ",'last_report':1,'stream_id':" + streamId)) {
                first.expect("{'type':'closed','cause':'superseded','retry':false}");
                second.expect("{'type':'accepted','report':2,'request':2}");
                second.send(order(2, "I1", "2")).expect("{'type':'resent','request':2,'outcome':'accepted'}");
                second.send(order(0, "I1", "3")).expect("{'type':'misnumbered','outcome':'too_old'}");
                second.send(order(2, "I1", "3")).expect("{'type':'misnumbered','outcome':'other_content'}");
                second.send(order(9, "I1", "3"))
                        .expect("{'type':'misnumbered','outcome':'skips_ahead','last_request':2}");
            }
        }
        assertThat(venue.orders(4).orders()).hasSize(2);
    }

    @Test
    void aMalformedMessageIsToldWhatIsWrong() throws Exception {
        Map<String, String> faults = Map.of(
                "{'type':'new'",
                "not valid JSON",
                "[1]",
                "must be a JSON object",
                "{'type':'dance'}",
                "no type of message \"dance\"",
                order(1, "I1", "1").replace("'price':'1'", "'price':1.5"),
                "decimals as strings",
                order(1, "I1", "1").replace("}", ",'tiff':'ioc'}"),
                "no field [tiff]",
                "{'type':'heartbeat','beat':1}",
                "no field [beat]");
        for (var fault : faults.entrySet()) {
            try (JsonTrader json = logOn(5, 1, "")) {
                assertThat(json.send(fault.getKey())
                                .expect("{'type':'closed','cause':'malformed'}")
                                .get("detail")
                                .asText())
                        .contains(fault.getValue());
            }
        }
        assertThat(venue.orders(5).lastRequest()).isZero();
    }

    @Test
    void onlyALiveTradeKeyLogsOn() throws Exception {
        for (String key : List.of("guess", Keys.format(venue.cluster.adminKey()))) {
            try (JsonTrader json = new JsonTrader(http, url(1))) {
                json.send("{'type':'logon','key':'" + key + "'}").expect("{'type':'closed','cause':'not_allowed'}");
            }
        }
        try (JsonTrader json = logOn(6, 1, ",'cancel_on_disconnect':true")) {
            json.send(order(1, "I1", "1")).expect("{'type':'accepted'}");
            venue.revoke(6);
            json.expect("{'type':'closed','cause':'revoked_key','retry':false}");
        }
        venue.awaitNoOrders(6);
    }

    @Test
    void aRevokedKeyHearsNothingOnAnyConnectionThatSharedItsToken() throws Exception {
        String logon = "{'type':'logon','heartbeat_ms':300000,'client':7,'attempt':1,'key':'"
                + Keys.format(venue.cluster.tradeKey(12)) + "'}";
        try (JsonTrader first = new JsonTrader(http, url(1))) {
            first.send(logon).expect("{'type':'logged_on'}");
            first.send("{'type':'subscribe','symbol':'I4'}").expect("{'type':'book_snapshot'}");
            try (JsonTrader twin = new JsonTrader(http, url(2))) {
                twin.send(logon).expect("{}");
            }
            venue.revoke(12);
            first.expect("{'type':'closed','retry':false}");
        }
    }

    @Test
    void theExampleTradesThroughALeadersAndAGatewaysDeath() throws Exception {
        ProcessBuilder example = example(venue, 7, 400, url(1), url(2));
        String leader = venue.processes.leaderOf("oms-1");
        Process node = example.start();
        List<String> lines = new ArrayList<>();
        try (BufferedReader output = node.inputReader()) {
            for (String line = output.readLine(); line != null; line = output.readLine()) {
                lines.add(line);
                if (line.contains("\"report\":20,")) {
                    venue.cluster.process(leader).kill();
                } else if (line.contains("\"report\":60,")) {
                    venue.cluster.process("gateway-1").kill();
                }
            }
            assertThat(node.waitFor()).as("%s", lines).isZero();
        } finally {
            node.destroy();
            venue.cluster.up();
        }
        assertThat(lines)
                .contains("logged on at " + url(2))
                .filteredOn(line -> line.contains("\"accepted\""))
                .hasSize(400);
        assertThat(venue.orders(7).orders()).hasSize(400);
    }

    static ProcessBuilder example(AccessCluster venue, int account, int orders, String... urls) throws Exception {
        // Older releases have no WebSocket. In CI that is a failure.
        assumeTrue(
                System.getenv("CI") != null
                        || new ProcessBuilder("sh", "-c", "node --experimental-websocket -e WebSocket")
                                        .start()
                                        .waitFor()
                                == 0,
                "needs Node.js 20.10");
        ProcessBuilder example = new ProcessBuilder(
                Programs.find("node").toString(),
                "--experimental-websocket",
                Checkout.file("examples/trade.mjs").toString(),
                "I2",
                "" + orders);
        example.command().addAll(List.of(urls));
        example.environment().put("KESTREL_KEY", Keys.format(venue.cluster.tradeKey(account)));
        return example.redirectErrorStream(true);
    }

    private static String order(int request, String symbol, String price) {
        return "{'type':'new','request':" + request + ",'symbol':'" + symbol + "','side':'buy','price':'" + price
                + "','quantity':'1'}";
    }
}

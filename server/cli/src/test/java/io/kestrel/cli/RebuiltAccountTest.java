package io.kestrel.cli;

import static io.kestrel.cli.StockInitiator.field;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.operations.Cluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quickfix.Group;
import quickfix.Message;

/** Under a seeded mix of orders and operators' commands, every reader of an account's reports rebuilds what the venue holds. */
class RebuiltAccountTest {
    private static final int FUNDS = 1_000_000;
    private static final int BASE = 102;
    private static final int REQUESTS_A_STEP = 40;
    private static final List<String> STEPS = List.of(
            "bands --instrument 11 --bps 2000 --reference 100",
            "auction --instrument 11",
            "resume --instrument 11",
            "fees --maker-bps -500 --taker-bps 1000",
            "sizes --instrument 11 --min-quantity 20 --max-quantity 70",
            "post-only --instrument 11",
            "cancel-only --instrument 11",
            "halt --instrument 11",
            "resume --instrument 11",
            "bust --trade LAST",
            "limits --account 1 --orders-per-second 0 --open-orders 8",
            "report-transfers",
            "withdraw --account 1 --asset 100 --amount 5 --id out",
            "cancel-book --instrument 11",
            "stop-account --account 1 --cancel-orders",
            "resume-account --account 1",
            "change-tick --instrument 11 --tick 2",
            "bands --instrument 12 --bps 3000 --reference 100",
            "delist --instrument 12",
            "add-instrument --instrument 13 --symbol A-B --base " + BASE + " --quote 100 --tick 1 --lot 1");

    private final SplittableRandom random = new SplittableRandom(59);

    @Test
    @Timeout(300)
    @SuppressWarnings("try") // The first drop copy leaves before the late one takes its session ID.
    void theTraderAWatcherDropCopiesAndTheApiAgreeWithTheVenue(@TempDir Path folder) throws Exception {
        try (var test = new TestCluster(folder.resolve("cluster"));
                Cluster cluster = upWithOneGateway(test);
                var trader = OpenVenueTest.logOn(cluster, cluster.tradeKey(1), "");
                var other = OpenVenueTest.logOn(cluster, cluster.tradeKey(2), "");
                var copy = DropCopyTest.dropCopy(cluster).awaitLogon()) {
            test.ok("add-instrument --instrument 11 --symbol A-B --base " + BASE + " --quote 100 --tick 1 --lot 1");
            for (int account = 1; account <= 2; account++) {
                for (int asset : List.of(100, BASE)) {
                    test.ok("deposit --account %d --asset %d --amount %d --id %1$d-%2$d"
                            .formatted(account, asset, FUNDS));
                }
            }
            var api = new TestApi(test, cluster);
            List<JsonNode> reports = new ArrayList<>();
            int request = 0;
            for (String step : STEPS) {
                test.ok(step.replace("LAST", lastTradeId(reports)));
                for (int sent = 0; sent < REQUESTS_A_STEP; sent++) {
                    request++;
                    other.send(anyRequest(request));
                    readThroughAnswer(other, request, new ArrayList<>());
                    trader.send(anyRequest(request));
                    readThroughAnswer(trader, request, reports);
                }
            }
            test.ok("limits --account 1 --orders-per-second 0 --open-orders 0");
            // The gateway may not yet know the last listing.
            String bid = "'side':'buy','price':'2','quantity':'1'";
            request = sendUntilAccepted(trader, request, () -> bid, reports);
            // Its expiry is the account's last report, since nobody else has anything on the way.
            request = sendUntilAccepted(
                    trader, request, () -> bid + ",'expires_ms':" + (System.currentTimeMillis() + 1_000), reports);
            do {
                reports.add(trader.expect("{}"));
            } while (!is(reports.get(reports.size() - 1), "cancelled", request));

            Account venue = held(test);
            assertThat(venue.openLots).isNotEmpty();
            assertThat(reports)
                    .map(report -> report.path("type").asText())
                    .contains("fill", "refused", "missed", "amended", "reduced", "cancelled", "busted", "transferred");
            assertThat(reports).anyMatch(report -> report.path("fee_asset").asInt() == BASE);
            assertThat(reports)
                    .as("a buy by cash alone that is cut to the greatest quantity")
                    .anyMatch(
                            report -> is(report, "reduced", report.path("cause").asInt()));
            assertThat(rebuiltFromApi(api)).isEqualTo(venue);
            assertThat(rebuiltFromJson(reports)).isEqualTo(venue);
            try (var watcher = OpenVenueTest.logOn(cluster, OpenVenueTest.watchKey(cluster, 1), ",'last_report':0")) {
                for (JsonNode report : reports) {
                    assertThat((Object) watcher.expect("{}")).isEqualTo(report);
                }
            }
            assertThat(rebuiltFromFix(copy, reports.size())).isEqualTo(venue);
            copy.close();
            try (var late = DropCopyTest.dropCopy(cluster, "LogonTag2=8015=0").awaitLogon()) {
                assertThat(rebuiltFromFix(late, reports.size())).isEqualTo(venue);
            }
        }
    }

    /** A lone gateway sends no trader away when its host is busy. */
    private static Cluster upWithOneGateway(TestCluster test) throws Exception {
        test.ok("up --port " + test.port() + " --instruments 4 --accounts 20 --gateways 1 --feeds 0");
        return test.open();
    }

    private String anyRequest(int request) {
        String side = "'side':'" + (random.nextBoolean() ? "buy" : "sell") + "',";
        String lots = "'quantity':'" + 10 * random.nextInt(1, 9) + "'";
        String limit = "'price':'" + anyPrice() + "'," + lots;
        String change =
                "{'request':" + request + ",'symbol':'A-B','target':" + Math.max(1, request - random.nextInt(1, 6));
        return switch (random.nextInt(20)) {
            case 0 -> order(request) + side + "'market':true," + lots + "}";
            case 1 -> order(request) + side + limit + ",'stop_price':'" + anyPrice() + "'}";
            case 2 ->
                order(request) + side + limit + ",'tif':'"
                        + List.of("ioc", "fok", "post").get(random.nextInt(3)) + "'}";
            case 3 ->
                order(request) + side + limit + ",'self_trade':'cancel_" + (random.nextBoolean() ? "both" : "oldest")
                        + "'}";
            case 4 -> change + ",'type':'cancel'}";
            case 5 -> change + ",'type':'reduce','quantity':'1'}";
            case 6, 7 -> change + ",'type':'amend'," + limit + "}";
            case 8, 9 -> change + ",'type':'replace'," + side + limit + "}";
            case 10 -> order(request) + "'side':'buy','market':true,'cash':'" + 1_000 * random.nextInt(1, 9) + "'}";
            case 11 -> order(request) + "'side':'sell','market':true," + lots + ",'stop_price':'" + anyPrice() + "'}";
            case 12 ->
                order(request) + side + limit + ",'expires_ms':" + (System.currentTimeMillis() + 3_600_000) + "}";
            case 13 -> random.nextInt(4) == 0 ? "{'type':'cancel_all','request':" + request + "}" : anyRequest(request);
            default -> order(request) + side + limit + "}";
        };
    }

    private int anyPrice() {
        return 2 * random.nextInt(46, 55);
    }

    private static String order(int request) {
        return "{'type':'new','symbol':'A-B','request':" + request + ",";
    }

    private static void readThroughAnswer(JsonTrader trader, int request, List<JsonNode> reports) throws Exception {
        JsonNode report;
        do {
            report = trader.expect("{}");
            reports.add(report);
        } while (!is(report, "accepted", request) && !is(report, "refused", request));
    }

    /** Returns the last request's number. */
    private static int sendUntilAccepted(
            JsonTrader trader, int lastRequest, Supplier<String> terms, List<JsonNode> reports) throws Exception {
        int request = lastRequest;
        do {
            trader.send(order(++request) + terms.get() + "}");
            readThroughAnswer(trader, request, reports);
        } while (is(reports.get(reports.size() - 1), "refused", request));
        return request;
    }

    private static boolean is(JsonNode report, String type, int request) {
        return report.path("type").asText().equals(type)
                && report.path("request").asInt() == request;
    }

    private static Account held(TestCluster test) {
        Account account = new Account();
        test.ok("orders --account 1").stream()
                .skip(1)
                .map(row -> row.split(",", -1))
                .forEach(row -> account.setOpen(Long.parseLong(row[1]), Long.parseLong(row[5])));
        test.ok("balances --account 1").stream()
                .map(row -> row.split(",", -1))
                .filter(row -> row[1].equals("" + BASE))
                .forEach(row -> account.buy("A-B", Long.parseLong(row[2]) + Long.parseLong(row[3]) - FUNDS));
        return account;
    }

    private static Account rebuiltFromJson(List<JsonNode> reports) {
        Account account = new Account();
        for (JsonNode report : reports) {
            String type = report.path("type").asText();
            if (type.equals("fill") || type.equals("busted")) {
                account.add(report, type.equals("fill") ? 1 : -1);
            }
            if (!type.equals("busted")) {
                account.setOpen(
                        report.path("request").asLong(), report.path("open").asLong());
            }
        }
        return account;
    }

    private static Account rebuiltFromApi(TestApi api) throws Exception {
        Account account = new Account();
        list(api, "orders", "")
                .forEach(order -> account.setOpen(
                        order.path("order").asLong(), order.path("open").asLong()));
        list(api, "fills", "?limit=1000").forEach(fill -> account.add(fill, 1));
        list(api, "busts", "?limit=1000").forEach(bust -> account.add(bust, -1));
        return account;
    }

    /** The first page that claims to be complete. */
    private static JsonNode list(TestApi api, String call, String query) throws Exception {
        var json = new ObjectMapper();
        JsonNode page = json.readTree(api.get(call + query, 1).get().body());
        while (!page.has(call) || page.path("more").asBoolean()) {
            Thread.sleep(200);
            page = json.readTree(api.get(call + query, 1).get().body());
        }
        return page.get(call);
    }

    private static String lastTradeId(List<JsonNode> reports) {
        return reports.stream()
                .map(report -> report.path("trade_id").asText())
                .reduce("", (earlier, later) -> later.isEmpty() ? earlier : later);
    }

    private static Account rebuiltFromFix(StockInitiator copy, int lastReport) throws Exception {
        Account account = new Account();
        Message report;
        do {
            report = copy.expect("35=8");
            account.setOpen(
                    Long.parseLong(field(report, 37).substring("1-".length())), Long.parseLong(field(report, 151)));
            if ("FH".contains(field(report, 150))) {
                long lots =
                        Long.parseLong(field(report, 32)) * (field(report, 54).equals("1") ? 1 : -1);
                for (Group fee : report.getGroups(136)) {
                    lots -= fee.getString(138).equals("" + BASE) ? fee.getInt(137) : 0;
                }
                account.buy(field(report, 55), field(report, 150).equals("F") ? lots : -lots);
            }
        } while (!field(report, 17).equals("1-" + lastReport));
        assertThat(copy.rejects).isEmpty();
        return account;
    }

    /** Open lots by request, and the position by symbol. */
    private record Account(Map<Long, Long> openLots, Map<String, Long> positions) {
        Account() {
            this(new TreeMap<>(), new TreeMap<>());
        }

        void setOpen(long request, long lots) {
            openLots.compute(request, (key, old) -> lots == 0 ? null : lots);
        }

        /** A bust counts -1 times. */
        void add(JsonNode fill, int times) {
            long lots =
                    fill.path("quantity").asLong() * (fill.path("side").asText().equals("buy") ? 1 : -1);
            // The API puts a sign before the number of an asset that has no symbol.
            long fee = fill.path("fee_asset").asText().endsWith("" + BASE)
                    ? fill.path("fee").asLong()
                    : 0;
            buy(fill.path("symbol").asText(), times * (lots - fee));
        }

        void buy(String symbol, long lots) {
            positions.merge(symbol, lots, Long::sum);
        }
    }
}

package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.oms.OmsModel.Market;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.machine.Notice;
import io.kestrel.protocol.machine.Receipt;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.statistics.Statistics;

/** Random trading, with every link lagging by itself and snapshots in mid-traffic, compared with {@link OmsModel}. */
class OmsModelTest {
    private static final int ACCOUNTS = 6;
    private static final int STEPS = 2_500;

    private static final List<Asset> ASSETS =
            List.of(new Asset(0, "USD", "0.01"), new Asset(1, "BTC", "0.001"), new Asset(2, "ETH", "0.0001"));

    /** A tick and a lot for each of {@link #MARKETS}. */
    private static final String[][] STEPS_OF_MARKETS = {{"1", "0.01"}, {"50", "0.001"}, {"1", "0.002"}, {"0.01", "0.03"}
    };

    private static final int PREVIOUS_RULES = OmsMachine.RULES_VERSION - 1;

    private static final List<Market> MARKETS =
            List.of(new Market(1, 0, 10, 1), new Market(2, 0, 10, 5), new Market(2, 1, 20, 2), new Market(0, 2, 3, 3));

    /** The first rules had no units, and an instrument was its own base. */
    private static final List<Market> PLAIN_MARKETS = IntStream.rangeClosed(1, Exchange.INSTRUMENTS)
            .mapToObj(id -> new Market(id, 0, 1, 1))
            .toList();

    @Property(tries = 40, seed = "1", shrinking = ShrinkingMode.OFF)
    void agreesWithThePlainModel(
            @ForAll long seed,
            @ForAll @IntRange(min = 1, max = 3) int omsGroups,
            @ForAll @IntRange(min = 1, max = 3) int matchingGroups,
            @ForAll boolean hugePrices) {
        Run run = run(OmsMachine.RULES_VERSION, seed, omsGroups, matchingGroups, hugePrices);

        assertThat(run.kinds).contains(Report.Kind.AMENDED);
        Statistics.collect(run.models.stream().anyMatch(model -> model.amendedAfterFills > 0));
        Statistics.coverage(cases -> cases.check(true).percentage(percent -> percent > 50));
    }

    /** They stay in force during an upgrade. */
    @Property(tries = 20, seed = "1", shrinking = ShrinkingMode.OFF)
    void soDoThePreviousRules(
            @ForAll long seed,
            @ForAll @IntRange(min = 1, max = 3) int omsGroups,
            @ForAll @IntRange(min = 1, max = 3) int matchingGroups,
            @ForAll boolean hugePrices) {
        assertThat(run(PREVIOUS_RULES, seed, omsGroups, matchingGroups, hugePrices).kinds)
                .contains(Report.Kind.AMENDED);
    }

    /** They replay old logs. */
    @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
    void soDoTheEarlierRules(
            @ForAll @IntRange(min = 1, max = PREVIOUS_RULES - 1) int rules,
            @ForAll long seed,
            @ForAll @IntRange(min = 1, max = 3) int omsGroups,
            @ForAll @IntRange(min = 1, max = 3) int matchingGroups,
            @ForAll boolean hugePrices) {
        Run run = run(rules, seed, omsGroups, matchingGroups, hugePrices);

        assertThat(run.kinds.contains(Report.Kind.AMENDED)).isEqualTo(rules > 1);
        Statistics.collect(rules);
        Statistics.coverage(cases -> IntStream.range(1, PREVIOUS_RULES)
                .forEach(version -> cases.check(version).count(count -> count >= 5)));
    }

    private static Run run(int rules, long seed, int omsGroups, int matchingGroups, boolean hugePrices) {
        Run run = new Run(rules, new SplittableRandom(seed), omsGroups, matchingGroups, hugePrices ? 1L << 45 : 1);
        for (int step = 0; step < STEPS; step++) {
            run.step();
        }
        run.finish();

        assertThat(run.restores).isPositive();
        assertThat(run.kinds).containsAll(EnumSet.range(Report.Kind.ACCEPTED, Report.Kind.LOGGED_IN));
        return run;
    }

    private static final class Run {
        final Set<Report.Kind> kinds = EnumSet.noneOf(Report.Kind.class);
        int restores;
        private final SplittableRandom random;
        private final Exchange exchange;
        private final int matchingGroups;
        private final long tick;
        private final List<OmsModel> models = new ArrayList<>();
        private final int rules;
        private final int assets;
        private int transfers;

        Run(int rules, SplittableRandom random, int omsGroups, int matchingGroups, long tick) {
            this.rules = rules;
            this.random = random;
            this.matchingGroups = matchingGroups;
            this.tick = tick;
            if (rules == 1) {
                assets = PLAIN_MARKETS.size() + 1;
                exchange = Exchange.underRules(rules, omsGroups, matchingGroups, ACCOUNTS);
            } else {
                assets = ASSETS.size();
                exchange = Exchange.underRules(rules, omsGroups, matchingGroups, ACCOUNTS, List.of());
                exchange.groups.forEach(this::listMarkets);
            }
            for (TestOms oms : exchange.groups) {
                models.add(new OmsModel(exchange, oms.group, rules == 1 ? PLAIN_MARKETS : MARKETS, rules));
            }
            for (int account = 1; account <= ACCOUNTS; account++) {
                login(account);
                for (int asset = 0; asset < assets; asset++) {
                    move(account, asset, 6_000 * tick);
                }
            }
        }

        private void listMarkets(TestOms oms) {
            ASSETS.forEach(asset -> oms.apply(new OmsChange.AddAsset(asset, false)));
            oms.apply(new OmsChange.ListInstruments(IntStream.rangeClosed(1, MARKETS.size())
                    .mapToObj(this::instrument)
                    .toList()));
        }

        private Instrument instrument(int id) {
            Market market = MARKETS.get(id - 1);
            String[] steps = STEPS_OF_MARKETS[id - 1];
            return new Instrument(
                    id, "I" + id, steps[0], steps[1], exchange.matchingGroupOf(id), market.base(), market.quote());
        }

        void step() {
            int account = random.nextInt(ACCOUNTS) + 1;
            TestOms oms = exchange.groupOf(account);
            int matchingGroup = random.nextInt(matchingGroups) + 1;
            oms.timeMs += 1_000;
            oms.submit(batch -> Submission.lease(batch, 7));
            int choice = random.nextInt(100);
            if (choice < 15) {
                oms.submit(batch -> IntStream.range(0, random.nextInt(random.nextInt(10) == 0 ? 200 : 8))
                        .forEach(unused -> addRequest(oms, batch)));
            } else if (choice < 35) {
                exchange.match(oms, matchingGroup, random.nextInt(60));
            } else if (choice < 55) {
                deliverReceipts(oms, matchingGroup, random.nextInt(8));
            } else if (choice < 80) {
                deliverResults(oms, matchingGroup, random.nextInt(random.nextInt(4) == 0 ? 200 : 30));
            } else if (choice < 92) {
                restores += oms.stepSnapshot(4096) ? 1 : 0;
            } else if (choice < 98) {
                interfere(account);
            } else {
                compareState(oms);
            }
            compareReports(oms);
        }

        private void interfere(int account) {
            TestOms oms = exchange.groupOf(account);
            OmsModel model = model(oms);
            switch (random.nextInt(5)) {
                case 0 -> login(account);
                case 1 -> {
                    oms.submit(batch -> Submission.disconnect(batch, account, model.disconnect(account)));
                    if (random.nextInt(5) > 0) {
                        login(account);
                    }
                }
                case 2 -> move(account, random.nextInt(assets), random.nextLong(-50, 50));
                case 3 -> {
                    int instrument = random.nextInt(Exchange.INSTRUMENTS + 1);
                    TradingState state = random.nextInt(3) == 0 ? any(TradingState.values()) : TradingState.OPEN;
                    model.setState(instrument, state);
                    oms.apply(new OmsChange.SetTrading(instrument, state));
                }
                default -> {
                    OmsChange.StopAccount stop =
                            new OmsChange.StopAccount(account, random.nextInt(5) == 0, random.nextBoolean());
                    model.stop(account, stop.stopped(), stop.cancelOrders());
                    oms.apply(stop);
                }
            }
        }

        private void login(int account) {
            TestOms oms = exchange.groupOf(account);
            int options = random.nextInt(4);
            oms.submit(batch -> Submission.login(batch, account, model(oms).login(account, options), 1, 7, options));
        }

        private void move(int account, int asset, long amount) {
            TestOms oms = exchange.groupOf(account);
            OmsReply reply = oms.change(new OmsChange.Transfer(
                    "key " + transfers++, List.of(new OmsChange.Movement(account, asset, amount))));
            assertThat(reply instanceof OmsReply.Done).isEqualTo(model(oms).move(account, asset, amount));
        }

        private void addRequest(TestOms oms, Writer batch) {
            OmsModel model = model(oms);
            int account = oms.group + models.size() * random.nextInt(ACCOUNTS / models.size());
            long last = model.lastRequest(account);
            long earlier = last - random.nextInt(random.nextBoolean() ? 10 : 80);
            Request request = switch (random.nextInt(20)) {
                case 0, 1 -> earlier > 0 ? model.request(account, earlier) : newRequest(model, account, earlier);
                case 2 -> newRequest(model, account, random.nextBoolean() ? earlier : last + 2);
                default -> newRequest(model, account, last + 1);
            };
            long session = model.session(account) + (random.nextInt(50) == 0 ? 1 : 0);
            Submission.request(batch, session, request);
            model.onRequest(session, request);
        }

        private Request newRequest(OmsModel model, int account, long number) {
            Action action =
                    random.nextInt(3) == 0 ? any(Action.values()) : random.nextInt(3) == 0 ? Action.AMEND : Action.NEW;
            if (action == Action.AMEND && rules == 1) {
                action = Action.REPLACE;
            }
            Request request = Requests.of(
                    account,
                    number,
                    action,
                    (int) rarely(Exchange.INSTRUMENTS + 1, random.nextInt(Exchange.INSTRUMENTS) + 1),
                    0);
            if (action == Action.CANCEL_ALL && random.nextInt(3) == 0) {
                request.instrument = 0;
            }
            long price = random.nextLong(10, 20) * tick;
            if (request.hasTarget()) {
                List<OmsReply.Order> open = model.openOrders(account);
                request.target = number - random.nextInt(10);
                if (!open.isEmpty() && random.nextInt(4) > 0) {
                    OmsReply.Order target = open.get(random.nextInt(open.size()));
                    request.target = target.request();
                    request.instrument = target.instrument();
                    price = random.nextInt(3) == 0 ? target.price() : price;
                }
            }
            if (request.hasPrice()) {
                request.buy = request.entersOrder() && random.nextBoolean();
                request.tif = random.nextBoolean() ? TimeInForce.GTC : any(TimeInForce.values());
                request.price = rarely(random.nextBoolean() ? random.nextLong() : 0, price);
            }
            if (request.hasPrice() || action == Action.REDUCE) {
                request.quantity = rarely(random.nextLong(), random.nextLong(1, 12));
            }
            return request;
        }

        private <E> E any(E[] choices) {
            return choices[random.nextInt(choices.length)];
        }

        private long rarely(long odd, long usual) {
            return random.nextInt(40) == 0 ? odd : usual;
        }

        private void deliverReceipts(TestOms oms, int matchingGroup, int limit) {
            Block block = exchange.deliver(Streams.receipts(matchingGroup, oms.group), oms, limit)
                    .orElseThrow();
            Reader message = new Reader();
            for (Reader messages = new Reader().wrap(block.messages()); messages.nextMessage(message); ) {
                Receipt receipt = Receipt.read(message);
                model(oms).onReceipt(matchingGroup, receipt);
                if (receipt.count() == 0 && Notice.CODEC.read(message) instanceof Notice.State notice) {
                    model(oms).onNotice(matchingGroup, notice);
                }
            }
        }

        private void deliverResults(TestOms oms, int matchingGroup, int limit) {
            long digest = oms.machine.digest();
            Optional<Block> block = exchange.deliver(Streams.results(matchingGroup), oms, limit);
            if (block.isEmpty()) {
                assertThat(oms.machine.digest())
                        .as("the digest after a block that must wait")
                        .isEqualTo(digest);
                return;
            }
            long id = block.get().after().id();
            for (Result result : TestStream.decode(block.get(), in -> new Result().read(in))) {
                model(oms).onResult(matchingGroup, ++id, result);
            }
        }

        void finish() {
            for (int group = 1; group <= matchingGroups; group++) {
                for (TestOms oms : exchange.groups) {
                    exchange.match(oms, group, Integer.MAX_VALUE);
                }
                for (TestOms oms : exchange.groups) {
                    deliverReceipts(oms, group, Integer.MAX_VALUE);
                    deliverResults(oms, group, Integer.MAX_VALUE);
                }
            }
            Map<Integer, Long> unaccounted = new TreeMap<>();
            for (TestOms oms : exchange.groups) {
                compareReports(oms);
                compareState(oms);
                assertThat(oms.trades().stream()
                                .map(t -> List.of(
                                                t.id(),
                                                t.timeMs,
                                                t.instrument,
                                                List.of(t.buyer, t.buyerRequest),
                                                List.of(t.seller, t.sellerRequest),
                                                t.takerBuys,
                                                t.price,
                                                t.quantity)
                                        .toString()))
                        .isEqualTo(model(oms).trades);
                assertThat(oms.venue().awaitingReceipt()).isZero();
                oms.totals()
                        .forEach(t ->
                                unaccounted.merge(t.asset(), t.deposited() - t.available() - t.frozen(), Long::sum));
            }
            assertThat(unaccounted.values()).containsOnly(0L);
        }

        private void compareReports(TestOms oms) {
            List<Report> reports = oms.reports().stream()
                    .filter(report -> rules < 5 || report.kind != Report.Kind.MARKET)
                    .toList();
            reports.forEach(report -> kinds.add(report.kind));
            assertThat(describe(reports)).isEqualTo(describe(model(oms).reports()));
        }

        private void compareState(TestOms oms) {
            assertThat(oms.balances(OmsCall.GetBalances.all()))
                    .isEqualTo(model(oms).balances());
            for (int account = oms.group; account <= ACCOUNTS; account += models.size()) {
                long after =
                        random.nextBoolean() ? 0 : random.nextLong(model(oms).lastRequest(account) + 2);
                assertThat(oms.openOrders(account, after))
                        .isEqualTo(model(oms).openOrders(account).stream()
                                .map(oms::asListed)
                                .filter(order -> order.request() > after)
                                .toList());
            }
            assertThat(oms.totals()).allMatch(total -> total.frozen() == total.needed());
            assertThat(oms.venue().strayResults()).isZero();
        }

        private static List<String> describe(List<Report> reports) {
            return reports.stream()
                    .map(report -> report + " improvement=" + report.improvement)
                    .toList();
        }

        private OmsModel model(TestOms oms) {
            return models.get(oms.group - 1);
        }
    }
}

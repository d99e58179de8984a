package io.kestrel.oms.admin;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.oms.Exchange;
import io.kestrel.oms.OmsMachine;
import io.kestrel.oms.Requests;
import io.kestrel.oms.TestOms;
import io.kestrel.oms.TestStream;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsChange.Movement;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.OmsReply.Balance;
import io.kestrel.protocol.OmsReply.Listing;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.Terms;
import io.kestrel.protocol.TradingState;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class AssetsTest {
    private static final int USD = 100;
    private static final int BTC = 101;
    private static final int ETH = 102;
    private static final Instrument BTC_USD = new Instrument(11, "BTC-USD", "0.01", "0.00001", 1, BTC, USD);
    private static final Instrument ETH_USD = new Instrument(12, "ETH-USD", "0.01", "0.0001", 1, ETH, USD);
    private static final Instrument ETH_BTC = new Instrument(13, "ETH-BTC", "0.00001", "0.001", 1, ETH, BTC);

    @Test
    void etherBoughtForDollarsIsSoldForBitcoinAtExactlyItsPrice() {
        Exchange exchange = new Exchange(2, 1, 2);
        for (TestOms oms : exchange.groups) {
            oms.apply(name(USD, "USD", 7));
            oms.apply(name(BTC, "BTC", 8));
            oms.apply(name(ETH, "ETH", 9));
            oms.apply(list(BTC_USD, ETH_USD, ETH_BTC));
        }
        TestOms first = exchange.groupOf(1);
        TestOms second = exchange.groupOf(2);
        first.apply(new OmsChange.Transfer("a", List.of(new Movement(1, USD, 5000_0000000L))));
        second.apply(new OmsChange.Transfer(
                "b", List.of(new Movement(2, ETH, 1_000000000L), new Movement(2, BTC, 1_00000000L))));
        first.submit(batch -> Submission.login(batch, 1, 1, 1, 1, 0));
        second.submit(batch -> Submission.login(batch, 2, 1, 1, 1, 0));

        send(second, ETH_USD, Requests.sell(2, 1, 3000_00, 1_0000));
        send(first, ETH_USD, Requests.buy(1, 1, 3000_00, 1_0000));
        exchange.drain();
        send(first, ETH_BTC, Requests.sell(1, 2, 5000, 1_000));
        send(second, ETH_BTC, Requests.buy(2, 2, 5000, 400));
        exchange.drain();

        assertThat(first.balances(OmsCall.GetBalances.all()))
                .containsExactly(
                        new Balance(1, USD, 2000_0000000L, 0),
                        new Balance(1, BTC, 2_000_000, 0),
                        new Balance(1, ETH, 0, 600_000_000));
        assertThat(second.balances(OmsCall.GetBalances.all()))
                .containsExactly(
                        new Balance(2, USD, 3000_0000000L, 0),
                        new Balance(2, BTC, 98_000_000, 0),
                        new Balance(2, ETH, 400_000_000, 0));
        assertThat(first.totals()).allMatch(total -> total.frozen() == total.needed());
    }

    @Test
    void theLotThatARefusalNamesListsAndNoPartOfItDoes() {
        SplittableRandom random = new SplittableRandom(73);
        TestOms oms = group();
        for (int id = 11; id < 211; id++) {
            int base = 1_000 + id;
            int quote = 2_000 + id;
            if (random.nextBoolean()) {
                oms.apply(name(base, "B" + id, random.nextInt(9)));
            }
            oms.apply(name(quote, "Q" + id, random.nextInt(7)));
            String tick = BigDecimal.valueOf(random.nextLong(1, 30), random.nextInt(5))
                    .toPlainString();
            String refusal = failure(oms, list(new Instrument(id, "S" + id, tick, "0.00000000000001", 1, base, quote)));
            BigDecimal finest = new BigDecimal(refusal.substring(refusal.lastIndexOf(' ') + 1));

            for (int parts : new int[] {2, 5, 10}) {
                String finer = finest.divide(BigDecimal.valueOf(parts)).toPlainString();
                assertThat(failure(oms, list(new Instrument(id, "S" + id, tick, finer, 1, base, quote))))
                        .isNotEmpty()
                        .endsWith(" " + finest.toPlainString());
            }
            oms.apply(list(new Instrument(id, "S" + id, tick, finest.toPlainString(), 1, base, quote)));
        }
    }

    @Test
    void aListingThatCannotSettleExactlyIsRefusedWhole() {
        TestOms oms = group();
        oms.apply(name(USD, "USD", 2));
        oms.apply(name(ETH, "ETH", 3));
        Instrument exact = new Instrument(20, "X-USD", "0.5", "0.1", 1, 7, USD);

        assertThat(failure(oms, list(exact, BTC_USD)))
                .isEqualTo("BTC-USD cannot settle exactly: its tick x lot, 0.0000001, is not a whole number of units "
                        + "of asset 100 USD (unit 0.01); at this tick, the finest lot that works is 1");
        assertThat(failure(oms, list(new Instrument(12, "E", "100", "0.0001", 1, ETH, USD))))
                .contains("its lot, 0.0001, is not a whole number");
        assertThat(failure(oms, list(new Instrument(12, "E", "1", "1" + "0".repeat(17), 1, ETH, USD))))
                .contains("more than 2^63 - 1");
        assertThat(failure(oms, list(new Instrument(12, "E", "1", "1", 1, USD, USD))))
                .contains("two assets");
        assertThat(failure(oms, list(new Instrument(12, "E", "1", "1", 1, -1, USD))))
                .contains("two assets");
        assertThat(listings(oms)).isEmpty();
        assertThat(assets(oms)).map(Asset::id).containsExactly(USD, ETH);
    }

    @Test
    void anUnnamedAssetKeepsTheUnitOfItsFirstListing() {
        TestOms oms = group();
        oms.apply(list(BTC_USD, ETH_USD));

        assertThat(assets(oms))
                .containsExactly(
                        new Asset(USD, "", "0.0000001"), new Asset(BTC, "", "0.00001"), new Asset(ETH, "", "0.0001"));
        assertThat(listings(oms)).map(Listing::terms).containsExactly(Terms.PLAIN, new Terms(1, 10, false));
        assertThat(failure(oms, list(ETH_BTC))).contains("not a whole number of units of asset 101");
        assertThat(failure(oms, name(USD, "USD", 2))).contains("counts units of 0.0000001 since its first listing");
        assertThat(failure(oms, new OmsChange.AddAsset(Asset.named(USD, "USD", 6), true)))
                .contains("unused asset number");

        oms.apply(name(USD, "USD", 7));
        oms.apply(name(USD, "USD", 7));
        assertThat(failure(oms, name(USD, "EUR", 7))).contains("already asset 100 USD");
        assertThat(failure(oms, name(BTC, "USD", 5))).contains("another asset's");
        assertThat(failure(oms, name(5, "A,B", 5))).contains("needs a symbol");
    }

    @Test
    void anUpgradeRetiresTheListingsThatDisagreeAndTheirOrdersWindDown() {
        Exchange exchange = Exchange.underRules(1, 1, 1, 1, List.of(old(ETH_USD), old(BTC_USD)));
        TestOms oms = exchange.groupOf(1);
        oms.apply(new OmsChange.Transfer("a", List.of(new Movement(1, 0, 1_000))));
        oms.submit(batch -> Submission.login(batch, 1, 1, 1, 1, 0));
        send(oms, ETH_USD, Requests.buy(1, 1, 10, 5));
        exchange.drain();

        oms.apply(new OmsChange.SetRules(OmsMachine.RULES_VERSION));
        assertThat(listings(oms)).map(Listing::terms).containsExactly(Terms.PLAIN, new Terms(1, 1, true));
        assertThat(oms.machine.alarms()).singleElement().asString().contains("retired take only cancels");
        assertThat(failure(oms, new OmsChange.SetTrading(12, TradingState.OPEN)))
                .contains("is retired");
        assertThat(failure(oms, list(old(ETH_USD)))).contains("unused number, with base 12");
        oms.reports();
        send(oms, ETH_USD, Requests.buy(1, 2, 10, 5));
        assertThat(oms.reports()).map(report -> report.outcome).containsExactly(Outcome.CANCEL_ONLY);
        send(oms, ETH_USD, Requests.cancel(1, 3, 1));
        exchange.drain();
        assertThat(oms.balances(OmsCall.GetBalances.all())).containsExactly(new Balance(1, 0, 1_000, 0));

        oms.apply(list(new Instrument(14, "ETH-USD", "0.01", "0.0001", 1, 12, 0)));
        assertThat(listings(oms))
                .map(listing ->
                        listing.instrument().symbol() + " " + listing.terms().quoteUnits())
                .containsExactly("BTC-USD 1", "RETIRED.12 1", "ETH-USD 10");
        assertThat(oms.venue().instruments()).isEqualTo(3);
        oms.apply(new OmsChange.ClearAlarm(0));
        assertThat(oms.machine.alarms()).isEmpty();
    }

    @Test
    void theOperatorMaySayThatARetiredListingHadTheRightUnit() {
        TestOms oms = upgraded();
        assertThat(failure(oms, name(0, "USD", 6))).contains("revalue it");

        oms.apply(new OmsChange.AddAsset(Asset.named(0, "USD", 6), true));
        oms.apply(new OmsChange.SetTrading(12, TradingState.OPEN));

        assertThat(listings(oms)).map(Listing::terms).containsExactly(new Terms(1, 1, true), Terms.PLAIN);
        assertThat(listings(oms)).map(Listing::state).containsExactly(TradingState.CANCEL_ONLY, TradingState.OPEN);
    }

    @Test
    void aLaterGroupIsGivenTheSameUnitsAndFactorsInAnyOrder() {
        TestOms first = upgraded();
        first.apply(list(new Instrument(3, "ETH-USD", "0.01", "0.001", 1, 12, 0)));
        List<Change.Listed> listed = listed(first);
        TestOms later = group();

        assertThat(failure(later, new OmsChange.CopyListings(List.of(), listed)))
                .contains("before its assets");
        later.apply(new OmsChange.CopyListings(assets(first), listed));
        later.apply(new OmsChange.CopyListings(assets(first), listed));

        assertThat(assets(later)).isEqualTo(assets(first));
        assertThat(listings(later)).isEqualTo(listings(first));
    }

    @Test
    void aContradictionIsAnAlarmUntilTheOperatorHasSeenThemAll() {
        TestOms oms = group();
        TestStream results = new TestStream();
        results.begin().u8(0);
        results.end();
        oms.offer("results-1", results.all());

        assertThat(failure(oms, new OmsChange.ClearAlarm(0))).contains("there are now 1");
        assertThat(oms.machine.alarms()).singleElement().asString().contains("contradicted its orders");
        oms.apply(new OmsChange.ClearAlarm(1));
        assertThat(oms.machine.alarms()).isEmpty();
    }

    @Test
    void whateverOperatorsDoEveryOpenListingIsExactAndACopyIsAlike() {
        List<String> decimals = List.of("1", "0.01", "0.0001", "0.00001", "0.000001", "0.0000001", "0.005", "100", "0");
        List<String> symbols = List.of("BTC-USD", "ETH-USD", "RETIRED.11", "RETIRED.12", "A", "B", "C", "");
        List<Integer> ids = List.of(-1, 0, 0, 0, 1, 2, 11, 12, 13, Integer.MAX_VALUE);
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            TestOms oms = upgraded();
            for (int step = 0; step < 200; step++) {
                Instrument instrument = new Instrument(
                        any(random, ids),
                        any(random, symbols),
                        any(random, decimals),
                        any(random, decimals),
                        1,
                        any(random, ids),
                        any(random, ids));
                Asset asset = new Asset(any(random, ids), any(random, symbols), any(random, decimals));
                Change.Listed listed = new Change.Listed(instrument, new Terms(random.nextInt(3), 1, false));
                oms.change(any(
                        random,
                        List.of(
                                list(instrument),
                                new OmsChange.AddAsset(asset, true),
                                new OmsChange.CopyListings(List.of(asset), List.of(listed)),
                                new OmsChange.SetTrading(instrument.id(), TradingState.OPEN))));
            }

            Map<Integer, Asset> assets = assets(oms).stream().collect(Collectors.toMap(Asset::id, asset -> asset));
            assertThat(listings(oms))
                    .as("seed " + seed)
                    .map(listing -> listing.instrument().symbol())
                    .doesNotHaveDuplicates();
            assertThat(listings(oms))
                    .as("seed " + seed)
                    .filteredOn(listing -> listing.state() == TradingState.OPEN)
                    .allSatisfy(open -> {
                        Instrument pair = open.instrument();
                        BigDecimal lot = new BigDecimal(pair.lot());
                        assertThat(new BigDecimal(requireNonNull(assets.get(pair.base()))
                                        .amount(open.terms().baseUnits())))
                                .isEqualByComparingTo(lot);
                        assertThat(new BigDecimal(requireNonNull(assets.get(pair.quote()))
                                        .amount(open.terms().quoteUnits())))
                                .isEqualByComparingTo(lot.multiply(new BigDecimal(pair.tick())));
                    });
            TestOms later = group();
            later.apply(new OmsChange.CopyListings(assets(oms), listed(oms)));
            assertThat(listed(later)).as("seed " + seed).isEqualTo(listed(oms));
        }
    }

    private static <T> T any(Random random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static List<Change.Listed> listed(TestOms oms) {
        return listings(oms).stream()
                .map(listing -> new Change.Listed(listing.instrument(), listing.terms()))
                .toList();
    }

    private static TestOms group() {
        TestOms oms = new TestOms(1);
        oms.apply(new OmsChange.SetRules(OmsMachine.RULES_VERSION));
        return oms;
    }

    private static TestOms upgraded() {
        TestOms oms = Exchange.underRules(1, 1, 1, 1, List.of(old(BTC_USD), old(ETH_USD)))
                .groupOf(1);
        oms.apply(new OmsChange.SetRules(OmsMachine.RULES_VERSION));
        return oms;
    }

    private static Instrument old(Instrument pair) {
        return pair.withAssets(pair.id(), 0);
    }

    private static void send(TestOms oms, Instrument instrument, Request request) {
        request.instrument = instrument.id();
        oms.submit(batch -> Submission.request(batch, 1, request));
    }

    private static OmsChange name(int id, String symbol, int decimals) {
        return new OmsChange.AddAsset(Asset.named(id, symbol, decimals), false);
    }

    private static OmsChange list(Instrument... instruments) {
        return new OmsChange.ListInstruments(List.of(instruments));
    }

    private static List<Asset> assets(TestOms oms) {
        return oms.query(new OmsCall.GetAssets(0), OmsReply.Assets.class).assets();
    }

    private static List<Listing> listings(TestOms oms) {
        return oms.query(new OmsCall.GetInstruments(0), OmsReply.Instruments.class)
                .listings();
    }

    private static String failure(TestOms oms, OmsChange change) {
        return ((OmsReply.Failed) oms.change(change)).cause();
    }
}

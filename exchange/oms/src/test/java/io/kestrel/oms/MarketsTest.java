package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.kestrel.protocol.Addendum;
import io.kestrel.protocol.Band;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.FeeRates;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Phase;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Sizes;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.machine.MatchingCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sizes, bands, auctions and orders with further terms, from admission to settlement. Odd accounts are in the first group. */
class MarketsTest {
    private static final long FUNDS = 1_000_000;

    private final Exchange exchange = new Exchange(2, 1, 4);
    private final TradingDesk one = desk(1);
    private final TradingDesk two = desk(2);

    @Test
    void sizesBindOrdersAndAmendsButLetALargeOrderShrink() {
        long large = one.buy(1, 10, 500);
        set(new OmsChange.SetSizes(1, new Sizes(5, 100, 50, 2_000)));
        one.buy(1, 100, 4);
        one.buy(1, 1, 101);
        one.sell(1, 9, 5);
        one.sell(1, 21, 100);
        one.amend(large, 10, 400);
        one.amend(large, 11, 400);
        one.amend(large, 10, 4);
        one.sell(1, 20, 100);
        assertThat(one.refusals())
                .containsExactly(
                        Outcome.TOO_SMALL,
                        Outcome.TOO_LARGE,
                        Outcome.TOO_SMALL,
                        Outcome.TOO_LARGE,
                        Outcome.TOO_LARGE,
                        Outcome.TOO_SMALL);
    }

    @Test
    void aReaderThatKnowsNoSizesSeesAnInvalidQuantity() {
        set(new OmsChange.SetSizes(1, new Sizes(5, 100, 0, 0)));
        one.buy(1, 1, 4);
        one.buy(1, 1, 101);
        List<Outcome> seen = TestStream.decode(oms(1).stream(Streams.reports(1)).all(), in -> {
            in.varint();
            if (Reader.choice(Report.Kind.values(), in.u8() & 15) != Report.Kind.REFUSED) {
                return Outcome.ACCEPTED;
            }
            in.varint();
            in.varint();
            return in.choice(Outcome.values());
        });
        assertThat(seen).endsWith(Outcome.INVALID_QUANTITY, Outcome.INVALID_QUANTITY);
        assertThat(one.refusals()).containsExactly(Outcome.TOO_SMALL, Outcome.TOO_LARGE);
    }

    @Test
    void aSweepStopsAtTheEdgeAsItStoodAndTheBandThenFollows() {
        set(new OmsChange.SetBand(1, 1_000, 100));
        LongStream.of(95, 90, 85, 1).forEach(price -> one.buy(1, price, 1));
        two.sell(1, 1, 9);
        exchange.drain();
        assertThat(story(two)).containsExactly("1 at 95", "1 at 90", "7 price_band");
        two.sell(1, 1, 9);
        exchange.drain();
        assertThat(story(two)).containsExactly("1 at 85", "8 price_band");
        assertSound();
    }

    @Test
    void anOrderDoesNotRestBeyondTheBandThatItsOwnFillHasMoved() {
        set(new OmsChange.SetBand(1, 500, 100));
        one.sell(1, 95, 1);
        exchange.drain();
        two.buy(1, 105, 2);
        exchange.drain();
        assertThat(story(two)).containsExactly("1 at 95", "1 price_band");
        assertSound();
    }

    @Test
    void aNewBandCancelsAnotherGroupsOrderThatIsBeyondIt() {
        two.sell(1, 1, 9);
        two.sell(1, 500, 1);
        exchange.drain();
        set(new OmsChange.SetBand(1, 1_000, 100));
        assertThat(two.reports(Report.Kind.CANCELLED))
                .singleElement()
                .matches(report -> report.reason == CancelReason.PRICE_BAND && report.cause == 0);
        assertThat(two.openOrders()).containsExactly(2L);
        assertSound();
    }

    @Test
    void aResultThatNoRequestCausedKeepsTheLayoutThatOlderReadersKnow() {
        two.sell(1, 1, 9);
        exchange.drain();
        set(new OmsChange.SetBand(1, 1_000, 100));
        Block results = exchange.output("results-1").all();

        assertThat(TestStream.decode(results, in -> {
                    in.u8();
                    long group = in.u8();
                    in.varint(); // The distance back.
                    in.varint(); // The sequence.
                    return List.of(group, in.varint(), in.varint(), in.varint(), in.varint());
                }))
                .as("group, instrument, account, request and lots")
                .containsExactly(List.of(2L, 1L, 2L, 1L, 9L));
        assertThat(TestStream.decode(results, in -> new Result().read(in)))
                .singleElement()
                .matches(result -> result.sequence > 1 && result.sequenceFor(2) == 1);
    }

    @Test
    void aMarketBuyFreezesOnlyABoundOnItsCostSoThatTheNextOrderIsFunded() {
        set(new OmsChange.SetBand(1, 1_000, 100));
        one.sell(1, 110, 5);
        meetTheSecondGroup();

        two.send(marketBuy(0, 2));
        two.buy(1, 90, 1);

        assertThat(two.refusals()).isEmpty();
        assertThat(two.balance(0).frozen()).isEqualTo(2 * 152 + 90);
        exchange.drain();
        assertThat(story(two)).containsExactly("2 at 110");
        assertThat(two.balance(0).frozen()).isEqualTo(90);
        assertSound();
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 1_000, 5_000})
    void thatBoundFollowsAnotherGroupsTradesAndCoversOneThatIsJustAhead(int bps) {
        TradingDesk three = desk(3);
        long price = 1_000;
        set(new OmsChange.SetBand(1, bps, price));
        meetTheSecondGroup();
        for (int round = 0; round < 4_000 / bps + 2; round++) {
            long ahead = Band.edge(price, bps, true);
            price = Band.edge(ahead, bps, true);
            one.sell(1, ahead, 1);
            one.sell(1, price, 1);
            exchange.drain();

            three.buy(1, ahead, 1);
            two.deposit(0, price).send(marketBuy(0, 1));
            assertThat(two.balance(0).frozen()).isBetween(price, price * 5 / 4 + 1);
            exchange.drain();

            assertThat(story(two)).containsExactly("1 at " + price);
            three.deposit(0, ahead);
        }
        assertSound();
    }

    @Test
    void itFollowsANewReferenceToo() {
        set(new OmsChange.SetBand(1, 1_000, 100));
        one.sell(1, 1_000, 1);
        exchange.drain();
        meetTheSecondGroup();
        set(new OmsChange.SetBand(1, 1_000, 1_000));

        two.send(marketBuy(0, 1));

        assertThat(two.balance(0).frozen()).isEqualTo(1_513);
        exchange.drain();
        assertThat(story(two)).containsExactly("1 at 1000");
    }

    @Test
    void aBandFromBeforeTheUpgradeGivesABoundFromItsNextTrade() {
        Exchange old = Exchange.underRules(6, 1, 1, 2);
        TradingDesk buyer = old.fundedDesk(2, FUNDS, 0);
        old.groupOf(1).apply(new OmsChange.SetBand(1, 1_000, 100));
        old.fundedDesk(1, FUNDS, 0).sell(1, 100, 9);
        List<Long> frozen = new ArrayList<>();
        for (int round = 0; round < 3; round++) {
            old.drain();
            if (round == 1) {
                old.startRules(7);
            }
            buyer.send(marketBuy(0, 1));
            frozen.add(buyer.balance(0).frozen());
        }

        assertThat(frozen).containsExactly(FUNDS, FUNDS - 100, 152L);
    }

    @Test
    void aBuyByCashAloneIsReducedToTheGreatestQuantity() {
        set(new OmsChange.SetBand(1, 1_000, 100));
        one.sell(1, 100, 20);
        limitToThreeLots();

        two.send(marketBuy(200, 200));
        two.send(marketBuy(900, 900));
        two.send(marketBuy(900, 4));
        assertThat(two.refusals()).containsExactly(Outcome.TOO_LARGE);
        exchange.drain();

        assertThat(two.reports(Report.Kind.REDUCED, Report.Kind.FILL, Report.Kind.CANCELLED))
                .extracting(report -> report.kind + " " + report.quantity)
                .containsExactly("REDUCED 197", "FILL 2", "CANCELLED 1", "REDUCED 897", "FILL 3");
        assertThat(two.openOrders()).isEmpty();
    }

    @Test
    void aBuyThatNamesTooGreatAQuantityIsRefusedWhateverItsCash() {
        set(new OmsChange.SetBand(1, 1_000, 100));
        limitToThreeLots();

        two.send(marketBuy(501, 500));
        assertThat(two.refusals()).containsExactly(Outcome.TOO_LARGE);
        Request named = marketBuy(500, 500);
        Addendum.markNamedLots(named);
        two.send(named);
        assertThat(two.refusals()).containsExactly(Outcome.TOO_LARGE);
        exchange.drain();

        assertThat(two.reports(Report.Kind.REDUCED)).isEmpty();
    }

    @Test
    void aStopByCashAloneWaitsWithTheGreatestQuantityAndAllOfItsCash() {
        set(new OmsChange.SetBand(1, 1_000, 100));
        one.sell(1, 100, 20);
        limitToThreeLots();
        Request stop = marketBuy(900, 900);
        stop.stopPrice = 100;
        two.send(stop);
        exchange.drain();
        assertThat(two.reports(Report.Kind.REDUCED))
                .extracting(report -> report.open)
                .containsExactly(3L);
        assertThat(two.balance(0).frozen()).isEqualTo(900);

        two.buy(1, 100, 1);
        exchange.drain();

        assertThat(story(one)).containsExactly("1 at 100", "3 at 100");
        assertThat(two.balance(0).frozen()).isZero();
    }

    private void limitToThreeLots() {
        set(new OmsChange.SetSizes(1, new Sizes(0, 3, 0, 0)));
        meetTheSecondGroup();
    }

    /** Matching's leader does so for a group that has sent it nothing, once there is something to tell. */
    private void meetTheSecondGroup() {
        exchange.matcher(1).onCommand(MatchingCall.CODEC.encode(new MatchingCall.Meet(2)), oms(2).timeMs);
        exchange.drain();
    }

    private Request marketBuy(long cash, long lots) {
        Request buy = two.order(1, true, cash, lots);
        buy.options = Request.MARKET;
        buy.tif = TimeInForce.IOC;
        return buy;
    }

    @Test
    void anAuctionUncrossesAtOnePriceOnceTheHaltIsOver() {
        set(new OmsChange.SetFees(0, List.of(new FeeRates(10_000, 50_000))));
        set(new OmsChange.SetPhase(1, Phase.AUCTION));
        two.buy(1, 110, 300);
        two.buy(1, 104, 300);
        one.sell(1, 1, 400);
        two.sell(1, 105, 1);
        exchange.drain();
        set(new OmsChange.SetTrading(0, TradingState.HALTED));
        oms(1).apply(new OmsChange.SetPhase(1, Phase.CONTINUOUS));
        exchange.drain();
        assertThat(oms(2).trades()).isEmpty();
        set(new OmsChange.SetTrading(0, TradingState.OPEN));

        assertThat(story(two)).containsExactly("1 self_trade", "300 at 104", "100 at 104");
        assertThat(story(one)).containsExactly("300 at 104", "100 at 104");
        assertThat(oms(2).trades())
                .extracting(trade -> trade.takerFee, trade -> trade.makerFee)
                .containsExactly(tuple(3L, 312L), tuple(1L, 104L));
        assertSound();
    }

    @Test
    void aDelistedInstrumentLosesItsOrdersAndGivesUpItsSymbol() {
        one.sell(1, 10, 1);
        exchange.drain();
        two.buy(1, 5, 2);
        set(new OmsChange.Delist(1));
        assertThat(story(one)).containsExactly("1 operator");
        assertThat(story(two)).containsExactly("2 halted");
        assertThat(oms(1).machine.alarms()).isEmpty();
        assertThat(oms(1).change(new OmsChange.SetTrading(1, TradingState.OPEN)).toString())
                .contains("delisted");
        set(new OmsChange.ListInstruments(List.of(new Instrument(9, "I1", "0.05", "1", 1, 1, 0))));
        assertSound();
    }

    @Test
    void everyChangeOfStateOrPhaseIsAnnouncedOnce() {
        set(new OmsChange.SetPhase(1, Phase.POST_ONLY));
        oms(1).apply(new OmsChange.SetTrading(0, TradingState.HALTED));
        two.buy(1, 5, 2);
        exchange.drain();
        assertThat(oms(2).reports().stream().filter(report -> report.account == 0))
                .extracting(report -> report.instrument, report -> report.state, report -> report.phase)
                .containsExactly(
                        tuple(1, TradingState.OPEN, Phase.POST_ONLY), tuple(0, TradingState.HALTED, Phase.CONTINUOUS));
    }

    @Test
    void anAmendKeepsPostOnly() {
        two.sell(1, 10, 1);
        Request bid = one.order(1, true, 5, 1);
        bid.tif = TimeInForce.POST;
        long order = one.send(bid);
        exchange.drain();
        one.amend(order, 10, 1);
        exchange.drain();
        assertThat(story(one)).containsExactly("1 post_only");
    }

    @Test
    void transfersAreReportedOnlyOnceThatIsAskedFor() {
        set(new OmsChange.ReportTransfers(true));
        one.deposit(1, -7);
        assertThat(one.reports(Report.Kind.TRANSFERRED))
                .singleElement()
                .matches(report -> report.asset == 1 && report.units == -7 && report.number == 1);
    }

    @Test
    void aStoppedAccountsOrdersAreCancelledByTheOperator() {
        one.sell(1, 10, 3);
        oms(1).apply(new OmsChange.StopAccount(1, true, true));
        exchange.drain();
        assertThat(story(one)).containsExactly("3 operator");
    }

    private static List<String> story(TradingDesk desk) {
        return desk.reports(Report.Kind.FILL, Report.Kind.CANCELLED).stream()
                .map(report -> report.quantity + " "
                        + (report.kind == Report.Kind.FILL ? "at " + report.price : report.reason.label()))
                .toList();
    }

    private void assertSound() {
        Map<Integer, Long> surplus = new HashMap<>();
        for (TestOms oms : exchange.groups) {
            assertThat(oms.machine.strayResults()).isZero();
            assertThat(oms.totals()).allMatch(total -> total.frozen() == total.needed());
            oms.totals()
                    .forEach(total -> surplus.merge(
                            total.asset(), total.available() + total.frozen() - total.deposited(), Long::sum));
        }
        assertThat(surplus.values()).containsOnly(0L);
    }

    private void set(OmsChange change) {
        exchange.groups.forEach(oms -> oms.apply(change));
        exchange.drain();
    }

    private TradingDesk desk(int account) {
        return exchange.fundedDesk(account, FUNDS, 0);
    }

    private TestOms oms(int group) {
        return exchange.groups.get(group - 1);
    }
}

package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.BookCall;
import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.FeeRates;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.MarketRules;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Phase;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.SelfTrade;
import io.kestrel.protocol.Sizes;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.machine.MatchingCall;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first group decides how markets run, and the second hears of it from matching alone. Odd instruments are in matching-1. */
class SharedSettingsTest {
    private static final int ALL = Integer.MAX_VALUE;
    private static final Sizes SIZES = new Sizes(2, 50, 0, 0);
    private static final FeeRates FEES = new FeeRates(-10, 30);

    private Exchange exchange = new Exchange(2, 2, 4);

    @Test
    void theSecondGroupLearnsEverySettingUnaided() {
        decide(new OmsChange.SetSizes(1, SIZES));
        decide(new OmsChange.SetBand(1, 500, 100));
        decide(new OmsChange.SetPhase(1, Phase.AUCTION));
        decide(new OmsChange.Delist(2));
        decide(new OmsChange.SetFees(0, List.of(FEES)));
        decide(new OmsChange.SetLimits(0, 7, 9));
        decide(new OmsChange.ReportTransfers(true));

        assertThat(listing(2, 1).rules()).isEqualTo(new MarketRules(SIZES, 500, Phase.AUCTION, false));
        assertThat(listings(2)).isEqualTo(listings(1));
        assertThat(fees(2)).isEqualTo(FEES);
        assertThat(oms(2).venue())
                .matches(venue ->
                        venue.ordersPerSecond() == 7 && venue.openOrdersLimit() == 9 && venue.reportsTransfers());
        assertThat(oms(2).machine.alarms()).isEmpty();
    }

    @Test
    void aLateMatchingGroupBringsNoOlderDefaultBack() {
        decide(new OmsChange.SetLimits(0, 1, 1));
        oms(1).apply(new OmsChange.SetFees(0, List.of(new FeeRates(5, 5))));
        oms(1).apply(new OmsChange.SetFees(0, List.of(FEES)));
        exchange.match(oms(1), 1, ALL);
        exchange.deliver("receipts-1-2", oms(2), ALL);
        exchange.match(oms(1), 2, 1);
        exchange.deliver("receipts-2-2", oms(2), ALL);

        assertThat(fees(2)).isEqualTo(FEES);
    }

    @Test
    void theSecondGroupCannotDepartFromTheFirst() {
        decide(new OmsChange.SetSizes(1, SIZES));
        decide(new OmsChange.SetFees(0, List.of(FEES)));

        assertThat(List.of(
                        new OmsChange.SetPhase(1, Phase.AUCTION),
                        new OmsChange.SetFees(0, List.of(new FeeRates(0, 0))),
                        new OmsChange.Open(1, Phase.AUCTION),
                        new OmsChange.Relist(1, "0.05", "1")))
                .allMatch(change -> refusal(2, change).contains("oms-1 decides"));
        assertThat(listings(2)).isEqualTo(listings(1));
    }

    /** The digits are order-management groups, and m is matching. */
    @ParameterizedTest
    @ValueSource(strings = {"12m", "1m2", "m12", "2m1", "m21", "21m"})
    void theUpgradeMendsGroupsThatDiffer(String order) {
        exchange = Exchange.underRules(5, 2, 2, 4);
        exchange.groups.forEach(oms -> oms.apply(new OmsChange.SetPhase(1, Phase.AUCTION)));
        decide(new OmsChange.SetPhase(1, Phase.CONTINUOUS));
        decide(new OmsChange.SetFees(0, List.of(FEES)));
        assertThat(listing(2, 1).rules().phase()).isEqualTo(Phase.AUCTION);

        order.chars().forEach(group -> {
            if (group == 'm') {
                List.of(1, 2).forEach(matching -> exchange.matcher(matching).startRules(6, 1));
            } else {
                oms(group - '0').startRules(6);
            }
            settle();
        });

        assertThat(listings(2)).isEqualTo(listings(1));
        assertThat(fees(2)).isEqualTo(FEES);
    }

    @Test
    void aListingTakesTheStateThatCameBeforeIt() {
        decide(new OmsChange.ListClosed(new Instrument(5, "NEW", "0.01", "1", 1, 1, 0)));

        oms(2).apply(new OmsChange.ListInstruments(List.of(listing(1, 5).instrument())));

        assertThat(listing(2, 5).state()).isEqualTo(TradingState.HALTED);
    }

    @Test
    void aCopiedStateHoldsUntilMatchingTellsAnother() {
        oms(1).apply(new OmsChange.ListClosed(new Instrument(5, "NEW", "0.01", "1", 1, 1, 0)));
        oms(1).apply(new OmsChange.ListClosed(new Instrument(6, "OTHER", "0.01", "1", 1, 1, 0)));
        oms(2).apply(haltedCopyOf(5));
        assertThat(listing(2, 5).state()).isEqualTo(TradingState.HALTED);

        decide(new OmsChange.Open(5, Phase.CONTINUOUS));
        decide(new OmsChange.Open(6, Phase.CONTINUOUS));
        oms(2).apply(haltedCopyOf(6));

        assertThat(listings(2)).isEqualTo(listings(1)).allMatch(listing -> listing.state() == TradingState.OPEN);
    }

    @Test
    void aNoticeGivesTheStricterStateAndAnotherFollowsTheVenuesResume() {
        decide(new OmsChange.SetTrading(1, TradingState.HALTED));
        decide(new OmsChange.SetTrading(0, TradingState.HALTED));
        exchange.groups.forEach(TestOms::reports);

        decide(new OmsChange.SetTrading(1, TradingState.OPEN));
        decide(new OmsChange.SetPhase(3, Phase.AUCTION));
        for (TestOms oms : exchange.groups) {
            assertThat(oms.reports())
                    .extracting(report -> report.instrument, report -> report.state, report -> report.phase)
                    .containsExactly(tuple(3, TradingState.HALTED, Phase.AUCTION));
        }

        decide(new OmsChange.SetTrading(0, TradingState.OPEN));
        for (TestOms oms : exchange.groups) {
            assertThat(oms.reports())
                    .extracting(report -> report.instrument, report -> report.state)
                    .containsExactly(
                            tuple(0, TradingState.OPEN), tuple(1, TradingState.OPEN), tuple(3, TradingState.OPEN));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHaltWhoseCommandDiesReachesTheBooksButUndoesNoLaterResume(boolean resumed) {
        decide(new OmsChange.SetLimits(0, 0, 0));
        oms(2).apply(new OmsChange.SetTrading(0, TradingState.HALTED, true, true));
        if (resumed) {
            oms(1).apply(new OmsChange.SetTrading(0, TradingState.OPEN));
        }
        tickAfter(10_000);
        assertThat(oms(2).venue().awaitingReceipt()).isZero();

        tickAfter(2_000);
        settle();

        assertThat(List.of(listing(1, 1).state(), listing(2, 1).state(), book(1).state()))
                .containsOnly(resumed ? TradingState.OPEN : TradingState.HALTED);
        assertThat(oms(2).machine.needsTicks()).isFalse();
    }

    @Test
    void aRefusedAuctionLeavesThePhase() {
        decide(new OmsChange.Delist(1));

        assertThat(refusal(1, new OmsChange.Open(1, Phase.AUCTION))).contains("delisted");
        assertThat(listing(1, 1).rules().phase()).isEqualTo(Phase.CONTINUOUS);
    }

    @Test
    void aChangeOfTickKeepsTheSettingsAndTheReferenceOfTheLastTrade() {
        decide(new OmsChange.SetBand(1, 5_000, 100));
        decide(new OmsChange.SetSizes(1, new Sizes(3, 51, 0, 0)));
        desk(1).sell(1, 120, 5);
        desk(3).buy(1, 120, 4);

        decide(new OmsChange.Relist(1, "0.05", "2"));

        assertThat(listing(1, 5).instrument().symbol()).isEqualTo("I1");
        assertThat(listing(1, 5).rules())
                .isEqualTo(new MarketRules(new Sizes(2, 25, 0, 0), 5_000, Phase.CONTINUOUS, false));
        assertThat(book(5)).isEqualTo(new BookCall.Standing(TradingState.OPEN, Phase.CONTINUOUS, 5_000, 24));
        assertThat(oms(1).venue().openOrders()).isZero();
        assertThat(oms(1).machine.alarms()).isEmpty();
    }

    @Test
    void theLastNoticeOfASymbolThatHasMovedSaysThatItIsOpen() {
        decide(new OmsChange.Relist(1, "0.05", "2"));
        OmsReply.Listing heir = listing(1, 5);
        oms(2).apply(new OmsChange.CopyListings(
                List.of(), List.of(new Change.Listed(heir.instrument(), heir.terms()))));
        settle();

        for (TestOms oms : exchange.groups) {
            assertThat(oms.reports())
                    .extracting(report -> report.instrument, report -> report.state)
                    .endsWith(tuple(5, TradingState.OPEN));
        }
    }

    @Test
    void aChangeOfTickThatCannotFinishChangesNothing() {
        decide(new OmsChange.SetSizes(1, new Sizes(0, 5, 0, 0)));
        desk(1).sell(1, 120, 5);
        settle();
        List<OmsReply.Listing> before = listings(1);

        assertThat(refusal(1, new OmsChange.Relist(1, "0.01", "100"))).contains("no whole number of such lots");
        assertThat(refusal(1, new OmsChange.Relist(1, "0.001", "1"))).contains("cannot settle exactly");
        assertThat(refusal(1, new OmsChange.Relist(1, "0", "1"))).contains("positive decimals");
        oms(1).apply(new OmsChange.SetCapacity(Capacity.RECORD_BYTES, 1, false));
        assertThat(refusal(1, new OmsChange.Relist(1, "0.05", "1"))).contains("no room");

        settle();
        assertThat(listings(1)).isEqualTo(before);
        assertThat(oms(1).venue().openOrders()).isOne();
    }

    @Test
    void anAuctionDoesNotTradeInThePostOnlyPhase() {
        decide(new OmsChange.SetPhase(1, Phase.AUCTION));
        desk(1).sell(1, 100, 5);
        desk(3).buy(1, 100, 5);
        decide(new OmsChange.SetTrading(0, TradingState.HALTED));
        decide(new OmsChange.SetPhase(1, Phase.CONTINUOUS));
        decide(new OmsChange.SetPhase(1, Phase.POST_ONLY));

        decide(new OmsChange.SetTrading(0, TradingState.OPEN));
        assertThat(oms(1).trades()).isEmpty();

        decide(new OmsChange.SetPhase(1, Phase.CONTINUOUS));
        assertThat(oms(1).trades()).hasSize(1);
    }

    @Test
    void anAmendMakesAStopPostOnlyEvenIfItKeepsItsPlace() {
        TradingDesk trader = desk(1);
        Request stop = trader.order(1, true, 110, 5);
        stop.stopPrice = 100;
        Request amend = trader.change(Action.AMEND, trader.send(stop), 110, 5);
        amend.tif = TimeInForce.POST;
        trader.send(amend);
        desk(3).sell(1, 105, 5);

        trade(1, 100);

        assertThat(trader.reports(Report.Kind.FILL, Report.Kind.CANCELLED))
                .filteredOn(report -> report.request == stop.number)
                .map(report -> report.kind)
                .containsExactly(Report.Kind.CANCELLED);
    }

    @ParameterizedTest
    @EnumSource(names = {"IOC", "FOK"})
    void anAmendedImmediateStopDoesNotRest(TimeInForce tif) {
        TradingDesk trader = desk(1);
        Request stop = trader.order(1, true, 90, 5);
        stop.stopPrice = 100;
        stop.tif = tif;
        Request amend = trader.change(Action.AMEND, trader.send(stop), 91, 5);
        amend.tif = TimeInForce.POST;
        trader.send(amend);

        trade(1, 100);

        assertThat(trader.reports(Report.Kind.CANCELLED))
                .singleElement()
                .matches(report -> report.reason == CancelReason.UNFILLED);
        assertThat(trader.openOrders()).isEmpty();
    }

    @Test
    @SuppressWarnings("EnumOrdinal") // As on the wire.
    void theCancelsOfATriggeredStopNameIt() {
        TradingDesk trader = desk(1);
        long resting = trader.sell(1, 101, 1);
        Request stop = stopAt(trader, 100);
        stop.options = SelfTrade.CANCEL_OLDEST.ordinal();
        long cause = trader.send(stop);

        trade(1, 100);

        assertThat(trader.reports(Report.Kind.CANCELLED))
                .extracting(report -> report.request, report -> report.reason, report -> report.cause)
                .containsExactly(
                        tuple(resting, CancelReason.SELF_TRADE, cause), tuple(cause, CancelReason.UNFILLED, cause));
    }

    @Test
    void aWaitingMarketStopCanBeReducedButNotGivenAPrice() {
        decide(new OmsChange.SetBand(1, 500, 100));
        TradingDesk trader = desk(1);
        Request stop = trader.order(1, false, 0, 5);
        stop.options = Request.MARKET;
        stop.tif = TimeInForce.IOC;
        stop.stopPrice = 90;
        long order = trader.send(stop);

        trader.amend(order, 95, 5);
        assertThat(trader.refusals()).containsExactly(Outcome.INVALID_OPTIONS);

        trader.reduce(order, 2);
        settle();
        assertThat(trader.reports(Report.Kind.REDUCED)).hasSize(1);
    }

    @Test
    void afterAnUpgradeBandsAndStopsWaitForTheLastPrices() {
        exchange = Exchange.underRules(4, 2, 2, 4);
        trade(1, 100);
        exchange.startRules(6);
        settle();
        TradingDesk trader = desk(1);
        trader.send(stopAt(trader, 90));
        assertThat(trader.refusals()).containsExactly(Outcome.INVALID_OPTIONS);
        assertThat(refusal(1, new OmsChange.SetBand(1, 500, 0))).contains("lack their last prices");

        decide(new OmsChange.SeedLastPrices(List.of(new OmsChange.LastPrice(1, 100)), false));
        decide(new OmsChange.SetBand(1, 500, 0));

        assertThat(book(1).reference()).isEqualTo(100);
        trader.send(stopAt(trader, 90));
        settle();
        assertThat(trader.reports(Report.Kind.CANCELLED))
                .singleElement()
                .matches(report -> report.reason == CancelReason.UNFILLED);
    }

    @Test
    void aSeededPriceTriggersTheStopsThatWaitedAndReplacesNoLaterTrade() {
        exchange = Exchange.underRules(4, 2, 2, 4);
        trade(1, 100);
        exchange.startRules(5);
        settle();
        TradingDesk trader = desk(1);
        trader.send(stopAt(trader, 90));
        exchange.startRules(6);
        settle();
        assertThat(trader.reports(Report.Kind.CANCELLED)).isEmpty();

        decide(new OmsChange.SeedLastPrices(List.of(new OmsChange.LastPrice(1, 100)), true));
        decide(new OmsChange.SeedLastPrices(List.of(new OmsChange.LastPrice(1, 7)), false));

        assertThat(trader.reports(Report.Kind.CANCELLED))
                .singleElement()
                .matches(report -> report.reason == CancelReason.UNFILLED);
        assertThat(book(1).reference()).isEqualTo(100);
    }

    private static Request stopAt(TradingDesk trader, long stopPrice) {
        Request stop = trader.order(1, true, 101, 1);
        stop.stopPrice = stopPrice;
        stop.tif = TimeInForce.IOC;
        return stop;
    }

    private void trade(int instrument, long price) {
        desk(2).sell(instrument, price, 1);
        desk(4).buy(instrument, price, 1);
        settle();
    }

    private void tickAfter(long ms) {
        oms(2).timeMs += ms;
        oms(2).command(new Identity(Scope.GATEWAY, "gateway-1", 1), new OmsCall.Tick());
    }

    private OmsChange haltedCopyOf(int instrument) {
        OmsReply.Listing listing = listing(1, instrument);
        return new OmsChange.CopyListings(
                List.of(),
                List.of(new Change.Listed(listing.instrument(), listing.terms())),
                List.of(new OmsChange.Restriction(instrument, TradingState.HALTED)));
    }

    private void decide(OmsChange change) {
        oms(1).apply(change);
        settle();
    }

    /** As a matching leader does, it meets a group that has sent nothing. */
    private void settle() {
        for (int round = 0; round < 3; round++) {
            for (int matching : List.of(1, 2)) {
                if (exchange.matcher(matching).hasLeftOut(2)) {
                    exchange.matcher(matching).onCommand(MatchingCall.CODEC.encode(new MatchingCall.Meet(2)), 1);
                }
            }
            exchange.drain();
        }
    }

    private String refusal(int group, OmsChange change) {
        return ((OmsReply.Failed) oms(group).change(change)).cause();
    }

    private BookCall.Standing book(int instrument) {
        return BookCall.Page.CODEC
                .decode(exchange.matcher(1).onQuery(BookCall.CODEC.encode(new BookCall.GetLevels(instrument, true, 0))))
                .standing();
    }

    private FeeRates fees(int group) {
        return oms(group).query(new OmsCall.GetFees(0), OmsReply.Fees.class).rates();
    }

    private List<OmsReply.Listing> listings(int group) {
        return oms(group)
                .query(new OmsCall.GetInstruments(0), OmsReply.Instruments.class)
                .listings();
    }

    private OmsReply.Listing listing(int group, int instrument) {
        return listings(group).get(instrument - 1);
    }

    private TradingDesk desk(int account) {
        return exchange.fundedDesk(account, 1_000_000, 0);
    }

    private TestOms oms(int group) {
        return exchange.groups.get(group - 1);
    }
}

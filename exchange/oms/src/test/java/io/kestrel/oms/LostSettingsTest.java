package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.FeeRates;
import io.kestrel.protocol.MarketRules;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Phase;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Settings;
import io.kestrel.protocol.Sizes;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.machine.Directive;
import io.kestrel.protocol.machine.LostExchange;
import io.kestrel.protocol.machine.MatchingCall;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first group's settings, when its survivor lacks the last changes. */
class LostSettingsTest {
    private static final Sizes SIZES = new Sizes(2, 50, 0, 0);
    private static final FeeRates FEES = new FeeRates(-10, 30);

    private Exchange exchange = new Exchange(2, 2, 4);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecoveryReplacesSettingsThatOnlyTheSecondGroupKept(boolean promoted) {
        exchange.matcher(1).onCommand(MatchingCall.CODEC.encode(new MatchingCall.Meet(2)), 1);
        exchange.drain();
        oms(2).apply(new OmsChange.CopySettings(List.of(
                new Settings.OfVenue(9, new FeeRates(500, 500), 0, 0, false, false),
                new Settings.OfMarket(1, 9, new MarketRules(SIZES, 0, Phase.CONTINUOUS, false)))));
        long history = oms(2).venue().nextAuditNumber();

        if (promoted) {
            oms(1).machine.startGeneration(2);
        }
        oms(1).machine.startEra(promoted ? 0 : 1_800_000_000, oms(1).timeMs);
        exchange.drain();

        assertThat(fees(2)).isEqualTo(fees(1));
        assertThat(listings(2)).isEqualTo(listings(1));
        assertThat(oms(2).venue().nextAuditNumber()).isEqualTo(history + 2);
        oms(1).apply(new OmsChange.SetFees(0, List.of(FEES)));
        exchange.drain();
        assertThat(fees(2)).isEqualTo(FEES);
    }

    @Test
    void aSoleGroupsSurvivorCanDoWithoutItsLastSettings() {
        exchange = new Exchange(1, 2, 4);
        oms(1).command(TestOms.NODE, new OmsCall.SetMemory(1L << 30, 0, 2, 1));
        exchange.drain();
        changeSettings();
        assertThat(oms(1).venue().awaitingReceipt()).as("messages for matching").isZero();
    }

    @Test
    void soCanASurvivorOfTheFirstOfTwoGroups() {
        TestOms survivor = survivorAfter(1, LostSettingsTest::quote);
        FeeRates kept = fees(1);
        changeSettings();
        exchange.drain();
        assertThat(fees(2)).isEqualTo(FEES);

        admit(survivor);

        assertThat(List.of(fees(1), fees(2))).containsOnly(kept);
        assertThat(listings(2)).isEqualTo(listings(1));
        assertTheQuoteTrades();
    }

    @Test
    void aSurvivorOfTheSecondGetsBackTheSettingsThatItHadBeenTold() {
        TestOms survivor = survivorAfter(2, LostSettingsTest::quote);
        changeSettings();
        exchange.drain();

        admit(survivor);

        assertThat(fees(2)).isEqualTo(FEES);
        assertThat(listings(2)).isEqualTo(listings(1));
        assertTheQuoteTrades();
    }

    @ParameterizedTest
    @CsvSource({"1,0", "1,1", "2,0", "2,1"})
    void aSurvivorCanDoWithoutAHaltWhichStaysInForce(int group, int instrument) {
        TestOms survivor = survivorAfter(group, LostSettingsTest::quote);
        oms(1).apply(new OmsChange.SetTrading(instrument, TradingState.HALTED));
        exchange.drain();

        admit(survivor);

        assertThat(
                        instrument == 0
                                ? survivor.venue().state()
                                : listings(group).get(0).state())
                .isEqualTo(TradingState.HALTED);
        survivor.apply(new OmsChange.SetTrading(instrument, TradingState.OPEN));
        exchange.drain();
        assertTheQuoteTrades();
    }

    @Test
    void aSurvivorLearnsAgainHowMuchAMarketBuyMayCost() {
        TestOms survivor = survivorAfter(2, each -> {
            quote(each);
            each.groups.get(0).apply(new OmsChange.SetBand(1, 1_000, 10));
            each.drain();
        });
        oms(1).apply(new OmsChange.SetBand(1, 1_000, 1_000));
        exchange.fundedDesk(3, 1_000, 0).sell(1, 1_000, 1);
        exchange.drain();

        admit(survivor);

        TradingDesk buyer = exchange.fundedDesk(2, 10_000, Submission.TAKE_OVER);
        Request buy = buyer.order(1, true, 0, 1);
        buy.options = Request.MARKET;
        buy.tif = TimeInForce.IOC;
        buyer.send(buy);
        exchange.drain();
        assertThat(buyer.reports(Report.Kind.FILL, Report.Kind.CANCELLED))
                .singleElement()
                .matches(report -> report.kind == Report.Kind.FILL && report.price == 1_000, "a fill");
    }

    @Test
    void aSurvivorLearnsThatMatchingHasDroppedItsResume() {
        TestOms survivor = survivorAfter(1, each -> {
            quote(each);
            each.groups.get(1).apply(new OmsChange.SetTrading(1, TradingState.HALTED));
            each.match(each.groups.get(1), 1, Integer.MAX_VALUE);
            each.groups.get(0).apply(new OmsChange.SetTrading(1, TradingState.OPEN));
            each.deliver("receipts-1-1", each.groups.get(0), Integer.MAX_VALUE);
        });
        exchange.drain();

        admit(survivor);

        assertThat(listings(1).get(0).state()).isEqualTo(TradingState.HALTED);
    }

    @Test
    void aSurvivorCanDoWithoutALogonThatCancelsOnDisconnect() {
        TestOms survivor = survivorAfter(1, LostSettingsTest::quote);
        oms(1).submit(batch ->
                Submission.login(batch, 1, 2, 1, 1, Submission.TAKE_OVER | Submission.CANCEL_ON_DISCONNECT));
        assertThat(oms(1).venue().awaitingReceipt()).isPositive();
        exchange.drain();

        admit(survivor);

        assertTheQuoteTrades();
    }

    @Test
    void butNotWithoutAnOrderThatCameBeforeAHalt() {
        TestOms survivor = survivorAfter(1, Exchange::drain);
        quote(exchange);
        oms(1).apply(new OmsChange.SetTrading(0, TradingState.HALTED));
        exchange.drain();

        assertThat(exchange.force(survivor)).isFalse();
    }

    @Test
    void norWithoutTheReceiptOfAnOrder() {
        TestOms survivor = survivorAfter(1, each -> each.fundedDesk(1, 1_000, 0).buy(1, 10, 2));
        exchange.drain();

        assertThat(exchange.force(survivor)).isFalse();
    }

    @Test
    void norWithoutAPhase() {
        TestOms survivor = survivorAfter(1, Exchange::drain);
        oms(1).apply(new OmsChange.SetPhase(1, Phase.AUCTION));
        exchange.drain();

        assertThat(exchange.force(survivor)).isFalse();
    }

    @Test
    void norIfItsLogGivesOtherMessagesThanMatchingHad() {
        TestOms survivor = survivorAfter(1, Exchange::drain);
        changeSettings();
        exchange.drain();
        LostExchange.Span span = exchange.spanOf(survivor, 1);

        assertThat(exchange.judge(span)).hasSize(1);
        assertThat(exchange.judge(span.holding(new Position(span.ordersHeld().id(), 7))))
                .isEmpty();
    }

    @Test
    void aSurvivorOfMatchingCanDoWithoutSettingsWhichAreThenSentAgain() {
        quote(exchange);
        Position held = exchange.output("receipts-1-1").last();
        changeSettings();
        exchange.drain();
        assertThat(receiptsAfter(held).idle()).isTrue();
        assertThat(receiptsAfter(new Position(held.id(), 7)).idle())
                .as("with other receipts")
                .isFalse();

        long sequence = receiptsAfter(held).sequence() + 100;
        exchange.matcher(1)
                .goOnAfterQuestions(new LostExchange(exchange.spanOf(oms(1), 1), 0, sequence), oms(1).timeMs);
        TestStream orders = oms(1).stream("orders-1-1");
        long sentId = orders.lastId();
        exchange.drain();

        assertThat(TestStream.decode(orders.block(sentId, orders.lastId()), Directive.CODEC::read))
                .flatMap(directive -> ((Directive.Restrict) directive).settings())
                .anyMatch(settings -> settings.instrument() == 0);
        assertThat(receiptsAfter(held).sequence()).isEqualTo(sequence);
        assertTheQuoteTrades();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butNotWithoutAnOrderOrAHaltBeforeThem(boolean halts) {
        exchange.drain();
        Position held = exchange.output("receipts-1-1").last();
        if (halts) {
            oms(1).apply(new OmsChange.SetTrading(0, TradingState.HALTED));
        } else {
            exchange.fundedDesk(1, 1_000, 0).buy(1, 10, 2);
        }
        changeSettings();
        exchange.drain();

        assertThat(receiptsAfter(held).idle()).isFalse();
    }

    private OmsReply.ReceiptsAfter receiptsAfter(Position held) {
        oms(1).machine.attach(stream -> oms(1).receivedIds.getOrDefault(stream, 0L));
        return oms(1).query(new OmsCall.GetReceiptsAfter(1, held), OmsReply.ReceiptsAfter.class);
    }

    /** Takes the exchange through some history, and returns a replica of a group that gets nothing after that. */
    private TestOms survivorAfter(int group, Consumer<Exchange> history) {
        Exchange twin = new Exchange(2, 2, 4);
        history.accept(exchange);
        history.accept(twin);
        return twin.groups.get(group - 1);
    }

    /** Account 1, of the first group, bids. Both matching groups know the second. */
    private static void quote(Exchange venue) {
        venue.fundedDesk(1, 1_000, 0).buy(1, 10, 2);
        for (int group = 1; group <= 2; group++) {
            venue.matcher(group).onCommand(MatchingCall.CODEC.encode(new MatchingCall.Meet(2)), 1);
        }
        venue.drain();
    }

    private void changeSettings() {
        oms(1).apply(new OmsChange.SetFees(0, List.of(FEES)));
        oms(1).apply(new OmsChange.SetLimits(0, 7, 9));
        oms(1).apply(new OmsChange.SetSizes(1, SIZES));
        oms(1).apply(new OmsChange.ReportTransfers(true));
    }

    private void admit(TestOms survivor) {
        assertThat(exchange.force(survivor)).as("admitted").isTrue();
        exchange.drain();
    }

    private void assertTheQuoteTrades() {
        exchange.fundedDesk(2, 1_000, Submission.TAKE_OVER).sell(1, 10, 2);
        exchange.drain();
        assertThat(oms(2).trades()).hasSize(1);
        for (TestOms oms : exchange.groups) {
            assertThat(List.of(
                            oms.machine.openOrders(),
                            oms.machine.strayResults(),
                            oms.venue().awaitingReceipt()))
                    .containsOnly(0L);
        }
    }

    private FeeRates fees(int group) {
        return oms(group).query(new OmsCall.GetFees(0), OmsReply.Fees.class).rates();
    }

    private List<OmsReply.Listing> listings(int group) {
        return oms(group)
                .query(new OmsCall.GetInstruments(0), OmsReply.Instruments.class)
                .listings();
    }

    private TestOms oms(int group) {
        return exchange.groups.get(group - 1);
    }
}

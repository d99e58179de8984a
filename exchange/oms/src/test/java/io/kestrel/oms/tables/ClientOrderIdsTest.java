package io.kestrel.oms.tables;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.oms.Exchange;
import io.kestrel.oms.TestOms;
import io.kestrel.oms.TradingDesk;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.Eras;
import io.kestrel.protocol.Note;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Report.Kind;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.Writer;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientOrderIdsTest {
    private static final String LONGEST = "é123456789abcdef".repeat(4);

    private final Exchange exchange = new Exchange(1, 1, 2);
    private final TestOms oms = exchange.groupOf(1);
    private final TradingDesk maker = new TradingDesk(oms, 1).deposit(0, 1_000).logIn(0);
    private final TradingDesk taker = new TradingDesk(oms, 2).deposit(1, 100).logIn(0);

    @Test
    void anOrderHasItsIdInEveryReportUntilAnAmendGivesItAnother() {
        long order = maker.send(named("first", maker.order(1, true, 60, 10)));
        taker.sell(1, 60, 1);
        maker.amend(order, 59, 10);
        maker.send(named("dear", maker.change(Action.AMEND, order, 500, 10)));
        maker.send(named(LONGEST, maker.change(Action.AMEND, order, 58, 10)));
        maker.send(named("poor", maker.order(1, true, 70, 99)));
        while (!oms.stepSnapshot(1 << 20)) {}
        exchange.drain();
        assertThat(oms.openOrders(1, 0)).map(OmsReply.Order::clientOrderId).containsExactly(LONGEST);
        maker.cancel(order);
        exchange.drain();

        assertThat(told(maker))
                .containsExactly(
                        "REFUSED 0 0 dear",
                        "REFUSED 70 99 poor",
                        "ACCEPTED 60 10 first",
                        "ACCEPTED 0 0 ",
                        "ACCEPTED 0 0 " + LONGEST,
                        "FILL 60 9 first",
                        "AMENDED 59 9 first",
                        "AMENDED 58 9 " + LONGEST,
                        "ACCEPTED 0 0 ",
                        "CANCELLED 58 0 " + LONGEST);
        assertThat(noteBytes()).isZero();
    }

    @Test
    void theIdOfAnAmendThatComesTooLateIsForgotten() {
        long order = maker.send(named("a", maker.order(1, true, 60, 10)));
        taker.sell(1, 60, 10);
        maker.send(named("b", maker.change(Action.AMEND, order, 58, 10)));
        exchange.drain();
        maker.send(named("c", maker.change(Action.AMEND, order, 58, 10)));
        maker.send(named("d", maker.change(Action.AMEND, 77, 58, 10)));
        exchange.drain();

        assertThat(noteBytes()).isZero();
    }

    @Test
    void anAmendsAnswerHasItsIdThoughItsOrderClosesFirst() {
        long order = maker.send(named("a", maker.order(1, true, 60, 10)));
        taker.sell(1, 60, 10);
        exchange.match(oms, 1, Integer.MAX_VALUE);
        maker.send(named("overtaken", maker.change(Action.AMEND, order, 58, 10)));
        exchange.deliver(Streams.receipts(1, 1), oms, Integer.MAX_VALUE);
        exchange.deliver(Streams.results(1), oms, Integer.MAX_VALUE);
        assertThat(maker.openOrders()).isEmpty();
        maker.send(named("late", maker.change(Action.AMEND, order, 58, 10)));
        while (!oms.stepSnapshot(1 << 20)) {}
        exchange.drain();

        assertThat(told(maker)).endsWith("ACCEPTED 0 0 overtaken", "ACCEPTED 0 0 late");
        assertThat(noteBytes()).isZero();
    }

    @Test
    void anAnswerDescribesItsOrderOnceTheAccountIsWatched() {
        maker.send(named("a", maker.order(1, true, 60, 10)));
        taker.sell(1, 70, 2);
        exchange.drain();
        oms.command(TestOms.NODE, new OmsCall.DescribeOrders(2, 0));
        taker.sell(1, 71, 3);
        exchange.drain();

        assertThat(told(taker)).containsExactly("ACCEPTED 0 0 ", "ACCEPTED 71 3 ");
    }

    @Test
    void aForcedAdmissionReusesNoNumberThatAWatcherMayHold() {
        oms.command(TestOms.NODE, new OmsCall.DescribeOrders(1, 0));
        oms.machine.startEra(1_800_000_000, oms.timeMs);
        assertThat(hasLeapt(maker)).isTrue();

        oms.command(TestOms.NODE, new OmsCall.DescribeOrders(2, 0));
        assertThat(hasLeapt(taker)).isFalse();
        oms.command(TestOms.NODE, new OmsCall.DescribeOrders(2, 1));
        assertThat(hasLeapt(taker)).isTrue();
    }

    private static boolean hasLeapt(TradingDesk desk) {
        desk.buy(1, 0, 1);
        return Eras.hasLeapt(0, desk.reports(Kind.REFUSED).get(0).number);
    }

    @Test
    void idsCountAsNotesAndTheirLargestHolderIsRefusedFirst() {
        oms.apply(new OmsChange.SetCapacity(Capacity.NOTE_BYTES, 2_000 * ClientOrderIds.BYTES_EACH, false));
        maker.deposit(0, 10_000).send(1_250, () -> named("a", maker.order(1, true, 1, 1)));
        maker.buy(1, 1, 1);
        taker.send(named("b", taker.order(1, false, 9, 1)));

        assertThat(maker.refusals()).containsExactly(Outcome.OVERLOADED);
        assertThat(maker.openOrders()).hasSize(1_250);
        assertThat(noteBytes()).isEqualTo(1_250 * ClientOrderIds.BYTES_EACH);
        assertThat(taker.openOrders()).hasSize(1);

        maker.cancelAll(0);
        exchange.drain();
        maker.send(1_000, () -> named("a", maker.order(1, true, 1, 1)));
        assertThat(noteBytes()).isEqualTo(1_001 * ClientOrderIds.BYTES_EACH);
    }

    @Test
    void ordersWithoutIdsDoNotCountAgainstTheirAccount() {
        oms.apply(new OmsChange.SetCapacity(Capacity.NOTE_BYTES, 100_000, false));
        maker.send(800, () -> maker.order(1, true, 1, 1));
        maker.send(named("first", maker.order(1, true, 1, 1)));

        assertThat(maker.refusals()).isEmpty();
    }

    @Test
    void idsLeaveTheLastOfTheTableToNotes() {
        oms.apply(new OmsChange.SetCapacity(Capacity.NOTE_BYTES, (64 << 10) + 20 * ClientOrderIds.BYTES_EACH, false));
        maker.send(21, () -> named("a", maker.order(1, true, 1, 1)));

        assertThat(maker.refusals()).containsExactly(Outcome.OVERLOADED);
    }

    @Test
    void anItemWithAMemoIsAddedToItsNoteOnceWhateverItsAnswer() {
        oms.command(TestOms.NODE, new OmsCall.StoreNotes(1, 1, List.of(), 1));
        SplittableRandom random = new SplittableRandom(1);
        Writer items = new Writer();
        for (int count = 0; count < 300; count++) {
            Request request = withMemo(random.nextInt(150), maker.order(1, true, random.nextInt(3), 1));
            maker.send(request);
            Submission.request(items, 1, request);
        }
        oms.submit(batch -> batch.bytes(items.view()));

        assertThat(oms.query(new OmsCall.GetNotes(1, 0), OmsReply.Notes.class).notes())
                .containsExactly(new Note(5, items.view()));
    }

    @Test
    void noRequestFollowsOneWhoseMemoHasNoRoom() {
        oms.apply(new OmsChange.SetCapacity(Capacity.NOTE_BYTES, 2_000, false));
        oms.command(TestOms.NODE, new OmsCall.StoreNotes(1, 1, List.of(), 1));
        maker.send(20, () -> withMemo(100, maker.order(1, true, 0, 1)));
        maker.buy(1, 1, 1);

        assertThat(maker.reports(Kind.REFUSED, Kind.SESSION_ENDED))
                .map(report -> report.kind + " " + report.outcome)
                .endsWith("REFUSED INVALID_PRICE", "SESSION_ENDED OVERLOADED", "REFUSED OVERLOADED");
        assertThat(maker.openOrders()).isEmpty();
    }

    @Test
    void aMemoSetsRoomAsideUntilItsNoteIsRemoved() {
        oms.command(TestOms.NODE, new OmsCall.StoreNotes(1, 1, List.of(), 1));
        maker.send(3, () -> withMemo(1, maker.order(1, true, 0, 1)));
        assertThat(noteBytes()).isGreaterThan(3 * 640);
        oms.command(TestOms.NODE, new OmsCall.StoreNotes(1, 1, List.of(new Note(5, new Writer().view())), 2));

        assertThat(noteBytes()).isZero();
    }

    @Test
    void theMissOfAReplaceEndsTheOrderThatItsAnswerDescribed() {
        long order = maker.send(named("first", maker.order(1, true, 60, 1)));
        taker.sell(1, 60, 1);
        Request replace = maker.change(Action.REPLACE, order, 61, 5);
        replace.buy = true;
        maker.send(named("second", replace));
        maker.cancel(order);
        exchange.drain();

        assertThat(maker.reports(Kind.MISSED))
                .map(Report::enteredOrder)
                .containsExactly(
                        new OmsReply.Order(order + 1, 1, true, 61, 5, 0, 0, "second", OmsReply.StopState.UNKNOWN, 0, 0),
                        new OmsReply.Order(order + 2, 0, false, 0, 0, 0, 0, "", OmsReply.StopState.UNKNOWN, 0, 0));
    }

    @ParameterizedTest
    @CsvSource({"alice, alice, RESENT", "alice, bob, MISNUMBERED", "alice, '', MISNUMBERED", "'', bob, MISNUMBERED"})
    void aRequestWithAnotherIdIsNoResend(String first, String second, Kind answer) {
        maker.send(named(first, maker.order(1, true, 60, 1)));
        exchange.drain();
        maker.resend(named(second, maker.order(1, true, 60, 1)));

        assertThat(maker.reports(Kind.RESENT, Kind.MISNUMBERED))
                .map(report -> report.kind)
                .containsExactly(answer);
    }

    /** FIX gives one to a cancel too, which no other interface can repeat. */
    @Test
    void theIdOfACancelIsNoPartOfItsContent() {
        Request order = maker.order(1, true, 60, 1);
        Request cancel = new Request();
        cancel.account = order.account;
        cancel.action = Action.CANCEL;
        cancel.instrument = 1;
        cancel.target = maker.send(order);
        maker.send(named("c", cancel));
        exchange.drain();
        maker.resend(named("", cancel));

        assertThat(maker.reports(Kind.RESENT, Kind.MISNUMBERED))
                .map(report -> report.kind)
                .containsExactly(Kind.RESENT);
    }

    private long noteBytes() {
        return oms.query(new OmsCall.GetCapacities(), OmsReply.Capacities.class).tables().stream()
                .filter(use -> use.table() == Capacity.NOTE_BYTES)
                .mapToLong(OmsReply.TableUse::used)
                .sum();
    }

    private static List<String> told(TradingDesk desk) {
        return desk.reports(Kind.ACCEPTED, Kind.REFUSED, Kind.FILL, Kind.AMENDED, Kind.CANCELLED).stream()
                .map(report -> report.kind + " "
                        + (report.kind == Kind.ACCEPTED || report.kind == Kind.REFUSED
                                ? report.enteredPrice + " " + report.enteredLots
                                : report.orderPrice + " " + report.open)
                        + " " + report.clientOrderId())
                .toList();
    }

    private static Request named(String id, Request request) {
        request.clientOrderId = id;
        return request;
    }

    private static Request withMemo(int length, Request request) {
        Writer memo = new Writer().varint(5);
        for (int i = 0; i < length; i++) {
            memo.u8(255 - i);
        }
        request.memo = memo.view();
        return named("a", request);
    }
}

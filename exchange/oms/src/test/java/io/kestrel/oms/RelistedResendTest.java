package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Spelling;
import io.kestrel.protocol.Submission;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Resends as a gateway makes them from unchanged text, after a change of tick has given the symbol to another instrument. */
class RelistedResendTest {
    private static final Instrument SUCCESSOR = new Instrument(5, "I1", "0.02", "1", 1, 1, 0);
    private static final String LONG_ID = "x".repeat(64);
    private static final String LONG_AMOUNT = "1".repeat(30) + "." + "1".repeat(18);

    private final Exchange exchange = new Exchange(1, 1, 1);
    private final TestOms oms = exchange.groupOf(1);
    private final TradingDesk desk = new TradingDesk(oms, 1).deposit(0, 1_000).logIn(0);

    @Test
    void aResendDoesNothingAndGetsTheOriginalAnswer() {
        long number = desk.buy(1, 100, 1);
        delist();
        oms.apply(new OmsChange.ListInstruments(List.of(SUCCESSOR)));
        assertThat(answers()).containsExactly(Outcome.ACCEPTED);

        resend(number, desk.order(SUCCESSOR.id(), true, 50, 1));

        List<Outcome> answers = answers();
        assertThat(desk.openOrders()).isEmpty();
        assertThat(answers).hasSize(1);
        assertThat(answers).containsExactly(Outcome.ACCEPTED);
    }

    @Test
    void aCancelThatFollowedTheDelistingIsAnsweredOnlyOnce() {
        delist();
        long number = desk.cancelAll(1);
        oms.apply(new OmsChange.ListClosed(SUCCESSOR));

        resend(number, Requests.of(1, 0, Action.CANCEL_ALL, SUCCESSOR.id(), 0));

        List<Outcome> answers = answers();
        assertThat(answers).endsWith(Outcome.ACCEPTED);
        assertThat(answers).doesNotContain(Outcome.OTHER_CONTENT);
    }

    @Test
    void aRefusalWithALongTextIsRecognisedAndAnAlteredOneGetsNoneOfItsAnswer() {
        long number = desk.send(spelled(desk.order(1, true, 0, 0), LONG_AMOUNT, LONG_AMOUNT));
        delist();
        oms.apply(new OmsChange.ListInstruments(List.of(SUCCESSOR)));
        List<Outcome> first = answers();

        resend(number, spelled(desk.order(SUCCESSOR.id(), true, 0, 0), LONG_AMOUNT, LONG_AMOUNT));
        assertThat(answers()).hasSize(1).isEqualTo(first);
        resend(number, spelled(desk.order(SUCCESSOR.id(), true, 0, 0), LONG_AMOUNT, "1" + LONG_AMOUNT));
        assertThat(answers()).containsExactly(Outcome.TOO_OLD);
    }

    @Test
    void aLongTextThatCannotBeCountedAgainIsNotCalledOtherContent() {
        Request order = desk.order(1, true, 100, 1);
        order.clientOrderId = LONG_ID;
        long number = desk.send(order);
        resend(number, spelled(desk.order(1, true, 0, 0), LONG_AMOUNT, LONG_AMOUNT));
        assertThat(answers()).containsExactlyInAnyOrder(Outcome.ACCEPTED, Outcome.OTHER_CONTENT);
        delist();
        oms.apply(new OmsChange.ListInstruments(List.of(SUCCESSOR)));

        resend(number, spelled(desk.order(SUCCESSOR.id(), true, 0, 0), LONG_AMOUNT, LONG_AMOUNT));

        assertThat(answers()).containsExactly(Outcome.TOO_OLD);
    }

    @Test
    void aLongTextThatWasRefusedIsRecognisedOnceItsSymbolIsListed() {
        String symbol = "S".repeat(32);
        String step = "1." + "1".repeat(18);
        long count = 111_111_111_111_111_111L;
        String amount = new BigDecimal(step).multiply(BigDecimal.valueOf(count)).toPlainString();
        Request unlisted = desk.order(0, true, 0, 0);
        unlisted.clientOrderId = LONG_ID;
        Spelling.of(symbol, amount, amount, "").addTo(unlisted);
        long number = desk.send(unlisted);
        oms.apply(new OmsChange.ListInstruments(List.of(new Instrument(6, symbol, step, step, 1, 60, 61))));
        Request listed = desk.order(6, true, count, count);
        listed.clientOrderId = LONG_ID;

        resend(number, listed);

        assertThat(answers()).containsExactly(Outcome.UNKNOWN_INSTRUMENT, Outcome.UNKNOWN_INSTRUMENT);
    }

    private static Request spelled(Request request, String price, String quantity) {
        request.clientOrderId = LONG_ID;
        Spelling.of("I1", price, quantity, "").addTo(request);
        return request;
    }

    private void delist() {
        oms.apply(new OmsChange.Delist(1));
        exchange.drain();
    }

    private void resend(long number, Request request) {
        request.number = number;
        oms.submit(batch -> Submission.request(batch, 1, request));
        exchange.drain();
    }

    private List<Outcome> answers() {
        return desk
                .reports(Report.Kind.ACCEPTED, Report.Kind.REFUSED, Report.Kind.RESENT, Report.Kind.MISNUMBERED)
                .stream()
                .map(report -> report.outcome)
                .toList();
    }
}

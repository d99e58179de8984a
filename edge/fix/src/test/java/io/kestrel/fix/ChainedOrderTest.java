package io.kestrel.fix;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.ReportCursor;
import io.kestrel.gateway.session.listing.FixedListings;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Restores;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.Message;
import quickfix.field.MsgType;

/** Replaces of an order that 0.1.0 repriced: four lots filled under request 1, and six rest under request 2. */
class ChainedOrderTest {
    private final FakeKeeper keeper = new FakeKeeper();
    private final SessionNotes sessionNotes = keeper.load();
    private final Tickets tickets = new Tickets(sessionNotes, 1, () -> 0);
    private final Replies replies = new Replies(
            1,
            1,
            Restores.NONE,
            FixedListings.of(new Instrument(1, "I1", "1", "1", 1)),
            new SessionStore(sessionNotes, keeper.room, new ReportCursor(0, 0), (first, last) -> {}));
    private final List<Request> sent = new ArrayList<>();
    private final List<Reply> answers = new ArrayList<>();
    private final OrderEntry entry = new OrderEntry(
            tickets, keeper.room, replies, 2, (ticket, sequence) -> sent.add(ticket.request), answers::add);

    ChainedOrderTest() {
        Ticket first = buy(1, "a", 100, 10);
        first.enter(null);
        first.update(new OmsReply.Order(1, 1, true, 100, 6, 4, 0));
        Ticket second = buy(2, "b", 101, 6);
        second.enter(first);
        tickets.put(second);
    }

    @Test
    void theEarlierFillsCountTowardsTheNewTotal() throws Exception {
        Request request = replaceWith(5);

        assertThat(request.action).isEqualTo(Action.AMEND);
        assertThat(request.quantity).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void aTotalThatTheyHaveFilledTakesTheRestOffTheBook(int orderQty) throws Exception {
        Request request = replaceWith(orderQty);
        assertThat(request.action).isEqualTo(Action.REDUCE);
        assertThat(request.quantity).isEqualTo(Long.MAX_VALUE);

        ExecutionReports executions = new ExecutionReports(tickets, replies);
        Report accepted = new Report();
        accepted.kind = Report.Kind.ACCEPTED;
        accepted.request = request.number;
        assertThat(executions.apply(accepted)).isNull();
        Report cancelled = new Report();
        cancelled.kind = Report.Kind.CANCELLED;
        cancelled.request = request.target;
        cancelled.cause = request.number;
        cancelled.instrument = 1;
        cancelled.buy = true;
        cancelled.orderPrice = 101;
        cancelled.quantity = 6;
        Reply report = requireNonNull(executions.apply(cancelled));

        assertThat(report.toString().split("\u0001", -1))
                .contains("11=c", "41=b", "150=5", "39=2", "38=4", "14=4", "151=0", "6=100", "44=101");
    }

    private Request replaceWith(int orderQty) throws Exception {
        Message replace = new Message();
        replace.getHeader().setString(MsgType.FIELD, MsgType.ORDER_CANCEL_REPLACE_REQUEST);
        Map.of(11, "c", 41, "b", 55, "I1", 54, "1", 40, "2", 44, "101", 38, Integer.toString(orderQty))
                .forEach(replace::setString);
        entry.onMessage(Inbound.of(replace));

        assertThat(answers).isEmpty();
        assertThat(sent).singleElement().extracting(request -> request.target).isEqualTo(2L);
        return sent.get(0);
    }

    private static Ticket buy(int number, String clOrdId, long price, long lots) {
        Request request = new Request();
        request.number = number;
        request.instrument = 1;
        request.buy = true;
        request.price = price;
        request.quantity = lots;
        return new Ticket(request, clOrdId);
    }
}

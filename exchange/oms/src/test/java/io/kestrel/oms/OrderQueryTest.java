package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.OmsReply.Stage;
import io.kestrel.protocol.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OrderQueryTest {
    private final Exchange exchange = new Exchange(1, 2, 1);
    private final TestOms oms = exchange.groupOf(1);
    private final TradingDesk trader =
            new TradingDesk(oms, 1).deposit(0, 1_000_000).logIn(0);

    @Test
    void aRequestIsPendingUntilMatchingHasItHoweverManyFollow() {
        long resting = trader.buy(1, 1, 1);
        exchange.drain();
        trader.send(500, () -> trader.order(2, true, 1, 1));
        long order = trader.buy(2, 1, 1);
        long cancel = trader.cancel(resting);
        trader.send(100, () -> trader.order(1, true, 1, 1));

        assertThat(stagesOf(resting, order, cancel)).containsExactly(Stage.OPEN, Stage.PENDING, Stage.PENDING);
        exchange.drain();
        assertThat(stagesOf(resting, order, cancel)).containsExactly(Stage.CLOSED, Stage.OPEN, Stage.CLOSED);
    }

    @Test
    void aRefusalFromBeforeTheWindowIsNotCalledAccepted() {
        long refused = trader.buy(1, 0, 1);
        trader.send(100, () -> trader.order(1, true, 1, 1));
        exchange.drain();

        assertThat(oms.query(new OmsCall.GetOrder(1, refused), OmsReply.OrderState.class)
                        .outcome())
                .isEqualTo(Outcome.TOO_OLD);
    }

    @Test
    void allWaitingRequestsAreListedPageByPage() {
        long resting = trader.buy(1, 1, 1);
        exchange.drain();
        trader.send(1_000, () -> trader.order(1, true, 1, 1));
        long refused = trader.buy(1, 0, 1);
        trader.send(1_500, () -> trader.order(2, true, 1, 1));
        long last = trader.buy(2, 1, 1);

        assertThat(waiting())
                .isEqualTo(LongStream.rangeClosed(resting + 1, last)
                        .filter(number -> number != refused)
                        .boxed()
                        .toList());
        exchange.drain();
        assertThat(waiting()).isEmpty();
    }

    @Test
    void anAmendIsListedUntilItsResultHasCome() {
        long resting = trader.buy(1, 1, 1);
        exchange.drain();
        long amend = trader.amend(resting, 2, 1);
        exchange.match(oms, 1, Integer.MAX_VALUE);
        exchange.deliver("receipts-1-1", oms, Integer.MAX_VALUE);

        assertThat(waiting()).isEmpty();
        assertThat(amends()).containsExactly(amend);
        exchange.drain();
        assertThat(amends()).isEmpty();
    }

    private List<Long> amends() {
        return oms.query(new OmsCall.GetOpenOrders(1, 0), OmsReply.OpenOrders.class)
                .amends();
    }

    private List<Long> waiting() {
        OmsReply.Waiting page = oms.query(new OmsCall.GetWaiting(1, 0, 0), OmsReply.Waiting.class);
        List<Long> all = new ArrayList<>(page.requests());
        while (page.more()) {
            page = oms.query(page.next(), OmsReply.Waiting.class);
            all.addAll(page.requests());
        }
        return all;
    }

    private Stage[] stagesOf(long... requests) {
        return LongStream.of(requests)
                .mapToObj(request -> oms.query(new OmsCall.GetOrder(1, request), OmsReply.OrderState.class)
                        .stage())
                .toArray(Stage[]::new);
    }
}

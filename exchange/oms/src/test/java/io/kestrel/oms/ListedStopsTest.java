package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the list of an account's open orders says about stops. */
class ListedStopsTest {
    private Exchange exchange = new Exchange(1, 1, 2);

    @Test
    void aStopIsListedWithItsPriceAndStateUntilItCloses() {
        TradingDesk desk = desk(1);
        exchange.groupOf(1).apply(new OmsChange.SetBand(1, 1_000, 100));
        desk.buy(1, 100, 3);
        long stop = desk.send(stop(desk, 100, 104));
        Request atMarket = stop(desk, 500, 120);
        atMarket.options = Request.MARKET;
        atMarket.tif = TimeInForce.IOC;
        desk.send(atMarket);
        exchange.drain();
        assertThat(listed())
                .containsExactly("limit none 0 0", "stop_limit waiting 104 0", "stop_market waiting 120 500");

        desk(2).sell(1, 105, 1);
        desk.buy(1, 105, 1);
        exchange.drain();
        assertThat(listed()).contains("stop_limit triggered 104 0");

        desk.cancel(stop);
        exchange.drain();
        desk.buy(1, 100, 3);
        desk.send(stop(desk, 100, 130));
        exchange.drain();
        assertThat(listed())
                .containsExactly(
                        "limit none 0 0", "stop_market waiting 120 500", "limit none 0 0", "stop_limit waiting 130 0");
    }

    @Test
    void oneFromBeforeTheUpgradeIsStillAStop() {
        exchange = Exchange.underRules(6, 1, 1, 2);
        TradingDesk desk = desk(1);
        desk.send(stop(desk, 100, 104));
        exchange.drain();
        assertThat(listed()).containsExactly("unknown unknown 0 0");

        exchange.startRules(7);

        assertThat(listed()).containsExactly("stop_limit waiting 0 0");
    }

    @Test
    void anAnswerThatDescribesItsOrderHasTheStopPrice() {
        TradingDesk desk = desk(1);
        Request named = stop(desk, 100, 105);
        named.clientOrderId = "mine";
        desk.send(named);
        desk.send(stop(desk, 100, 104));
        desk.buy(1, 100, 3);
        exchange.drain();

        assertThat(desk.reports(Report.Kind.ACCEPTED))
                .map(Report::enteredOrder)
                .map(order -> order.price() + " " + order.stopPrice() + " " + order.clientOrderId())
                .containsExactly("100 105 mine", "100 104 ", "100 0 ");
    }

    private TradingDesk desk(int account) {
        return exchange.fundedDesk(account, 1_000_000, 0);
    }

    private static Request stop(TradingDesk desk, long price, long stopPrice) {
        Request stop = desk.order(1, true, price, 3);
        stop.stopPrice = stopPrice;
        return stop;
    }

    private List<String> listed() {
        return exchange.groupOf(1).openOrders(1, 0).stream()
                .map(ListedStopsTest::describe)
                .toList();
    }

    private static String describe(OmsReply.Order order) {
        return order.type() + " " + order.stop().label() + " " + order.stopPrice() + " " + order.cash();
    }
}

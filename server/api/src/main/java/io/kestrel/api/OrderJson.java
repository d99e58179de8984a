package io.kestrel.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsReply;
import io.kestrel.requests.AccountRecord;
import io.kestrel.requests.MarketBuys;
import io.kestrel.requests.Results;
import java.math.BigInteger;

/** How the API shows an order. */
final class OrderJson {
    private OrderJson() {}

    static void putOpen(OmsReply.Order order, Instrument instrument, ObjectNode out) {
        out.put("order", Long.toString(order.request()))
                .put("symbol", instrument.symbol())
                .put("side", order.buy() ? "buy" : "sell");
        if (!order.isMarket()) {
            out.put("price", Catalogue.price(instrument, order.price()));
        }
        out.put("open", Catalogue.quantity(instrument, order.open()))
                .put("filled", Catalogue.quantity(instrument, order.filled()))
                .put("order_type", order.type());
        if (order.stopPrice() != 0) {
            out.put("stop_price", Catalogue.price(instrument, order.stopPrice()));
        }
        if (order.isStop()) {
            out.put("stop", order.stop().label());
        }
        if (order.cash() != 0) {
            out.put("cash", cash(instrument, order.cash()));
        }
    }

    static void putClosed(AccountRecord.Closed closed, Instrument instrument, String symbol, ObjectNode out) {
        long[] row = closed.row();
        boolean endsWithAFill = Results.PRICE.isIn(row);
        // The lots that such an order has left only stand for its cash.
        boolean byCashAlone =
                closed.marketBuy().filter(MarketBuys.Terms::byCashAlone).isPresent();
        boolean isFilled = endsWithAFill
                || (byCashAlone
                        && Results.FILLED.isIn(row)
                        && Results.REASON.label(row).equals(CancelReason.CASH_SPENT.label()));
        out.put("order", Long.toString(Results.REQUEST.of(row)))
                .put("time", Results.TIME.of(row))
                .put("symbol", symbol)
                .put("side", Results.SIDE.label(row))
                .put("price", Catalogue.price(instrument, Results.ORDER_PRICE.of(row)))
                .put("filled", Catalogue.quantity(instrument, Results.FILLED.of(row)));
        if (endsWithAFill || !MarketBuys.isOne(row) || closed.marketBuy().isPresent()) {
            out.put("unfilled", Catalogue.quantity(instrument, isFilled || byCashAlone ? 0 : Results.QUANTITY.of(row)));
        }
        out.put("status", isFilled ? "filled" : Results.KIND.label(row));
        if (!isFilled && Results.REASON.isIn(row)) {
            out.put("reason", Results.REASON.label(row));
        }
        closed.marketBuy().ifPresent(terms -> {
            if (terms.cash() != 0) {
                out.put("cash", cash(instrument, terms.cash()));
            }
            terms.spent().ifPresent(spent -> out.put("spent", cash(instrument, spent)));
        });
    }

    private static String cash(Instrument instrument, long tickLots) {
        return Catalogue.value(instrument, BigInteger.valueOf(tickLots));
    }
}

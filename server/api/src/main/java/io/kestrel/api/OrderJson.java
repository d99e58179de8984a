package io.kestrel.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.gateway.session.listing.Listed;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.FeeRates;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Recorded.SizedBy;
import io.kestrel.protocol.shared.ClosedOrder;
import io.kestrel.protocol.shared.OrderFees;
import io.kestrel.requests.AccountRecord;
import io.kestrel.requests.MarketBuys;
import io.kestrel.requests.Results;
import io.kestrel.websocket.SharedJson;
import java.math.BigInteger;
import java.util.Optional;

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
        if (!order.clientOrderId().isEmpty()) {
            out.put(SharedJson.ID, order.clientOrderId());
        }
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
        Optional<SizedBy> sizedBy = closed.marketBuy().flatMap(MarketBuys.Terms::sizedBy);
        // The lots that such an order has left only stand for its cash.
        boolean byCashAlone = sizedBy.equals(Optional.of(SizedBy.CASH));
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
        if (endsWithAFill || !MarketBuys.isOne(row) || sizedBy.isPresent()) {
            out.put("unfilled", Catalogue.quantity(instrument, isFilled || byCashAlone ? 0 : Results.QUANTITY.of(row)));
        }
        if (Results.idOf(row).isValid()) {
            out.put(SharedJson.ID, Results.idOf(row).toString());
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

    static void putClosed(
            long request,
            ClosedOrder order,
            OrderFees fees,
            Instrument instrument,
            Catalogue catalogue,
            ObjectNode out) {
        out.put("status", order.isFilled() ? "filled" : "cancelled")
                .put("order", Long.toString(request))
                .put("time", order.timeMs())
                .put("symbol", catalogue.tradedAs(instrument))
                .put("side", order.buy() ? "buy" : "sell");
        if (order.price() != 0) {
            out.put("price", Catalogue.price(instrument, order.price()));
        }
        out.put("open", Catalogue.quantity(instrument, 0))
                .put("filled", Catalogue.quantity(instrument, order.filled()));
        if (!order.isFilled()) {
            out.put("reason", order.reason().label());
        }
        var last = new OmsReply.Order(
                request, order.instrument(), order.buy(), order.price(), 0, order.filled(), order.improvement());
        putTotals(last, fees, instrument, catalogue, out);
    }

    /** What its fills come to. A rebate is a negative fee, in the asset that the order pays in. */
    static void putTotals(
            OmsReply.Order order, OrderFees fees, Instrument instrument, Catalogue catalogue, ObjectNode out) {
        BigInteger cost = Listed.cost(order.buy(), order.price(), order.filled(), order.improvement());
        if (order.filled() != 0) {
            out.put("average_price", Listed.of(instrument).averagePrice(cost, order.filled()))
                    .put("value", Catalogue.value(instrument, cost));
        }
        ArrayNode list = out.putArray("fees");
        putFee(catalogue.asset(order.buy() ? instrument.base() : instrument.quote()), fees.fee(), list);
        putFee(catalogue.asset(order.buy() ? instrument.quote() : instrument.base()), -fees.rebate(), list);
    }

    static ObjectNode putRates(FeeRates rates, ObjectNode out) {
        return out.put("maker_bps", FeeRates.bps(rates.maker())).put("taker_bps", FeeRates.bps(rates.taker()));
    }

    private static void putFee(Asset asset, long units, ArrayNode list) {
        if (units != 0) {
            list.addObject().put("asset", Catalogue.nameOf(asset)).put("amount", asset.amount(units));
        }
    }

    private static String cash(Instrument instrument, long tickLots) {
        return Catalogue.value(instrument, BigInteger.valueOf(tickLots));
    }
}

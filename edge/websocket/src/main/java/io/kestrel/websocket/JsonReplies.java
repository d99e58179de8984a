package io.kestrel.websocket;

import io.kestrel.gateway.session.MarketChange;
import io.kestrel.gateway.session.listing.Listed;
import io.kestrel.gateway.session.listing.Listings;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Sizes;
import io.kestrel.protocol.TraderMessage;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * Writes what a trader is told.
 *
 * @param folds false for a trader who has shown that it takes 64-bit numbers, by logging on with one
 */
record JsonReplies(Listings listings, boolean folds) {
    JsonMessage loggedOn(int account, TraderMessage.LoggedOn loggedOn) {
        JsonMessage json =
                new JsonMessage("logged_on").put("account", account).put("last_request", loggedOn.lastRequest());
        return cursor(json, "last_report", loggedOn.lastReport(), loggedOn.streamId());
    }

    JsonMessage heartbeat(long streamId) {
        return counter(new JsonMessage("heartbeat"), "stream_id", streamId);
    }

    JsonMessage reportsLost(long afterReport) {
        return counter(new JsonMessage("reports_lost"), "after_report", afterReport);
    }

    JsonMessage acceptedEarly(TraderMessage.AcceptedEarly early) {
        JsonMessage json = new JsonMessage("accepted_early").put("request", early.request());
        return counter(json.put("group", early.group()), "sequence", early.sequence());
    }

    /** Writes over {@code json}. */
    JsonMessage report(Report report, long streamId, JsonMessage json) {
        json.restart(report.kind);
        if (report.kind.isNumbered()) {
            cursor(json, "report", report.number, streamId).putTime(report.timeMs);
        }
        if (report.kind != Report.Kind.TRANSFERRED) {
            json.put("request", report.kind == Report.Kind.BUSTED ? report.order : report.request);
        }
        return switch (report.kind) {
            case ACCEPTED -> answer(place(json, report), report);
            case REFUSED -> refusal(json.put("outcome", report.outcome), report);
            case FILL -> fill(json, report);
            case BUSTED -> bust(json, report);
            case CANCELLED -> execution(json, report).put("cause", report.cause).put("reason", report.reason);
            case REDUCED, AMENDED -> execution(json, report).put("cause", report.cause);
            case TRANSFERRED ->
                asset(json, listings.asset(report.asset))
                        .put("units", Long.toString(report.units))
                        .put("amount", listings.asset(report.asset).amount(report.units));
            case MISSED ->
                named(json, report.clientOrderId())
                        .put("symbol", listings.of(report.instrument).tradedAs());
            case RESENT -> place(json.put("outcome", report.outcome), report);
            case MISNUMBERED -> json.put("outcome", report.outcome).put("last_request", report.lastRequest);
            case LOGGED_IN, LOGIN_REFUSED, SESSION_ENDED, MARKET ->
                throw new IllegalStateException("a trader was sent " + report);
        };
    }

    JsonMessage market(MarketChange change) {
        JsonMessage json = new JsonMessage("market").putTime(change.timeMs()).put("state", change.state());
        return change.instrument() == 0
                ? json
                : json.put("symbol", listings.of(change.instrument()).symbol()).put("phase", change.phase());
    }

    JsonMessage snapshot(TraderMessage.Snapshot part) {
        JsonMessage json = new JsonMessage("snapshot").put("last_request", part.lastRequest());
        cursor(json, "last_report", part.lastReport(), part.streamId());
        return balances(orders(json, part.orders()), part.balances(), part.assets())
                .put("more", part.more());
    }

    JsonMessage reply(OmsReply reply) {
        if (reply instanceof OmsReply.Instruments page) {
            return instruments(page).put("more", page.more());
        } else if (reply instanceof OmsReply.Assets page) {
            JsonMessage json = new JsonMessage("assets");
            return json.put("assets", page.assets(), asset -> asset(json, asset))
                    .put("more", page.more());
        } else if (reply instanceof OmsReply.Balances page) {
            return balances(new JsonMessage("balances"), page.balances(), page.assets())
                    .put("more", page.more());
        } else if (reply instanceof OmsReply.OpenOrders page) {
            return orders(counter(new JsonMessage("orders"), "last_report", page.lastReport()), page.orders())
                    .put("more", page.more());
        } else if (reply instanceof OmsReply.OrderState state) {
            JsonMessage json = new JsonMessage("order").put("stage", state.stage());
            return orders(
                    state.outcome() != Outcome.ACCEPTED ? json.put("outcome", state.outcome()) : json, state.order());
        }
        return new JsonMessage("failed").put("detail", ((OmsReply.Failed) reply).cause());
    }

    private JsonMessage counter(JsonMessage json, String name, long value) {
        return folds ? json.putFolded(name, value) : json.put(name, value);
    }

    private JsonMessage cursor(JsonMessage json, String reportName, long report, long streamId) {
        return counter(counter(json, reportName, report), "stream_id", streamId);
    }

    private JsonMessage place(JsonMessage json, Report report) {
        return counter(json.put("group", report.group), "sequence", report.sequence);
    }

    private JsonMessage fill(JsonMessage json, Report report) {
        execution(json, report)
                .put("fill_price", listings.of(report.instrument).priceStep(), report.price)
                .put("maker", report.maker);
        return feeAndId(json, report);
    }

    private JsonMessage bust(JsonMessage json, Report report) {
        Listed listed = listings.of(report.instrument);
        named(json, report.clientOrderId())
                .put("symbol", listed.tradedAs())
                .put("side", report.buy ? "buy" : "sell")
                .put("quantity", listed.quantityStep(), report.quantity)
                .put("fill_price", listed.priceStep(), report.price);
        return feeAndId(json, report);
    }

    private JsonMessage feeAndId(JsonMessage json, Report report) {
        if (report.fee != 0) {
            Asset asset = listings.asset(report.feeAsset);
            json.put("fee", asset.amount(report.fee))
                    .put("fee_asset", asset.id())
                    .put("fee_symbol", asset.symbol());
        }
        return report.timeMs == 0 ? json : json.put("trade_id", report.tradeId().toString());
    }

    private JsonMessage answer(JsonMessage json, Report report) {
        return report.enteredInstrument == 0 ? named(json, report.clientOrderId()) : order(json, report.enteredOrder());
    }

    /** None of a refused order is open. */
    private JsonMessage refusal(JsonMessage json, Report report) {
        if (report.enteredInstrument == 0) {
            return named(json, report.clientOrderId());
        }
        var order = new OmsReply.Order(
                report.request,
                report.enteredInstrument,
                report.enteredBuy,
                report.enteredPrice,
                0,
                0,
                0,
                report.clientOrderId());
        return order(json, order)
                .put("quantity", listings.of(order.instrument()).quantityStep(), report.enteredLots);
    }

    private static JsonMessage named(JsonMessage json, String id) {
        return id.isEmpty() ? json : json.put("client_order_id", id);
    }

    private JsonMessage execution(JsonMessage json, Report report) {
        return order(json, report)
                .put("quantity", listings.of(report.instrument).quantityStep(), report.quantity);
    }

    private JsonMessage order(JsonMessage json, Report report) {
        return order(
                json,
                new OmsReply.Order(
                        report.request,
                        report.instrument,
                        report.buy,
                        report.orderPrice,
                        report.open,
                        report.filled,
                        report.improvement,
                        report.clientOrderId()));
    }

    /** Open orders go by the name that a cancel needs. */
    private JsonMessage orders(JsonMessage json, List<OmsReply.Order> orders) {
        return json.put("orders", orders, order -> {
            Listed listed = listings.of(order.instrument());
            order(json.put("request", order.request()), order, listed.symbol(), !order.isMarket())
                    .put("order_type", order.type());
            if (order.isStop()) {
                json.put("stop", order.stop());
            }
            if (order.cash() != 0) {
                json.put("cash", listed.cashAmount(order.cash()));
            }
        });
    }

    /** In a report, a market order has a price of zero. */
    private JsonMessage order(JsonMessage json, OmsReply.Order order) {
        return order(json, order, listings.of(order.instrument()).tradedAs(), true);
    }

    private JsonMessage order(JsonMessage json, OmsReply.Order order, String symbol, boolean hasPrice) {
        Listed listed = listings.of(order.instrument());
        var cost = Listed.cost(order.buy(), order.price(), order.filled(), order.improvement());
        named(json, order.clientOrderId()).put("symbol", symbol).put("side", order.buy() ? "buy" : "sell");
        if (hasPrice) {
            json.put("price", listed.priceStep(), order.price());
        }
        json.put("open", listed.quantityStep(), order.open())
                .put("filled", listed.quantityStep(), order.filled())
                .put("average_price", listed.averagePrice(cost, order.filled()));
        return order.stopPrice() == 0 ? json : json.put("stop_price", listed.priceStep(), order.stopPrice());
    }

    private static JsonMessage instruments(OmsReply.Instruments page) {
        IntFunction<Asset> assets = byId(page.assets());
        JsonMessage json = new JsonMessage("instruments");
        return json.put("instruments", page.listings(), listing -> {
            Instrument one = listing.instrument();
            json.put("id", one.id())
                    .put("symbol", one.symbol())
                    .put("tick", one.tick())
                    .put("lot", one.lot())
                    .put("state", listing.state())
                    .put("retired", listing.terms().retired())
                    .put("base", one.base())
                    .put("quote", one.quote())
                    .put("base_symbol", assets.apply(one.base()).symbol())
                    .put("quote_symbol", assets.apply(one.quote()).symbol())
                    .put("phase", listing.rules().phase())
                    .put("band_bps", listing.rules().bandBps());
            sizes(json, listing.rules().sizes(), Listed.of(one), assets.apply(one.quote()));
        });
    }

    private static void sizes(JsonMessage json, Sizes sizes, Listed listed, Asset quote) {
        if (!sizes.equals(Sizes.ANY)) {
            json.put("min_quantity", listed.quantity(sizes.minLots()))
                    .put("max_quantity", listed.quantity(sizes.maxLots()))
                    .put("min_value", quote.amount(sizes.minValue()))
                    .put("max_value", quote.amount(sizes.maxValue()));
        }
    }

    private static JsonMessage balances(JsonMessage json, List<OmsReply.Balance> balances, List<Asset> defined) {
        IntFunction<Asset> assets = byId(defined);
        return json.put("balances", balances, balance -> {
            Asset asset = assets.apply(balance.asset());
            asset(json, asset)
                    .put("available", Long.toString(balance.available()))
                    .put("available_amount", asset.amount(balance.available()))
                    .put("frozen", Long.toString(balance.frozen()))
                    .put("frozen_amount", asset.amount(balance.frozen()));
        });
    }

    private static JsonMessage asset(JsonMessage json, Asset asset) {
        return json.put("asset", asset.id())
                .put("symbol", asset.symbol())
                .put("decimals", asset.decimals())
                .put("unit", asset.unit());
    }

    /** An asset that is neither named nor listed counts in ones. */
    private static IntFunction<Asset> byId(List<Asset> assets) {
        Map<Integer, Asset> byId = assets.stream().collect(Collectors.toMap(Asset::id, asset -> asset));
        return id -> byId.getOrDefault(id, new Asset(id, "", "1"));
    }
}

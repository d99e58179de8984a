package io.kestrel.operations.trace;

import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Trade;
import java.time.Instant;
import java.util.Locale;

/** Messages in an operator's words. Prices are ticks, and quantities lots. */
final class Wording {
    private Wording() {}

    static String of(Request request) {
        String order = (request.buy ? "buy " : "sell ") + request.quantity + " at " + request.price + " ("
                + label(request.tif) + ")";
        String action = switch (request.action) {
            case NEW -> order;
            case REPLACE -> "replace order " + request.target + " with " + order;
            case CANCEL -> "cancel order " + request.target;
            case REDUCE -> "reduce order " + request.target + " by " + request.quantity;
            case AMEND -> "amend order " + request.target + " to " + request.quantity + " in all at " + request.price;
            case CANCEL_ALL -> "cancel all orders";
        };
        return action + " on instrument " + request.instrument;
    }

    static String of(Result result) {
        String order = "order " + result.request + " of account " + result.account;
        return switch (result.kind) {
            case FILL ->
                order + (result.takerBuys ? " buys " : " sells ") + result.quantity + " at " + result.price
                        + " against order " + result.makerRequest + " of account " + result.makerAccount;
            case AMENDED -> "amended to " + result.open + " open at " + result.price;
            case MISSED -> "missed, because its target was not open";
            default -> label(result.kind) + " " + result.quantity + " of " + order;
        };
    }

    static String of(Report report) {
        return switch (report.kind) {
            case FILL ->
                (report.buy ? "bought " : "sold ") + report.quantity + " of instrument " + report.instrument + " at "
                        + report.price + (report.maker ? " as maker, " : " as taker, ") + report.open + " left";
            case CANCELLED, REDUCED ->
                label(report.kind) + " " + report.quantity + " of order " + report.request
                        + (report.cause == 0 ? "" : " by request " + report.cause);
            default -> label(report.kind);
        };
    }

    /** A trade from 0.1.0 has no time. */
    static String idOf(Trade trade) {
        return "trade " + trade.id() + (trade.timeMs == 0 ? "" : " of " + Instant.ofEpochMilli(trade.timeMs));
    }

    static String of(Trade trade) {
        return "account " + trade.buyer + " buys " + trade.quantity + " at " + trade.price + " from account "
                + trade.seller;
    }

    private static String label(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}

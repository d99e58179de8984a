package io.kestrel.websocket;

import io.kestrel.gateway.session.listing.Listed;
import io.kestrel.gateway.session.listing.Listings;
import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Addendum;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Spelling;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.TraderMessage;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Reads what a trader sends. */
final class JsonRequests {
    private static final List<String> TIFS = List.of("gtc", "ioc", "fok", "post");

    private static final List<TimeInForce> TIF_VALUES = List.of(TimeInForce.values());
    private static final List<String> SIDES = List.of("buy", "sell");
    private static final List<String> SELF_TRADES = List.of("cancel_newest", "cancel_oldest", "cancel_both");
    private static final long MAX_CLIENT = (1L << (Long.SIZE - Submission.ATTEMPT_BITS)) - 1;
    private static final long MAX_ATTEMPT = (1L << Submission.ATTEMPT_BITS) - 1;
    private static final int DEFAULT_HEARTBEAT_MS = 5_000;
    private static final int UNLISTED = Instrument.MAX_ID + 1;

    private JsonRequests() {}

    static TraderMessage.Logon logon(JsonFields fields, RandomGenerator random) {
        boolean named = fields.has("client");
        long client = fields.number("client", 0, MAX_CLIENT, random.nextLong(MAX_CLIENT));
        long attempt = named ? fields.number("attempt", 1, MAX_ATTEMPT) : 1;
        boolean resume = fields.has("last_report");
        return new TraderMessage.Logon(
                TraderMessage.VERSION,
                TraderMessage.Logon.token(client, attempt),
                fields.flag("take_over", true),
                resume,
                fields.number("last_report", 0, Long.MAX_VALUE, 0),
                fields.number("stream_id", 0, Long.MAX_VALUE, 0),
                fields.flag("cancel_on_disconnect", false),
                (int) fields.number("heartbeat_ms", 0, Integer.MAX_VALUE, DEFAULT_HEARTBEAT_MS),
                time(fields, "clock_ms"),
                fields.flag("markets", false),
                fields.flag("early", false),
                false);
    }

    /** A time on the trader's clock, or zero if the message has none. */
    static long time(JsonFields fields, String name) {
        return fields.number(name, 1, Request.LATEST_MS, 0);
    }

    /**
     * An unknown symbol, or a price or quantity off its grid, becomes zero. Order management then refuses the request
     * and uses up its number, so the requests that are already on their way behind it still follow on.
     */
    static Request request(Action action, JsonFields fields, int account, Listings listings) {
        Request request = new Request();
        request.account = account;
        request.action = action;
        request.number = fields.number("request", 0, Long.MAX_VALUE);
        request.deadlineMs = time(fields, "deadline_ms");
        boolean lostText = readTerms(fields, listings::of, request);
        if (request.hasPrice() && fields.has("client_order_id")) {
            request.clientOrderId = clientOrderId(fields.text("client_order_id"));
        }
        if (request.hasTarget()) {
            request.target = fields.number("target", 1, Long.MAX_VALUE);
        }
        if (lostText) {
            spelling(request, fields).addTo(request);
        }
        return request;
    }

    /** Reads what a request of this action is to do, and on which instrument. Returns whether its numbers fail to say what was written. */
    static boolean readTerms(JsonFields fields, Function<String, Listed> listings, Request request) {
        Action action = request.action;
        boolean everywhere = action == Action.CANCEL_ALL && !fields.has("symbol");
        Listed listed = everywhere ? Listed.UNKNOWN : listings.apply(fields.text("symbol"));
        // To a cancel_all, zero means every instrument.
        request.instrument = action == Action.CANCEL_ALL && !everywhere && listed.id() == 0 ? UNLISTED : listed.id();
        if (request.entersOrder()) {
            request.buy = fields.choice("side", SIDES) == 0;
            readOptions(fields, listed, request);
        }
        if (request.isMarket()) {
            request.tif = TimeInForce.IOC;
            request.price = fields.has("cash") ? orInvalid(listed.cash(fields.text("cash"))) : 0;
        } else if (request.hasPrice()) {
            request.tif = fields.has("tif") ? TIF_VALUES.get(fields.choice("tif", TIFS)) : TimeInForce.GTC;
            request.price = listed.ticks(fields.text("price"));
        }
        if (request.isMarket() && request.price != 0 && !fields.has("quantity")) {
            request.quantity = request.price;
        } else if (request.hasPrice() || action == Action.REDUCE) {
            request.quantity = listed.lots(fields.text("quantity"));
            if (request.looksLikeCashAlone()) {
                Addendum.markNamedLots(request);
            }
        }
        return !everywhere && hasLostText(request, listed);
    }

    private static boolean hasLostText(Request request, Listed listed) {
        return listed.id() == 0
                || request.stopPrice < 0
                || request.price < (request.hasPrice() && !request.isMarket() ? 1 : 0)
                || request.quantity < (request.hasPrice() || request.action == Action.REDUCE ? 1 : 0);
    }

    static Spelling spelling(Request request, JsonFields fields) {
        boolean hasQuantity = request.hasPrice() || request.action == Action.REDUCE;
        return Spelling.of(
                fields.peekSymbol(),
                request.hasPrice() ? fields.peek(request.isMarket() ? "cash" : "price") : "",
                hasQuantity ? fields.peek("quantity") : "",
                request.entersOrder() ? fields.peek("stop_price") : "");
    }

    private static String clientOrderId(String id) {
        boolean valid = !id.isEmpty() && id.length() <= Addendum.MAX_ID_BYTES;
        for (int i = 0; valid && i < id.length(); i++) {
            valid = id.charAt(i) >= ' ' && id.charAt(i) <= '~';
        }
        if (!valid) {
            throw new MalformedException(
                    "\"client_order_id\" needs 1 to " + Addendum.MAX_ID_BYTES + " printable ASCII characters");
        }
        return id;
    }

    private static void readOptions(JsonFields fields, Listed listed, Request into) {
        into.options = (fields.flag("market", false) ? Request.MARKET : 0)
                | (fields.has("self_trade") ? fields.choice("self_trade", SELF_TRADES) : 0);
        into.expiryMs = time(fields, "expires_ms");
        into.stopPrice = fields.has("stop_price") ? orInvalid(listed.ticks(fields.text("stop_price"))) : 0;
    }

    /** For a term whose zero would mean that there is none. */
    private static long orInvalid(long count) {
        return count == 0 ? -1 : count;
    }

    static @Nullable Action actionOf(String type) {
        return switch (type) {
            case "new" -> Action.NEW;
            case "cancel" -> Action.CANCEL;
            case "reduce" -> Action.REDUCE;
            case "replace" -> Action.REPLACE;
            case "amend" -> Action.AMEND;
            case "cancel_all" -> Action.CANCEL_ALL;
            default -> null;
        };
    }

    static OmsCall.Query query(String type, JsonFields fields, int account) {
        return switch (type) {
            case "get_instruments" -> new OmsCall.GetInstruments((int) fields.number("after", 0, Instrument.MAX_ID, 0));
            case "get_assets" -> new OmsCall.GetAssets((int) fields.number("after", -1, Asset.MAX_ID, -1) + 1);
            case "get_balances" ->
                new OmsCall.GetBalances(account, (int) fields.number("after", -1, Instrument.MAX_ID, -1), account);
            case "get_orders" -> new OmsCall.GetOpenOrders(account, fields.number("after", 0, Long.MAX_VALUE, 0));
            case "get_order" -> new OmsCall.GetOrder(account, fields.number("request", 1, Long.MAX_VALUE));
            default -> throw new MalformedException("there is no type of message \"" + type + "\" after a logon");
        };
    }
}

package io.kestrel.websocket;

import io.kestrel.gateway.session.listing.Listed;
import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Spelling;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.protocol.shared.SharedAnswer;
import io.kestrel.protocol.shared.SharedRequest;
import io.kestrel.protocol.shared.TradeKey;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;

/** A shared account's requests as JSON, over WebSocket and HTTP alike. Every mistake is a {@link MalformedException} that names its field. */
public final class SharedJson {
    public static final String ID = "client_order_id";

    private static final List<String> AMOUNTS = List.of("price", "quantity", "cash", "stop_price");

    private SharedJson() {}

    public static RequestId id(JsonFields fields, String name) {
        return RequestId.parse(fields.text(name)).orElseThrow(() -> new MalformedException(RequestId.ruleFor(name)));
    }

    /**
     * Takes all the fields that are left. It judges only what no listing can change, since the request may be a retry of one that was
     * accepted under another.
     */
    public static SharedRequest request(
            Action action, JsonFields fields, TradeKey key, RequestId id, Function<String, Listed> listings) {
        for (String name : AMOUNTS) {
            if (fields.hasText(name) && !Spelling.isPositive(fields.peek(name))) {
                throw new MalformedException("\"" + name + "\" must be a decimal above zero, such as \"10.25\"");
            }
        }
        Request request = new Request();
        request.action = action;
        if (action != Action.CANCEL) {
            JsonRequests.readTerms(fields, listings.andThen(listed -> unlessMoved(action, listed)), request);
        }
        RequestId target = request.hasTarget() ? id(fields, "target") : RequestId.NONE;
        if (request.hasTarget() && target.equals(id)) {
            throw new MalformedException("\"" + ID + "\" must differ from \"target\": every request has its own");
        }
        int validMs = (int) fields.number("valid_ms", 1, RequestId.MOST_AGE_MS, SharedRequest.DEFAULT_VALID_MS);
        fields.requireNoMore();
        var terms = SharedRequest.Terms.of(request, fields.hasText("quantity"));
        return new SharedRequest(key, id, contentOf(request, target, fields), validMs, target, terms);
    }

    /** A cancel-all follows its instrument's symbol, so one that names the book left behind would take the orders of another. */
    private static Listed unlessMoved(Action action, Listed listed) {
        return action == Action.CANCEL_ALL && listed.symbol().equals("RETIRED." + listed.id())
                ? Listed.UNKNOWN
                : listed;
    }

    static JsonMessage answer(RequestId id, SharedAnswer answer) {
        JsonMessage json = new JsonMessage("answer")
                .put(ID, id.toString())
                .put("outcome", answer.code())
                .put("final", answer.isFinal());
        return answer.request() == 0 ? json : json.put("request", answer.request());
    }

    private static long contentOf(Request request, RequestId target, JsonFields fields) {
        String text = request.action + " " + request.buy + " " + request.tif + " " + request.options + " "
                + request.expiryMs + " " + target + " " + fields.hasText("symbol") + " "
                + JsonRequests.spelling(request, fields).text();
        UUID hash = UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8));
        return hash.getMostSignificantBits() ^ hash.getLeastSignificantBits();
    }
}

package io.kestrel.api;

import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.protocol.shared.SharedAnswer;
import io.kestrel.protocol.shared.SharedRequest;
import io.kestrel.websocket.SharedJson;

/** The status and the words for a request that is not known to have been accepted. */
final class OrderRefusals {
    private static final String AGAIN = "send it again with the same \"client_order_id\"";

    private OrderRefusals() {}

    static Refusal of(SharedRequest request, SharedAnswer answer) {
        int account = request.key().account();
        Refusal plain = switch (answer.kind()) {
            case DECIDED -> new Refusal(409, causeOf(answer.outcome(), request));
            case CANCELLED -> new Refusal(409, "a cancel of this \"client_order_id\" came first");
            case OTHER_CONTENT -> new Refusal(409, "another request has this \"client_order_id\"");
            case PENDING -> new Refusal(503, "it is on its way to matching; to learn more, " + AGAIN);
            case UNKNOWN -> new Refusal(503, "the venue has not answered, so it may yet take effect; " + AGAIN);
            case TOO_OLD ->
                new Refusal(
                        410,
                        "the date of \"client_order_id\" is too old, or from before a recovery; look the order up");
            case TOO_EARLY ->
                new Refusal(
                        400,
                        "the date of \"client_order_id\" or \"target\" is over " + RequestId.MOST_AHEAD_MS
                                + " ms ahead of /v1/time");
            case OVERLOADED ->
                new Refusal(429, "account " + account + " has too many recent requests; wait, and " + AGAIN);
            case NOT_SHARED -> new Refusal(403, "account " + account + " is not shared; see kestrel account-mode");
            case HELD_BY_BROKER -> new Refusal(403, Refusal.heldByBroker(account));
            case REVOKED_KEY -> new Refusal(401, "the key is revoked");
            case UNKNOWN_ACCOUNT -> new Refusal(404, "there is no account " + account);
        };
        return plain.as(answer.code(), answer.isFinal())
                .with(SharedJson.ID, request.id().toString());
    }

    private static String causeOf(Outcome outcome, SharedRequest request) {
        boolean market = (request.terms().options() & Request.MARKET) != 0;
        return switch (outcome) {
            case UNKNOWN_INSTRUMENT ->
                request.terms().instrument() != 0 && request.target().isValid()
                        ? "\"symbol\" is not that of the order"
                        : "there is no instrument with this \"symbol\"";
            case INVALID_PRICE ->
                market
                        ? "\"cash\" is no multiple of tick x lot, or the instrument has no band and so takes no \"market\" order"
                        : "\"price\" is no multiple of the tick, or is too large";
            case INVALID_QUANTITY -> "\"quantity\" is no multiple of the lot, or is too large";
            case TOO_SMALL, TOO_LARGE -> "\"quantity\", or its value, is outside the instrument's limits";
            case INVALID_TIF -> "the \"tif\" of an amend is gtc or post";
            case INVALID_OPTIONS ->
                "\"stop_price\" is no multiple of the tick, or it, \"expires_ms\" or \"cash\" does not go with this order";
            case NOT_OPEN -> "\"target\" is not an open order";
            case EXPIRED -> "it came after its \"valid_ms\" or \"expires_ms\"; compare your clock with /v1/time";
            default -> "it is refused: " + outcome.label().replace('_', ' ');
        };
    }
}

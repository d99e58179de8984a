package io.kestrel.api;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;

/** Ends a call with an HTTP status, and a cause for the caller. */
final class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int MOST_QUOTED = 100;

    final int status;
    final ObjectNode body;

    /** It is final if the call itself is at fault: it has had no effect, and repeating it is of no use. */
    Refusal(int status, String cause) {
        super(cause, null, false, false);
        this.status = status;
        body = JsonNodeFactory.instance.objectNode().put("error", cause);
        as(codeOf(status), status < 500 && status != 401 && status != 403 && status != 429);
    }

    static String quoted(String text) {
        return "'" + (text.length() > MOST_QUOTED ? text.substring(0, MOST_QUOTED) + "..." : text) + "'";
    }

    static String heldByBroker(int account) {
        return "a broker holds account " + account + ", so its trade keys do not work";
    }

    /** In place of what its status implies. */
    Refusal as(String code, boolean isFinal) {
        body.put("code", code).put("final", isFinal);
        return this;
    }

    Refusal with(String name, String value) {
        body.put(name, value);
        return this;
    }

    private static String codeOf(int status) {
        return switch (status) {
            case 400 -> "malformed";
            case 401 -> "invalid_key";
            case 403 -> "not_allowed";
            case 404 -> "not_found";
            case 405 -> "wrong_method";
            case 409 -> "refused";
            case 413 -> "body_too_large";
            case 429 -> "too_many_calls";
            case 503 -> "unavailable";
            default -> "failed";
        };
    }
}

package io.kestrel.protocol.shared;

import io.kestrel.protocol.Outcome;
import java.util.Locale;

/**
 * What has become of a {@link SharedRequest}.
 *
 * @param outcome says something only if it is {@link Kind#DECIDED}
 * @param request the number that it was given, or zero
 * @param repeated whether an earlier copy had been given that number
 */
public record SharedAnswer(Kind kind, Outcome outcome, long request, boolean repeated) {
    /** The order of the constants is the wire format. */
    public enum Kind {
        // These hold for every copy, and for good.
        DECIDED,
        /** A cancel of this ID came first. */
        CANCELLED,
        /** Another request has the ID. */
        OTHER_CONTENT,

        /** It has its number, and waits for matching. */
        PENDING,
        /** Nothing is known of it. */
        UNKNOWN,
        /** No copy will be taken any more, but an earlier one may have been. */
        TOO_OLD,

        // This copy was not taken. Another may have been, or may still be.
        TOO_EARLY,
        /** There is no room to remember its ID. */
        OVERLOADED,
        NOT_SHARED,
        HELD_BY_BROKER,
        REVOKED_KEY,
        UNKNOWN_ACCOUNT
    }

    public static SharedAnswer of(Kind kind) {
        return new SharedAnswer(kind, Outcome.ACCEPTED, 0, false);
    }

    /** This later word on a request, with the earlier one's say on whether it was repeated. */
    public SharedAnswer asFirstGiven(SharedAnswer earlier) {
        return new SharedAnswer(kind, outcome, request, earlier.repeated);
    }

    public boolean isAccepted() {
        return kind == Kind.DECIDED && outcome == Outcome.ACCEPTED;
    }

    /** Whether it says for good if the request takes effect. */
    public boolean isFinal() {
        return kind == Kind.DECIDED || kind == Kind.CANCELLED || kind == Kind.OTHER_CONTENT;
    }

    /** Its name in text protocols. */
    public String code() {
        return kind == Kind.DECIDED ? outcome.label() : kind.name().toLowerCase(Locale.ROOT);
    }
}

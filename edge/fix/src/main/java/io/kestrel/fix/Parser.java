package io.kestrel.fix;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quickfix.FieldException;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.field.MsgType;
import quickfix.field.SessionRejectReason;

/** Gives the library a trader's message exactly as {@link Fields} reads it, or else one that the library rejects with the cause. */
final class Parser {
    private static final int PLACE_OF_TYPE = 2;

    private Parser() {}

    static boolean hasChecksum(String text) {
        int trailer = text.length() - Fields.TRAILER_CHARS;
        int sum = 0;
        for (int at = 0; at < trailer; at++) {
            sum += text.charAt(at);
        }
        return text.startsWith("\u000110=", trailer - 1)
                && Fields.number(text, trailer + "10=".length(), text.length() - 1) == (sum & 0xFF)
                && text.charAt(text.length() - 1) == Fields.END;
    }

    /** The message {@link #hasChecksum}. */
    static Message parse(String text) {
        Map<Integer, String> single = new LinkedHashMap<>();
        FieldException fault = null;
        Fields fields = Fields.of(text);
        for (int place = 0; fields.next(); place++) {
            boolean repeats = isSingle(fields.tag()) && single.putIfAbsent(fields.tag(), fields.value()) != null;
            fault = fault == null ? faultAt(fields, place, repeats) : fault;
        }
        if (fault != null) {
            return new Unreadable(single, fault);
        }
        try {
            Message message = new Message(text, Dictionary.FIX44);
            // The library puts a field that it does not know into the group before it.
            single.forEach((tag, value) -> {
                if (Dictionary.isVenues(tag)) {
                    message.setString(tag, value);
                }
            });
            return message;
        } catch (InvalidMessage e) {
            // Its text repeats the message, which may hold a key.
            return new Unreadable(
                    single,
                    new FieldException(
                            SessionRejectReason.OTHER, "a repeating group cannot be read", Fields.NO_NUMBER));
        }
    }

    /** The library would take the last of two such fields. */
    private static boolean isSingle(int tag) {
        return Dictionary.isVenues(tag) || Dictionary.isPlainHeader(tag);
    }

    private static @Nullable FieldException faultAt(Fields fields, int place, boolean repeats) {
        if (fields.fault() != null) {
            return fields.fault();
        } else if (place == PLACE_OF_TYPE && fields.tag() != MsgType.FIELD) {
            return new FieldException(SessionRejectReason.TAG_SPECIFIED_OUT_OF_REQUIRED_ORDER, MsgType.FIELD);
        }
        return repeats ? new FieldException(SessionRejectReason.TAG_APPEARS_MORE_THAN_ONCE, fields.tag()) : null;
    }

    /** Only a header, and a fault that the library finds when it validates the message. */
    private static final class Unreadable extends Message {
        private static final long serialVersionUID = 1;

        /** The library asks a message for its fault only if parsing it has met one. */
        private static final String FAULTY = "8=FIX.4.4|9=0|35=0|58=a|58=a|10=000|".replace('|', Fields.END);

        private final FieldException fault;

        Unreadable(Map<Integer, String> fields, FieldException fault) {
            this.fault = fault;
            try {
                fromString(FAULTY, Dictionary.FIX44, true);
            } catch (InvalidMessage e) {
                throw new IllegalStateException(e);
            }
            getHeader().setString(MsgType.FIELD, "");
            fields.forEach(getHeader()::setString);
        }

        @Override
        public FieldException getException() {
            return fault;
        }
    }
}

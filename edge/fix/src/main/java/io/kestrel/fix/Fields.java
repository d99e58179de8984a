package io.kestrel.fix;

import org.jspecify.annotations.Nullable;
import quickfix.FieldException;
import quickfix.field.SessionRejectReason;
import quickfix.field.Signature;
import quickfix.field.SignatureLength;

/**
 * Goes through a message's fields in order. A data field may hold any bytes, so it ends where its length says, and nothing is looked for
 * inside it. After a {@link #fault} it goes on at the next separator, which serves only to address a Reject.
 */
final class Fields {
    static final char END = '\u0001';
    static final int TRAILER_CHARS = "10=000|".length();
    static final int FIRST_USER_TAG = 5_000;

    /** In place of a tag or a length. */
    static final int NO_NUMBER = -1;

    private static final int MOST_DIGITS = 9;

    private final String text;

    /** No data field reaches it. */
    private final int bodyEnd;

    private int tag = NO_NUMBER;
    private int start;
    private int end = -1;
    private int lengthTag = NO_NUMBER;
    private int length;
    private boolean hasOverrun;
    private boolean endsInData;
    private @Nullable FieldException fault;

    private Fields(String text, int bodyEnd) {
        this.text = text;
        this.bodyEnd = bodyEnd;
    }

    static Fields of(String message) {
        return new Fields(message, message.length() - TRAILER_CHARS);
    }

    /** From the field that starts at a place. */
    static Fields of(String message, int at) {
        Fields fields = of(message);
        fields.end = at - 1;
        return fields;
    }

    /** For as much of a message as has come. */
    static Fields ofStart(String start) {
        return new Fields(start, start.length());
    }

    /** The value of a message's first field with this tag, or empty. */
    static String first(String message, int tag) {
        for (Fields fields = of(message); fields.next(); ) {
            if (fields.tag == tag) {
                return fields.value();
            }
        }
        return "";
    }

    /** Whether a standard data field goes on beyond the message's end, by its length. */
    static boolean endsInData(String message) {
        Fields fields = of(message);
        while (fields.next()) {
            if (fields.endsInData) {
                return true;
            }
        }
        return false;
    }

    /** {@link #NO_NUMBER} unless it is a few digits. */
    static int number(String text, int start, int end) {
        int number = end > start && end - start <= MOST_DIGITS ? 0 : NO_NUMBER;
        for (int at = start; at < end && number >= 0; at++) {
            int digit = text.charAt(at) - '0';
            number = digit < 0 || digit > 9 ? NO_NUMBER : 10 * number + digit;
        }
        return number;
    }

    /** A tag has no leading zero. */
    private static int tag(String text, int start, int end) {
        return end > start + 1 && text.charAt(start) == '0' ? NO_NUMBER : number(text, start, end);
    }

    /** Returns false if no whole field is left. */
    boolean next() {
        int at = end + 1;
        int separator = text.indexOf(END, at);
        if (separator < 0) {
            return false;
        }
        int firmsLength = isFirms(tag) ? number(text, start, end) : NO_NUMBER;
        int equals = at;
        while (equals < separator && text.charAt(equals) != '=') {
            equals++;
        }
        tag = equals < separator ? tag(text, at, equals) : NO_NUMBER;
        start = Math.min(equals + 1, separator);
        end = separator;
        if (tag == NO_NUMBER) {
            fail(SessionRejectReason.OTHER, "a field does not start with a tag and =", NO_NUMBER);
        } else if (Dictionary.isData(tag)) {
            readData();
        } else if (tag == SignatureLength.FIELD || (Dictionary.isData(tag + 1) && tag + 1 != Signature.FIELD)) {
            lengthTag = tag;
            length = number(text, start, end);
        } else if (isFirms(tag) && firmsLength > end - start && firmsLength < FixFramer.MAX_BODY_BYTES) {
            readFirmsData(firmsLength);
        }
        return true;
    }

    int tag() {
        return tag;
    }

    String value() {
        return end == start + 1 ? Reply.textOf(text.charAt(start)) : text.substring(start, end);
    }

    int valueAt() {
        return start;
    }

    /** Where the next field starts. */
    int nextAt() {
        return end + 1;
    }

    /** Whether what may be a data field's length has reached beyond the text. */
    boolean hasOverrun() {
        return hasOverrun;
    }

    /** The first reason why the fields so far cannot be told apart. */
    @Nullable
    FieldException fault() {
        return fault;
    }

    private void readData() {
        int needed = tag == Signature.FIELD ? SignatureLength.FIELD : tag - 1;
        if (lengthTag != needed) {
            fail(SessionRejectReason.REQUIRED_TAG_MISSING, "field " + tag + " must follow its length", needed);
        } else if (endsAfter(length)) {
            end = start + length;
        } else {
            endsInData |= start + length >= text.length();
            fail(SessionRejectReason.VALUE_IS_INCORRECT, "it is not the length of field " + tag, needed);
        }
        lengthTag = NO_NUMBER;
    }

    /**
     * Only the firm knows whether a number in one of its fields is the length of the next. That matters only if the length takes in
     * something else than more such fields.
     */
    private void readFirmsData(int firmsLength) {
        if (endsAfter(firmsLength) && !areIgnored(end + 1, start + firmsLength)) {
            end = start + firmsLength;
            fail(
                    SessionRejectReason.NON_DATA_VALUE_INCLUDES_FIELD_DELIMITER,
                    "the field before it may be its length, and a user-defined field cannot hold a separator",
                    tag);
        }
    }

    private boolean areIgnored(int from, int through) {
        for (int at = from; at <= through; at = text.indexOf(END, at) + 1) {
            if (!isFirms(tag(text, at, text.indexOf('=', at)))) {
                return false;
            }
        }
        return true;
    }

    private static boolean isFirms(int tag) {
        return tag >= FIRST_USER_TAG && !Dictionary.isVenues(tag);
    }

    private boolean endsAfter(int bytes) {
        hasOverrun |= start + bytes >= bodyEnd;
        return bytes >= 0 && start + bytes < bodyEnd && text.charAt(start + bytes) == END;
    }

    private void fail(int reason, String text, int field) {
        if (fault == null) {
            fault = new FieldException(reason, text, field);
        }
    }
}

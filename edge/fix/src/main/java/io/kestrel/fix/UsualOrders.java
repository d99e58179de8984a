package io.kestrel.fix;

import static io.kestrel.fix.Fields.END;
import static io.kestrel.fix.Fields.FIRST_USER_TAG;
import static io.kestrel.fix.Fields.TRAILER_CHARS;
import static io.kestrel.fix.Fields.number;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.OnBehalfOfCompID;
import quickfix.field.OnBehalfOfSubID;
import quickfix.field.SenderCompID;
import quickfix.field.SenderLocationID;
import quickfix.field.SenderSubID;
import quickfix.field.SendingTime;
import quickfix.field.TargetCompID;
import quickfix.field.TargetSubID;

/**
 * Reads an order, cancel or replace in one pass, if the library would certainly find nothing wrong with it. It judges nothing: whatever it
 * declines goes to the library. Its tables come from the library's dictionary. See journal/text-order-entry.md.
 */
final class UsualOrders {
    private static final String START = FixFramer.BEGIN_STRING + "9=";
    private static final int DICTIONARY_TAGS = 1_000;
    private static final String TYPES =
            MsgType.ORDER_SINGLE + MsgType.ORDER_CANCEL_REQUEST + MsgType.ORDER_CANCEL_REPLACE_REQUEST;
    private static final Set<Integer> HEADER = Set.of(
            MsgSeqNum.FIELD,
            SenderCompID.FIELD,
            TargetCompID.FIELD,
            SendingTime.FIELD,
            SenderSubID.FIELD,
            SenderLocationID.FIELD,
            TargetSubID.FIELD,
            OnBehalfOfCompID.FIELD,
            OnBehalfOfSubID.FIELD);

    private static final List<UsualOrders> BY_TYPE = TYPES.chars()
            .mapToObj(type -> new UsualOrders(Character.toString(type)))
            .toList();

    /** What the session layer needs of a message, and its fields. */
    record Order(int sequence, long sentMs, Inbound fields) {}

    private enum Form {
        TEXT,
        WHOLE,
        DECIMAL,
        TIME,
        CHARACTER
    }

    /** {@code choices} are the values of a {@link Form#CHARACTER}. */
    private record Rule(Form form, boolean inHeader, boolean required, String choices) {}

    private static final Rule USER_DEFINED = new Rule(Form.TEXT, false, false, "");

    private final @Nullable Rule[] rules = new Rule[DICTIONARY_TAGS];
    private int requiredFields;

    private UsualOrders(String type) {

        for (int tag = 1; tag < DICTIONARY_TAGS; tag++) {
            boolean inHeader = HEADER.contains(tag);
            boolean required = inHeader
                    ? Dictionary.FIX44.isRequiredHeaderField(tag)
                    : Dictionary.FIX44.isRequiredField(type, tag);
            requiredFields += required ? 1 : 0;
            if (inHeader || (Dictionary.FIX44.isMsgField(type, tag) && !Dictionary.FIX44.isGroup(type, tag))) {
                Form form = formOf(tag);
                rules[tag] = form == null ? null : new Rule(form, inHeader, required, choicesOf(tag));
            }
        }
    }

    /** Makes the tables, which takes too long for a loop. */
    static void load() {}

    /** The message {@link Parser#hasChecksum has its CheckSum}. */
    static @Nullable Order read(String text) {
        int lengthEnd = text.startsWith(START) ? text.indexOf(END, START.length()) : -1;
        int typeAt = lengthEnd + "|35=".length();
        int trailer = text.length() - TRAILER_CHARS;
        if (lengthEnd < 0
                || typeAt + 2 > trailer
                || number(text, START.length(), lengthEnd) != trailer - lengthEnd - 1
                || !text.startsWith("35=", lengthEnd + 1)
                || text.charAt(typeAt + 1) != END) {
            return null;
        }
        int type = TYPES.indexOf(text.charAt(typeAt));
        return type < 0 ? null : BY_TYPE.get(type).readFields(text, typeAt + 2, trailer);
    }

    private @Nullable Order readFields(String text, int start, int trailer) {
        Inbound fields = new Inbound(text);
        fields.add(MsgType.FIELD, start - 2, start - 1);
        int missing = requiredFields;
        int sequence = 0;
        long sentMs = 0;
        boolean inHeader = true;
        for (Fields each = Fields.of(text, start); each.nextAt() < trailer && each.next(); ) {
            int value = each.valueAt();
            int end = each.nextAt() - 1;
            int tag = each.tag();
            Rule rule = tag >= FIRST_USER_TAG ? USER_DEFINED : tag > 0 && tag < DICTIONARY_TAGS ? rules[tag] : null;
            if (rule == null
                    || each.fault() != null
                    || (rule.inHeader && !inHeader)
                    || fields.isSetField(tag)
                    || !fits(rule, text, value, end)) {
                return null;
            }
            if (tag == MsgSeqNum.FIELD) {
                sequence = number(text, value, end);
            } else if (tag == SendingTime.FIELD) {
                sentMs = Timestamps.epochMs(text, value, end);
            }
            fields.add(tag, value, end);
            inHeader = rule.inHeader;
            missing -= rule.required ? 1 : 0;
        }
        return missing == 0 ? new Order(sequence, sentMs, fields) : null;
    }

    private static boolean fits(Rule rule, String text, int start, int end) {
        return switch (rule.form) {
            case TEXT -> end > start;
            case WHOLE -> number(text, start, end) >= 0;
            case DECIMAL -> isDecimal(text, start, end);
            case TIME -> Timestamps.epochMs(text, start, end) != Timestamps.UNUSUAL;
            case CHARACTER -> end == start + 1 && rule.choices.indexOf(text.charAt(start)) >= 0;
        };
    }

    private static boolean isDecimal(String text, int start, int end) {
        int points = 0;
        for (int at = start; at < end; at++) {
            char next = text.charAt(at);
            points += next == '.' ? 1 : next < '0' || next > '9' ? 2 : 0;
        }
        return points < 2 && end - start > points;
    }

    private static @Nullable Form formOf(int tag) {
        boolean listed = Dictionary.FIX44.hasFieldValue(tag);
        return switch (Dictionary.FIX44.getFieldType(tag)) {
            case STRING, MULTIPLEVALUESTRING, CURRENCY, EXCHANGE -> listed ? Form.CHARACTER : Form.TEXT;
            case INT, SEQNUM -> listed ? Form.CHARACTER : Form.WHOLE;
            case CHAR -> Form.CHARACTER;
            case PRICE, QTY, AMT -> Form.DECIMAL;
            case UTCTIMESTAMP -> Form.TIME;
            default -> null;
        };
    }

    /** Some fields take any value beside the named ones, but only in their type's format. */
    private static String choicesOf(int tag) {
        StringBuilder choices = new StringBuilder();
        for (char one = '0'; one <= 'z'; one++) {
            if (Dictionary.FIX44.getValueName(tag, String.valueOf(one)) != null) {
                choices.append(one);
            }
        }
        return choices.toString();
    }
}

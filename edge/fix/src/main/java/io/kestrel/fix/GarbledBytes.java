package io.kestrel.fix;

import java.util.Set;
import java.util.UUID;
import quickfix.field.MsgType;
import quickfix.field.TestReqID;

/**
 * Decides what can be trusted behind garbled bytes. If those may have opened a field with someone else's text, a message that follows may
 * be only quoted there. So nothing counts until the firm has answered a new TestRequest, which no earlier text can have foreseen. That
 * answer shows the gap, and the firm sends the rest again.
 */
final class GarbledBytes {
    /** The fields of plain session messages, whose values an engine chooses itself. */
    private static final Set<String> ENGINES_TAGS =
            Set.of("7", "8", "9", "10", "16", "34", "35", "36", "43", "49", "52", "56", "97", "112", "122", "123");

    private static final int MOST_TAG_CHARS = 4;

    /** A read can end anywhere. */
    private final StringBuilder tag = new StringBuilder();

    private boolean inValue;
    private String question = "";

    /** Returns the TestReqID that must now be sent, or empty. */
    String skip(String bytes) {
        for (int at = 0; at < bytes.length() && question.isEmpty(); at++) {
            char next = bytes.charAt(at);
            if (next == Fields.END) {
                endField();
            } else if (next == '=' && !inValue) {
                inValue = true;
                if (!ENGINES_TAGS.contains(tag.toString())) {
                    question = "garbled-" + UUID.randomUUID();
                    return question;
                }
            } else if (!inValue && tag.length() < MOST_TAG_CHARS) {
                tag.append(next);
            }
        }
        return "";
    }

    /** Whether a well-framed message is certainly the firm's own. */
    boolean lets(String message) {
        endField();
        if (!question.isEmpty()
                && Fields.first(message, MsgType.FIELD).equals(MsgType.HEARTBEAT)
                && Fields.first(message, TestReqID.FIELD).equals(question)) {
            question = "";
        }
        return question.isEmpty();
    }

    private void endField() {
        tag.setLength(0);
        inValue = false;
    }
}

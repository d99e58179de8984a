package io.kestrel.fix;

import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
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

    private final Consumer<String> testRequests;

    /** A read can end anywhere. */
    private final StringBuilder tag = new StringBuilder();

    private boolean inValue;
    private String question = "";

    /** Those since the question was last asked may have been its answer. */
    private boolean hasSkipped;

    /** {@code testRequests} sends one with the ID that it is given. */
    GarbledBytes(Consumer<String> testRequests) {
        this.testRequests = testRequests;
    }

    void skip(String bytes) {
        hasSkipped = true;
        for (int at = 0; at < bytes.length() && question.isEmpty(); at++) {
            char next = bytes.charAt(at);
            if (next == Fields.END) {
                endField();
            } else if (next == '=' && !inValue) {
                inValue = true;
                if (!ENGINES_TAGS.contains(tag.toString())) {
                    doubtWhatFollows();
                }
            } else if (!inValue && tag.length() < MOST_TAG_CHARS) {
                tag.append(next);
            }
        }
    }

    void doubtWhatFollows() {
        question = "garbled-" + UUID.randomUUID();
        ask();
    }

    /** Whether a well-framed message is certainly the firm's own. */
    boolean lets(String message) {
        endField();
        if (question.isEmpty()) {
            return true;
        } else if (Fields.first(message, MsgType.FIELD).equals(MsgType.HEARTBEAT)
                && Fields.first(message, TestReqID.FIELD).equals(question)) {
            question = "";
            return true;
        } else if (hasSkipped) {
            ask();
        }
        return false;
    }

    private void ask() {
        hasSkipped = false;
        testRequests.accept(question);
    }

    private void endField() {
        tag.setLength(0);
        inValue = false;
    }
}

package io.kestrel.fix;

import java.util.Arrays;
import quickfix.FixVersions;
import quickfix.field.MsgSeqNum;
import quickfix.field.MsgType;
import quickfix.field.SendingTime;

/**
 * An application message on its way to a trader. It has the same text as the library's {@link quickfix.Message} would, which keeps
 * three trees of objects for each. See journal/text-order-entry.md.
 */
final class Reply {
    private static final char END = '\u0001';
    private static final String START = "8=" + FixVersions.BEGINSTRING_FIX44 + END + "9=";

    private final String type;
    /** In rising order. */
    private int[] tags = new int[20];

    private String[] values = new String[20];
    private int count;
    private String groups = "";

    Reply(String type) {
        this.type = type;
    }

    static String field(int tag, Object value) {
        return tag + "=" + value + END;
    }

    void setString(int tag, String value) {
        int place = count;
        while (place > 0 && tags[place - 1] > tag) {
            place--;
        }
        if (place > 0 && tags[place - 1] == tag) {
            values[place - 1] = value;
            return;
        }
        if (count == tags.length) {
            tags = Arrays.copyOf(tags, 2 * count);
            values = Arrays.copyOf(values, 2 * count);
        }
        for (int later = count++; later > place; later--) {
            tags[later] = tags[later - 1];
            values[later] = values[later - 1];
        }
        tags[place] = tag;
        values[place] = value;
    }

    void setChar(int tag, char value) {
        setString(tag, String.valueOf(value));
    }

    void setInt(int tag, int value) {
        setString(tag, Integer.toString(value));
    }

    void setTime(int tag, long epochMs) {
        setString(tag, Timestamps.text(epochMs));
    }

    void removeField(int tag) {
        int place = Arrays.binarySearch(tags, 0, count, tag);
        if (place >= 0) {
            count--;
            System.arraycopy(tags, place + 1, tags, place, count - place);
            System.arraycopy(values, place + 1, values, place, count - place);
        }
    }

    /** Each entry is its {@link #field}s, in the group's order. */
    void addGroup(int countTag, String... entries) {
        groups += field(countTag, entries.length) + String.join("", entries);
    }

    /** The whole message. {@code sender} and {@code target} are the {@link #field}s of the CompIDs. */
    String encode(int sequence, String sender, String target, long nowMs) {
        StringBuilder text = new StringBuilder(288);
        text.append(MsgType.FIELD).append('=').append(type).append(END);
        text.append(MsgSeqNum.FIELD).append('=').append(sequence).append(END).append(sender);
        text.append(SendingTime.FIELD)
                .append('=')
                .append(Timestamps.text(nowMs))
                .append(END);
        appendBody(text.append(target));
        text.insert(0, START + text.length() + END);
        int sum = 0;
        for (int at = 0; at < text.length(); at++) {
            sum += text.charAt(at);
        }
        sum &= 0xFF;
        return text.append("10=")
                .append(sum / 100)
                .append(sum / 10 % 10)
                .append(sum % 10)
                .append(END)
                .toString();
    }

    /** The body alone. */
    @Override
    public String toString() {
        return appendBody(new StringBuilder()).toString();
    }

    private StringBuilder appendBody(StringBuilder text) {
        for (int i = 0; i < count; i++) {
            text.append(tags[i]).append('=').append(values[i]).append(END);
        }
        return text.append(groups);
    }
}

package io.kestrel.fix;

import io.kestrel.gateway.session.listing.Step;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.AsciiEncoding;
import org.agrona.ExpandableArrayBuffer;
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

    private static final List<String> CHARACTERS =
            IntStream.range(0, 128).mapToObj(Character::toString).toList();
    private static final ThreadLocal<Text> TEXTS = ThreadLocal.withInitial(Text::new);
    /** Room for BodyLength's value. */
    private static final int NUMBER_BYTES = 12;

    private final String type;
    /** In rising order. */
    private int[] tags = new int[20];

    /** Each is a string, {@link Steps} or {@link Numbered}. */
    private Object[] values = new Object[20];

    private int count;
    private String groups = "";

    private record Numbered(String prefix, long number) {}

    private record Steps(Step step, long count) {}

    Reply(String type) {
        this.type = type;
    }

    static String field(int tag, Object value) {
        return tag + "=" + value + END;
    }

    static String textOf(char value) {
        return value < CHARACTERS.size() ? CHARACTERS.get(value) : String.valueOf(value);
    }

    /** The number is not negative. */
    void setNumbered(int tag, String prefix, long number) {
        set(tag, new Numbered(prefix, number));
    }

    void setSteps(int tag, Step step, long steps) {
        set(tag, step.isShort(steps) ? new Steps(step, steps) : step.times(steps));
    }

    void setString(int tag, String value) {
        set(tag, value);
    }

    private void set(int tag, Object value) {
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
        setString(tag, textOf(value));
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
        Text text = TEXTS.get();
        int body = START.length() + NUMBER_BYTES;
        text.end = body;
        text.field(MsgType.FIELD, type)
                .number(MsgSeqNum.FIELD)
                .add('=')
                .number(sequence)
                .add(END)
                .add(sender);
        writeBody(text.field(SendingTime.FIELD, Timestamps.text(nowMs)).add(target));
        int end = text.end;
        int start = body - 1 - AsciiEncoding.digitCount(end - body) - START.length();
        text.end = start;
        text.add(START).number(end - body).add(END).end = end;
        int sum = text.sumFrom(start) & 0xFF;
        return text.add("10=")
                .number(sum / 100)
                .number(sum / 10 % 10)
                .number(sum % 10)
                .add(END)
                .from(start);
    }

    /** The body alone. */
    @Override
    public String toString() {
        return writeBody(new Text()).from(0);
    }

    private Text writeBody(Text text) {
        for (int i = 0; i < count; i++) {
            if (values[i] instanceof Steps steps) {
                text.number(tags[i]).add('=').add(steps).add(END);
            } else if (values[i] instanceof Numbered id) {
                text.number(tags[i]).add('=').add(id.prefix).number(id.number).add(END);
            } else {
                text.field(tags[i], (String) values[i]);
            }
        }
        return text.add(groups);
    }

    /** In ISO 8859-1. */
    private static final class Text {
        final ExpandableArrayBuffer bytes = new ExpandableArrayBuffer(512);
        int end;

        Text field(int tag, String value) {
            return number(tag).add('=').add(value).add(END);
        }

        Text number(long value) {
            end += bytes.putNaturalLongAscii(end, value);
            return this;
        }

        Text add(Steps value) {
            bytes.checkLimit(end + Step.MOST_BYTES);
            end = value.step.write(value.count, bytes.byteArray(), end);
            return this;
        }

        Text add(char value) {
            bytes.putByte(end++, (byte) value);
            return this;
        }

        @SuppressWarnings("deprecation") // It is right for this character set, and the only one that makes no array.
        Text add(String value) {
            bytes.checkLimit(end + value.length());
            value.getBytes(0, value.length(), bytes.byteArray(), end);
            end += value.length();
            return this;
        }

        int sumFrom(int start) {
            byte[] array = bytes.byteArray();
            int sum = 0;
            for (int at = start; at < end; at++) {
                sum += array[at];
            }
            return sum;
        }

        String from(int start) {
            return new String(bytes.byteArray(), start, end - start, StandardCharsets.ISO_8859_1);
        }
    }
}

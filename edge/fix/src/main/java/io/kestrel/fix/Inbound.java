package io.kestrel.fix;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import quickfix.Field;
import quickfix.FieldNotFound;
import quickfix.Message;

/** The header and body of a trader's message that has passed the dictionary's checks, without its groups. */
final class Inbound {
    private static final int TAG = 0;
    private static final int START = 1;
    private static final int END = 2;
    private static final int INTS_EACH = 3;

    /** Has the values. */
    private final String text;

    private int[] fields = new int[INTS_EACH * 14];
    private int used;
    /** A bit for each tag modulo 64, since most that are asked for are absent. */
    private long present;

    Inbound(String text) {
        this.text = text;
    }

    static Inbound of(Message message) {
        List<Field<?>> all = new ArrayList<>();
        message.getHeader().iterator().forEachRemaining(all::add);
        message.iterator().forEachRemaining(all::add);
        Inbound fields =
                new Inbound(all.stream().map(one -> one.getObject().toString()).collect(Collectors.joining()));
        int start = 0;
        for (Field<?> one : all) {
            int end = start + one.getObject().toString().length();
            fields.add(one.getTag(), start, end);
            start = end;
        }
        return fields;
    }

    void add(int tag, int start, int end) {
        if (used == fields.length) {
            fields = Arrays.copyOf(fields, 2 * used);
        }
        fields[used + TAG] = tag;
        fields[used + START] = start;
        fields[used + END] = end;
        used += INTS_EACH;
        present |= 1L << tag;
    }

    /** Zero if it is absent. */
    int length(int tag) {
        int place = placeOf(tag);
        return place < 0 ? 0 : fields[place + END] - fields[place + START];
    }

    /** The value is not empty. */
    boolean is(int tag, String value) {
        return length(tag) == value.length() && text.startsWith(value, fields[placeOf(tag) + START]);
    }

    boolean isSetField(int tag) {
        return placeOf(tag) >= 0;
    }

    Optional<String> getOptionalString(int tag) {
        int place = placeOf(tag);
        return place < 0 ? Optional.empty() : Optional.of(valueAt(place));
    }

    String getString(int tag) throws FieldNotFound {
        return valueAt(require(tag));
    }

    char getChar(int tag) throws FieldNotFound {
        return text.charAt(fields[require(tag) + START]);
    }

    int getInt(int tag) throws FieldNotFound {
        int place = require(tag);
        return Integer.parseInt(text, fields[place + START], fields[place + END], 10);
    }

    long getTimeMs(int tag) throws FieldNotFound {
        return Timestamps.parse(tag, getString(tag));
    }

    private String valueAt(int place) {
        int start = fields[place + START];
        return fields[place + END] == start + 1
                ? Reply.textOf(text.charAt(start))
                : text.substring(start, fields[place + END]);
    }

    private int require(int tag) throws FieldNotFound {
        int place = placeOf(tag);
        if (place < 0) {
            throw new FieldNotFound(tag);
        }
        return place;
    }

    private int placeOf(int tag) {
        int place = ((present >>> tag) & 1) == 0 ? -1 : used - INTS_EACH;
        while (place >= 0 && fields[place + TAG] != tag) {
            place -= INTS_EACH;
        }
        return place;
    }
}

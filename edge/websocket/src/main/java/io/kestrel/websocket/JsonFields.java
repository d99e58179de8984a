package io.kestrel.websocket;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.kestrel.platform.MalformedException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;

/** A trader's message: one flat JSON object. Each field is taken once, so that a misspelt one is left over and noticed. */
public final class JsonFields {
    /** More than any type of message has. */
    private static final int MOST_FIELDS = 24;

    private static final ThreadLocal<FlatParser> PARSERS = ThreadLocal.withInitial(FlatParser::new);
    /** Stands among the values for one that is among the numbers. */
    private static final Long NUMBER = 0L;

    private final String[] names = new String[MOST_FIELDS];
    private final Object[] values = new Object[MOST_FIELDS];
    private final long[] numbers = new long[MOST_FIELDS];
    private int count;
    /** A bit for each field that has not been taken. */
    private int left;
    /** Kept until the message's turn, so that those before it still take effect. */
    private String fault = "";

    public static JsonFields parse(String text) {
        return new JsonFields().become(text);
    }

    /** One whose fields can be taken without taking these. */
    public JsonFields copy() {
        JsonFields copy = new JsonFields();
        System.arraycopy(names, 0, copy.names, 0, count);
        System.arraycopy(values, 0, copy.values, 0, count);
        System.arraycopy(numbers, 0, copy.numbers, 0, count);
        copy.count = count;
        copy.left = left;
        copy.fault = fault;
        return copy;
    }

    /** Becomes another message, in the same memory. */
    JsonFields become(String text) {
        Arrays.fill(values, 0, count, NUMBER);
        count = 0;
        left = 0;
        fault = "";
        try {
            PARSERS.get().parse(text, this);
        } catch (JsonProcessingException e) {
            // The parser's own words may quote the key.
            fault = "a message is not valid JSON, or has a number beyond 64 bits";
        } catch (IOException | MalformedException e) {
            fault = String.valueOf(e.getMessage());
        }
        return this;
    }

    public String type() {
        return requireSound().text("type");
    }

    /** Throws unless it is one flat object. */
    public JsonFields requireSound() {
        if (!fault.isEmpty()) {
            throw new MalformedException(fault);
        }
        return this;
    }

    public String peekSymbol() {
        return peek("symbol");
    }

    /** A string, whether it has been taken or not. Empty if there is none. */
    String peek(String name) {
        return valueOf(name) instanceof String text ? text : "";
    }

    /** Whether there is such a string, taken or not. */
    boolean hasText(String name) {
        return valueOf(name) instanceof String;
    }

    private Object valueOf(String name) {
        for (int place = 0; place < count; place++) {
            if (name.equals(names[place])) {
                return values[place];
            }
        }
        return NUMBER;
    }

    public boolean has(String name) {
        return placeOf(name) >= 0;
    }

    public String text(String name) {
        return (String) values[take(name, String.class, "a string")];
    }

    public long number(String name, long least, long most) {
        long value = numbers[take(name, Long.class, "a whole number")];
        if (value < least || value > most) {
            throw new MalformedException("\"" + name + "\" must be from " + least + " to " + most + ", not " + value);
        }
        return value;
    }

    public long number(String name, long least, long most, long otherwise) {
        return has(name) ? number(name, least, most) : otherwise;
    }

    public boolean flag(String name, boolean otherwise) {
        return has(name) ? (Boolean) values[take(name, Boolean.class, "true or false")] : otherwise;
    }

    /** The index of the field's value among the choices. */
    public int choice(String name, List<String> choices) {
        int index = choices.indexOf(text(name));
        if (index < 0) {
            throw new MalformedException("\"" + name + "\" must be one of " + String.join(", ", choices));
        }
        return index;
    }

    public void requireNoMore() {
        if (left != 0) {
            TreeSet<String> unknown = new TreeSet<>();
            for (int rest = left; rest != 0; rest &= rest - 1) {
                unknown.add(names[Integer.numberOfTrailingZeros(rest)]);
            }
            throw new MalformedException("this type of message has no field " + unknown);
        }
    }

    void add(String name, Object value) {
        if (has(name)) {
            throw new MalformedException("\"" + name + "\" is given twice");
        }
        if (count == MOST_FIELDS) {
            throw new MalformedException("no type of message has over " + MOST_FIELDS + " fields");
        }
        names[count] = name;
        values[count] = value;
        left |= 1 << count++;
    }

    void addNumber(String name, long value) {
        add(name, NUMBER);
        numbers[count - 1] = value;
    }

    private int placeOf(String name) {
        int hash = name.hashCode();
        for (int rest = left; rest != 0; rest &= rest - 1) {
            int place = Integer.numberOfTrailingZeros(rest);
            if (names[place].hashCode() == hash && names[place].equals(name)) {
                return place;
            }
        }
        return -1;
    }

    /** Returns its place. */
    private int take(String name, Class<?> type, String expected) {
        int place = placeOf(name);
        if (place < 0 || !type.isInstance(values[place])) {
            throw new MalformedException(
                    "\"" + name + "\" must be " + expected + (place < 0 ? ", but is missing" : ""));
        }
        left &= ~(1 << place);
        return place;
    }
}

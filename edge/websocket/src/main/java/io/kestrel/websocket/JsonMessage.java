package io.kestrel.websocket;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.kestrel.protocol.FoldedNumbers;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Builds one JSON object. */
public final class JsonMessage {
    private final StringBuilder text = new StringBuilder(256).append('{');

    public JsonMessage(String type) {
        put("type", type);
    }

    public JsonMessage put(String name, String value) {
        JsonStringEncoder.getInstance().quoteAsString(value, name(name).append('"'));
        text.append('"');
        return this;
    }

    /** A constant's name, in lower case. */
    public JsonMessage put(String name, Enum<?> value) {
        return put(name, value.name().toLowerCase(Locale.ROOT));
    }

    public JsonMessage put(String name, long value) {
        name(name).append(value);
        return this;
    }

    /** A number that grows with the generation. Where it has to be folded, its whole value follows as a string. */
    public JsonMessage putFolded(String name, long value) {
        put(name, FoldedNumbers.fold(value));
        return value < FoldedNumbers.LAP ? this : put(name + "_exact", Long.toString(value));
    }

    /** The log's time, unless it is the zero of something that 0.1.0 decided. */
    public JsonMessage putTime(long timeMs) {
        return timeMs == 0 ? this : put("time_ms", timeMs);
    }

    public JsonMessage put(String name, boolean value) {
        name(name).append(value);
        return this;
    }

    /** An array with an object for each item, whose fields {@code fields} puts into this message. */
    public <T> JsonMessage put(String name, List<T> items, Consumer<T> fields) {
        name(name).append('[');
        for (int i = 0; i < items.size(); i++) {
            text.append(i == 0 ? "{" : ",{");
            fields.accept(items.get(i));
            text.append('}');
        }
        text.append(']');
        return this;
    }

    @Override
    public String toString() {
        return text + "}";
    }

    private StringBuilder name(String name) {
        return text.append(text.charAt(text.length() - 1) == '{' ? "\"" : ",\"")
                .append(name)
                .append("\":");
    }
}

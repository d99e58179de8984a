package io.kestrel.websocket;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.kestrel.platform.MalformedException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** A trader's message: one flat JSON object. Each field is taken once, so that a misspelt one is left over and noticed. */
public final class Fields {
    private static final JsonFactory JSON = new JsonFactory();

    private final Map<String, Object> values = new HashMap<>();
    /** Kept until the message's turn, so that those before it still take effect. */
    private String fault = "";

    public static Fields parse(String text) {
        Fields fields = new Fields();
        try (JsonParser parser = JSON.createParser(text)) {
            fields.read(parser);
        } catch (JsonProcessingException e) {
            // The parser's own words may quote the key.
            fields.fault = "a message is not valid JSON, or has a number beyond 64 bits";
        } catch (IOException | MalformedException e) {
            fields.fault = String.valueOf(e.getMessage());
        }
        return fields;
    }

    public String type() {
        if (!fault.isEmpty()) {
            throw new MalformedException(fault);
        }
        return text("type");
    }

    public String peekSymbol() {
        return values.get("symbol") instanceof String symbol ? symbol : "";
    }

    public boolean has(String name) {
        return values.containsKey(name);
    }

    public String text(String name) {
        return take(name, String.class, "a string");
    }

    public long number(String name, long least, long most) {
        long value = take(name, Long.class, "a whole number");
        if (value < least || value > most) {
            throw new MalformedException("\"" + name + "\" must be from " + least + " to " + most + ", not " + value);
        }
        return value;
    }

    public long number(String name, long least, long most, long otherwise) {
        return has(name) ? number(name, least, most) : otherwise;
    }

    public boolean flag(String name, boolean otherwise) {
        return has(name) ? take(name, Boolean.class, "true or false") : otherwise;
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
        if (!values.isEmpty()) {
            throw new MalformedException("this type of message has no field " + new TreeSet<>(values.keySet()));
        }
    }

    private <T> T take(String name, Class<T> type, String expected) {
        Object value = values.remove(name);
        if (!type.isInstance(value)) {
            throw new MalformedException(
                    "\"" + name + "\" must be " + expected + (value == null ? ", but is missing" : ""));
        }
        return type.cast(value);
    }

    private void read(JsonParser parser) throws IOException {
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            throw new MalformedException("a message must be a JSON object");
        }
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            Object value = switch (parser.nextToken()) {
                case VALUE_STRING -> parser.getText();
                case VALUE_NUMBER_INT -> parser.getLongValue();
                case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
                default ->
                    throw new MalformedException("\"" + name
                            + "\" must be a string, a whole number, true or false; send decimals as strings");
            };
            if (values.put(name, value) != null) {
                throw new MalformedException("\"" + name + "\" is given twice");
            }
        }
        if (parser.nextToken() != null) {
            throw new MalformedException("a message must be a single JSON object");
        }
    }
}

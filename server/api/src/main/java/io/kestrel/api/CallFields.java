package io.kestrel.api;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A call's named values: a query's parameters, or the members of a body. Every mistake in one is a {@link Refusal} that names it. */
record CallFields(Map<String, String> values) {
    private static final ObjectMapper JSON = new ObjectMapper()
            .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    static CallFields ofQuery(Map<String, List<String>> parameters) {
        Map<String, String> values = new HashMap<>();
        parameters.forEach((name, given) -> {
            if (given.size() > 1) {
                throw new Refusal(400, Refusal.quoted(name) + " is given twice");
            }
            values.put(name, given.get(0));
        });
        return new CallFields(values);
    }

    /** A number with a fraction is refused, since the sender's library may have rounded it. */
    static CallFields ofJson(byte[] body) {
        JsonNode object;
        try {
            object = JSON.readTree(textOf(body));
        } catch (IOException e) {
            throw new Refusal(400, "the body is not JSON, or has a member twice");
        }
        if (!object.isObject()) {
            throw new Refusal(400, "the body must be a JSON object");
        }
        Map<String, String> values = new HashMap<>();
        object.properties().forEach(member -> {
            if (!member.getValue().isTextual() && !member.getValue().isIntegralNumber()) {
                throw new Refusal(400, Refusal.quoted(member.getKey()) + " must be a string or a whole number");
            }
            values.put(member.getKey(), member.getValue().asText());
        });
        return new CallFields(values);
    }

    /** A parser would read an overlong form as the character that it stands for. It would also pass over a byte order mark. */
    static String textOf(byte[] body) {
        try {
            String text = StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(body))
                    .toString();
            return text.startsWith("\uFEFF") ? text.substring(1) : text;
        } catch (CharacterCodingException e) {
            throw new Refusal(400, "the body is not UTF-8");
        }
    }

    void requireOnly(Set<String> known) {
        for (String name : values.keySet()) {
            if (!known.contains(name)) {
                throw new Refusal(400, "this call takes no " + Refusal.quoted(name));
            }
        }
    }

    Optional<String> optional(String name) {
        return Optional.ofNullable(values.get(name));
    }

    String text(String name) {
        return optional(name).orElseThrow(() -> new Refusal(400, "'" + name + "' is missing"));
    }

    long number(String name, long lowest, long highest) {
        String text = text(name);
        long number = text.matches("[0-9]{1,18}") ? Long.parseLong(text) : -1;
        if (number < lowest || number > highest) {
            throw new Refusal(
                    400, "'" + name + "' must be from " + lowest + " to " + highest + ", not " + Refusal.quoted(text));
        }
        return number;
    }

    long number(String name, long lowest, long highest, long usual) {
        return values.containsKey(name) ? number(name, lowest, highest) : usual;
    }

    /** Unix milliseconds, up to the year 9999. */
    long timeMs(String name, long usual) {
        return number(name, 0, 253_402_300_799_999L, usual);
    }
}

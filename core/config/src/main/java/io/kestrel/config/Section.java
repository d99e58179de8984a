package io.kestrel.config;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.Streams;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tomlj.TomlArray;
import org.tomlj.TomlPosition;
import org.tomlj.TomlTable;

/** One table of a TOML file, read with errors that point at the line. */
final class Section {
    private final Path file;
    private final TomlTable table;
    private final int line;

    Section(Path file, TomlTable table, int line) {
        this.file = file;
        this.table = table;
        this.line = line;
    }

    /** Refuses any other key. Call it first, so that a misspelt key is reported as such and not as a missing one. */
    Section allowing(String... keys) {
        for (String key : table.keySet()) {
            if (!List.of(keys).contains(key)) {
                throw error(key, "unknown key; the keys here are " + String.join(", ", keys));
            }
        }
        return this;
    }

    boolean has(String key) {
        return table.contains(List.of(key));
    }

    String text(String key) {
        return value(key, String.class, "a quoted string");
    }

    String text(String key, String fallback) {
        return has(key) ? text(key) : fallback;
    }

    String name(String key) {
        if (!Streams.isValidName(text(key))) {
            throw error(key, "must be 1 to 64 lower-case letters, digits, dashes and underscores");
        }
        return text(key);
    }

    List<String> texts(String key) {
        String expected = "a list of quoted strings";
        List<Object> items = has(key) ? value(key, TomlArray.class, expected).toList() : List.of();
        if (!items.stream().allMatch(String.class::isInstance)) {
            throw error(key, "must be " + expected);
        }
        return items.stream().map(String.class::cast).toList();
    }

    /** What {@link #texts} reads, for texts that need no escaping. */
    static String lineOfTexts(String key, List<String> texts) {
        return texts.isEmpty() ? "" : key + " = [\"" + String.join("\", \"", texts) + "\"]\n";
    }

    boolean flag(String key) {
        return has(key) && value(key, Boolean.class, "true or false");
    }

    long number(String key, long least, long most, long fallback) {
        long number = has(key) ? value(key, Long.class, "a whole number") : fallback;
        if (number < least || number > most) {
            throw error(key, number + " is not between " + least + " and " + most);
        }
        return number;
    }

    /** A path, relative to the file's folder unless it is absolute. */
    Path path(String key, String fallback) {
        String text = text(key, fallback);
        try {
            return file.resolveSibling(LocalPath.parse(text)).normalize();
        } catch (IllegalArgumentException e) {
            throw error(key, String.valueOf(e.getMessage()));
        }
    }

    Optional<Section> section(String key) {
        return has(key)
                ? Optional.of(new Section(file, value(key, TomlTable.class, "a table: [" + key + "]"), lineOf(key)))
                : Optional.empty();
    }

    List<Section> sections(String key) {
        String expected = "a list of tables: [[" + key + "]]";
        TomlArray array = value(key, TomlArray.class, expected);
        List<Section> sections = new ArrayList<>();
        for (int i = 0; i < array.size(); i++) {
            if (!(array.get(i) instanceof TomlTable element)) {
                throw error(key, "must be " + expected);
            }
            sections.add(new Section(file, element, array.inputPositionOf(i).line()));
        }
        return sections;
    }

    ConfigException error(String key, String cause) {
        return new ConfigException(file + ":" + lineOf(key) + ": " + key + ": " + cause);
    }

    private <T> T value(String key, Class<T> type, String expected) {
        Object value = table.get(List.of(key));
        if (!type.isInstance(value)) {
            throw error(key, value == null ? "is missing" : "must be " + expected);
        }
        return type.cast(requireNonNull(value));
    }

    private int lineOf(String key) {
        TomlPosition position = table.inputPositionOf(List.of(key));
        return position == null ? line : position.line();
    }
}

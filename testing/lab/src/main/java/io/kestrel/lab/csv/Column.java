package io.kestrel.lab.csv;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One column of a table. Every value is a {@code long}: a word is its place in {@code words} counted from 1, and an
 * empty cell is 0.
 */
public record Column(String name, boolean optional, long max, List<String> words) {
    public static Column number(String name) {
        return new Column(name, false, Long.MAX_VALUE, List.of());
    }

    /** A number that fits an {@code int}. */
    public static Column small(String name) {
        return new Column(name, false, Integer.MAX_VALUE, List.of());
    }

    /** Holds the constants' names in lower case. See {@link #code}. */
    public static Column word(String name, Enum<?>[] constants) {
        return word(name, Stream.of(constants).map(Column::spell).toList());
    }

    public static Column word(String name, List<String> words) {
        return new Column(name, false, words.size(), words);
    }

    public static String spell(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    /** A constant's value in a column made from its enum. */
    @SuppressWarnings("EnumOrdinal")
    public static int code(Enum<?> constant) {
        return constant.ordinal() + 1;
    }

    public static String header(List<Column> columns) {
        return columns.stream().map(Column::name).collect(Collectors.joining(","));
    }

    public Column orEmpty() {
        return new Column(name, true, max, words);
    }

    /** The cell that stands for a value. */
    public String text(long value) {
        if (value == 0 && optional) {
            return "";
        }
        return words.isEmpty() ? Long.toString(value) : words.get((int) value - 1);
    }
}

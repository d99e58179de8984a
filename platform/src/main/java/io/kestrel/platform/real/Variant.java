package io.kestrel.platform.real;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Switches designs within a run, by the clock that all processes share. KESTREL_VARIANTS is like "wake=3,rest=1;wake=6". A
 * name that starts with "g." holds in gateways, and one with "l." in the generator.
 */
public final class Variant {
    private static final long SLICE_NS = 230_000_000;
    public static final List<String> NAMES =
            List.of(System.getenv().getOrDefault("KESTREL_VARIANTS", "").split(";", -1));
    private static final String OWN = System.getProperty("sun.java.command", "").contains(" player ") ? "l." : "g.";
    private static final List<Map<String, Integer>> SETTINGS = NAMES.stream()
            .map(name -> parse(System.getenv().getOrDefault("KESTREL_ALWAYS", "") + "," + name))
            .toList();

    private Variant() {}

    public static int at(long ns) {
        return Math.floorMod(order(ns / SLICE_NS), NAMES.size());
    }

    /** Each round has every variant once, and the order changes, so that none always inherits one other's backlog. */
    private static long order(long slice) {
        long round = slice / NAMES.size();
        return slice * (1 + round % Math.max(1, NAMES.size() - 1)) + round;
    }

    public static int get(String name, int otherwise) {
        Integer value = SETTINGS.get(at(System.nanoTime())).get(name);
        return value == null ? otherwise : value;
    }

    private static Map<String, Integer> parse(String text) {
        Map<String, Integer> settings = new HashMap<>();
        Arrays.stream(text.split(","))
                .filter(pair -> pair.contains("="))
                .map(pair -> pair.replace(OWN, "").split("="))
                .forEach(pair -> settings.put(pair[0], Integer.valueOf(pair[1])));
        return settings;
    }
}

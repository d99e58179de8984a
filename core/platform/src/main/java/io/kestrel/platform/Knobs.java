package io.kestrel.platform;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Settings for comparing designs within one run, so that a noisy host treats them alike. KESTREL_KNOBS lists variants, as
 * in "gap=0;gap=200,spin=50". All processes of a machine move to the next one together, about four times a second.
 */
public final class Knobs {
    public static final List<String> VARIANTS =
            List.of(System.getenv().getOrDefault("KESTREL_KNOBS", "").split(";", -1));

    private static final long SLICE_NS = 230_000_000;
    private static final long SETTLING_NS = 30_000_000;

    private Knobs() {}

    public static LongSupplier of(String name, long usual) {
        long[] values = VARIANTS.stream()
                .mapToLong(variant -> Arrays.stream(variant.split(",", -1))
                        .filter(pair -> pair.startsWith(name + "="))
                        .mapToLong(pair -> Long.parseLong(pair.substring(name.length() + 1)))
                        .findFirst()
                        .orElse(usual))
                .toArray();
        return values.length == 1 ? () -> values[0] : () -> values[variantAt(System.nanoTime())];
    }

    /** Whether a moment is well within a variant's slice. */
    public static boolean isIn(int variant, long ns) {
        return variantAt(ns - SETTLING_NS) == variant && variantAt(ns + SETTLING_NS / 4) == variant;
    }

    private static int variantAt(long ns) {
        return Math.floorMod(ns / SLICE_NS, VARIANTS.size());
    }
}

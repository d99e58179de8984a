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

    private static final String FOLDER = System.getenv().getOrDefault("KESTREL_PATHS", "");
    private static final java.lang.management.ThreadMXBean THREADS = java.lang.management.ManagementFactory.getThreadMXBean();
    public static boolean leading;
    private static long markNs;
    private static long markCpuNs;

    private Knobs() {}

    /** Notes a leader's work since the last mark, if that was long. An empty name only starts the clock. */
    public static void mark(String name) {
        if (FOLDER.isEmpty() || !leading) {
            return;
        }
        long nowNs = System.nanoTime();
        long cpuNs = THREADS.getCurrentThreadCpuTime();
        if (!name.isEmpty() && nowNs - markNs > 1_200_000) {
            try (var out = new java.io.FileOutputStream("/dev/shm/kestrel-marks", true)) {
                out.write(new StringBuilder().append(nowNs).append(' ').append(Thread.currentThread().getName().charAt(0)).append(name).append(' ').append(nowNs - markNs).append(' ').append(cpuNs - markCpuNs).append('\n').toString().getBytes(java.nio.charset.StandardCharsets.UTF_8));
            } catch (java.io.IOException e) {
                throw new java.io.UncheckedIOException(e);
            }
        }
        markNs = nowNs;
        markCpuNs = cpuNs;
    }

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

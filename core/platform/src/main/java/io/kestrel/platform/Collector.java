package io.kestrel.platform;

import java.lang.management.ManagementFactory;

/** Refuses a garbage collector under which Java computes wrong values. See journal/pauses.md. */
public final class Collector {
    /** The earliest that was seen to have the fix. */
    private static final Runtime.Version MENDED = Runtime.Version.parse("25.0.3");

    private static final boolean MISCOMPILES = Runtime.version().compareTo(MENDED) < 0
            && ManagementFactory.getGarbageCollectorMXBeans().stream()
                    .anyMatch(collector -> collector.getName().startsWith("Shenandoah"));

    private Collector() {}

    /** Call it before keeping anything outside the heap, in buffers too. */
    public static void requireSound() {
        if (MISCOMPILES) {
            throw new IllegalArgumentException("with the Shenandoah collector, Java " + Runtime.version()
                    + " can misread memory outside the heap (JDK-8358334) and corrupt orders;"
                    + " remove -XX:+UseShenandoahGC, or use Java " + MENDED + " or later");
        }
    }
}

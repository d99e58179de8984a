package io.kestrel.lab.bench;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * When the slowest requests were slow. A mean over them all mixes unrelated stalls, so this groups those whose waits overlap,
 * and gives each group's time of day, by which it can be found in the nodes' logs.
 */
final class SlowSpells {
    private static final int MOST_ROWS = 8;
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("HH:mm:ss.SSS", Locale.ROOT).withZone(ZoneOffset.UTC);

    private final List<String> stages;
    private final List<long[]> usual;
    private final Instant start;

    /**
     * A path is a request's times in microseconds from {@code start}: when it was due, and when each stage ended.
     *
     * @param usual the paths that slow ones are compared with
     */
    SlowSpells(List<String> stages, List<long[]> usual, Instant start) {
        this.stages = stages;
        this.usual = usual;
        this.start = start;
    }

    /** The spells that hold most of these paths, largest first. */
    List<String> table(String what, List<long[]> slowest) {
        List<String> lines = new ArrayList<>();
        lines.add(String.format(
                Locale.ROOT,
                "%-24s%9s%7s%9s  %s",
                "Slow spells: " + what,
                "lasts ms",
                "share",
                "worst ms",
                "the stage that grew most, and by how many ms"));
        spells(slowest).stream()
                .sorted(Comparator.comparingInt(spell -> -spell.size()))
                .limit(MOST_ROWS)
                .forEach(spell -> lines.add(row(spell, slowest.size())));
        return lines;
    }

    private List<List<long[]>> spells(List<long[]> paths) {
        List<List<long[]>> spells = new ArrayList<>();
        long endUs = Long.MIN_VALUE;
        for (long[] path :
                paths.stream().sorted(Comparator.comparingLong(path -> path[0])).toList()) {
            if (path[0] > endUs) {
                spells.add(new ArrayList<>());
            }
            spells.get(spells.size() - 1).add(path);
            endUs = Math.max(endUs, path[stages.size()]);
        }
        return spells;
    }

    private String row(List<long[]> spell, int all) {
        int last = stages.size();
        long fromUs = spell.get(0)[0];
        long untilUs = spell.stream().mapToLong(path -> path[last]).max().orElseThrow();
        long worstUs =
                spell.stream().mapToLong(path -> path[last] - path[0]).max().orElseThrow();
        double[] growthMs = IntStream.range(0, last)
                .mapToDouble(i -> Stages.meanMs(spell, i, i + 1) - Stages.meanMs(usual, i, i + 1))
                .toArray();
        int stage = IntStream.range(0, last)
                .boxed()
                .max(Comparator.comparingDouble(i -> growthMs[i]))
                .orElseThrow();
        return String.format(
                Locale.ROOT,
                "  %-22s%9.0f%6.0f%%%9.1f  %s, %.1f",
                TIME.format(start.plus(fromUs, ChronoUnit.MICROS)) + " UTC",
                (untilUs - fromUs) / 1e3,
                100.0 * spell.size() / all,
                worstUs / 1e3,
                stages.get(stage),
                growthMs[stage]);
    }
}

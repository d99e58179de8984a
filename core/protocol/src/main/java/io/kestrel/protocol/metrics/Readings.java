package io.kestrel.protocol.metrics;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The metrics of one moment. A loop fills it in and hands it to another thread. Values of one series add up. */
public final class Readings {
    private record Reading(Metric metric, String label, long value) {}

    /** Only listed here, because sorting and adding up would be the loop's time. */
    private final List<Reading> readings = new ArrayList<>();

    private final Map<Metric, Durations> histograms = new EnumMap<>(Metric.class);
    private boolean ready = true;

    public void add(Metric metric, long value) {
        add(metric, "", value);
    }

    public void add(Metric metric, String label, boolean holds) {
        add(metric, label, holds ? 1 : 0);
    }

    public void add(Metric metric, Enum<?> label, long value) {
        add(metric, label.name().toLowerCase(Locale.ROOT), value);
    }

    public void add(Metric metric, String label, long value) {
        if (label.isEmpty() != metric.label().isEmpty()) {
            throw new IllegalArgumentException(metric + " does not take the label '" + label + "'");
        }
        readings.add(new Reading(metric, label, value));
    }

    /** Copies the histogram. */
    public void add(Metric metric, Durations times) {
        histograms.computeIfAbsent(metric, unused -> new Durations()).add(times);
    }

    public void addAll(Readings other) {
        readings.addAll(other.readings);
        other.histograms.forEach(this::add);
        ready &= other.ready;
    }

    /** The process is ready only if every such condition holds. */
    public void readyIf(boolean condition) {
        ready &= condition;
    }

    public boolean isReady() {
        return ready;
    }

    /** The gauges and counters, each by its label. */
    public Map<Metric, Map<String, Long>> values() {
        Map<Metric, Map<String, Long>> values = new EnumMap<>(Metric.class);
        for (Reading each : readings) {
            values.computeIfAbsent(each.metric, unused -> new TreeMap<>()).merge(each.label, each.value, Long::sum);
        }
        return values;
    }

    public Map<Metric, Durations> histograms() {
        return histograms;
    }
}

package io.kestrel.protocol.metrics;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The metrics of one moment. A loop fills it in and hands it to another thread. Values of one series add up. */
public final class Readings {
    private final Map<Metric, Map<String, Long>> values = new EnumMap<>(Metric.class);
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
        values.computeIfAbsent(metric, unused -> new TreeMap<>()).merge(label, value, Long::sum);
    }

    /** Copies the histogram. */
    public void add(Metric metric, Durations times) {
        histograms.computeIfAbsent(metric, unused -> new Durations()).add(times);
    }

    public void addAll(Readings other) {
        other.values.forEach((metric, series) -> series.forEach((label, value) -> add(metric, label, value)));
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
        return values;
    }

    public Map<Metric, Durations> histograms() {
        return histograms;
    }
}

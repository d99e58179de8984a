package io.kestrel.monitoring;

import io.kestrel.config.NodeConfig;
import io.kestrel.protocol.metrics.Durations;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.protocol.metrics.Readings;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A process's readings in Prometheus's model. */
final class Exposition implements MultiCollector {
    private final Probes probes;
    private final Labels identity;

    private Exposition(NodeConfig node, Probes probes) {
        this.probes = probes;
        this.identity = Labels.of("node", node.name(), "group", node.group());
    }

    /** Adds the JVM's own metrics, less those of threads, which stop every thread to be read. */
    static PrometheusRegistry registry(NodeConfig node, Probes probes) {
        PrometheusRegistry registry = new PrometheusRegistry();
        registry.register(new Exposition(node, probes));
        ProcessMetrics.builder().register(registry);
        JvmMemoryMetrics.builder().register(registry);
        JvmGarbageCollectorMetrics.builder().register(registry);
        return registry;
    }

    @Override
    public MetricSnapshots collect() {
        long startNs = System.nanoTime();
        Optional<Readings> answer = probes.read();
        Readings readings = answer.orElseGet(Readings::new);
        readings.add(Metric.LOOP_WAIT_SECONDS, System.nanoTime() - startNs);
        readings.add(Metric.HEALTHY, "", answer.isPresent());
        readings.add(Metric.READY, "", answer.isPresent() && readings.isReady());

        List<MetricSnapshot> families = new ArrayList<>();
        readings.values()
                .forEach((metric, series) -> families.add(
                        metric.type() == Metric.Type.COUNTER ? counter(metric, series) : gauge(metric, series)));
        readings.histograms().forEach((metric, times) -> families.add(histogram(metric, times)));
        return new MetricSnapshots(families);
    }

    private MetricSnapshot gauge(Metric metric, Map<String, Long> series) {
        double unit = metric.family().endsWith("_seconds") ? 1e9 : 1;
        var family = GaugeSnapshot.builder().name(metric.family()).help(metric.help());
        series.forEach((label, value) -> family.dataPoint(GaugeDataPointSnapshot.builder()
                .labels(labels(metric, label))
                .value(value / unit)
                .build()));
        return family.build();
    }

    private MetricSnapshot counter(Metric metric, Map<String, Long> series) {
        var family = CounterSnapshot.builder().name(metric.family()).help(metric.help());
        series.forEach((label, value) -> family.dataPoint(CounterDataPointSnapshot.builder()
                .labels(labels(metric, label))
                .value(value.doubleValue())
                .build()));
        return family.build();
    }

    private MetricSnapshot histogram(Metric metric, Durations times) {
        return HistogramSnapshot.builder()
                .name(metric.family())
                .help(metric.help())
                .dataPoint(HistogramDataPointSnapshot.builder()
                        .labels(identity)
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(Durations.boundsSeconds(), times.counts()))
                        .sum(times.totalNs() / 1e9)
                        .build())
                .build();
    }

    private Labels labels(Metric metric, String label) {
        return label.isEmpty() ? identity : identity.add(metric.label(), label);
    }
}

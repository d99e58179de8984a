package io.kestrel.monitoring;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.metrics.Durations;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.protocol.metrics.Readings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ProbesTest {
    @Test
    void aStuckLoopIsAskedOnceAndHidesTheOthers() {
        List<Runnable> stuck = new ArrayList<>();
        Probes probes = new Probes()
                .add(Runnable::run, readings -> readings.add(Metric.REQUESTS, 3))
                .add(stuck::add, readings -> readings.add(Metric.REQUESTS, 4));

        assertThat(probes.read()).isEmpty();
        assertThat(probes.read()).isEmpty();
        assertThat(stuck).hasSize(1);
    }

    @Test
    void loopsAddUpAndAllMustBeReady() {
        Durations times = new Durations();
        times.record(100_000);
        times.record(100_001);
        times.record(Duration.ofMinutes(1).toNanos());
        Consumer<Readings> loop = readings -> readings.add(Metric.REQUEST_SECONDS, times);

        Readings sum = new Probes()
                .add(Runnable::run, loop)
                .add(Runnable::run, loop.andThen(readings -> readings.readyIf(false)))
                .read()
                .orElseThrow();

        assertThat(sum.isReady()).isFalse();
        assertThat(requireNonNull(sum.histograms().get(Metric.REQUEST_SECONDS)).counts())
                .startsWith(2, 2, 0)
                .endsWith(0, 2);
    }
}

package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.lab.drill.Drills;
import io.kestrel.lab.drill.Exercise;
import io.kestrel.lab.drill.Settings;
import io.kestrel.operations.process.HostResources;
import io.kestrel.testkit.PortBlock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Small sizes of the main drills, on real processes. A drill throws unless it reaches its situation and the record is right. */
class DrillTest {
    /** Gives the timeouts of a small machine on any machine, because other tests run beside these. */
    private static final HostResources SMALL = new HostResources(2, 8L << 30);

    /** Nodes that live for seconds would spend most of two cores in the optimising compiler. */
    private static final List<String> QUICK_START = List.of("-XX:TieredStopAtLevel=1");

    @TempDir
    Path parent;

    @AutoClose
    private final PortBlock ports = PortBlock.reserve();

    @Test
    void aBusIsRefilledFromAPeer() throws IOException {
        drill("refill-from-peer", "results-1", "blocks from its peers");
    }

    @Test
    void fillsGoOnWithoutTheBus() throws IOException {
        drill("fills-without-bus", "cluster", "results without the bus");
    }

    @Test
    void aLargeStateComesThroughRestartsAndARebuild() throws IOException {
        drill("large-state", "oms-1", "with every process killed and started, trading went on");
    }

    @Test
    void aWokenLeaderIsRefused() throws IOException {
        drill("woken-leader", "results-1", "having restarted, bus-1 refused");
    }

    @Test
    void aStalledConsumerIsTold() throws IOException {
        drill("stalled-consumer", "results-1", "not available (trimmed)");
    }

    @Test
    void aGreedyReaderDoesNotStopPublishing() throws IOException {
        drill("greedy", "publishing", "p99 beside publishing");
    }

    @Test
    void aPowerCutLosesNothing() throws IOException {
        drill("power-cut", "cluster", "with one old disk");
    }

    @Test
    void badChoicesAreRefusedBeforeAnythingStarts() {
        assertThat(Run.kestrel(List.of("drill")).lines()).hasSize(2 * Drills.ALL.size());
        Run.kestrel(List.of("drill", "flod")).failedWith(2, "there is no drill flod");
        Run.kestrel(List.of("drill", "sweep", "--on", "ledger")).failedWith(2, "--on ledger is not a target of sweep");
        Run.kestrel(List.of("drill", "sweep", "--replicas", "1")).failedWith(2, "--replicas must be 3 or 5");
    }

    private void drill(String name, String target, String evidence) throws IOException {
        Exercise exercise = Drills.named(name);
        Settings settings = new Settings(3, 2_000, 0.05, false, ports.first(), parent, SMALL, QUICK_START);
        assertThat(exercise.run(target, settings, System.out::println)).anyMatch(line -> line.contains(evidence));
        assertThat(parent).isEmptyDirectory();
    }
}

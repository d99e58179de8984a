package io.kestrel.cli.process;

import io.kestrel.config.ClusterConfig;
import io.kestrel.kafka.KafkaEndpoints;
import io.kestrel.monitoring.Endpoints;
import io.kestrel.node.Node;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.operations.process.StateMemory;
import io.kestrel.operations.recovery.AskedNodes;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.cores.Urgency;
import io.kestrel.platform.real.disk.FileDisk;
import io.kestrel.platform.real.disk.SharedScratchpad;
import io.kestrel.stream.BusAccess;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Runs a member of order management, matching or the bus. */
final class ReplicaProcess {
    /** In case the loop or a disk is stuck. A stopping node is given longer before it is killed. */
    private static final int RETIRE_SECONDS = 3;

    private ReplicaProcess() {}

    static void run(NodeStart start) throws IOException {
        try (FileDisk disk = FileDisk.lock(start.node().dataDir())) {
            StateMemory memory = new StateMemory(start.config(), start.node());
            Node node = open(start, disk, memory.bytes());
            start.keys().learnRetirementsFrom(node::refuses);
            memory.watch(bytes -> start.loop().execute(() -> node.withStateBytes(bytes)));
            start.watch().onGrowth(start.loop(), node::onGrowth);
            start.probes().add(start.loop(), node::measure);
            Lingering.start(start, node);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> retire(start.loop(), node), "retire"));
            if (Boolean.getBoolean(NodeProcess.ONLY_ASKED)) {
                AskedNodes.endWithTheCommand(
                        start.node(),
                        () -> start.loop().call(() -> node.machine().rules()));
            }
            KeyInquiry inquiry = new KeyInquiry(start);
            start.serve(caller -> node.refuses(caller)
                    ? Endpoints.REVOKED
                    : node.awaitsRevocations() ? inquiry.objectionTo(caller) : "");
        }
    }

    private static Node open(NodeStart start, FileDisk disk, long stateBytes) throws IOException {
        ClusterConfig config = start.config();
        EventLoop loop = start.loop();
        String name = start.node().name();
        boolean asked = Boolean.getBoolean(NodeProcess.ONLY_ASKED);
        SharedScratchpad witness = SharedScratchpad.open(start.node().hosting().witnessDir(), config.id(), name);
        witness.useThisProcessesClock();
        witness.keep(loop::log);
        loop.execute(Urgency.LOOP::assume);
        if (config.kafka().isEmpty()) {
            return loop.call(() -> new Node(loop, config, name, start.key(), disk, witness)
                    .withStateBytes(stateBytes)
                    .keepingRules(asked)
                    .awaitingSetup());
        }
        Duration margin = Duration.ofMillis(config.tuning().trimMarginMs());
        BusAccess kafka = new KafkaEndpoints(start.cluster().kafka(), margin, loop, loop::log);
        return loop.call(() -> new Node(loop, config, name, start.key(), disk, witness, kafka)
                .withStateBytes(stateBytes)
                .keepingRules(asked));
    }

    /** Hands over first, and closes the sockets at once, which the JVM would leave open for 300 ms more. */
    private static void retire(EventLoop loop, Node node) {
        CompletableFuture<Boolean> retired = new CompletableFuture<>();
        loop.execute(() -> loop.add(nowNs -> {
            if (node.retire()) {
                retired.complete(true);
            }
            return false;
        }));
        retired.thenRunAsync(loop::close)
                .completeOnTimeout(null, RETIRE_SECONDS, TimeUnit.SECONDS)
                .join();
    }
}

package io.kestrel.operations.process;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.protocol.Streams;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** How Kestrel starts Java processes. Every flag that a node runs with is here. */
public final class Jvm {
    /** State is outside the heap, where only the C library can ask for huge pages. */
    public static final Map<String, String> NODE_ENVIRONMENT = Map.of("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");

    /** An environment variable. The tests use it to start their many clusters cheaply: see journal/test-time.md. */
    private static final String FURTHER_FLAGS = "KESTREL_NODE_FLAGS";

    private static final String CLASS_PATH = System.getProperty("java.class.path");

    /** The launcher names the server's jar to the lab's commands, so that their nodes run as anyone's do. */
    private static final String NODE_CLASS_PATH = System.getProperty("kestrel.server.jar", CLASS_PATH);

    private static final String MAIN_CLASS = "io.kestrel.cli.Kestrel";

    private static final List<String> COMMON_FLAGS = List.of(
            "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
            "--enable-native-access=ALL-UNNAMED",
            "-Dsun.misc.unsafe.memory.access=allow",
            // The counters are a mapped file, and writing to one stalls a collection while the disk is busy.
            "-XX:-UsePerfData",
            // Otherwise Java 17 stops every thread once a second, to tidy up after its compilers.
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:GuaranteedSafepointInterval=0",
            // At the default of 21 MiB of classes, a whole marking cycle comes soon after trading has begun.
            "-XX:MetaspaceSize=256m",
            "-XX:+ExitOnOutOfMemoryError",
            // Code that left out the branches never yet taken would be thrown away at a failover, when it is needed
            // most.
            "-XX:PerMethodTrapLimit=0",
            "-XX:PerBytecodeTrapLimit=0");

    private Jvm() {}

    public static List<String> nodeFlags(ClusterConfig config, NodeConfig node) {
        Heaps.requireEnough(config, node);
        HostResources host = HostResources.local();
        List<String> flags = new ArrayList<>(COMMON_FLAGS);
        flags.addAll(List.of(
                "-Xms" + Math.min(node.heapMib(), 384) + "m",
                "-Xmx" + node.heapMib() + "m",
                "-Xmn" + Math.min(node.heapMib() / 4, node.group().equals(NodeConfig.GATEWAY) ? 16 : 128) + "m",
                // This selects G1 on any host, and unlike -XX:+UseG1GC it gives way to a collector that the user names.
                "-XX:+AlwaysActAsServerClassMachine",
                // The collection that ends a warm-up must not stop a node that is in its group.
                "-XX:+ExplicitGCInvokesConcurrent",
                "-XX:-ClassUnloadingWithConcurrentMark",
                // Growing the heap touches its new pages inside a pause, so it grows only when full, and never shrinks.
                "-XX:GCTimeRatio=1",
                "-XX:MaxHeapFreeRatio=100",
                // What outlives one collection, such as a connection, lives long, and copying it again lengthens each
                // pause.
                "-XX:MaxTenuringThreshold=0",
                "-XX:ParallelGCThreads=" + Math.min(host.cores(), 4),
                // A killed process closes its sockets only once its pages are freed, so fewer pages fail over sooner.
                "-XX:+UseTransparentHugePages",
                "-XX:MaxDirectMemorySize=" + host.memoryBytes()));
        if (node.group().equals(NodeConfig.LEDGER)) {
            // No order waits for a ledger, but output waits for its start, of which compiling was half. So these are
            // ten times the usual.
            flags.addAll(List.of(
                    "-XX:Tier3InvocationThreshold=2000",
                    "-XX:Tier3MinInvocationThreshold=1000",
                    "-XX:Tier3CompileThreshold=20000",
                    "-XX:Tier4InvocationThreshold=50000",
                    "-XX:Tier4MinInvocationThreshold=6000",
                    "-XX:Tier4CompileThreshold=150000",
                    "-XX:Tier4BackEdgeThreshold=400000"));
        } else if (!node.isService()) {
            // The first touch of a page can stall a virtual machine for milliseconds.
            flags.add("-XX:+AlwaysPreTouch");
        }
        if (host.isCrowdedBy(config.nodesBeside(node))) {
            // A dozen optimising compilers would take these few cores for the first minute of trading.
            flags.add("-XX:TieredStopAtLevel=1");
        }
        // An archive still serves when more follows its jar on the class path.
        String jar = NODE_CLASS_PATH.split(File.pathSeparator, -1)[0];
        Path archive = Path.of(jar.replaceFirst("(\\.jar)?$", ".node.jsa"));
        if (Files.isReadable(archive)) {
            flags.addAll(List.of("-XX:SharedArchiveFile=" + archive, "-Xlog:cds=off"));
        }
        if (Runtime.version().feature() == 17 && Runtime.version().update() >= 15) {
            // Compiled calls are relinked through this buffer, and each time that it fills, all threads stop.
            flags.addAll(List.of("-XX:+UnlockExperimentalVMOptions", "-XX:InlineCacheBufferSize=512k"));
        }
        // By default each node has compilers for the whole host, and they starve its loop as it warms up.
        flags.add("-XX:CICompilerCount=" + Math.max(2, Math.min(6, 2 * host.cores() / config.nodesBeside(node))));
        flags.add("-XX:CompileCommand=quiet");
        // Java 17's C2 can crash where it inlines these, which run only with -ea: see journal/checked-state.md.
        flags.add("-XX:CompileCommand=dontinline,io.kestrel.state.Checks::pointerTo*");
        if (node.isKeeper() || Streams.kind(node.group()).equals("oms")) {
            Inlining.flags().forEach(flags::add);
        }
        // A limit that no method meets leaves these to the quick compiler, and the optimising one to the node's own
        // code.
        packagesOnlyPractised(node)
                .forEach(name -> flags.add("-XX:CompileCommand=MaxNodeLimit,io.kestrel." + name + ".*::*,1"));
        // Last, since Java takes the last of flags that disagree.
        Stream.of(System.getenv().getOrDefault(FURTHER_FLAGS, "").split(" ", -1))
                .filter(flag -> !flag.isEmpty())
                .forEach(flags::add);
        return flags;
    }

    /** The code that a node runs only as the other parties of its warm-up. */
    private static Stream<String> packagesOnlyPractised(NodeConfig node) {
        if (node.isService() || node.isKeeper()) {
            return Stream.of();
        }
        String kind = node.isReplica() ? Streams.kind(node.group()) : node.group();
        Stream<String> others =
                Stream.of("oms", "matching", "bus", "gateway", "warmup").filter(name -> !name.equals(kind));
        return node.isReplica() ? others : Stream.concat(others, Stream.of("node", "replication", "stream", "state"));
    }

    /** The command line that runs {@code kestrel} with these arguments, on the Java and the jars of this process. */
    public static List<String> kestrel(List<String> flags, List<String> arguments) {
        return commandLine(flags, CLASS_PATH, arguments);
    }

    /** The same for a node, which gets no test equipment. */
    static List<String> node(List<String> flags, List<String> arguments) {
        return commandLine(flags, NODE_CLASS_PATH, arguments);
    }

    private static List<String> commandLine(List<String> flags, String classPath, List<String> arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        Stream.concat(COMMON_FLAGS.stream(), flags.stream()).distinct().forEach(command::add);
        command.addAll(List.of("-cp", classPath, MAIN_CLASS));
        command.addAll(arguments);
        return command;
    }
}

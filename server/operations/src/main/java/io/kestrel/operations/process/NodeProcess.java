package io.kestrel.operations.process;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Await;
import io.kestrel.operations.site.FarLedgerWatch;
import io.kestrel.operations.standby.KeeperFolder;
import io.kestrel.platform.Address;
import io.kestrel.platform.real.disk.PrivateFiles;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** One node's process on this machine. Any process may start or stop it: all that they share is files. */
public final class NodeProcess {
    /** The system property that {@link #startToAsk} sets. */
    public static final String ONLY_ASKED = "kestrel.onlyAsked";

    private static final String ASKED_FLAG = "-D" + ONLY_ASKED + "=true";
    private static final Duration GRACE = Duration.ofSeconds(5);
    private static final Duration EXIT = Duration.ofSeconds(60);
    private static final String PID = ".pid";
    private static final int LOG_TAIL_BYTES = 2000;
    /**
     * Lowers a command's priority, so that traders and {@code status} get a core when nodes would use them all. Linux
     * weighs sessions before processes, and lets a user reweigh only ten sessions a second.
     */
    private static final String YIELD_TO_TOOLS = """
        for attempt in $(seq 20); do { echo 8 >/proc/$$/autogroup; } 2>/dev/null && break; sleep 0.1; done
        exec nice -n 8 "$@"
        """;
    /** File locks belong to the whole process, so its threads must take turns too. */
    private static final Object STARTING = new Object();

    private final Path clusterFile;
    private final ClusterConfig config;
    private final NodeConfig node;
    private final Path runDir;
    private final PidFile pidFile;

    public NodeProcess(Path clusterFile, ClusterConfig config, NodeConfig node) {
        this.config = config;
        this.clusterFile = clusterFile;
        this.node = node;
        this.runDir = runDirOf(clusterFile);
        this.pidFile = new PidFile(runDir.resolve(node.name() + PID));
    }

    /** Every process that was started from a cluster's file, those of members that it no longer lists too. */
    public static List<NodeProcess> everStarted(Path clusterFile, ClusterConfig config) throws IOException {
        if (!Files.isDirectory(runDirOf(clusterFile))) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(runDirOf(clusterFile))) {
            return files.map(file -> file.getFileName().toString())
                    .filter(file -> file.endsWith(PID))
                    .map(file -> forStopping(clusterFile, config, file.substring(0, file.length() - PID.length())))
                    .toList();
        }
    }

    /** Stopping a node takes only its name. */
    public static NodeProcess forStopping(Path clusterFile, ClusterConfig config, String name) {
        return new NodeProcess(clusterFile, config, new NodeConfig(name, "", new Address("", 0), clusterFile));
    }

    public static Path runDirOf(Path clusterFile) {
        return clusterFile.resolveSibling("run");
    }

    public NodeConfig node() {
        return node;
    }

    public Path log() {
        return clusterFile.resolveSibling("logs").resolve(node.name() + ".log");
    }

    /** Exists while the node warms up. */
    public Path warmUpFolder() {
        return runDir.resolve(node.name() + ".warm-up");
    }

    public OptionalLong pid() throws IOException {
        return pidFile.livePid();
    }

    public boolean isRunning() throws IOException {
        return pid().isPresent();
    }

    /** Whether the node has ever been started from this cluster file. */
    public boolean hasRunHere() {
        return pidFile.exists();
    }

    /** Starts the node in the background unless it is running, and returns its pid without waiting for it. */
    public long start() throws IOException {
        return start(List.of(), Map.of());
    }

    /** The same, but a replica starts no newer rules than its log has, and its standard input ends when this process does. */
    public long startToAsk() throws IOException {
        return start(List.of(ASKED_FLAG), Map.of());
    }

    /** Whether it runs, and was started by {@link #startToAsk} in any process. */
    public boolean isOnlyAsked() throws IOException {
        OptionalLong pid = pid();
        return pid.isPresent() && PidFile.argumentsOf(pid.getAsLong()).contains(ASKED_FLAG);
    }

    /** The same, with more JVM flags and environment variables. */
    public long start(List<String> jvmFlags, Map<String, String> environment) throws IOException {
        synchronized (STARTING) {
            // A turn of each node's own: on a busy host a launch can take a second, and the last would wait for all.
            try (FileChannel turn = lockFile(node.name() + ".start.lock")) {
                turn.lock();
                OptionalLong running = pid();
                return running.isPresent() ? running.getAsLong() : launch(jvmFlags, environment);
            }
        }
    }

    /** Makes the calling process this node, until it closes the result or ends. */
    public Closeable claim() throws IOException {
        DataDisks.requireFit(clusterFile, node);
        if (node.group().equals(NodeConfig.LEDGER) && node.jdbcUrl().isEmpty()) {
            PrivateFiles.folder(node.dataDir());
        }
        Path localData = clusterFile.resolveSibling("data");
        if (localData.equals(node.dataDir().getParent())) {
            PrivateFiles.folder(localData);
        }
        FileChannel claim = lockFile(node.name() + ".lock");
        if (claim.tryLock() == null) {
            claim.close();
            throw new KestrelException(node.name() + " is already running");
        }
        pidFile.record(ProcessHandle.current().pid());
        return claim;
    }

    /** Sends SIGKILL and returns at once. See {@link #awaitExit}. */
    public void kill() throws IOException {
        handle().ifPresent(ProcessHandle::destroyForcibly);
    }

    /** Sends SIGTERM and returns at once. */
    public void terminate() throws IOException {
        handle().ifPresent(ProcessHandle::destroy);
    }

    /** Freezes the process with SIGSTOP. */
    public void pause() throws IOException {
        signal("STOP");
    }

    public void resume() throws IOException {
        signal("CONT");
    }

    public void awaitExit() throws IOException {
        if (!Await.until(EXIT, () -> !isRunning())) {
            throw new KestrelException(node.name() + " is still running after " + EXIT.toSeconds() + " s");
        }
    }

    /** Stops the processes, frozen or not, and returns when they have gone. */
    public static void stop(List<NodeProcess> processes) throws IOException {
        for (NodeProcess process : processes) {
            process.handle().ifPresent(handle -> {
                if (PidFile.isFrozen(handle.pid()) || !handle.destroy()) {
                    handle.destroyForcibly();
                }
            });
        }
        long deadlineNs = System.nanoTime() + GRACE.toNanos();
        for (NodeProcess process : processes) {
            if (!Await.until(Duration.ofNanos(deadlineNs - System.nanoTime()), () -> !process.isRunning())) {
                process.kill();
            }
        }
        for (NodeProcess process : processes) {
            process.awaitExit();
        }
    }

    /** An error for a node that should be running and is not, with the last words of its log. */
    public KestrelException exited() throws IOException {
        try (InputStream in = Files.newInputStream(log())) {
            in.skipNBytes(Math.max(0, Files.size(log()) - LOG_TAIL_BYTES));
            return new KestrelException(node.name() + " has stopped. " + log() + " ends:\n"
                    + new String(in.readAllBytes(), StandardCharsets.UTF_8).strip());
        }
    }

    private long launch(List<String> jvmFlags, Map<String, String> environment) throws IOException {
        Ports.requireReachable(config.runBy(node), node);
        FarLedgerWatch.requireMayStart(config.sites(), node);
        if (node.isKeeper()) {
            new KeeperFolder(node).requireNeeded(config.sites());
        }
        Ports.requireFree(node);
        DataDisks.requireFit(clusterFile, node);
        PrivateFiles.folder(requireNonNull(log().getParent()));
        PrivateFiles.file(log());
        // A session of its own keeps the node clear of the terminal's signals. setsid keeps the pid.
        List<String> command = new ArrayList<>(List.of("setsid"));
        if (HostResources.local().isCrowdedBy(config.nodesBeside(node))) {
            command.addAll(List.of("sh", "-c", YIELD_TO_TOOLS, "sh"));
        }
        command.addAll(Jvm.node(
                Stream.concat(Jvm.nodeFlags(config, node).stream(), jvmFlags.stream())
                        .toList(),
                List.of("node", "--config", clusterFile.toString(), node.name())));
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectInput(jvmFlags.contains(ASKED_FLAG) ? Redirect.PIPE : Redirect.from(new File("/dev/null")))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(log().toFile()));
        builder.environment().putAll(Jvm.NODE_ENVIRONMENT);
        builder.environment().putAll(environment);
        long pid = builder.start().pid();
        pidFile.record(pid);
        return pid;
    }

    private FileChannel lockFile(String name) throws IOException {
        PrivateFiles.folder(runDir);
        return FileChannel.open(runDir.resolve(name), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    private Optional<ProcessHandle> handle() throws IOException {
        OptionalLong pid = pid();
        return pid.isPresent() ? ProcessHandle.of(pid.getAsLong()) : Optional.empty();
    }

    private void signal(String name) throws IOException {
        long pid = pid().orElseThrow(() -> new KestrelException(node.name() + " is not running"));
        Process shell = new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid).start();
        if (shell.onExit().join().exitValue() != 0) {
            throw new KestrelException("could not send SIG" + name + " to " + node.name() + ", pid " + pid);
        }
    }
}

package io.kestrel.suite;

import com.sun.management.OperatingSystemMXBean;
import io.kestrel.suite.TestOutcome.Status;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ./kestrel test}, once scripts/test has built everything. The class path is the jar, every module's tests and their libraries. */
@Command(name = "kestrel test", description = "Run the lint, the tests and the models. See docs/internals/testing.md.")
public final class Suite implements Callable<Integer> {
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final int MEMORY_GIB = (int)
            (ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 30);
    /** The simulator's seeds are one test, which takes the longer the fewer the cores. */
    private static final Duration PATIENCE = Duration.ofMinutes(Math.max(15, 120 / CORES));

    private static final Path REPORTS = Path.of("target/test-run").toAbsolutePath();
    private static final List<String> CLASS_PATH =
            List.of(System.getProperty("java.class.path").split(":", -1));
    private static final Map<String, List<String>> TOOLS_BY_JOB =
            Map.of("audit", List.of("python3"), "models", List.of("spin", "gcc"));

    @Mixin
    private Choice choice;

    @Option(
            names = "--clusters",
            paramLabel = "N",
            description = "How many tests of clusters or brokers run at once. Default here: ${DEFAULT-VALUE}.")
    int clusters = Math.max(1, Math.min(CORES / 5, MEMORY_GIB / 12));

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean help;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Suite()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        List<Path> modules = CLASS_PATH.stream()
                .filter(entry -> entry.endsWith(Discovery.TEST_CLASSES))
                .map(entry -> Path.of(entry.replace(Discovery.TEST_CLASSES, "")))
                .distinct()
                .toList();
        List<Job> jobs =
                choice.jobs(modules).stream().sorted(new Times().longestFirst()).toList();
        var runner = new Runner(REPORTS, PATIENCE, this::javaFlags);
        var report = new SuiteReport(REPORTS, jobs.size());

        ExecutorService heavy = Executors.newFixedThreadPool(clusters);
        // A small machine has no cores to spare beside a cluster.
        ExecutorService light = CORES < 8 ? heavy : Executors.newFixedThreadPool(CORES / 8);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> interrupt(List.of(heavy, light))));
        CompletableFuture.allOf(jobs.stream()
                        .map(job -> CompletableFuture.runAsync(
                                () -> report.add(run(runner, job)), job.heavy() ? heavy : light))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
        return report.finish() ? 0 : 1;
    }

    private static JobResult run(Runner runner, Job job) {
        List<String> tools = TOOLS_BY_JOB.getOrDefault(job.name(), List.of());
        if (System.getenv("CI") == null && !tools.stream().allMatch(Suite::isInstalled)) {
            return new JobResult(
                    job,
                    Duration.ZERO,
                    new Usage(),
                    List.of(new TestOutcome(Status.SKIPPED, 0, job.name(), "install " + String.join(" and ", tools))));
        }
        try {
            return runner.run(job);
        } catch (IOException | InterruptedException | RuntimeException e) {
            return JobResult.of(job, Duration.ZERO, new Usage(), List.of(), e.toString());
        }
    }

    private List<String> javaFlags(Job job) {
        String jar = CLASS_PATH.get(0);
        List<String> flags = new ArrayList<>(List.of(
                "@" + Path.of("testing/suite/java.flags").toAbsolutePath(),
                "-Xmx" + Math.max(1, Math.min(MEMORY_GIB / 4, 12)) + "g",
                "-Dkestrel.test.archive=" + jar.replaceFirst("\\.jar$", ".node.jsa"),
                "-cp",
                // The jar comes first, so that the commands and nodes that a test starts can use its archive.
                String.join(
                        ":",
                        jar,
                        job.directory().resolve(Discovery.TEST_CLASSES).toString(),
                        System.getProperty("kestrel.test.libraries"))));
        if (choice.quick) {
            flags.add("-Dkestrel.test.seeds=300");
        }
        return flags;
    }

    private static boolean isInstalled(String tool) {
        return Stream.of(System.getenv().getOrDefault("PATH", "").split(":", -1))
                .anyMatch(folder -> Files.isExecutable(Path.of(folder, tool)));
    }

    /** After Ctrl-C, each running job ends its processes and deletes its files. */
    private static void interrupt(List<ExecutorService> pools) {
        pools.forEach(ExecutorService::shutdownNow);
        try {
            for (ExecutorService pool : pools) {
                pool.awaitTermination(1, TimeUnit.MINUTES);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}

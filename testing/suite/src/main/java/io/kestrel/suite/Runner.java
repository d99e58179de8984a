package io.kestrel.suite;

import io.kestrel.suite.TestOutcome.Status;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Runs a job's process once, keeps the evidence if it fails or hangs, and leaves nothing of it running.
 *
 * @param patience how long a job may go without ending a test
 */
record Runner(Path reports, Duration patience, Function<Job, List<String>> javaFlags) {
    private static final Path JAVA_TOOLS = Path.of(System.getProperty("java.home"), "bin");
    /** A cluster that lives for a minute would spend half its processor time on these two. */
    private static final String CHEAP_NODES = "KESTREL_NODE_FLAGS=-XX:TieredStopAtLevel=1 -XX:-AlwaysPreTouch";

    JobResult run(Job job) throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        Path folder = Files.createDirectories(reports.resolve(job.name()));
        Path outcomes = Files.createFile(folder.resolve("outcomes.tsv"));
        try (var scratch = new JobFolder()) {
            // Linux shares a busy machine out by session, so the simulator's many threads then count as one node's.
            List<String> command = new ArrayList<>(List.of("setsid"));
            if (job.heavy() && job.checks().stream().noneMatch(PlannedTest::productionFlags)) {
                command.addAll(List.of("env", CHEAP_NODES));
            }
            command.addAll(job.program().isEmpty() ? fork(job, scratch, outcomes) : job.program());
            Process process = new ProcessBuilder(command)
                    .directory(job.directory().toFile())
                    .redirectInput(new File("/dev/null"))
                    .redirectErrorStream(true)
                    .redirectOutput(folder.resolve("output.txt").toFile())
                    .start();
            var usage = new Usage();
            String trouble;
            try {
                if (awaitEnd(job, process, outcomes, () -> usage.sample(processesOf(process, scratch)))) {
                    trouble = process.exitValue() == 0 ? "" : "exit code " + process.exitValue();
                } else {
                    trouble = "hung: no test ended in " + patienceSeconds(job) + " s";
                    dumpThreads(processesOf(process, scratch), folder.resolve("threads.txt"));
                }
            } finally {
                List<ProcessHandle> left = processesOf(process, scratch);
                left.forEach(ProcessHandle::destroyForcibly);
                left.forEach(killed -> killed.onExit()
                        .completeOnTimeout(killed, 5, TimeUnit.SECONDS)
                        .join());
            }
            List<TestOutcome> told = job.program().isEmpty() || !trouble.isEmpty()
                    ? Files.readAllLines(outcomes).stream()
                            .map(TestOutcome::parse)
                            .toList()
                    : List.of(
                            new TestOutcome(Status.PASSED, (System.nanoTime() - startNs) / 1_000_000, job.name(), ""));
            JobResult result = JobResult.of(job, Duration.ofNanos(System.nanoTime() - startNs), usage, told, trouble);
            if (result.count(Status.FAILED) > 0) {
                scratch.copyLogsTo(folder);
            }
            return result;
        }
    }

    private List<String> fork(Job job, JobFolder scratch, Path outcomes) throws IOException {
        Path ids = Files.write(
                outcomes.resolveSibling("ids.txt"),
                job.checks().stream().map(PlannedTest::id).toList());
        List<String> command =
                new ArrayList<>(List.of(JAVA_TOOLS.resolve("java").toString(), "-Djava.io.tmpdir=" + scratch.folder));
        command.addAll(javaFlags.apply(job));
        command.addAll(List.of(Fork.class.getName(), ids.toString(), outcomes.toString()));
        return command;
    }

    /** The lint compiles everything as one check, so it gets twice as long. */
    private long patienceSeconds(Job job) {
        return patience.toSeconds() * (job.name().equals("lint") ? 2 : 1);
    }

    private boolean awaitEnd(Job job, Process process, Path outcomes, Runnable everySecond)
            throws IOException, InterruptedException {
        long bytes = 0;
        for (long quietSeconds = 0; quietSeconds < patienceSeconds(job); quietSeconds++) {
            if (process.waitFor(1, TimeUnit.SECONDS)) {
                return true;
            }
            everySecond.run();
            if (Files.size(outcomes) > bytes) {
                bytes = Files.size(outcomes);
                quietSeconds = 0;
            }
        }
        return false;
    }

    private static List<ProcessHandle> processesOf(Process process, JobFolder scratch) {
        Stream<ProcessHandle> family = process.isAlive()
                ? Stream.concat(Stream.of(process.toHandle()), process.descendants())
                : Stream.empty();
        return Stream.concat(family, scratch.users()).distinct().toList();
    }

    private static void dumpThreads(List<ProcessHandle> processes, Path file) throws IOException, InterruptedException {
        for (ProcessHandle process : processes) {
            if (process.info().command().orElse("").endsWith("/java")) {
                // A node that the test has paused never answers.
                new ProcessBuilder(
                                "timeout",
                                "20",
                                JAVA_TOOLS.resolve("jcmd").toString(),
                                Long.toString(process.pid()),
                                "Thread.print")
                        .redirectErrorStream(true)
                        .redirectOutput(Redirect.appendTo(file.toFile()))
                        .start()
                        .waitFor();
            }
        }
    }
}

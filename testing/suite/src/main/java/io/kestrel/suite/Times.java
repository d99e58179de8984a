package io.kestrel.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How many seconds each job took when it was last recorded. It decides only the order in which jobs start. */
final class Times {
    private static final Path FILE = Path.of("testing/suite/times.tsv");
    private static final long GUESS_SECONDS_A_CHECK = 60;

    private final Map<String, Long> seconds = new TreeMap<>();

    Times() throws IOException {
        for (String line : Files.readAllLines(FILE)) {
            String[] cells = line.split("\t", -1);
            seconds.put(cells[1], Long.parseLong(cells[0]));
        }
    }

    Comparator<Job> longestFirst() {
        return Comparator.comparingLong(job -> -seconds.getOrDefault(
                job.name(), GUESS_SECONDS_A_CHECK * job.checks().size()));
    }

    static List<String> linesOf(List<JobResult> results) {
        return results.stream()
                .sorted(Comparator.comparing(result -> result.job().name()))
                .map(result -> result.time().toSeconds() + "\t" + result.job().name() + "\t"
                        + result.usage().processorSeconds() + "\t"
                        + result.usage().mostProcesses())
                .toList();
    }
}

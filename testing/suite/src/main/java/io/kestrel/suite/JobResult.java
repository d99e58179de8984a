package io.kestrel.suite;

import io.kestrel.suite.TestOutcome.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A job that has ended, with an outcome for every check of it. */
record JobResult(Job job, Duration time, Usage usage, List<TestOutcome> outcomes) {
    /**
     * Fails each check of which nothing was told.
     *
     * @param trouble what went wrong with the process, if anything
     */
    static JobResult of(Job job, Duration time, Usage usage, List<TestOutcome> told, String trouble) {
        List<TestOutcome> outcomes = new ArrayList<>(told);
        for (PlannedTest check : job.checks()) {
            if (told.stream().noneMatch(outcome -> outcome.concerns(check))) {
                outcomes.add(
                        new TestOutcome(Status.FAILED, 0, check.id(), trouble.isEmpty() ? "did not run" : trouble));
            }
        }
        if (!trouble.isEmpty() && outcomes.size() == told.size()) {
            outcomes.add(new TestOutcome(Status.FAILED, 0, job.name(), trouble));
        }
        return new JobResult(job, time, usage, outcomes);
    }

    long count(Status status) {
        return outcomes.stream().filter(outcome -> outcome.status() == status).count();
    }

    /** As in {@code simulator.PlantedBugTest#isCaught[2]}, or the class alone. */
    String nameOf(TestOutcome outcome) {
        return job.checks().stream()
                .filter(outcome::concerns)
                .findFirst()
                .map(check -> outcome.id().startsWith(check.id())
                        ? check.name()
                                + outcome.id().substring(check.id().length()).replaceAll("/\\[[a-z-]+:#", "[")
                        : check.owner())
                .orElse(outcome.id());
    }
}

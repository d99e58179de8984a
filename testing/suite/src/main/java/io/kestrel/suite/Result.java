package io.kestrel.suite;

import io.kestrel.suite.Outcome.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A job that has ended, with an outcome for every check of it. */
record Result(Job job, Duration time, List<Outcome> outcomes) {
    /**
     * Fails each check of which nothing was told.
     *
     * @param trouble what went wrong with the process, if anything
     */
    static Result of(Job job, Duration time, List<Outcome> told, String trouble) {
        List<Outcome> outcomes = new ArrayList<>(told);
        for (Check check : job.checks()) {
            if (told.stream().noneMatch(outcome -> outcome.concerns(check))) {
                outcomes.add(new Outcome(Status.FAILED, 0, check.id(), trouble.isEmpty() ? "did not run" : trouble));
            }
        }
        if (!trouble.isEmpty() && outcomes.size() == told.size()) {
            outcomes.add(new Outcome(Status.FAILED, 0, job.name(), trouble));
        }
        return new Result(job, time, outcomes);
    }

    long count(Status status) {
        return outcomes.stream().filter(outcome -> outcome.status() == status).count();
    }

    /** As in {@code simulator.PlantedBugTest#isCaught[2]}, or the class alone. */
    String nameOf(Outcome outcome) {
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

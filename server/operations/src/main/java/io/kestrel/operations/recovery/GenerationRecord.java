package io.kestrel.operations.recovery;

import io.kestrel.client.KestrelException;
import io.kestrel.config.ClusterEdits;
import io.kestrel.config.ClusterFile;
import io.kestrel.operations.DurableFiles;
import io.kestrel.platform.real.disk.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The generations that one machine has given to a plan or has run in. They are kept beside the cluster's file, so that
 * they outlast both the data folders and an older copy of the file.
 */
public final class GenerationRecord {
    private static final String PLANNED = ".plan";
    private static final String STARTED = ".started";
    private static final Pattern ENTRY = Pattern.compile("([0-9]{1,3})\\.(plan|started)");

    private final Path clusterFile;
    private final Path folder;

    public GenerationRecord(Path clusterFile) {
        this.clusterFile = clusterFile;
        this.folder = clusterFile.resolveSibling("generations");
    }

    /** Call it before a node that a restore has founded can do anything. From then on its plan is spent. */
    public void markStarted(long generation) throws IOException {
        if (generation > 1 && !Files.exists(folder.resolve(generation + STARTED))) {
            DurableFiles.write(created().resolve(generation + STARTED), "");
        }
    }

    /** Gives the plan its generation for good, and raises the cluster's file to it. Doing so again changes nothing. */
    public void reserve(Plan plan) throws IOException {
        requireUnspent(plan);
        plan.write(created().resolve(plan.generation() + PLANNED));
        DurableFiles.edit(clusterFile, ClusterEdits.withGeneration(Files.readString(clusterFile), plan.generation()));
    }

    /** The highest that the record or the cluster's file knows of. */
    long highest() throws IOException {
        long inFile = ClusterFile.read(clusterFile).generation();
        if (!Files.isDirectory(folder)) {
            return inFile;
        }
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.map(entry -> ENTRY.matcher(entry.getFileName().toString()))
                    .filter(Matcher::matches)
                    .mapToLong(name -> Long.parseLong(name.group(1)))
                    .reduce(inFile, Math::max);
        }
    }

    /** Those in whose generation no node has run on this machine. */
    List<Plan> unstartedPlans() throws IOException {
        List<Plan> plans = new ArrayList<>();
        for (long generation = highest(); generation > 1; generation--) {
            if (!Files.exists(folder.resolve(generation + STARTED))) {
                planOf(generation).ifPresent(plans::add);
            }
        }
        return plans;
    }

    Optional<Plan> planOf(long generation) throws IOException {
        Path file = folder.resolve(generation + PLANNED);
        return Files.exists(file) ? Optional.of(Plan.read(file)) : Optional.empty();
    }

    void requireUnspent(Plan plan) throws IOException {
        long generation = plan.generation();
        Path earlier = folder.resolve(generation + PLANNED);
        if (generation < highest()) {
            throw spent(plan, "this machine has already seen generation " + highest());
        }
        if (Files.exists(folder.resolve(generation + STARTED))) {
            throw spent(plan, "nodes have already run in it on this machine");
        }
        if (Files.exists(earlier) && !Plan.read(earlier).equals(plan)) {
            throw spent(plan, "this machine has given it to another plan");
        }
    }

    static KestrelException spent(Plan plan, String evidence) {
        return new KestrelException("the plan is for generation " + plan.generation() + ", but " + evidence
                + ". Nothing was changed; make a new plan, with a higher --generation.");
    }

    private Path created() throws IOException {
        PrivateFiles.folder(folder);
        DurableFiles.sync(folder.resolve(".."));
        return folder;
    }
}

package io.kestrel.cli.cluster;

import io.kestrel.cli.common.ClusterCommand;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.DurableFiles;
import io.kestrel.operations.recovery.AskedNodes;
import io.kestrel.operations.recovery.Backup;
import io.kestrel.operations.recovery.BackupTaker;
import io.kestrel.operations.recovery.BusRepair;
import io.kestrel.operations.recovery.FolderReader;
import io.kestrel.operations.recovery.GenerationRecord;
import io.kestrel.operations.recovery.LedgerRestorer;
import io.kestrel.operations.recovery.LostPlaces;
import io.kestrel.operations.recovery.Plan;
import io.kestrel.operations.recovery.Planner;
import io.kestrel.operations.recovery.Restorer;
import io.kestrel.operations.recovery.Survivor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for data that may be lost, or has been. */
public final class RecoveryCommands {
    private RecoveryCommands() {}

    private static void printStepsOnKafka(Cluster cluster) {
        if (!cluster.config().kafka().isEmpty()) {
            System.out.println(
                    "Each of the recovered streams moves to a new topic with its next message. A stock consumer stops at the old"
                            + " topic's last record, whose header kestrel-moved names the new one.");
            System.out.println(
                    "Nothing is deleted from Kafka until you have checked the consumers in status, and run confirm-consumers.");
        }
    }

    /** A command that runs while order management may be away. */
    abstract static class RecoveryCommand extends ClusterCommand {
        @Option(
                names = "--without-standby",
                description = "The standby site is lost too. Give up whatever only its ledger has.")
        boolean withoutStandby;

        @Option(
                names = "--lost",
                paramLabel = "NODE",
                split = ",",
                description = "Replicas and ledgers whose data is gone for good. Give up whatever only they have.")
        List<String> lost = List.of();

        abstract void recover(Cluster cluster) throws IOException;

        @Override
        public final void run(Cluster cluster) throws IOException {
            if (cluster.hasGivenKey()) {
                // Ledgers would refuse it, and what they hold would seem not to exist.
                throw new IllegalArgumentException(
                        "a recovery takes no --key-file, since nodes cannot then tell whether"
                                + " a key is revoked. Run it where the cluster's secret is; it needs no other key");
            }
            try (Cluster recovering = cluster.reopenForRecovery()) {
                recover(recovering);
            }
        }
    }

    @Command(name = "backup", description = "Copy the cluster's state into a folder while it trades.")
    public static final class TakeBackup extends ClusterCommand {
        @Option(names = "--to", paramLabel = "FOLDER", required = true, description = "A new or empty folder.")
        private Path folder;

        @Option(
                names = "--hold-ms",
                paramLabel = "N",
                description = "The longest that new requests wait. Default: ${DEFAULT-VALUE}.")
        private int holdMillis = 250;

        @Override
        public void run(Cluster cluster) throws IOException {
            System.out.println(new BackupTaker(cluster, folder, System.out::println)
                    .take(holdMillis)
                    .summary());
        }
    }

    @Command(name = "check-backup", description = "Read a whole backup, and say what it holds.")
    public static final class CheckBackup implements Callable<Integer> {
        @Parameters(paramLabel = "FOLDER")
        private Path folder;

        @Override
        public Integer call() throws IOException {
            System.out.println(Backup.open(folder).summary());
            return 0;
        }
    }

    @Command(name = "restore", description = "Start a new generation of a stopped cluster from a backup.")
    public static final class RestoreBackup extends RecoveryCommand {
        @Option(names = "--from", paramLabel = "FOLDER", required = true)
        private Path folder;

        @Option(names = "--accept-data-loss", description = "Go on although the backup lacks something, or may.")
        private boolean acceptLoss;

        @Option(names = "--bus-lost", description = "The bus is gone too. Make a new one.")
        private boolean busLost;

        @Option(
                names = "--save-missing",
                paramLabel = "FOLDER",
                description = "First write, as CSV, what the backup lacks and the bus or a ledger holds.")
        private @Nullable Path missingFolder;

        @Option(
                names = "--generation",
                paramLabel = "N",
                description = "A generation above all that were ever used, if nothing here proves which those are.")
        private long leastGeneration;

        @Option(
                names = "--write-evidence",
                paramLabel = "FOLDER",
                description = "For separate hosts: write what this machine's data folders show, and change nothing.")
        private @Nullable Path evidenceOut;

        @Option(
                names = "--evidence",
                paramLabel = "FOLDER",
                description = "For separate hosts: where the other hosts' evidence has been gathered.")
        private @Nullable Path evidenceIn;

        @Option(
                names = "--write-plan",
                paramLabel = "FILE",
                description = "For separate hosts: decide, and take a generation, but restore nothing.")
        private @Nullable Path planOut;

        @Option(
                names = "--plan",
                paramLabel = "FILE",
                description = "For separate hosts: restore this machine's nodes as decided.")
        private @Nullable Path planIn;

        @Option(
                names = "--record-only",
                description = "Only give this machine's stopped ledgers what they lack. The cluster may be trading.")
        private boolean recordOnly;

        @Override
        void recover(Cluster cluster) throws IOException {
            boolean chooses = planOut != null
                    || acceptLoss
                    || busLost
                    || leastGeneration != 0
                    || missingFolder != null
                    || withoutStandby
                    || evidenceIn != null
                    || !lost.isEmpty();
            if (evidenceOut != null && (chooses || recordOnly || planIn != null)) {
                throw new IllegalArgumentException("--write-evidence takes only --from");
            }
            if (recordOnly && (chooses || planIn != null)) {
                throw new IllegalArgumentException("--record-only takes only --from");
            }
            if (planIn != null && chooses) {
                throw new IllegalArgumentException("a plan has made every choice, so --plan takes only --from");
            }
            Backup backup = Backup.open(folder);
            if (evidenceOut != null) {
                new FolderReader(cluster, backup).writeEvidence(evidenceOut, System.out::println);
                System.out.println("Next, copy the files in " + evidenceOut + " to the machine that writes the plan.");
                return;
            }
            if (recordOnly) {
                new LedgerRestorer(cluster, backup, System.out::println).restoreAlone();
                System.out.println("The stopped ledgers have the backup's record. Next, start them.");
                return;
            }
            Planner planner = new Planner(cluster, backup, System.out::println);
            try {
                carryOut(cluster, backup, planIn != null ? Plan.read(planIn) : decide(cluster, planner));
            } finally {
                planner.stopOlderWitnesses();
            }
        }

        private void carryOut(Cluster cluster, Backup backup, Plan plan) throws IOException {
            if (planOut != null) {
                // In this order no plan exists whose generation is free, and a plan that cannot be written takes none.
                DurableFiles.write(planOut, "");
                new GenerationRecord(cluster.file()).reserve(plan);
                plan.write(planOut);
                System.out.println(cluster.file() + " is now in generation " + plan.generation()
                        + ". Next, run restore with --plan on every host.");
            } else {
                new Restorer(backup, plan, System.out::println).apply(cluster);
                System.out.println("This machine is in generation " + plan.generation() + ". Next, run up"
                        + (plan.busLost() ? ", and then repair-bus --consumers-from " + folder : "")
                        + (plan.losesData()
                                ? ". The venue will be halted: repeat the changes that you need, and then run resume."
                                : ""));
                printStepsOnKafka(cluster);
            }
        }

        private Plan decide(Cluster cluster, Planner planner) throws IOException {
            if (planOut == null
                    && cluster.localProcesses().size()
                            < cluster.config().nodes().size()) {
                throw new IllegalArgumentException(
                        "some nodes are on other hosts: run this on each with --write-evidence, then once with --evidence"
                                + " and --write-plan, and then on each host with --plan");
            }
            var choices = new Planner.Choices(
                    acceptLoss,
                    leastGeneration,
                    missingFolder,
                    !withoutStandby,
                    evidenceIn,
                    LostPlaces.named(lost, cluster.config()));
            new AskedNodes(cluster).awaitEarlierOnes();
            if (!busLost) {
                new AskedNodes(cluster).letTheBusElect();
            }
            boolean startsNodes = planOut == null && !busLost;
            if (startsNodes) {
                planner.startWitnesses();
            }
            Optional<Plan> begun = planOut == null ? planner.interrupted(choices, busLost) : Optional.empty();
            Plan plan = begun.isPresent()
                    ? begun.get()
                    : busLost ? planner.withoutTheBus(choices) : planner.withTheBus(choices);
            if (planOut == null) {
                planner.stopLedgers();
            }
            if (begun.isPresent() && missingFolder != null) {
                planner.saveMissing(plan, missingFolder);
            }
            return plan;
        }
    }

    @Command(
            name = "repair-bus",
            description = "Move a bus that is behind a trim point up to it, so that output resumes.")
    public static final class RepairBus extends ClusterCommand {
        @Option(
                names = "--consumers-from",
                paramLabel = "BACKUP",
                description = "First register the consumers that this backup names.")
        private @Nullable Path backup;

        @Override
        public void run(Cluster cluster) throws IOException {
            BusRepair repair = new BusRepair(cluster, System.out::println);
            if (backup != null) {
                repair.registerConsumersOf(Backup.open(backup));
            }
            repair.run();
        }
    }

    @Command(
            name = "force-admission",
            description = "Let a replica vote on the log that it has, unless it is seen to lack entries.")
    public static final class ForceAdmission extends RecoveryCommand {
        @Parameters(paramLabel = "NODE")
        private String name;

        @Option(
                names = "--accept-data-loss",
                description =
                        "Confirms that the missing members will not return, and gives up the changes that the node lacks. Without it, only names them.")
        private boolean accepted;

        @Override
        void recover(Cluster cluster) throws IOException {
            Survivor survivor = new Survivor(
                    cluster, name, !withoutStandby, LostPlaces.named(lost, cluster.config()), System.out::println);
            if (!accepted) {
                survivor.examine();
                throw new IllegalArgumentException("nothing was changed; to go on, add --accept-data-loss");
            }
            survivor.admit();
            printStepsOnKafka(cluster);
        }
    }
}

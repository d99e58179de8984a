package io.kestrel.cli;

import io.kestrel.kafka.KafkaEndpoints;
import io.kestrel.kafka.KafkaSettings;
import io.kestrel.ledger.database.Backfill;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Creation;
import io.kestrel.operations.Layout;
import io.kestrel.warmup.WarmUp;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.IoUtil;
import picocli.CommandLine.Command;

/** Runs most of what a node runs as it starts. The launcher has Java save the classes when this process ends. */
@Command(
        name = "archive-classes",
        description =
                "Save the nodes' classes beside the jar, which nearly halves a node's start. A build does this itself.")
final class ArchiveClassesCommand implements Callable<Integer> {
    /** What only a broker's answers or a ledger's work would load. */
    private static final Pattern BY_NAME = Pattern.compile(
            "(io/kestrel/(kafka|ledger)/.+|org/apache/kafka/clients/(admin/.+|[^/]+)"
                    + "|org/apache/kafka/common/(errors|header|message|network|protocol|record|requests|utils)/.+)\\.class");

    @Override
    public Integer call() throws IOException, SQLException, ClassNotFoundException {
        Path folder = Files.createTempDirectory("kestrel-classes-");
        try {
            Path file = Cluster.fileIn(folder);
            Creation.describe(file, new Layout());
            Kestrel.commandLine("node").parseArgs("node", "--config", file.toString(), "oms-1-a");
            try (Cluster cluster = Cluster.open(file);
                    var record = new Backfill(
                            Ledgers.all(cluster.config()).get(0),
                            cluster.config().id(),
                            "trades-1")) {
                record.cursor();
            }
            startKafkasClients();
            loadByName();
            WarmUp.run(folder, "oms", false, Duration.ZERO, () -> false);
        } finally {
            IoUtil.delete(folder.toFile(), true);
        }
        return 0;
    }

    /** They dial a port of our own, which says nothing. */
    private static void startKafkasClients() throws IOException {
        try (var mute = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            var settings = new KafkaSettings("127.0.0.1:" + mute.getLocalPort(), "none", Map.of(), 0);
            new KafkaEndpoints(settings, Duration.ZERO, Runnable::run, event -> {}).close();
        }
    }

    private static void loadByName() throws IOException, ClassNotFoundException {
        for (String file : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
            if (file.endsWith(".jar")) {
                try (var jar = new JarFile(file)) {
                    for (JarEntry entry : Collections.list(jar.entries())) {
                        Matcher wanted = BY_NAME.matcher(entry.getName());
                        if (wanted.matches()) {
                            Class.forName(wanted.group(1).replace('/', '.'));
                        }
                    }
                }
            }
        }
    }
}

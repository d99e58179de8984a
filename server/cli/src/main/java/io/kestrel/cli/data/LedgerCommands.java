package io.kestrel.cli.data;

import io.kestrel.cli.common.ClusterCommand;
import io.kestrel.cli.common.HostArgument;
import io.kestrel.cli.common.Output;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.database.Schema;
import io.kestrel.ledger.statement.DailyStatement;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.LedgerRecord;
import io.kestrel.operations.csv.Csv;
import io.kestrel.operations.growth.NewLedgers;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.operations.venue.DayCloser;
import io.kestrel.operations.venue.RecordLag;
import io.kestrel.protocol.Asset;
import java.io.IOException;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that read the record, and that set up those who keep it. */
public final class LedgerCommands {
    private LedgerCommands() {}

    @Command(name = "statement", description = "Print a day's statement of each account as CSV, from the ledger.")
    public static final class PrintStatement extends ClusterCommand {
        /** Spelling lines out is most of a long statement's time, so several threads do so many at once. */
        private static final int LINES_AT_ONCE = 1 << 13;

        private static final DateTimeFormatter TIME =
                DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSXXX", Locale.ROOT);

        @Option(names = "--account", paramLabel = "A", description = "Only this account.")
        private @Nullable Integer account;

        @Option(names = "--date", paramLabel = "YYYY-MM-DD", description = "Default: today, as far as it has gone.")
        private @Nullable LocalDate date;

        @Option(names = "--zone", paramLabel = "ZONE", description = "Whose midnight ends the day. Default: UTC.")
        private ZoneId zone = ZoneOffset.UTC;

        private final List<DailyStatement.Line> unprinted = new ArrayList<>();
        private boolean headed;

        @Override
        public void run(Cluster cluster) throws IOException {
            LocalDate today = LocalDate.now(zone);
            LocalDate day = date == null ? today : date;
            if (day.isAfter(today) || day.isBefore(LocalDate.EPOCH)) {
                throw new IllegalArgumentException("--date must be from 1970-01-01 to " + today + ", not " + day);
            }
            if (account != null && account < 1) {
                throw new IllegalArgumentException("accounts count from 1");
            }
            try (LedgerRecord record = new LedgerRecord(cluster);
                    Output out = new Output()) {
                // A finished day is proved complete, or refused.
                String lag = day.equals(today) ? new RecordLag(cluster, record).await() : "";
                String shortfall = new DailyStatement(day, zone, Instant.now(), line -> print(line, out))
                        .write(
                                record,
                                record.daybooks(),
                                cluster.config().groups("oms"),
                                account == null ? DailyStatement.EVERY_ACCOUNT : account,
                                new DayCloser(cluster, record));
                flush(out);
                if (!shortfall.isEmpty() || !lag.isEmpty()) {
                    System.err.println("kestrel: the day is not over, and " + (shortfall.isEmpty() ? lag : shortfall));
                }
            }
        }

        /** The head comes with the first lines, so that a failure prints nothing that could pass for an empty statement. */
        private void flush(Output out) {
            if (!headed) {
                headed = true;
                out.text("account,asset,symbol,time,kind,reference,instrument,price,quantity,order,amount,balance,"
                        + "balance_units\n");
            }
            unprinted.parallelStream().map(this::row).toList().forEach(out::text);
            unprinted.clear();
        }

        private void print(DailyStatement.Line line, Output out) {
            unprinted.add(line);
            if (unprinted.size() == LINES_AT_ONCE) {
                flush(out);
            }
        }

        private String row(DailyStatement.Line line) {
            return Csv.row(
                            line.account(),
                            line.asset().id(),
                            line.asset().symbol(),
                            TIME.format(line.time().atZone(zone)),
                            line.kind(),
                            new Csv.Reference(line.reference()),
                            line.instrument(),
                            line.price(),
                            line.quantity(),
                            line.order(),
                            line.units() == 0 ? "" : new Amount(line.asset(), BigInteger.valueOf(line.units())),
                            new Amount(line.asset(), line.balance()),
                            line.balance())
                    + "\n";
        }

        /** Not text, whose leading minus would be guarded as a formula's. */
        private record Amount(Asset asset, BigInteger units) {
            @Override
            public String toString() {
                return asset.amount(units);
            }
        }
    }

    @Command(name = "add-ledger", description = "Add ledgers, which copy the record from the others.")
    public static final class Add extends ClusterCommand {
        @Option(
                names = "--hosts",
                converter = HostArgument.class,
                paramLabel = "HOST",
                split = ",",
                description = "One for each. Default: those of oms-1 that have none, if the cluster has only one.")
        private List<String> hosts = List.of();

        @Option(
                names = "--port",
                paramLabel = "P",
                description = "The first of their ports. Default: above all others.")
        private int port;

        @Override
        public void run(Cluster cluster) throws IOException {
            List<NodeConfig> ledgers = NewLedgers.add(cluster, hosts, port);
            String misplaced = NewLedgers.misplaced(cluster);
            if (!misplaced.isEmpty()) {
                System.err.println("warning: " + misplaced);
            }
            try (Cluster grown = cluster.reopen()) {
                List<NodeProcess> local = grown.localProcesses();
                for (NodeProcess process : local) {
                    if (ledgers.contains(process.node())) {
                        process.start();
                    }
                }
                ledgers.forEach(node -> System.out.println(node.name() + " is in the file, at " + node.address()));
                if (local.size() < grown.config().nodes().size()) {
                    System.out.println(
                            "Copy the file and certificates to every host, and start the new ledgers there.");
                }
            }
        }
    }

    @Command(
            name = "ledger-schema",
            description = "Print the SQL that creates or upgrades a PostgreSQL ledger's tables.")
    public static final class PrintSchema implements Runnable {
        @Override
        public void run() {
            Schema.forPostgresql().forEach(statement -> System.out.println(statement + ";"));
        }
    }
}

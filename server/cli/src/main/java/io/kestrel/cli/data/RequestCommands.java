package io.kestrel.cli.data;

import io.kestrel.cli.common.ClusterCommand;
import io.kestrel.cli.common.Output;
import io.kestrel.cli.common.TimeArgument;
import io.kestrel.client.KestrelException;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.LoggedGroups;
import io.kestrel.operations.RecordedRequests;
import io.kestrel.operations.verify.Drain;
import io.kestrel.protocol.OrderEvent;
import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.requests.AccountRecord;
import io.kestrel.requests.PartTable;
import io.kestrel.requests.RecordGap;
import io.kestrel.requests.RequestRecord;
import io.kestrel.requests.RequestTable;
import io.kestrel.requests.Results;
import io.kestrel.requests.parquet.Column;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands for the record of requests. */
public final class RequestCommands {
    static final Duration PATIENCE = Duration.ofSeconds(30);

    private RequestCommands() {}

    /** Waits until the record has all that matching does through a time. This host's clock does not say whether that has come. */
    static void awaitResults(RecordedRequests recorded, RequestRecord record, long timeMs) {
        try {
            recorded.awaitDate(timeMs, PATIENCE);
            var drain = new Drain(recorded.cluster(), PATIENCE).withReceipts();
            if (!Await.until(PATIENCE, drain::poll)) {
                throw new KestrelException(
                        "the record may not yet have all up to that time: waiting for " + drain.waitingFor());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        record.await(recorded.end(PATIENCE), PATIENCE);
    }

    @Command(name = "requests", description = "Print an account's requests as CSV, from the record.")
    public static final class Print extends ClusterCommand {
        private static final Duration LEADER = Duration.ofSeconds(5);

        @Option(names = "--account", paramLabel = "A", required = true)
        private int account;

        @Option(
                names = "--from",
                paramLabel = "TIME",
                converter = TimeArgument.class,
                description = "Default: the start of the record.")
        private @Nullable Long fromMs;

        @Option(
                names = "--to",
                paramLabel = "TIME",
                converter = TimeArgument.class,
                description = "Stop before this time.")
        private long toMs = Long.MAX_VALUE;

        @Option(names = "--results", description = "Print what became of its orders instead.")
        private boolean results;

        private boolean headed;

        /** The venue has no such account now. A restore or a forced admission may have lost it. */
        private @Nullable IllegalArgumentException unknown;

        /** A group's record, which may have rows of the account through a time. */
        private record Source(RequestRecord record, long lastMs) {}

        @Override
        public void run(Cluster cluster) throws IOException {
            if (account < 1) {
                throw new IllegalArgumentException("accounts count from 1");
            } else if (fromMs != null && fromMs >= toMs) {
                throw new IllegalArgumentException("--from must be before --to");
            }
            PartTable table = results ? PartTable.RESULTS : PartTable.REQUESTS;
            try (Output out = new Output()) {
                for (Source source : sources(cluster)) {
                    print(
                            source.record,
                            Math.min(toMs - 1, source.lastMs),
                            cluster.config().groups("matching"),
                            table,
                            out);
                }
                if (unknown != null && !headed) {
                    throw unknown;
                }
                head(table, out);
            }
        }

        private void print(RequestRecord record, long lastMs, int matchingGroups, PartTable table, Output out) {
            if (fromMs != null && fromMs > lastMs) {
                return;
            }
            if (fromMs == null && record.startMs() != 0) {
                System.err.println("kestrel: the record of requests starts at " + TimeArgument.print(record.startMs()));
            }
            for (long lossMs : record.lossesMs(fromMs == null ? 0 : fromMs, lastMs, results ? matchingGroups : 0)) {
                System.err.println("kestrel: the restore or forced admission at " + TimeArgument.print(lossMs)
                        + " may have lost " + (results ? "results" : "requests") + " that no ledger had yet recorded");
            }
            OptionalLong firstMs = fromMs == null ? OptionalLong.empty() : OptionalLong.of(fromMs);
            new AccountRecord(record, account).read(table, firstMs, lastMs, row -> {
                if (!results || Results.RESULT_ID.isIn(row) || Results.kindOf(row) == OrderEvent.Kind.TRIGGERED) {
                    head(table, out);
                    out.text(
                            printed(table).map(column -> cell(column, row)).collect(Collectors.joining(",", "", "\n")));
                }
            });
        }

        /**
         * That of the account's group, up to date, after those of the groups that may have had it until a restore or a forced admission.
         * Without order management to say which that is, all of them as they are.
         */
        private List<Source> sources(Cluster cluster) throws IOException {
            int holder = 0;
            Recorded.Point end = Recorded.Point.START;
            try {
                int group =
                        cluster.venue().within(LEADER).holderOf(account).venue().group();
                end = new RecordedRequests(cluster, group).end(LEADER);
                holder = group;
            } catch (IllegalArgumentException e) {
                new LoggedGroups(cluster).requireInFile();
                unknown = e;
            } catch (KestrelException e) {
                new LoggedGroups(cluster).requireRecordedInFile();
                System.err.println("kestrel: the latest requests may be missing: " + e.getMessage());
            }
            List<Source> sources = new ArrayList<>();
            for (int group = 1; group <= cluster.config().groups("oms"); group++) {
                if (group != holder) {
                    var recorded = new RecordedRequests(cluster, group);
                    var record = new RequestRecord(recorded.copies());
                    (holder == 0 && unknown == null
                                    ? OptionalLong.of(Long.MAX_VALUE)
                                    : endOfEarlierLives(recorded, record))
                            .ifPresent(lastMs -> sources.add(new Source(record, lastMs)));
                }
            }
            if (holder != 0) {
                var recorded = new RecordedRequests(cluster, holder);
                var record = new RequestRecord(recorded.copies());
                record.await(end, PATIENCE);
                // Results have matching's time, and may still be on their way over the bus.
                if (results
                        && toMs <= System.currentTimeMillis()
                        && !record.hasResultsThrough(toMs - 1, cluster.config().groups("matching"))) {
                    awaitResults(recorded, record, toMs - 1);
                }
                sources.add(new Source(record, Long.MAX_VALUE));
            }
            return sources;
        }

        private static OptionalLong endOfEarlierLives(RecordedRequests recorded, RequestRecord record) {
            long life;
            try {
                life = recorded.end(LEADER).life();
            } catch (KestrelException away) {
                return OptionalLong.of(Long.MAX_VALUE);
            }
            return record.latestBefore(life);
        }

        /** Comes with the first row, so that a failure prints nothing that could pass for an empty record. */
        private void head(PartTable table, Output out) {
            if (!headed) {
                headed = true;
                out.row(printed(table)
                        .map(column -> isId(column) ? "client_order_id" : column.name())
                        .toArray());
            }
        }

        /** The two halves of an ID are printed as one. */
        private static Stream<Column> printed(PartTable table) {
            return table.columns().stream().filter(column -> !column.name().equals(RequestTable.ID_LOW.name()));
        }

        private static boolean isId(Column column) {
            return column.name().equals(RequestTable.ID_HIGH.name());
        }

        private static String cell(Column column, long[] row) {
            if (!column.labels().isEmpty() || !column.isIn(row)) {
                return column.label(row);
            }
            if (isId(column)) {
                return new RequestId(column.of(row), row[column.index() + 1]).toString();
            }
            return column.form() == Column.Form.TIME
                    ? TimeArgument.print(column.of(row))
                    : Long.toString(column.of(row));
        }
    }

    @Command(
            name = "accept-missing-requests",
            description = "End the alarm for the gaps in the record of requests that no ledger can fill.")
    public static final class AcceptMissing extends ClusterCommand {
        @Override
        public void run(Cluster cluster) {
            for (int group = 1; group <= cluster.config().groups("oms"); group++) {
                var recorded = new RecordedRequests(cluster, group);
                var record = new RequestRecord(recorded.possibleHolders().stream()
                        .map(recorded::running)
                        .toList());
                List<RecordGap> gaps = gapsOfAll(record, recorded.keptFromMs());
                for (RecordGap gap : gaps) {
                    record.accept(gap);
                    System.out.println(Streams.requests(group) + ": accepted that " + gap.text());
                }
                if (gaps.isEmpty()) {
                    System.out.println(Streams.requests(group) + ": nothing is missing from every ledger");
                }
            }
        }

        private static List<RecordGap> gapsOfAll(RequestRecord record, long fromMs) {
            try {
                List<RecordGap> gaps = record.gaps(fromMs);
                if (record.hasHeardAll()) {
                    return gaps;
                }
            } catch (KestrelException e) {
                if (record.hasHeardAll()) {
                    throw e;
                }
            }
            throw new KestrelException(
                    "start every ledger first, since one that does not answer may have what is missing");
        }
    }

    @Command(name = "seal-requests", description = "Have the ledgers put every request so far into Parquet files now.")
    public static final class Seal extends ClusterCommand {
        @Override
        public void run(Cluster cluster) {
            for (int group = 1; group <= cluster.config().groups("oms"); group++) {
                var recorded = new RecordedRequests(cluster, group);
                recorded.end(PATIENCE);
                recorded.cut(PATIENCE);
                Recorded.Point end = recorded.end(PATIENCE);
                for (NodeConfig ledger : recorded.ledgers()) {
                    new RequestRecord(List.of(recorded.running(ledger))).awaitSealed(end, PATIENCE);
                    System.out.println(
                            ledger.name() + " has them in " + ledger.dataDir().resolve(Streams.requests(group)));
                }
            }
        }
    }
}

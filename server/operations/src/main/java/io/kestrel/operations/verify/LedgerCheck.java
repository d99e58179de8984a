package io.kestrel.operations.verify;

import io.kestrel.client.KestrelException;
import io.kestrel.client.NodeClient;
import io.kestrel.client.OmsClient;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.LedgerClient;
import io.kestrel.ledger.database.Audit;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.ledger.record.Copies;
import io.kestrel.ledger.record.CountedRecord;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.ledger.statement.Daybook;
import io.kestrel.ledger.statement.RecordedBalances;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.operations.Together;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Compares the ledgers with the streams that they post, and the balances that they give with order management's. */
final class LedgerCheck {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration AUDIT_TIMEOUT = Duration.ofMinutes(10);

    private final Cluster cluster;
    private final Consumer<String> findings;
    private final Map<String, List<LedgerClient>> checked = new HashMap<>();
    private final Map<String, List<Gap>> gaps = new HashMap<>();

    private record Checked(NodeConfig ledger, Audit audit) {}

    LedgerCheck(Cluster cluster, Consumer<String> findings) {
        this.cluster = cluster;
        this.findings = findings;
    }

    /** {@code ends} has where each stream ended while {@code atRest} held. Ledgers that do not answer are left out. */
    void check(ClusterStatus status, Map<String, Position> ends, BooleanSupplier atRest) {
        status.group(NodeConfig.LEDGER).stream()
                .filter(ledger ->
                        ledger.role().equals("serving") && !ledger.note().isEmpty())
                .forEach(ledger -> findings.accept(ledger.summary()));
        for (String stream : Ledgers.streams(cluster.config())) {
            Position end = ends.get(stream);
            if (end != null) {
                checkStream(status, stream, end);
            }
        }
        requireNone(losses());
        if (checked.keySet().containsAll(Ledgers.streams(cluster.config()))) {
            checkBalances(atRest);
        } else if (!Ledgers.all(cluster.config()).isEmpty()) {
            findings.accept("not checked: the ledger's balances, as no ledger of some stream could be compared");
        }
    }

    private static void requireNone(List<String> losses) {
        if (!losses.isEmpty()) {
            throw new BrokenPromiseException("every ledger that answers has lost " + String.join(", and ", losses));
        }
    }

    private void checkStream(ClusterStatus status, String stream, Position end) {
        List<Checked> audits = Together.<Optional<Checked>>all(Ledgers.posting(cluster.config(), stream).stream()
                        .map(ledger -> () -> audit(status.node(ledger.name()), stream, end)))
                .stream()
                .flatMap(Optional::stream)
                .toList();
        if (audits.isEmpty()) {
            return;
        }
        List<LedgerClient> ledgers = audits.stream()
                .map(one -> new LedgerClient(cluster.node(one.ledger.name())))
                .toList();
        checked.put(stream, ledgers);
        for (Checked one : audits) {
            findings.accept(one.ledger.name() + ": " + describe(one.audit));
        }
        gaps.put(
                stream,
                audits.stream()
                        .flatMap(one -> one.audit.gaps().stream())
                        .distinct()
                        .toList());
    }

    /** The ranges that count, and that no ledger has. */
    private List<String> losses() {
        if (gaps.values().stream().allMatch(List::isEmpty)) {
            return List.of();
        }
        CountedRecord counted = CountedRecord.forStatements(checkedRecord());
        Set<String> lost = new TreeSet<>();
        gaps.forEach((stream, ofStream) -> ofStream.stream()
                .flatMap(
                        gap -> counted.forEach(stream, gap.from().id(), gap.to().id(), block -> {}).stream())
                .filter(everywhere ->
                        !everywhere.isJump() && !everywhere.cause().isRestore())
                .forEach(everywhere -> lost.add(everywhere.range() + " of " + stream)));
        return List.copyOf(lost);
    }

    private RecordSource checkedRecord() {
        Map<String, Copies> sources = new HashMap<>();
        return (stream, afterId) -> sources.computeIfAbsent(
                        stream, first -> new Copies(checked.getOrDefault(stream, List.of())))
                .read(stream, afterId);
    }

    private Optional<Checked> audit(NodeState ledger, String stream, Position end) throws IOException {
        if (!ledger.role().equals("serving")) {
            return Optional.empty();
        }
        // A topic shows a running ledger the start of a generation only with its first message.
        boolean unstarted = cluster.isAwaitingFirstMessage(stream, end.id());
        if (!unstarted) {
            awaitPosting(ledger, stream, end);
        }
        Audit audit = new LedgerClient(cluster.node(ledger.name())).audit(stream, AUDIT_TIMEOUT);
        if (!audit.fault().isEmpty()) {
            throw new BrokenPromiseException(ledger.name() + ": " + audit.fault());
        }
        if (!audit.cursor().equals(end) && !(unstarted && audit.cursor().id() < end.id())) {
            if (cluster.bus().call(new BusCall.Describe(stream), TIMEOUT).tail().id() > end.id()) {
                throw new KestrelException(
                        "trading resumed before " + ledger.name() + " could be compared with " + stream);
            }
            throw new BrokenPromiseException(
                    ledger.name() + "'s rows give " + audit.cursor() + ", but " + stream + " ends at " + end);
        }
        return Optional.of(new Checked(ledger.config(), audit));
    }

    /** Waits for as long as the ledger gets further. */
    private void awaitPosting(NodeState ledger, String stream, Position end) throws IOException {
        NodeClient node = cluster.node(ledger.name());
        for (long postedId = posted(node, stream); postedId < end.id(); postedId = posted(node, stream)) {
            long beforeId = postedId;
            if (!Await.until(TIMEOUT, () -> posted(node, stream) > beforeId)) {
                throw new KestrelException(ledger.name() + " is stuck at ID " + postedId + " of " + end.id() + " in "
                        + stream + ". " + node.status(TIMEOUT).waitingFor());
            }
        }
    }

    private static long posted(NodeClient ledger, String stream) {
        return ledger.status(TIMEOUT).inputs().stream()
                .filter(input -> input.name().equals(stream))
                .mapToLong(input -> input.tail().id())
                .sum();
    }

    /** Counts rows, since IDs jump at a restore. */
    static String describe(Audit audit) {
        String rows =
                String.format(Locale.ROOT, "%,d %s of %s", audit.rows(), Streams.kind(audit.stream()), audit.stream());
        return audit.gaps().isEmpty()
                ? "holds each of the " + rows + " once"
                : "holds " + rows + " once each, but "
                        + audit.gaps().stream().map(LedgerCheck::describe).collect(Collectors.joining(", and "));
    }

    private static String describe(Gap gap) {
        if (gap.isJump() && gap.cause() != Gap.Cause.LOST) {
            return String.format(
                    Locale.ROOT,
                    "lacks any that followed ID %,d before the restore to generation %d",
                    gap.from().id(),
                    Generations.of(gap.to().id()));
        }
        String count = Generations.of(gap.from().id())
                        == Generations.of(gap.to().id())
                ? String.format(
                        Locale.ROOT, "the %,d", gap.to().id() - gap.from().id())
                : "those";
        return "has LOST " + count + " with " + gap.range() + (gap.cause().isRestore() ? " in a restore" : "");
    }

    private void checkBalances(BooleanSupplier atRest) {
        List<OmsClient> groups = cluster.venue().groups();
        List<Daybook> daybooks =
                checked.values().stream().<Daybook>flatMap(List::stream).toList();
        RecordedBalances books = RecordedBalances.read(checkedRecord(), daybooks, groups.size());
        requireNone(books.losses());
        long holdings = new BalanceComparison(books, atRest)
                .run(
                        groups.size(),
                        (group, visitor) -> groups.get(group - 1).balances(OmsCall.GetBalances.all(), visitor));
        books.corrections()
                .forEach(found -> findings.accept(String.format(
                        Locale.ROOT,
                        "ledger: the %s of oms-%d at %s undid posted entries in %,d balances; see that day's statement",
                        found.cause(),
                        found.omsGroup(),
                        found.time(),
                        found.holdings())));
        findings.accept(String.format(
                Locale.ROOT, "ledger: its entries add up to each of the cluster's %,d balances", holdings));
    }
}

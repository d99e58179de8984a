package io.kestrel.ledger.statement;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.RecordSource;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Every account's present balances, from the record alone: its group's last opening, plus later transfers and trades. They are for
 * comparing, and wrap at 64 bits.
 */
public final class Books {
    private final List<Long2LongHashMap> groups = new ArrayList<>();
    private final List<Correction> corrections = new ArrayList<>();
    private final List<String> losses = new ArrayList<>();

    /** An opening after a loss, and how many holdings it states otherwise than the record before it does. */
    public record Correction(int omsGroup, Instant time, String cause, long holdings) {}

    /** Takes one holding's units. */
    @FunctionalInterface
    public interface BalanceVisitor {
        void visit(int account, int asset, long units);
    }

    private Books() {}

    /** Throws a {@link KestrelException} if the record lacks something that the present balances depend on. */
    public static Books read(RecordSource ledgers, int omsGroups) {
        var record = new FixedRecord(ledgers);
        var books = new Books();
        List<Outline> outlines = Outline.read(record, omsGroups);
        for (Outline outline : outlines) {
            var replay = new Replay(record, outlines, outline, books.correctionsOf(outline.group));
            replay.run();
            Replay.Lack lack = replay.lack();
            if (lack != null) {
                throw new KestrelException(lack.text());
            }
            books.groups.add(requireNonNull(replay.accounts()).balances.wrapped);
        }
        return books;
    }

    /** Visits the holdings that are not zero. */
    public void forEachBalance(int omsGroup, BalanceVisitor visitor) {
        groups.get(omsGroup - 1)
                .forEachLong((holding, units) -> visitor.visit(Entry.account(holding), Entry.asset(holding), units));
    }

    /** Returns a holding's units and strikes it off, so that a comparison is left with those it has not met. */
    public long takeBalance(int omsGroup, int account, int asset) {
        return groups.get(omsGroup - 1).remove(Entry.holding(account, asset));
    }

    public List<Correction> corrections() {
        return corrections;
    }

    /** What the present balances do not depend on, but the record should have begun with. */
    public List<String> losses() {
        return losses;
    }

    private Replay.Visitor correctionsOf(int group) {
        return new Replay.Visitor() {
            @Override
            public void onOpening(Period period, long differences, Replay.@Nullable Lack gap) {
                if (period.lacksPast && gap != null && gap.fillable()) {
                    losses.add(
                            "all that oms-" + group + " applied before " + Instant.ofEpochMilli(period.start.timeMs()));
                }
                if (period.kind != Entry.Kind.BROUGHT_FORWARD) {
                    String cause = period.kind == Entry.Kind.RESTORE ? "restore" : "forced admission";
                    corrections.add(
                            new Correction(group, Instant.ofEpochMilli(period.start.timeMs()), cause, differences));
                }
            }
        };
    }
}

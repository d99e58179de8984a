package io.kestrel.ledger.statement;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.record.CountedRecord;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.protocol.Streams;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The rows that count, as one reader sees them at one time: each group's outline, and a shortcut where some ledger's daybook fits. */
final class RecordView {
    /** A daybook that is so many messages behind is being rebuilt, and another ledger's may do better. */
    private static final long FAR_BEHIND = 100_000;

    final List<Outline> outlines = new ArrayList<>();
    final CountedRecord counted;

    /** No closing can be added to such a view, so none can overrule its dates. */
    final boolean endsAtRestore;

    /** What each group's replay reads. */
    private final List<RecordSource> records = new ArrayList<>();

    private final List<Optional<Shortcut>> shortcuts = new ArrayList<>();
    private final Map<Integer, Long> firstTimesMs = new HashMap<>();

    /** Does the work again, without that daybook, whenever one fails under it. So the work must give nothing out before it is done. */
    static <T> T withAny(
            RecordSource rows, List<Daybook> daybooks, int omsGroups, Function<Supplier<RecordView>, T> work) {
        List<Daybook> left = new ArrayList<>(daybooks);
        while (true) {
            try {
                return work.apply(() -> new RecordView(CountedRecord.forStatements(rows), left, omsGroups, false));
            } catch (Shortcut.Failure failure) {
                left.remove(failure.daybook());
            }
        }
    }

    /** As it stood before a restore. No daybook is of that. */
    static RecordView before(int generation, RecordSource rows, int omsGroups) {
        return new RecordView(CountedRecord.forStatementsBefore(generation, rows), List.of(), omsGroups, true);
    }

    private RecordView(CountedRecord ledgers, List<Daybook> daybooks, int omsGroups, boolean endsAtRestore) {
        this.endsAtRestore = endsAtRestore;
        counted = ledgers;
        var record = new FixedRecord(ledgers);
        List<Optional<Shortcut>> best = IntStream.rangeClosed(1, omsGroups)
                .mapToObj(group -> best(ledgers, daybooks, group, omsGroups))
                .toList();
        // After the daybooks, so that these reach as far as whatever those were made from.
        long[] lastTradeIds = IntStream.rangeClosed(1, omsGroups)
                .mapToLong(group -> record.lastId(Streams.trades(group)))
                .toArray();
        for (int group = 1; group <= omsGroups; group++) {
            Optional<Shortcut> shortcut = best.get(group - 1);
            Outline outline = shortcut.isPresent() ? shortcut.get().outline() : new Outline(group);
            long lowestTradeId = outline.extend(record, lastTradeIds[group - 1], Long.MAX_VALUE);
            outlines.add(outline);
            records.add(shortcut.map(found -> found.guard(record)).orElse(record));
            shortcuts.add(shortcut.flatMap(found -> found.through(lowestTradeId)));
        }
        // Only now, since a gap that is read here stays one for all that follows.
        shortcuts.forEach(shortcut -> shortcut.ifPresent(found -> found.requireUnfilled(record)));
    }

    private static Optional<Shortcut> best(CountedRecord ledgers, List<Daybook> daybooks, int group, int omsGroups) {
        List<Shortcut> fitting = new ArrayList<>();
        for (Daybook daybook : List.copyOf(daybooks)) {
            try {
                Optional<Shortcut> found = Shortcut.open(daybook, group, omsGroups, ledgers);
                if (found.isPresent() && found.get().catalogue().lag() < FAR_BEHIND) {
                    return found;
                }
                found.ifPresent(fitting::add);
            } catch (KestrelException unfit) {
                // It is asked last from now on, so that a frozen ledger does not delay every reading.
                daybooks.remove(daybook);
                daybooks.add(daybook);
            }
        }
        return fitting.stream().max(Comparator.comparingLong(Shortcut::reach));
    }

    Replay replayOf(Outline group, Replay.Visitor visitor) {
        return new Replay(records.get(group.group - 1), outlines, group, visitor);
    }

    /**
     * Runs a replay for one account or for all. It may skip what is dated before a time and lies in the first so many periods, and
     * any event that does not concern the account.
     */
    void run(Replay replay, int account, long beforeMs, int periods) {
        Optional<Shortcut> shortcut = shortcuts.get(replay.group() - 1);
        if (shortcut.isPresent()) {
            shortcut.get().run(replay, outlines.get(replay.group() - 1), account, beforeMs, periods);
        } else {
            replay.moveTo(Place.START, null);
            replay.runUntil(changeId -> false);
        }
    }

    /**
     * The time that an entry counts as having, if no earlier one of its group has a time that counts. An overruled entry stays with the
     * one before it, so these go with the one after them.
     */
    long firstTimeMs(Outline group, long publishedMs, int closings) {
        return group.overrules(publishedMs, closings)
                ? firstTimesMs.computeIfAbsent(group.group, unused -> new FirstTime(group).timeMs)
                : publishedMs;
    }

    private final class FirstTime implements Replay.Visitor {
        private final Outline group;
        private final Replay replay;
        private long timeMs = Long.MAX_VALUE;

        FirstTime(Outline group) {
            this.group = group;
            replay = replayOf(group, this);
            run(replay, DailyStatement.EVERY_ACCOUNT, 0, Integer.MAX_VALUE);
        }

        @Override
        public void onTime(long publishedMs) {
            if (!hasEnough() && !group.overrules(publishedMs, replay.closings())) {
                timeMs = publishedMs;
            }
        }

        @Override
        public boolean hasEnough() {
            return timeMs != Long.MAX_VALUE;
        }
    }

    /** Each group's replay at its end, for {@link Replay#hasPassed} alone. */
    List<Replay> ends() {
        List<Replay> ends = new ArrayList<>();
        for (Outline group : outlines) {
            Replay replay = replayOf(group, new Replay.Visitor() {});
            Place from = shortcuts.get(group.group - 1).map(Shortcut::end).orElse(Place.START);
            replay.moveTo(
                    from,
                    from.periods() == 0
                            ? null
                            : new PeriodAccounts(group.periods.get(from.periods() - 1), entry -> {}));
            replay.runUntil(changeId -> false);
            ends.add(replay);
        }
        return ends;
    }
}

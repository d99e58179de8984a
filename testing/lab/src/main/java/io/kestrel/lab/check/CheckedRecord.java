package io.kestrel.lab.check;

import static java.util.Objects.requireNonNull;

import io.kestrel.lab.csv.CsvTable;
import io.kestrel.lab.tape.Funding;
import io.kestrel.lab.tape.Surge;
import io.kestrel.lab.tape.Tape;
import io.kestrel.lab.tape.TapeIndex;
import io.kestrel.operations.Together;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Streams;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A record in which every answer, result, trade and balance has been found right for its tape. */
public final class CheckedRecord {
    private final Tape tape;
    private final RunRecord record;
    private final Answers answers;

    /** For each matching group, the tape row that caused each result. */
    private final Map<Integer, ResultsReplay.Causes> causes = new TreeMap<>();

    /** For each stream, the ID that its first row must follow. */
    private final Map<String, Long> afterIds = new TreeMap<>();

    /** Hears one answer, result or trade. Those of one stream come in their order. */
    @FunctionalInterface
    public interface Arrivals {
        void accept(int stream, long dueUs, long seenUs);
    }

    /** A request that matching took. */
    public record Accepted(int account, long number, long sequence, long dueUs, long answeredUs) {}

    /** Hears one trade, with the request that caused it. */
    @FunctionalInterface
    public interface Trades {
        void accept(Accepted request, long resultId, long tradeId, long seenUs);
    }

    private CheckedRecord(Tape tape, RunRecord record, Answers answers) {
        this.tape = tape;
        this.record = record;
        this.answers = answers;
        if (answers.followsRestore()) {
            // A missing first row still shows: a result in the replay, and a trade against its fill.
            record.matchingGroups()
                    .forEach(
                            group -> startAtFirstRow(Streams.results(group), record.results(group), ResultRow.PREV_ID));
            record.omsGroups()
                    .forEach(group -> startAtFirstRow(Streams.trades(group), record.trades(group), TradeRow.PREV_ID));
        }
    }

    private void startAtFirstRow(String stream, CsvTable rows, int previousIdColumn) {
        CsvTable.Cursor first = rows.cursor();
        afterIds.put(stream, first.next() ? first.row[previousIdColumn] : 0);
    }

    private long afterId(String stream) {
        return afterIds.getOrDefault(stream, 0L);
    }

    /**
     * Checks a record against its tape and opening balances.
     *
     * @param allowed refusals that the run provoked on purpose
     * @throws BrokenPromiseException with the first evidence found
     */
    public static CheckedRecord check(Tape tape, RunRecord record, Funding funding, Set<Outcome> allowed) {
        return check(tape, record, funding, allowed, RulesStart.BEFORE_THE_RUN);
    }

    /** The same for a run through an upgrade. */
    public static CheckedRecord check(
            Tape tape, RunRecord record, Funding funding, Set<Outcome> allowed, RulesStart start) {
        TapeIndex index = new TapeIndex(tape);
        Answers answers = new Answers(tape, index, record.answers());
        CheckedRecord checked = new CheckedRecord(tape, record, answers);
        Map<Integer, int[]> inputs = answers.inputs();
        record.matchingGroups().forEach(group -> inputs.putIfAbsent(group, new int[0]));
        Funds funds = new Funds(tape, index, answers, funding);
        Map<Integer, ResultsReplay> replays = new TreeMap<>();
        inputs.forEach((group, input) ->
                replays.put(group, new ResultsReplay(tape, answers, group, input, record.results(group))));
        Together.run(
                () -> funds.checkRefusals(allowed),
                () -> replays.forEach((group, replay) ->
                        checked.causes.put(group, replay.causes(checked.afterId(Streams.results(group))))));
        // The later checks take the results as right. If they are not, the first has the evidence.
        Together.run(
                () -> replays.values().forEach(replay -> replay.compare(start)),
                () -> inputs.forEach((group, input) -> funds.apply(input, record.results(group), inputs.size() == 1)),
                () -> new TradesCheck(tape, index, record, inputs.keySet()).check(checked::afterId));
        funds.compare(record.balances());
        return checked;
    }

    /** How many answers, results or trades there are. */
    public long count(Stage stage) {
        return switch (stage) {
            case ANSWER -> tape.rows();
            case BUS ->
                record.matchingGroups().stream()
                        .mapToLong(group -> record.results(group).rows())
                        .sum();
            case TRADE ->
                record.omsGroups().stream()
                        .mapToLong(group -> record.trades(group).rows())
                        .sum();
        };
    }

    /** How many requests had an outcome. */
    public long count(Outcome outcome) {
        return IntStream.range(0, tape.rows())
                .filter(row -> answers.outcome(row) == outcome)
                .count();
    }

    public SurgeCost costOf(Surge surge) {
        return SurgeCost.of(surge, tape, answers);
    }

    public void forEach(Stage stage, Arrivals arrivals) {
        switch (stage) {
            case ANSWER ->
                IntStream.range(0, tape.rows())
                        .forEach(row -> arrivals.accept(0, tape.dueUs(row), answers.answeredUs(row)));
            case BUS -> record.matchingGroups().forEach(group -> forEachResult(group, arrivals));
            case TRADE -> record.omsGroups().forEach(group -> forEachTrade(group, arrivals));
        }
    }

    public void forEachAccepted(Consumer<Accepted> action) {
        IntStream.range(0, tape.rows())
                .filter(row -> answers.outcome(row) == Outcome.ACCEPTED)
                .forEach(row -> action.accept(accepted(row)));
    }

    public void forEachTrade(Trades trades) {
        for (int group : record.omsGroups()) {
            for (CsvTable.Cursor cursor = record.trades(group).cursor(); cursor.next(); ) {
                long[] trade = cursor.row;
                int row =
                        requireNonNull(causes.get((int) trade[TradeRow.GROUP])).rowOf(trade[TradeRow.RESULT_ID]);
                trades.accept(accepted(row), trade[TradeRow.RESULT_ID], trade[TradeRow.ID], trade[TradeRow.SEEN_US]);
            }
        }
    }

    private Accepted accepted(int row) {
        return new Accepted(
                tape.account(row), tape.number(row), answers.sequence(row), tape.dueUs(row), answers.answeredUs(row));
    }

    private void forEachResult(int group, Arrivals arrivals) {
        for (CsvTable.Cursor cursor = record.results(group).cursor(); cursor.next(); ) {
            arrivals.accept(group, dueUs(group, cursor.row[ResultRow.ID]), cursor.row[ResultRow.SEEN_US]);
        }
    }

    private void forEachTrade(int group, Arrivals arrivals) {
        for (CsvTable.Cursor cursor = record.trades(group).cursor(); cursor.next(); ) {
            long dueUs = dueUs((int) cursor.row[TradeRow.GROUP], cursor.row[TradeRow.RESULT_ID]);
            arrivals.accept(group, dueUs, cursor.row[TradeRow.SEEN_US]);
        }
    }

    private long dueUs(int matchingGroup, long resultId) {
        return tape.dueUs(requireNonNull(causes.get(matchingGroup)).rowOf(resultId));
    }
}

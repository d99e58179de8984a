package io.kestrel.ledger.statement;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Change;
import io.kestrel.protocol.Generations;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SortedEntriesTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 20_000, Long.MAX_VALUE})
    void entriesComeByHoldingAndGenerationAndThenAsTheyWereAdded(long mostBytes) throws SQLException {
        var random = new Random(1);
        List<PeriodAccounts> periods = List.of(accountsOf(2), accountsOf(1), accountsOf(2));
        List<Movement> added = new ArrayList<>();
        List<Movement> sorted = new ArrayList<>();
        try (var entries = new SortedEntries(mostBytes)) {
            for (int i = 0; i < 3_000; i++) {
                var reason = new Movement.Reason(Movement.Kind.SELL, "ü-" + i, "I1", "0.5", "", "7");
                long holding = Movement.holding(2 * random.nextInt(10), random.nextInt(2));
                added.add(new Movement(i, holding, periods.get(random.nextInt(3)), random.nextLong(), () -> reason));
                entries.add(added.get(i));
            }
            for (int at = 0; at < 40; at++) {
                long holding = Movement.holding(at / 2, at % 2);
                for (Movement next = entries.next(holding); next != null; next = entries.next(holding)) {
                    sorted.add(next);
                }
            }
        }

        added.sort(Comparator.comparingLong((Movement entry) -> entry.holding())
                .thenComparingInt(entry -> entry.accounts().period.generation));
        assertThat(fieldsOf(sorted)).isEqualTo(fieldsOf(added));
    }

    private static List<List<Object>> fieldsOf(List<Movement> entries) {
        return entries.stream()
                .map(it -> List.<Object>of(
                        it.timeMs(),
                        it.holding(),
                        it.accounts(),
                        it.units(),
                        it.reason().get()))
                .toList();
    }

    private static PeriodAccounts accountsOf(int generation) {
        var start = new Change(1, 0, 0, new Change.OpeningStarted(Change.Cause.START));
        return new PeriodAccounts(
                new Period(1, Generations.start(generation) + 1, start, Change.Cause.START, true), entry -> {});
    }
}

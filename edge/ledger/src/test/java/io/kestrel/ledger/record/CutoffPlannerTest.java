package io.kestrel.ledger.record;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.ledger.database.Histories;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.Cutoff.Kind;
import io.kestrel.protocol.Cutoff.Range;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Trade;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CutoffPlannerTest {
    private static final String CHANGES = "changes-1";
    private static final String TRADES = "trades-1";
    private static final long SECOND = Generations.start(2);
    private static final long THIRD = Generations.start(3);

    private final Map<String, List<Block>> rows = new HashMap<>();
    private final Map<String, Position> saved = new HashMap<>();

    /** The backup has two changes and two trades. Three more changes follow trades 2, 4 and 6 of the seven. */
    CutoffPlannerTest() {
        addGroup(1);
    }

    @Test
    void allCountsIfEveryGroupWasHeardAndTheRowsReachItsEnd() {
        assertThat(plan(Map.of(CHANGES, 5L, TRADES, 7L), true).ranges())
                .containsExactly(
                        new Range(CHANGES, 5, THIRD, Kind.EMPTY),
                        new Range(CHANGES, 2, THIRD, Kind.UNDONE),
                        new Range(TRADES, 7, THIRD, Kind.EMPTY),
                        new Range(TRADES, 2, THIRD, Kind.UNDONE));
    }

    @Test
    void otherwiseNoTradeCountsThatNoChangeNames() {
        assertThat(hidden(plan(Map.of(CHANGES, 5L, TRADES, 7L), false)))
                .containsExactly(unknown(CHANGES, 5), unknown(TRADES, 6));
    }

    @Test
    void norIfTheGroupThatWasHeardIsAnOldCopy() {
        assertThat(hidden(plan(Map.of(CHANGES, 3L, TRADES, 3L), true)))
                .containsExactly(unknown(CHANGES, 5), unknown(TRADES, 6));
    }

    @Test
    void norIfRowsFollowAHoleAtItsEnd() {
        Block all = rows.getOrDefault(TRADES, List.of()).get(0);
        rows.put(TRADES, List.of(Blocks.slice(all, 0, 5), Blocks.slice(all, 6, 7)));

        assertThat(hidden(plan(Map.of(CHANGES, 5L, TRADES, 5L), true)))
                .containsExactly(unknown(CHANGES, 4), unknown(TRADES, 4));
    }

    @Test
    void anEndAtTheBackupIsProvedOnlyByLedgersThatReachIt() {
        Map<String, Long> ends = Map.of(CHANGES, 2L, TRADES, 2L);
        rows.replaceAll((stream, blocks) -> List.of(Blocks.slice(blocks.get(0), 0, 2)));
        assertThat(hidden(plan(ends, true))).hasSize(2).allMatch(range -> range.kind() == Kind.EMPTY);

        rows.clear();
        assertThat(hidden(plan(ends, true))).containsExactly(unknown(CHANGES, 2), unknown(TRADES, 2));
    }

    @Test
    void nothingCountsBehindAHoleNorAnyChangeThatFollowsATradeInIt() {
        Block all = rows.getOrDefault(TRADES, List.of()).get(0);
        rows.put(TRADES, List.of(Blocks.slice(all, 0, 5), Blocks.slice(all, 6, 7)));

        assertThat(hidden(plan(Map.of(CHANGES, 5L, TRADES, 7L), true)))
                .containsExactly(unknown(CHANGES, 4), unknown(TRADES, 4));
    }

    @Test
    void norRowsOfAnotherHistory() {
        saved.put(CHANGES, new Position(2, 99));

        assertThat(hidden(plan(Map.of(), false))).containsExactly(unknown(CHANGES, 2), unknown(TRADES, 2));
    }

    @Test
    void severalGroupsCountNothingAfterTheBackupUnlessAllWereAtRest() {
        addGroup(2);
        Map<String, Long> ends = Map.of(CHANGES, 5L, TRADES, 7L, "changes-2", 5L, "trades-2", 7L);

        assertThat(hidden(plan(ends, false))).hasSize(4).allMatch(range -> range.equals(unknown(range.stream(), 2)));
        assertThat(hidden(plan(ends, true)))
                .hasSize(4)
                .allMatch(range -> range.kind() == Kind.EMPTY && range.afterId() > 2);
    }

    @Test
    void whatPrecedesALaterOpeningIsLeftToThatOnesCutoff() {
        Block opening = Histories.changes(
                Generations.founding(2),
                List.of(
                        new Change(1, SECOND, 0, new Change.OpeningStarted(Change.Cause.RESTORE, 1)),
                        new Change(1, SECOND, 0, new Range(TRADES, 6, SECOND, Kind.UNKNOWN).line())));
        Block first = rows.getOrDefault(CHANGES, List.of()).get(0);

        rows.put(CHANGES, List.of(first, opening));
        assertThat(hidden(plan(Map.of(), false)))
                .containsExactly(unknown(CHANGES, SECOND + 2), unknown(TRADES, SECOND));

        rows.put(CHANGES, List.of(first, Blocks.slice(opening, SECOND, SECOND + 1)));
        assertThat(hidden(plan(Map.of(), false))).containsExactly(unknown(CHANGES, 5), unknown(TRADES, 6));
    }

    @Test
    void aPromotionCountsItsCutAndItsInterimGeneration() {
        Cutoff cutoff = CutoffPlanner.ofPromotion(Map.of(CHANGES, 5L, TRADES, 7L), Map.of(TRADES, SECOND + 3), 3);

        assertThat(hidden(cutoff))
                .containsExactly(
                        unknown(CHANGES, 5),
                        new Range(TRADES, 7, SECOND, Kind.UNKNOWN),
                        new Range(TRADES, SECOND + 3, THIRD, Kind.EMPTY));
        assertThat(cutoff.ranges()).noneMatch(range -> range.contains(TRADES, SECOND + 1));
    }

    private void addGroup(int group) {
        Block changes = Histories.changes(LongStream.of(0, 1, 2, 4, 6)
                .mapToObj(tradeId -> new Change(1, tradeId, 1, new Change.Operated("operator", "halt")))
                .toList());
        Map.of("changes-" + group, changes, "trades-" + group, Histories.trades(Collections.nCopies(7, new Trade())))
                .forEach((stream, all) -> {
                    rows.put(stream, List.of(all));
                    saved.put(stream, Blocks.slice(all, 0, 2).last());
                });
    }

    private Cutoff plan(Map<String, Long> lastIds, boolean atRest) {
        return CutoffPlanner.ofRestore(this::read, saved, new CutoffPlanner.Ends(lastIds, atRest), 3);
    }

    private Piece read(String stream, long afterId) {
        Position last = Position.START;
        for (Block block : rows.getOrDefault(stream, List.of())) {
            if (afterId < block.after().id()) {
                return new Piece.Missing(new Gap(last, block.after(), Gap.Cause.LOST));
            }
            if (afterId < block.last().id()) {
                return new Piece.Held(Blocks.slice(block, afterId, Long.MAX_VALUE));
            }
            last = block.last();
        }
        return new Piece.End(last.id(), "");
    }

    private static List<Range> hidden(Cutoff cutoff) {
        List<Range> ranges = new ArrayList<>(cutoff.ranges());
        ranges.removeIf(range -> range.kind() == Kind.UNDONE);
        return ranges;
    }

    private static Range unknown(String stream, long afterId) {
        return new Range(stream, afterId, THIRD, Kind.UNKNOWN);
    }
}

package io.kestrel.ledger.statement;

import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Streams;

/**
 * A gap in one group's trades, which may hold fills of other groups' makers. Those of one matching group have results after one ID,
 * through another.
 */
record MissingTrades(String stream, Piece.Missing missing, long afterResultId, long lastResultId) {
    /** Takes the bounds from what the group's changes say on either side of the gap. It reads them from their start. */
    static MissingTrades find(RecordSource record, Outline takers, int matchingGroup, Piece.Missing missing) {
        Gap gap = missing.gap();
        long afterResultId = 0;
        long lastResultId = Long.MAX_VALUE;
        var changes = new Messages(record, Streams.changes(takers.group), 0);
        while (lastResultId == Long.MAX_VALUE && changes.next(takers.lastChangeId)) {
            Change change = Change.CODEC.read(changes.message);
            long settledId = settledIn(change, matchingGroup);
            if (settledId != 0 && change.afterTradeId() <= gap.from().id()) {
                afterResultId = settledId;
            } else if (settledId != 0 && change.afterTradeId() >= gap.to().id()) {
                lastResultId = settledId;
            }
        }

        // A promotion goes back to earlier results, so what follows a jump does not bound what came before it.
        long jumpId = Generations.start(Generations.of(gap.to().id()));
        if (gap.from().id() < jumpId) {
            lastResultId = gap.isJump() ? jumpId : Math.max(lastResultId, jumpId);
        }
        return new MissingTrades(Streams.trades(takers.group), missing, afterResultId, lastResultId);
    }

    /** The trade before the gap is a bound too. */
    MissingTrades after(long resultId) {
        return new MissingTrades(stream, missing, Math.max(afterResultId, resultId), lastResultId);
    }

    boolean areIncludedIn(Period period, int matchingGroup) {
        return lastResultId <= period.includedThrough(matchingGroup)
                || (period.kind == Movement.Kind.RESTORE
                        && missing.gap().to().id() <= Generations.start(period.generation));
    }

    private static long settledIn(Change change, int matchingGroup) {
        if (change.event() instanceof Change.SettledThrough through && through.matchingGroup() == matchingGroup) {
            return through.resultId();
        }
        return change.marks().stream()
                .mapToLong(mark -> mark instanceof Change.Settled settled && settled.matchingGroup() == matchingGroup
                        ? settled.resultId()
                        : 0)
                .sum();
    }
}

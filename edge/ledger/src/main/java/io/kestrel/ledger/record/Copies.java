package io.kestrel.ledger.record;

import io.kestrel.client.KestrelException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Several ledgers as one source, which has whatever any of them has. For one thread. */
public final class Copies implements RecordSource {
    private final List<RecordSource> sources;

    public Copies(List<? extends RecordSource> sources) {
        this.sources = new ArrayList<>(sources);
    }

    /** Fails only if there are sources, and none can be read. */
    @Override
    public Piece read(String stream, long afterId) {
        List<String> failures = new ArrayList<>();
        List<Piece.Missing> gaps = new ArrayList<>();
        long lastId = 0;
        int silent = 0;
        for (RecordSource source : sources) {
            try {
                Piece piece = source.read(stream, afterId);
                if (!piece.unanswered().isEmpty()) {
                    failures.add(piece.unanswered());
                }
                if (piece instanceof Piece.Missing missing) {
                    gaps.add(missing);
                } else if (piece instanceof Piece.End end) {
                    lastId = Math.max(lastId, end.lastId());
                } else {
                    // It is asked first from now on, so that a frozen ledger does not delay every piece.
                    Collections.swap(sources, 0, sources.indexOf(source));
                    return piece;
                }
            } catch (KestrelException e) {
                failures.add(e.getMessage());
                silent++;
            }
        }
        if (silent > 0 && silent == sources.size()) {
            throw new KestrelException("no ledger can supply " + stream + ": " + String.join("; ", failures));
        }

        if (gaps.isEmpty()) {
            return new Piece.End(lastId, String.join("; ", failures));
        }
        Gap shortest = shortestOf(gaps.stream().map(Piece.Missing::gap).toList());
        List<Gap> holes = holesBefore(shortest, gaps);
        // The restore did not know of such rows, so its jump no longer says which count.
        boolean filled = holes.stream()
                .anyMatch(hole -> hasAnyRow(stream, hole.from().id(), hole.to().id()));
        return new Piece.Missing(filled ? shortest.withoutCause() : shortest, String.join("; ", failures), holes);
    }

    /** The {@link ExcusedHoles} of all the copies that know this jump from its restore. */
    private static List<Gap> holesBefore(Gap jump, List<Piece.Missing> answers) {
        return answers.stream()
                .filter(answer -> answer.gap().from().id() == jump.from().id())
                .filter(answer -> answer.gap().isOldJump() || !answer.holes().isEmpty())
                .map(Piece.Missing::holes)
                .reduce(ExcusedHoles::common)
                .orElse(List.of());
    }

    /**
     * Of those that end first, the one that starts last, since only a copy that has every row can say what follows them. A copy that
     * could not prove a restore's gap overrules one that took it for proved.
     */
    private static Gap shortestOf(List<Gap> gaps) {
        Gap shortest = Collections.min(
                gaps,
                Comparator.comparingLong((Gap gap) -> gap.to().id())
                        .thenComparingLong(gap -> -gap.from().id())
                        .thenComparing(gap -> !gap.cause().isRestore())
                        .thenComparing(Gap::cause));
        boolean unproved = shortest.cause().isRestore()
                && gaps.stream()
                        .anyMatch(gap -> gap.cause() == Gap.Cause.UNPROVED
                                && gap.to().id() == shortest.to().id());
        return unproved ? new Gap(shortest.from(), shortest.to(), Gap.Cause.UNPROVED) : shortest;
    }
}

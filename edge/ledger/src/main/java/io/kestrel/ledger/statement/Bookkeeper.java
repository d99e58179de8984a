package io.kestrel.ledger.statement;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.record.CountedRecord;
import io.kestrel.ledger.record.Gap;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.ledger.record.RecordedCutoff;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one group's {@link Daybook} up with the record, in blocking steps, and takes back whatever the record no longer bears out.
 * What it writes is in {@link Scribe}. For one thread.
 *
 * <p>It makes one guess: that no change is still to come before the trades that were posted a step ago. Without that it would stand
 * still while nothing but trades happen. It and every reader check the guess against each later change.
 */
public final class Bookkeeper {
    /** Readers wait while the outline takes in so many. */
    private static final int CHANGES_AT_ONCE = 16_384;

    private final List<Path> folders;
    private final int group;
    private final int volumeEvents;
    private final RecordSource rows;
    private final DaybookVolumes shelf;
    private final Set<Absence> absences = new LinkedHashSet<>();

    private @Nullable Scribe scribe;
    private @Nullable CountedRecord counted;

    /** The generation whose cutoff, if it has one, had been posted when {@link #counted} was made. Zero has the next step make it again. */
    private int countedGeneration;

    /** Volumes beyond these are to be taken back. */
    private int lastSoundVolume = Integer.MAX_VALUE;

    private long lastSoundTradeId = Long.MAX_VALUE;

    /** Where each group's trades and changes ended at the last step, and whether that left nothing to do. */
    private List<Long> seenIds = List.of();

    private boolean idle;

    /** New volumes go to the first folder, and have so many events at most. A second folder is the archive. */
    public Bookkeeper(List<Path> folders, int group, int volumeEvents, RecordSource rows) {
        this.folders = folders;
        this.group = group;
        this.volumeEvents = volumeEvents;
        this.rows = rows;
        shelf = new DaybookVolumes(folders, group);
    }

    public DaybookVolumes shelf() {
        return shelf;
    }

    /** Has the next step compare the daybook with the record again, if rows have turned up that it passed over. */
    public void checkGaps() {
        readCutoffs();
        if (absences.stream().anyMatch(gap -> gap.isFilledIn(record()))) {
            startOver();
        }
    }

    /**
     * Goes as far as the record proves. After a failure it starts again from its files.
     *
     * @return false if it will have to do some of this again
     */
    public boolean step(int omsGroups) throws IOException {
        lastSoundVolume = Math.min(lastSoundVolume, shelf.takeDamaged() - 1);
        if (scribe != null && (lastSoundVolume < scribe.volumes().size() || scribe.outlines.size() != omsGroups)) {
            startOver();
        }
        boolean done = false;
        try {
            follow(omsGroups);
            done = true;
            return scribe != null;
        } catch (Volumes.Damage e) {
            lastSoundVolume = Math.min(lastSoundVolume, e.volume - 1);
            throw e;
        } finally {
            if (!done) {
                startOver();
            }
        }
    }

    private void follow(int omsGroups) throws IOException {
        if (countedGeneration != CountedRecord.newestGeneration(rows)) {
            readCutoffs();
        }
        RecordSource record = record();
        List<Long> ids = new ArrayList<>();
        IntStream.rangeClosed(1, omsGroups).forEach(each -> ids.add(record.lastId(Streams.trades(each))));
        IntStream.rangeClosed(1, omsGroups).forEach(each -> ids.add(record.lastId(Streams.changes(each))));
        List<Long> before = seenIds.size() == ids.size() ? seenIds : List.of();
        if (idle && ids.equals(before)) {
            return;
        }
        seenIds = ids;
        long tradeId = ids.get(group - 1);
        long changeId = ids.get(omsGroups + group - 1);
        if (scribe != null
                && (tradeId < scribe.place().tradeId()
                        || changeId < scribe.place().changeId())) {
            startOver();
        }
        Scribe writing = scribe == null ? load(omsGroups) : scribe;
        if (writing == null || !extendOutlines(writing, ids)) {
            return;
        }
        shelf.setLag(
                tradeId + changeId - writing.place().tradeId() - writing.place().changeId());
        boolean quiet = !before.isEmpty() && before.get(omsGroups + group - 1) == changeId;
        if (!writing.advance(quiet ? Math.min(tradeId, before.get(group - 1)) : 0)) {
            // Its volumes so far stand, and are what a reader gets meanwhile.
            scribe = null;
        }
        shelf.setLag(
                tradeId + changeId - writing.place().tradeId() - writing.place().changeId());
        idle = ids.equals(before);
    }

    /** Its ledger may get an older cutoff at any time. Until the next check finds that, readers who have it refuse the daybook. */
    private void readCutoffs() {
        int generation = CountedRecord.newestGeneration(rows);
        boolean posted = generation == 1 || RecordedCutoff.isPastIn(rows, generation);
        CountedRecord now = CountedRecord.forStatements(rows);
        if (counted != null && !counted.hidden(1).equals(now.hidden(1))) {
            startOver();
        }
        counted = now;
        countedGeneration = posted ? generation : 0;
    }

    private CountedRecord record() {
        return requireNonNull(counted);
    }

    /** Returns false if a change has come before trades that were taken to precede it. */
    private boolean extendOutlines(Scribe writing, List<Long> ids) {
        for (Outline outline : writing.outlines) {
            for (long id = -CHANGES_AT_ONCE; outline.lastChangeId - id >= CHANGES_AT_ONCE; ) {
                id = outline.lastChangeId;
                synchronized (outline.group == group ? shelf : outline) {
                    long lowestTradeId = outline.extend(this::read, ids.get(outline.group - 1), CHANGES_AT_ONCE);
                    if (outline.group == group
                            && lowestTradeId < writing.place().seenTradeId()) {
                        lastSoundTradeId = lowestTradeId;
                        startOver();
                        return false;
                    }
                    shelf.show(List.copyOf(absences));
                }
            }
        }
        return true;
    }

    private void startOver() {
        shelf.withdraw();
        scribe = null;
        idle = false;
    }

    /** Goes on from the last volume that fits the record. Null while the record is too short or too damaged to tell. */
    private @Nullable Scribe load(int omsGroups) throws IOException {
        CountedRecord record = record();
        Volumes volumes = Volumes.in(folders, group);
        Volume.Notes notes = null;
        int number = Math.min(volumes.size(), lastSoundVolume);
        for (; number > 0; number--) {
            Volume.Summary volume = volumes.summary(number);
            if (volume.resumable() && volume.end().seenTradeId() <= lastSoundTradeId) {
                Volume.Notes found = volumes.notes(number);
                if (!found.holdFor(record.hidden(omsGroups))) {
                    continue;
                }
                Optional<Position> change =
                        record.positionAt(Streams.changes(group), found.change().id());
                Optional<Position> trade =
                        record.positionAt(Streams.trades(group), found.trade().id());
                if (change.isEmpty() || trade.isEmpty()) {
                    return null;
                }
                if (change.get().equals(found.change())
                        && trade.get().equals(found.trade())
                        && found.outlines().size() == omsGroups
                        && found.absences().stream().noneMatch(gap -> gap.isFilledIn(record))) {
                    notes = found;
                    break;
                }
            }
        }
        shelf.withdraw();
        shelf.deleteAfter(number);
        lastSoundVolume = Integer.MAX_VALUE;
        lastSoundTradeId = Long.MAX_VALUE;
        absences.clear();
        absences.addAll(notes == null ? List.of() : notes.absences());
        scribe = new Scribe(
                this::read,
                group,
                omsGroups,
                volumeEvents,
                shelf,
                absences,
                record.hidden(omsGroups),
                volumes.through(number),
                notes);
        return scribe;
    }

    /** Damage will be mended, and what is beyond the ledger's cursor will be posted, so both are waited for. */
    private Piece read(String stream, long afterId) {
        Piece piece = record().read(stream, afterId);
        if (piece instanceof Piece.Missing missing) {
            Gap gap = missing.gap();
            if (gap.cause() == Gap.Cause.DAMAGED || (!gap.cause().isRestore() && afterId >= rows.lastId(stream))) {
                return new Piece.End(afterId, "");
            }
            if (scribe != null
                    && scribe.outlines.stream()
                            .anyMatch(outline -> outline.hasOutlived(stream, afterId, piece, absences))) {
                lastSoundVolume = 0;
                throw new KestrelException("the database has lost " + gap.range() + " of " + stream);
            }
            if (!Absence.cover(absences, stream, afterId, gap.to().id())) {
                absences.add(new Absence(stream, afterId, gap.to().id()));
            }
        }
        return piece;
    }
}

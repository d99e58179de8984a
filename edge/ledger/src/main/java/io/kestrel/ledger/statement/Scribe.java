package io.kestrel.ledger.statement;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Replays a group into volumes. It waits before anything that more of the record could change, so it passes a gap only once the
 * opening that makes up for it is there. Its replay's balances are only what the volume has added so far, so its memory does not
 * grow with the accounts.
 */
final class Scribe implements Replay.Visitor {
    /** So many holdings for each of its events fill a volume too. */
    private static final int HOLDINGS_AN_EVENT = 2;

    final List<Outline> outlines;

    private final RecordSource record;
    private final int group;
    private final int volumeEvents;
    private final DaybookVolumes shelf;
    private final Set<Absence> absences;
    private final List<Cutoff.Range> hidden;
    private final Replay replay;
    private final Map<String, Position> positions = new HashMap<>();
    private Volumes volumes;
    private Draft draft = new Draft();
    private Place place = Place.START;
    private @Nullable PeriodAccounts accounts;

    /** Whether the replay has been resumable ever since the last volume. */
    private boolean playable;

    /** Ends a replay before the event that it has announced. */
    private static final class Wait extends RuntimeException {
        private static final long serialVersionUID = 1;

        Wait() {
            super(null, null, false, false);
        }
    }

    /** Goes on after the last of the volumes, whose notes these are. Reading the record adds to {@code absences}. */
    Scribe(
            RecordSource record,
            int group,
            int omsGroups,
            int volumeEvents,
            DaybookVolumes shelf,
            Set<Absence> absences,
            List<Cutoff.Range> hidden,
            Volumes volumes,
            Volume.@Nullable Notes notes) {
        this.record = record;
        this.group = group;
        this.volumeEvents = volumeEvents;
        this.shelf = shelf;
        this.absences = absences;
        this.hidden = hidden;
        this.volumes = volumes;
        outlines = IntStream.rangeClosed(1, omsGroups)
                .mapToObj(each -> notes == null
                        ? new Outline(each)
                        : Outline.decode(each, notes.outlines().get(each - 1)))
                .toList();
        Outline own = outlines.get(group - 1);
        replay = new Replay(record, outlines, own, this);
        if (notes != null) {
            place = volumes.summary(volumes.size()).end();
            accounts = new PeriodAccounts(own.periods.get(place.periods() - 1), entry -> {}, notes.names());
            playable = true;
        }
        shelf.startEdition(omsGroups, volumes, own, List.copyOf(absences), hidden);
    }

    Place place() {
        return place;
    }

    Volumes volumes() {
        return volumes;
    }

    /** See {@link Replay#advance}. Returns false if it has had to wait where it cannot go on from. */
    boolean advance(long lastTradeId) throws IOException {
        replay.moveTo(place, accounts);
        if (accounts == null && !isWhole(replay.nextPeriod())) {
            return true;
        }
        try {
            replay.advance(lastTradeId);
        } catch (Wait expected) {
            // The next step meets the same event.
        } catch (UncheckedIOException e) {
            throw requireNonNull(e.getCause());
        }
        if (!replay.isResumable()) {
            return false;
        }
        place = replay.place();
        accounts = replay.accounts();
        if (draft.count() > 0) {
            var head = new DaybookVolumes.Head(
                    draft.summary(volumes.size() + 1, place, true, true),
                    draft.snapshot(),
                    positionAt(Streams.changes(group), place.changeId()),
                    positionAt(Streams.trades(group), place.tradeId()));
            shelf.show(volumes, head, List.copyOf(absences));
        }
        return true;
    }

    @Override
    public void onResult(int matchingGroup, long resultId) {
        if (Replay.isResult(resultId) && !replay.hasMakerFillsThrough(matchingGroup, resultId)) {
            throw new Wait();
        }
    }

    @Override
    public void onDoubt() {
        if (!isWhole(replay.nextPeriod())) {
            throw new Wait();
        }
        playable = false;
    }

    @Override
    public void beforeOpening(Period period) {
        if (!isWhole(period)) {
            throw new Wait();
        }
        seal(false);
        playable = false;
    }

    @Override
    public boolean comparesOpenings() {
        return false;
    }

    @Override
    public void onTime(long timeMs) {
        PeriodAccounts latest = replay.latestAccounts();
        boolean endsDay = draft.isOverAt(timeMs);
        if (endsDay
                || draft.isFull(volumeEvents)
                || (latest != null
                        && latest.balances.size() >= HOLDINGS_AN_EVENT * volumeEvents
                        && !replay.needsFunds())) {
            seal(endsDay);
        }
        draft.onTime(timeMs);
    }

    @Override
    public void onFill(Trade fill) {
        draft.add(fill);
    }

    @Override
    public void onChange(Change change) {
        boolean placedAll = replay.hasPlacedAll(change);
        if (placedAll && draft.awaitsPlacing() && outlines.size() > 1) {
            replay.settled().forEachLong(draft::addSettled);
        }
        draft.add(change, replay.message(), placedAll);
        if (!playable && replay.isResumable()) {
            seal(false);
        }
    }

    /** With several groups, that includes knowing which of its fills have no marks. */
    private boolean isWhole(@Nullable Period period) {
        List<Period> periods = outlines.get(group - 1).periods;
        return period != null
                && (periods.indexOf(period) < periods.size() - 1
                        || (period.opened && (outlines.size() == 1 || period.unmarked != null)));
    }

    private void seal(boolean endsDay) {
        if (draft.count() == 0) {
            return;
        }
        Place end = replay.place();
        boolean resumable = replay.isResumable();
        PeriodAccounts latest = replay.latestAccounts();
        Balances movements = latest == null || replay.needsFunds() ? new Balances() : latest.balances;
        var notes = new Volume.Notes(
                positionAt(Streams.changes(group), end.changeId()),
                positionAt(Streams.trades(group), end.tradeId()),
                latest == null ? PeriodAccounts.Names.NONE : latest.names(),
                List.copyOf(absences),
                outlines.stream().map(Outline::encode).toList(),
                hidden);
        try {
            volumes = volumes.with(
                    draft.summary(volumes.size() + 1, end, resumable, playable), draft.snapshot(), movements, notes);
            volumes = resumable ? volumes.withTable(endsDay) : volumes;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        shelf.show(volumes, null, notes.absences());
        movements.clear();
        draft = new Draft();
        playable = resumable;
    }

    private Position positionAt(String stream, long id) {
        Position known = positions.get(stream);
        if (known == null || known.id() != id) {
            known = record.positionAt(stream, id)
                    .orElseThrow(() -> new KestrelException("ID " + id + " of " + stream + " can no longer be read"));
            positions.put(stream, known);
        }
        return known;
    }
}

package io.kestrel.ledger.statement;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.statement.Daybook.Catalogue;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.NoOtherCase;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Writer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link Daybook}'s questions about one group, from any thread, while its {@link Bookkeeper} adds to it. Its lock covers
 * the outline, which must never be seen to reach further than the volumes have been checked against.
 */
public final class DaybookVolumes {
    /** An answer ends at the first row or event beyond this. */
    static final int ANSWER_BYTES = 512 << 10;

    private static final int MOST_VOLUMES_AN_ANSWER = 256;

    private final List<Path> folders;
    private final int group;

    /** Held while files are moved or deleted, so that none that was taken back turns up in the archive. */
    private final Object moving = new Object();

    /** The lowest volume in which a reader has met damage. */
    private final AtomicInteger damaged = new AtomicInteger(Integer.MAX_VALUE);

    private volatile long lag;
    private @Nullable State state;

    /** The volume that is being written, as far as readers may have it. */
    record Head(Volume.Summary summary, Draft.Snapshot events, Position change, Position trade) {}

    private record State(
            long edition,
            int omsGroups,
            Volumes volumes,
            @Nullable Head head,
            Outline outline,
            List<Absence> absences,
            List<Cutoff.Range> hidden) {}

    DaybookVolumes(List<Path> folders, int group) {
        this.folders = folders;
        this.group = group;
    }

    /** What a stopped ledger has left in these folders. */
    public static DaybookVolumes stored(List<Path> folders, int group) {
        var shelf = new DaybookVolumes(folders, group);
        try {
            Volumes volumes = Volumes.in(folders, group);
            if (volumes.size() > 0) {
                Volume.Notes notes = volumes.notes(volumes.size());
                Outline outline = Outline.decode(group, notes.outlines().get(group - 1));
                shelf.startEdition(notes.outlines().size(), volumes, outline, notes.absences(), notes.hidden());
            }
            return shelf;
        } catch (IOException e) {
            throw new KestrelException("the daybook cannot be read: " + e, e);
        }
    }

    /** See {@link Daybook#ask}. */
    public DirectBuffer answer(Daybook.Question question) {
        long edition = current().edition;
        try {
            if (question instanceof Daybook.GetCatalogue get) {
                return Catalogue.CODEC.encode(catalogue(get.lastTradeId()));
            } else if (question instanceof Daybook.FindStart find) {
                return Daybook.Start.CODEC.encode(start(find));
            } else if (question instanceof Daybook.GetBalances get) {
                return balances(get);
            } else if (question instanceof Daybook.GetEvents get) {
                return Daybook.Stretches.CODEC.encode(new Daybook.Stretches(events(get)));
            }
            throw new NoOtherCase(question);
        } catch (IOException e) {
            if (e instanceof Volumes.Damage damage && edition == current().edition) {
                damaged.accumulateAndGet(damage.volume, Math::min);
            }
            throw new KestrelException("the daybook cannot be read: " + e.getMessage(), e);
        }
    }

    /** The days before this one, in UTC, by their last IDs of the group's trades or changes. */
    public NavigableMap<Long, LocalDate> daysBefore(LocalDate firstKept, String stream) {
        Map<Long, Place> ends = new TreeMap<>();
        summaries()
                .filter(volume -> volume.latestMs() < firstKept.toEpochDay() * Draft.DAY_MS)
                .forEach(volume -> ends.put(volume.day(), volume.end()));
        var days = new TreeMap<Long, LocalDate>();
        ends.forEach((day, end) -> days.putIfAbsent(
                stream.equals(Streams.trades(group)) ? end.tradeId() : end.changeId(), LocalDate.ofEpochDay(day)));
        return days;
    }

    /** Moves one file of a day before this one to the archive. Returns whether there was any. */
    public boolean archiveOne(LocalDate firstKept) throws IOException {
        synchronized (moving) {
            return Volumes.archiveOne(folders, group, firstKept);
        }
    }

    void deleteAfter(int volume) throws IOException {
        synchronized (moving) {
            Volumes.deleteAfter(volume, folders, group);
        }
    }

    private synchronized Stream<Volume.Summary> summaries() {
        return state == null ? Stream.of() : state.volumes.summaries();
    }

    synchronized void startEdition(
            int omsGroups, Volumes volumes, Outline outline, List<Absence> absences, List<Cutoff.Range> hidden) {
        state = new State(ThreadLocalRandom.current().nextLong(), omsGroups, volumes, null, outline, absences, hidden);
    }

    /** Everything that has been shown still stands. */
    synchronized void show(Volumes volumes, @Nullable Head head, List<Absence> absences) {
        State old = current();
        state = new State(old.edition, old.omsGroups, volumes, head, old.outline, absences, old.hidden);
    }

    /** The outline may have passed more gaps, which a reader must not see it without. */
    synchronized void show(List<Absence> absences) {
        show(current().volumes, current().head, absences);
    }

    synchronized void withdraw() {
        state = null;
    }

    void setLag(long messages) {
        lag = messages;
    }

    /** The highest number if there is none. */
    int takeDamaged() {
        return damaged.getAndSet(Integer.MAX_VALUE);
    }

    private synchronized State current() {
        if (state == null) {
            throw new KestrelException("the daybook of oms-" + group + " is not ready");
        }
        return state;
    }

    private State current(long edition, int volume, boolean mayBeHead) {
        State now = current();
        if (now.edition != edition
                || volume < 1
                || volume > now.volumes.size() + (mayBeHead && now.head != null ? 1 : 0)) {
            throw new KestrelException("the daybook of oms-" + group + " has been revised, or has no such volume");
        }
        return now;
    }

    private synchronized Catalogue catalogue(long lastTradeId) throws Volumes.Damage {
        State now = current();
        Head head = now.head;
        if (head != null && head.summary.end().seenTradeId() <= lastTradeId) {
            return catalogue(now, head.summary, head.change, head.trade);
        }
        for (int number = now.volumes.size(); number > 0; number--) {
            Volume.Summary volume = now.volumes.summary(number);
            if (volume.resumable() && volume.end().seenTradeId() <= lastTradeId) {
                Volume.Notes notes = now.volumes.notes(number);
                return catalogue(now, volume, notes.change(), notes.trade());
            }
        }
        throw new KestrelException("the daybook of oms-" + group + " is empty");
    }

    private Catalogue catalogue(State now, Volume.Summary last, Position change, Position trade) {
        int sealed = Math.min(last.number(), now.volumes.size());
        List<Volume.Summary> entrances = now.volumes
                .summaries()
                .limit(sealed)
                .filter(volume -> volume.resumable() && !volume.playable())
                .toList();
        return new Catalogue(
                now.edition,
                now.omsGroups,
                lag,
                sealed,
                last,
                change,
                trade,
                entrances,
                now.absences,
                now.outline.encode(),
                Daybook.REVISION,
                now.hidden);
    }

    private Daybook.Start start(Daybook.FindStart find) throws Volumes.Damage {
        State now = current(find.edition(), find.lastVolume(), false);
        Volume.Summary best = null;
        int closings = 0;
        for (int number = 1; number <= find.lastVolume(); number++) {
            Volume.Summary volume = now.volumes.summary(number);
            if (volume.end().periods() > find.periods()
                    || (volume.latestMs() >= find.beforeMs()
                            && mayBeRight(now, closings, volume.end().closings(), find.beforeMs()))) {
                break;
            }
            best = volume.resumable() ? volume : best;
            closings = volume.end().closings();
        }
        return best == null
                ? new Daybook.Start(List.of(), PeriodAccounts.Names.NONE)
                : new Daybook.Start(
                        List.of(best), now.volumes.notes(best.number()).names());
    }

    /** Whether a time this late counts anywhere between two numbers of closings. */
    private synchronized boolean mayBeRight(State now, int fewestClosings, int mostClosings, long timeMs) {
        for (int closings = fewestClosings; closings <= mostClosings; closings++) {
            if (!now.outline.isFinalAfter(closings) || now.outline.latestRightMs(closings) >= timeMs) {
                return true;
            }
        }
        return false;
    }

    private DirectBuffer balances(Daybook.GetBalances get) throws IOException {
        var rows = new Writer();
        current(get.edition(), get.volume(), false).volumes.sum(get.volume(), get.fromHolding(), (holding, sum) -> {
            if (holding < get.beforeHolding()) {
                rows.varint(holding).bytes(sum);
            }
            return holding < get.beforeHolding() && rows.length() < ANSWER_BYTES;
        });
        // A file may have been replaced while it was being read.
        current(get.edition(), get.volume(), false);
        return rows.view();
    }

    private List<Daybook.Stretch> events(Daybook.GetEvents get) throws Volumes.Damage {
        State now = current(get.edition(), get.lastVolume(), true);
        List<Daybook.Stretch> stretches = new ArrayList<>();
        int room = ANSWER_BYTES;
        for (int number = Math.max(1, get.volume());
                number <= get.lastVolume() && room > 0 && stretches.size() < MOST_VOLUMES_AN_ANSWER;
                number++) {
            Head head = number > now.volumes.size() ? now.head : null;
            Volume.Summary summary = head == null ? now.volumes.summary(number) : head.summary;
            // Those of the next day are seldom wanted.
            if (!summary.playable()
                    || (!stretches.isEmpty()
                            && summary.day() > stretches.get(0).volume().day())) {
                break;
            }
            int from = stretches.isEmpty() ? Math.max(0, get.offset()) : 0;
            int end = Math.min(summary.bytes(), number == get.lastVolume() ? get.lastOffset() : Integer.MAX_VALUE);
            var out = new Writer();
            try (Volume volume = head == null ? now.volumes.open(number) : null) {
                Events events = head == null ? volume : head.events;
                int next = requireNonNull(events).copy(get.account(), from, end, out, room);
                stretches.add(new Daybook.Stretch(summary, out.view(), next));
            } catch (IOException e) {
                throw new Volumes.Damage(number, e);
            }
            room -= out.length();
        }
        current(get.edition(), get.lastVolume(), true);
        return stretches;
    }
}

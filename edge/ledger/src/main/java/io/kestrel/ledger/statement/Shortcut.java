package io.kestrel.ledger.statement;

import io.kestrel.client.KestrelException;
import io.kestrel.ledger.record.CountedRecord;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.ledger.statement.Daybook.Catalogue;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Takes one group's replay through a daybook, and through the record wherever the daybook cannot stand for that. */
record Shortcut(Daybook daybook, int group, Catalogue catalogue) {
    /** The daybook has stopped answering, changed or met damage, and the replay cannot go on. */
    static final class Failure extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final transient Daybook daybook;

        private Failure(Daybook daybook, String cause) {
            super(cause);
            this.daybook = daybook;
        }

        Daybook daybook() {
            return daybook;
        }
    }

    /** Empty unless the daybook is of this revision, and was made from this very record. */
    static Optional<Shortcut> open(Daybook daybook, int group, int omsGroups, CountedRecord record) {
        Catalogue catalogue = Catalogue.CODEC.decode(daybook.ask(group, new Daybook.GetCatalogue(Long.MAX_VALUE)));
        return catalogue.revision() == Daybook.REVISION
                        && catalogue.omsGroups() == omsGroups
                        && catalogue.hidden().equals(record.hidden(omsGroups))
                        && has(record, Streams.changes(group), catalogue.change())
                        && has(record, Streams.trades(group), catalogue.trade())
                ? Optional.of(new Shortcut(daybook, group, catalogue))
                : Optional.empty();
    }

    private static boolean has(RecordSource record, String stream, Position position) {
        return record.positionAt(stream, position.id()).equals(Optional.of(position));
    }

    void requireUnfilled(RecordSource record) {
        if (catalogue.absences().stream().anyMatch(gap -> gap.isFilledIn(record))) {
            throw new Failure(daybook, "it lacks rows that have turned up since");
        }
    }

    /** The record, for a replay that goes by this daybook. It fails where the daybook has {@linkplain Outline#hasOutlived outlived} it. */
    RecordSource guard(RecordSource record) {
        Outline outline = outline();
        return (stream, afterId) -> {
            Piece piece = record.read(stream, afterId);
            if (outline.hasOutlived(stream, afterId, piece, catalogue.absences())) {
                throw new Failure(daybook, "it has outlived some of its rows");
            }
            return piece;
        };
    }

    Outline outline() {
        return Outline.decode(group, catalogue.outline());
    }

    /** Without the trades beyond this one, since a change has turned out to come before them. Empty if nothing is left. */
    Optional<Shortcut> through(long lastTradeId) {
        if (end().seenTradeId() <= lastTradeId) {
            return Optional.of(this);
        }
        try {
            Catalogue shorter = Catalogue.CODEC.decode(daybook.ask(group, new Daybook.GetCatalogue(lastTradeId)));
            // If the ledger has noticed too, what it has done since may be beyond this reader's outline.
            if (shorter.edition() != catalogue.edition()) {
                throw new Failure(daybook, "it has been revised");
            }
            return Optional.of(new Shortcut(daybook, group, shorter));
        } catch (KestrelException none) {
            return Optional.empty();
        }
    }

    Place end() {
        return catalogue.last().end();
    }

    long reach() {
        return end().tradeId() + end().changeId();
    }

    /** See {@link RecordView#run}. */
    void run(Replay replay, Outline outline, int account, long beforeMs, int periods) {
        Daybook.Start start = Daybook.Start.CODEC.decode(
                ask(new Daybook.FindStart(catalogue.edition(), catalogue.lastSealed(), beforeMs, periods)));
        if (start.volume().isEmpty()) {
            replay.moveTo(Place.START, null);
        } else {
            Volume.Summary volume = start.volume().get(0);
            var accounts = new PeriodAccounts(
                    outline.periods.get(volume.end().periods() - 1), replay.visitor()::onEntry, start.names());
            readBalances(volume.number(), account, accounts.balances);
            replay.visitor().onSkip(accounts);
            playAfter(volume, accounts, replay, outline, account);
        }
        Map<Long, Volume.Summary> entrances = new HashMap<>();
        catalogue.entrances().forEach(volume -> entrances.put(volume.end().changeId(), volume));
        for (var reached = new Volume.Summary[1];
                replay.runUntil(changeId -> (reached[0] = entrances.get(changeId)) != null); ) {
            playAfter(reached[0], replay.accounts(), replay, outline, account);
        }
    }

    private void readBalances(int volume, int account, Balances balances) {
        boolean all = account == DailyStatement.EVERY_ACCOUNT;
        long before = all ? Long.MAX_VALUE : Movement.holding(account, 0) + (1L << Integer.SIZE);
        for (long from = Movement.holding(account, 0); ; ) {
            DirectBuffer rows = ask(new Daybook.GetBalances(catalogue.edition(), volume, from, before));
            from = balances.addRows(rows) + 1;
            if (rows.capacity() < DaybookVolumes.ANSWER_BYTES) {
                return;
            }
        }
    }

    /** Plays the volumes that follow one, as far as they can be played, and leaves the replay at their end. */
    private void playAfter(
            Volume.Summary first, @Nullable PeriodAccounts accounts, Replay replay, Outline outline, int account) {
        replay.takeUp(first.end(), accounts);
        Volume.Summary last = catalogue.last();
        Volume.Summary done = first;
        for (int offset = 0; done.number() < last.number(); ) {
            List<Daybook.Stretch> stretches = Daybook.Stretches.CODEC
                    .decode(ask(new Daybook.GetEvents(
                            catalogue.edition(), account, done.number() + 1, offset, last.number(), last.bytes())))
                    .all();
            if (stretches.isEmpty()) {
                break;
            }
            for (Daybook.Stretch stretch : stretches) {
                // The last one may have grown since.
                Volume.Summary volume = stretch.volume().number() == last.number() ? last : stretch.volume();
                play(volume, stretch.events(), replay, outline);
                if (replay.visitor().hasEnough()) {
                    return;
                }
                boolean whole = stretch.endOffset() == volume.bytes();
                done = whole ? volume : done;
                offset = whole ? 0 : stretch.endOffset();
            }
        }
        replay.moveTo(done.end(), replay.accounts());
    }

    private static void play(Volume.Summary volume, DirectBuffer events, Replay replay, Outline outline) {
        boolean hasLastChange = volume.end().changeId() == outline.lastChangeId;
        var message = new Reader();
        var fill = new Trade();
        for (Reader in = new Reader().wrap(events); in.remaining() > 0; ) {
            if (in.count() >= volume.changesEnd() && hasLastChange) {
                replay.visitor().onUnproved();
            }
            int kind = in.u8();
            in.nextMessage(message);
            if (kind == Events.FILL) {
                replay.play(fill.read(message));
            } else if (kind == Events.SETTLED) {
                replay.playSettled(message.count(), message.varint());
            } else {
                replay.play(Change.CODEC.read(message));
            }
        }
    }

    private DirectBuffer ask(Daybook.Question question) {
        try {
            return daybook.ask(group, question);
        } catch (KestrelException e) {
            throw new Failure(daybook, String.valueOf(e.getMessage()));
        }
    }
}

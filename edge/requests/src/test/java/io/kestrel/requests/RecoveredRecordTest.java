package io.kestrel.requests;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.oms.OmsMachine;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.Writer;
import io.kestrel.testkit.KnownBug;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The record where one life ends and the next begins: after a late restore by 0.7.0, and after promotions. */
final class RecoveredRecordTest {
    private static final long HOUR_MS = 3_600_000;
    private static final Position INTERIM = Generations.founding(2);
    private static final List<String> ANSWERS = List.of("receipts-1-1", "results-1", "receipts-2-1", "results-2");

    @TempDir
    Path folder;

    private final TestVenue venue = new TestVenue(1, 7);

    @Test
    void thePartThatALateRestoreCutInTheOldLifeIsNoGap() throws IOException {
        send(1, TimeInForce.GTC);
        send(1, TimeInForce.IOC);
        TestCopy copy = copy("a").catchUp();
        long backupMs = venue.timeMs;

        restoreLateAs070Did();
        send(1, TimeInForce.IOC);
        copy.catchUp();

        assertThat(copy.shelf.sealedParts()).anyMatch(part -> Chain.isStray(part.start()));
        assertThat(copy.record().gaps(0)).isEmpty();
        assertThat(copy.rows(1, PartTable.REQUESTS)).hasSize(3);
        assertThat(follow(copy, AccountRecord.Cursor.from(0), List.of()).closed).containsExactly(2L, 3L);
        assertThat(bids(copy, venue.timeMs)).isEqualTo(Map.of(50L, BigInteger.ONE));
        assertThat(copy.record().lossesMs(0, backupMs + 1, 0)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void butWhatTheOldLifeIsKnownToLackIs(boolean underALaterLeader) throws IOException {
        send(1, TimeInForce.GTC);
        venue.command(1, new OmsCall.SealRequests());
        TestCopy copy = copy("a").catchUp();
        venue.refuse(underALaterLeader, 3);
        if (!underALaterLeader) {
            venue.command(1, new OmsCall.SealRequests());
            copy.catchUp();
            copy.shelf.delete(copy.shelf.sealedParts().last());
            copy.recorder.close();
            Part spool = copy.shelf
                    .after(Recorded.Point.START, 0)
                    .filter(part -> !part.sealed())
                    .findAny()
                    .orElseThrow();
            Files.delete(spool.fileIn(copy.shelf.folder, PartTable.REQUESTS));
        }

        restoreLateAs070Did();

        TestCopy restarted = copy("a").catchUp();
        assertThatThrownBy(() -> restarted.rows(1, PartTable.REQUESTS)).isInstanceOf(NotRecordedException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void eachClosingAroundAPromotionIsListedOnce(boolean getsTheLostSitesBackup) throws IOException {
        send(1, TimeInForce.GTC);
        venue.held.addAll(ANSWERS);
        Map<String, Long> taken = endsOf(ANSWERS);
        send(1, TimeInForce.IOC);
        send(2, TimeInForce.IOC);
        Map<String, Block> onTheirWay = blocksAfter(taken);
        TestCopy standby = copy("kept").catchUp();
        TestCopy lost = copy("lost");
        Reader reader = new Reader(AccountRecord.Cursor.from(0));
        var undone =
                List.of(new OmsReply.LostResults(2, venue.stream("results-2").lastId(), INTERIM.id()));
        long keptMs = venue.timeMs;

        venue.lose(
                () -> {
                    venue.held.removeAll(List.of("receipts-2-1", "results-2"));
                    send(2, TimeInForce.IOC);
                    reader.follow(lost.catchUp(), List.of());
                    venue.held.addAll(ANSWERS);
                },
                () -> promote(standby, onTheirWay, keptMs),
                true);
        stop(standby.catchUp());
        TestCopy kept =
                getsTheLostSitesBackup ? give(lost, "kept") : copy("kept").catchUp();

        assertThat(reader.closed).containsExactly(3L, 4L);
        assertThat(reader.follow(kept, undone).closed).containsExactly(3L, 4L, 2L);
        assertThat(follow(kept, AccountRecord.Cursor.from(0), undone).closed).containsExactlyInAnyOrder(2L, 3L);
        assertThat(kept.record().gaps(0)).isEmpty();
        assertThat(kept.rows(1, PartTable.REQUESTS)).allMatch(RequestTable.SEQUENCE::isIn);
        assertThat(kept.record().lossesMs(0, Long.MAX_VALUE, 0)).hasSize(1);
    }

    @Test
    void theLostSitesBackupLeavesWhatAnEarlierReleasesPromotionWroteInTheOldLife() throws IOException {
        TestCopy lost = promoteAs070Did();
        TestCopy kept = copy("kept").catchUp();
        List<long[]> rows = kept.rows(1, PartTable.RESULTS);
        assertThat(rows).map(Results.RESULT_ID::of).contains(INTERIM.id() + 1);
        stop(kept);

        kept = give(lost, "kept");

        assertThat(kept.rows(1, PartTable.RESULTS)).containsExactlyElementsOf(rows);
    }

    @Test
    void soDoesOneThatAnEmptiedLedgerGetsFirst() throws IOException {
        TestCopy lost = promoteAs070Did();
        TestCopy kept = copy("kept").catchUp();
        kept.recorder.sync();
        venue.trim(1);
        stop(lost);
        new RecordBackup(lost.shelf).giveTo(copy("emptied").shelf);

        kept.curate(
                9,
                venue.timeMs,
                copy("emptied").catchUp(kept.shelf.source()).shelf.source());

        List<long[]> rows = kept.rows(1, PartTable.RESULTS);
        KnownBug.expectFailure(
                "yonder-4",
                "could not find",
                () -> assertThat(rows).map(Results.RESULT_ID::of).contains(INTERIM.id() + 1));
    }

    /** Nothing tells the list how far a restore's cutoff counts, so this is the same where it counts nothing. */
    @Test
    void aClosingThatARestoreHasUndoneAndNotCountedIsLeftOut() throws IOException {
        TestCopy copy = copy("a");
        venue.lose(
                () -> {
                    send(1, TimeInForce.IOC);
                    copy.catchUp();
                },
                true);
        var undone = List.of(new OmsReply.LostResults(1, 0, Generations.start(2)));

        List<Long> closed = follow(copy.catchUp(), AccountRecord.Cursor.from(0), undone).closed;

        KnownBug.expectFailure(
                "yonder-6", "Expecting empty", () -> assertThat(closed).isEmpty());
    }

    /** A forced admission leaves the same overlap in the old life. Returns the lost site's ledger. */
    private TestCopy promoteAs070Did() throws IOException {
        venue.held.addAll(List.of("receipts-1-1", "results-1"));
        Map<String, Long> taken = endsOf(ANSWERS);
        send(1, TimeInForce.IOC);
        Map<String, Block> onTheirWay = blocksAfter(taken);
        TestCopy lost = copy("lost");
        venue.lose(
                () -> {
                    venue.refuse(false, 9);
                    lost.catchUp();
                },
                () -> {
                    Block results = requireNonNull(onTheirWay.get("results-1"));
                    onTheirWay.put("results-1", Block.of(INTERIM, (int) results.count(), results.messages()));
                    deliver(onTheirWay, venue.timeMs);
                },
                false);
        return lost;
    }

    /** That release logged the guess before the new life's first command. */
    private void restoreLateAs070Did() throws IOException {
        venue.lose(
                () -> {},
                () -> {
                    venue.timeMs += HOUR_MS;
                    venue.command(1, new OmsCall.MarkDate(true));
                },
                true);
    }

    /** The stream has just moved to the interim generation, and is left in the one after it. */
    private void promote(TestCopy ledger, Map<String, Block> onTheirWay, long keptMs) {
        TestVenue.Kept stream = venue.stream("requests-1");
        venue.timeMs += 2 * HOUR_MS;
        venue.oms(1).startInterimLife(venue.timeMs);
        deliver(onTheirWay, keptMs);
        try {
            ledger.recorder.jump(stream.start);
            ledger.recorder.take(stream.after(stream.start.id(), Integer.MAX_VALUE));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        stream.blocks.clear();
        stream.start = stream.trimmed = new Position(Generations.start(3), 0);
    }

    private void deliver(Map<String, Block> blocks, long timeMs) {
        OmsMachine oms = venue.oms(1);
        blocks.forEach((stream, block) -> {
            if (block.count() > 0 && stream.startsWith("receipts")) {
                oms.onBlock(stream, block, timeMs);
            } else if (block.count() > 0) {
                assertThat(oms.onExcerpt(stream, Excerpt.of(block, 1, new Writer())))
                        .isNull();
            }
        });
    }

    private Map<String, Long> endsOf(List<String> streams) {
        Map<String, Long> ends = new TreeMap<>();
        streams.forEach(stream -> ends.put(stream, venue.stream(stream).lastId()));
        return ends;
    }

    /** By name, so receipts come before results. */
    private Map<String, Block> blocksAfter(Map<String, Long> ids) {
        Map<String, Block> blocks = new TreeMap<>();
        ids.forEach((stream, id) -> blocks.put(stream, venue.stream(stream).after(id, Integer.MAX_VALUE)));
        return blocks;
    }

    private TestCopy give(TestCopy backup, String ledger) throws IOException {
        stop(backup);
        new RecordBackup(backup.shelf).giveTo(copy(ledger).shelf);
        return copy(ledger).catchUp();
    }

    private static void stop(TestCopy copy) throws IOException {
        copy.recorder.sync();
        copy.recorder.close();
    }

    private void send(int instrument, TimeInForce tif) {
        Request request = new Request();
        request.account = 1;
        request.action = Action.NEW;
        request.instrument = instrument;
        request.tif = tif;
        request.buy = true;
        request.price = 50;
        request.quantity = 1;
        venue.send(request);
        venue.drain();
    }

    private static Map<Long, BigInteger> bids(TestCopy copy, long timeMs) {
        var book = new PastBook(TestVenue.INSTRUMENTS.get(0), timeMs);
        book.add(copy.record(), () -> {}, generation -> true);
        return book.levels(true);
    }

    private static Reader follow(TestCopy copy, AccountRecord.Cursor from, List<OmsReply.LostResults> undone) {
        return new Reader(from).follow(copy, undone);
    }

    private TestCopy copy(String name) {
        return new TestCopy(venue, folder.resolve(name), 1);
    }

    /** Pages through the first account's closed orders, one at a time. */
    private static final class Reader {
        final List<Long> closed = new ArrayList<>();
        private String next;

        Reader(AccountRecord.Cursor from) {
            next = from.toString();
        }

        Reader follow(TestCopy copy, List<OmsReply.LostResults> undone) {
            for (boolean more = true; more; ) {
                AccountRecord.Page page =
                        new AccountRecord(copy.record(), 1).closedOrders(AccountRecord.Cursor.parse(next), 1, undone);
                page.rows().forEach(row -> closed.add(Results.REQUEST.of(row)));
                next = page.next().toString();
                more = page.more();
            }
            return this;
        }
    }
}

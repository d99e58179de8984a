package io.kestrel.oms.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.oms.Exchange;
import io.kestrel.oms.LossyRestore;
import io.kestrel.oms.OmsMachine;
import io.kestrel.oms.Requests;
import io.kestrel.oms.TestOms;
import io.kestrel.oms.TestStream;
import io.kestrel.oms.output.ChangeWriter;
import io.kestrel.oms.output.Opening;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsChange.Movement;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.Terms;
import io.kestrel.protocol.Writer;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangesTest {
    private static final Instrument PAIR = new Instrument(1, "P", "0.01", "1", 1);
    private static final Identity KEY = new Identity(Scope.TRADE, "7", 1);

    // Under the first rules, so that each test sees the opening.
    private final Exchange exchange = Exchange.underRules(1, 1, 1, 5_000, List.of(PAIR));
    private final TestOms oms = exchange.groupOf(1);
    private long readId;

    @Test
    void anUpgradeOpensWithAllThatTheGroupHolds() {
        oms.apply(new OmsChange.Transfer("a", List.of(new Movement(1, 0, 100), new Movement(2, 1, 9))));
        oms.apply(new OmsChange.Revoke(KEY));
        trade();
        assertThat(changes()).isEmpty();

        upgrade();

        List<Change> opening = changes();
        assertThat(opening).allMatch(change -> change.afterTradeId() == 1 && change.timeMs() == oms.timeMs);
        assertThat(opening)
                .map(Change::event)
                .containsExactly(
                        new Change.OpeningStarted(Change.Cause.START),
                        new Change.SettledThrough(1, 1),
                        new Change.AssetDefined(new Asset(0, "", "0.01")),
                        new Change.AssetDefined(new Asset(1, "", "1")),
                        new Change.Listed(PAIR, Terms.PLAIN),
                        new Change.Revoked(KEY),
                        new Change.OpeningBalance(1, 0, 70),
                        new Change.OpeningBalance(2, 1, 6),
                        new Change.OpeningBalance(1, 1, 3),
                        new Change.OpeningBalance(2, 0, 30),
                        new Change.OpeningEnded(4));
    }

    @Test
    void eachAppliedChangeIsWrittenOnceAndPlacedAmongTheTrades() {
        upgrade();
        changes();
        OmsChange deposit = new OmsChange.Transfer("a", List.of(new Movement(1, 0, 100), new Movement(2, 1, 9)));
        oms.apply(deposit);
        oms.change(deposit);
        oms.change(new OmsChange.Transfer("overdraft", List.of(new Movement(1, 0, -101))));
        trade();
        oms.apply(new OmsChange.Revoke(KEY));

        List<Change> changes = changes();
        assertThat(changes)
                .map(Change::event)
                .containsExactly(
                        new Change.Operated(
                                "alice", "transfer a: 100 of asset 0 for account 1, 9 of asset 1 for account 2"),
                        new Change.Transferred("a", 0, 2, 1, 0, 100),
                        new Change.Transferred("a", 1, 2, 2, 1, 9),
                        new Change.Operated("alice", AuditText.of(new OmsChange.Revoke(KEY))),
                        new Change.Revoked(KEY));
        assertThat(changes).map(Change::afterTradeId).containsExactly(0L, 0L, 0L, 1L, 1L);
        assertThat(changes)
                .map(change -> change.number() - changes.get(0).number())
                .containsExactly(0L, 0L, 0L, 2L, 2L);
    }

    @Test
    void aRestoreAndAForcedAdmissionOpenAgainInSlices() {
        upgrade();
        oms.apply(new OmsChange.Transfer(
                "many",
                IntStream.rangeClosed(1, 5_000)
                        .mapToObj(account -> new Movement(account, 0, account))
                        .toList()));
        changes();
        assertThat(leadIn(0)).isEmpty();

        oms.machine.startGeneration(2);
        while (!oms.stepSnapshot(1 << 20)) {
            assertThat(changes()).isEmpty();
        }

        assertThat(leadIn(0))
                .startsWith(new Change.OpeningStarted(Change.Cause.RESTORE))
                .endsWith(new Change.OpeningBalance(5_000, 0, 5_000), new Change.OpeningEnded(5_000));
        assertThat(leadIn(0)).isEmpty();
        assertThat(leadIn(9)).contains(new Change.OpeningStarted(Change.Cause.FORCED_ADMISSION));
        assertThat(leadIn(9)).isEmpty();
    }

    /** A new leader starts later rules before it opens, and the first rules have no opening at all. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 6})
    void aCutoffBeginsTheNewGenerationOnceAndOutlastsASnapshotBeforeThat(int rules) throws IOException {
        oms.startRules(rules);
        changes();
        var range = new Cutoff.Range("trades-1", 7, Generations.start(2), Cutoff.Kind.UNKNOWN);
        oms.restoreWithLoss(new LossyRestore(List.of(), List.of(), List.of(range)));
        oms.machine.startGeneration(2);
        while (!oms.stepSnapshot(1 << 20)) {
            assertThat(changes()).isEmpty();
        }

        oms.startRules(6);

        Change.Cause cause = rules == 1 ? Change.Cause.START : Change.Cause.RESTORE;
        assertThat(leadIn(0)).startsWith(new Change.OpeningStarted(cause, 1), range.line());
        assertThat(leadIn(9))
                .contains(new Change.OpeningStarted(Change.Cause.FORCED_ADMISSION))
                .doesNotContain(range.line());
    }

    @Test
    void theLongestMessagesFit() {
        String longest = "€".repeat(Change.MAX_NAME_BYTES / 3);
        String digits = "9".repeat(18) + "." + "9".repeat(18);
        int most = Integer.MAX_VALUE;
        Instrument instrument = new Instrument(most, "S".repeat(32), digits, digits, most, most, most);
        for (Change.Event event : List.of(
                new Change.Transferred(longest, OmsChange.MAX_ITEMS, OmsChange.MAX_ITEMS, most, most, -1),
                ChangeWriter.revoked(new Identity(Scope.READ, "€".repeat(128), -1)),
                new Change.Listed(instrument, new Terms(Long.MAX_VALUE, Long.MAX_VALUE, true)))) {
            Change change = new Change(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, event);
            assertThat(Change.CODEC.encode(change).capacity()).isLessThanOrEqualTo(Writer.MAX_MESSAGE_BYTES);
        }

        upgrade();
        Identity operator = new Identity(Scope.ADMIN, "😀".repeat(64), 1);
        List<Movement> movements = List.of(new Movement(1, 0, 1));
        assertThat(oms.command(operator, new OmsCall.Admin(operator, new OmsChange.Transfer(longest, movements))))
                .isEqualTo(new OmsReply.Done(false));
        assertThat(oms.change(new OmsChange.Transfer(longest + "x", movements)))
                .isEqualTo(new OmsReply.Failed("a transfer's key has at most 192 bytes of UTF-8"));
    }

    @Test
    void aReaderClosesDaysOnceASecondAndOnlyIfItsClockAgrees() {
        var reader = new Identity(Scope.READ, "desk", 1);
        var close = new OmsCall.CloseDays(oms.timeMs);
        oms.apply(new OmsChange.SetRules(2));
        oms.apply(new OmsChange.Transfer("a", List.of(new Movement(1, 0, 100), new Movement(2, 1, 9))));
        trade();
        assertThat(oms.machine.vet(reader, false, OmsCall.CODEC.encode(close))).contains("version 3");
        assertThat(changes()).flatMap(Change::marks).isEmpty();
        oms.apply(new OmsChange.SetRules(3));
        assertThat(changes()).flatMap(Change::marks).containsExactly(new Change.Settled(1, 1), new Change.MarksBegin());

        assertThat(oms.machine.vet(KEY, false, OmsCall.CODEC.encode(close))).contains("needs a read or admin key");
        for (long wrongMs : List.of(oms.timeMs + 61_000, oms.timeMs - 61_000, Long.MIN_VALUE)) {
            assertThat(oms.command(reader, new OmsCall.CloseDays(wrongMs))).isInstanceOf(OmsReply.Failed.class);
        }
        assertThat(oms.command(reader, close)).isEqualTo(new OmsReply.DaysClosed(readId + 2, 1));
        assertThat(oms.command(reader, close)).isEqualTo(new OmsReply.DaysClosed(readId + 2, 1));
        assertThat(changes()).flatMap(Change::marks).containsExactly(new Change.Settled(1, 1), new Change.Closed());
    }

    /** What a new leader's first entry writes. */
    private List<Change.Event> leadIn(long era) {
        TestStream stream = oms.stream(Streams.changes(1));
        oms.machine.startEra(era, oms.timeMs);
        while (oms.machine.isPaused()) {
            long beforeId = stream.lastId();
            oms.machine.resume();
            assertThat(stream.lastId() - beforeId).isLessThanOrEqualTo(Opening.SLICE_ROWS + 1);
        }
        return changes().stream().map(Change::event).toList();
    }

    private void trade() {
        oms.submit(batch -> IntStream.of(1, 2).forEach(account -> Submission.login(batch, account, 1, 1, 1, 0)));
        for (Request request : List.of(Requests.sell(2, 1, 10, 3), Requests.buy(1, 1, 10, 5))) {
            oms.submit(batch -> Submission.request(batch, 1, request));
        }
        exchange.drain();
    }

    /** Those since the last call. */
    private List<Change> changes() {
        TestStream stream = oms.stream(Streams.changes(1));
        List<Change> changes = TestStream.decode(stream.block(readId, stream.lastId()), Change.CODEC::read);
        readId = stream.lastId();
        return changes;
    }

    /** As the leader of the only group does. */
    private void upgrade() {
        oms.apply(new OmsChange.SetRules(OmsMachine.RULES_VERSION));
        oms.command(TestOms.NODE, new OmsCall.SetMemory(0, 0, 0, 1));
    }
}

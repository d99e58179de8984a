package io.kestrel.simulator.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.bus.BusMachine;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.BusCall.Cursor;
import io.kestrel.protocol.ConsumerList;
import io.kestrel.stream.MemoryOutbox;
import io.kestrel.testkit.KnownBug;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a bus's state machine makes of the lists of consumers that order management gives it. */
class ConsumerListTest {
    private static final String STREAM = "trades-1";
    private static final String GUESTS = "prices";
    private static final BusCall.Registration REGISTER = new BusCall.Register(STREAM, "risk");
    private static final BusCall.Registration RETIRE = new BusCall.Retire(STREAM, "risk");

    @Test
    void aFormerHoldersCommitIsRefused() {
        Bus bus = new Bus(5);
        long former = bus.describe().registrationOf("risk");
        bus.reuseTheName();

        assertThat(bus.commit(8, former)).contains("since this consumer was opened");
        assertThat(bus.commit(8, 0)).contains("must be upgraded");
        assertThat(bus.cursors()).containsExactly(new Cursor("risk", 0));
        assertThat(bus.commit(3, bus.describe().registrationOf("risk"))).isEmpty();
    }

    @Test
    void aConsumerThatWasOpenedBeforeTheUpgradeCommitsUntilItsNameIsRetired() {
        Bus bus = new Bus(4).upgrade();
        bus.change(REGISTER);
        assertThat(bus.commit(9, 0)).isEmpty();

        bus.reuseTheName();
        assertThat(bus.commit(10, 0)).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void aNewHolderInheritsNoCursorHoweverManyRetirementsALostTailHad(int rules) {
        Bus lost = new Bus(rules).reuseTheName();
        lost.retireOthers(100);
        Bus bus = new Bus(rules);

        bus.catchUp(lost.machine.list());

        assertThat(bus.cursors()).containsExactly(new Cursor("risk", 0));
    }

    @Test
    void norDoesItIfTheTailAlsoHadTheUpgrade() {
        Bus bus = new Bus(4);
        bus.machine.startRules(5, 0);

        bus.catchUp(new Bus(4).reuseTheName().upgrade().machine.list());

        assertThat(bus.cursors()).containsExactly(new Cursor("risk", 0));
    }

    @Test
    void aListThatComesAgainOrLateChangesNothingAlsoAfterASnapshot() throws IOException {
        Bus bus = new Bus(5);
        ConsumerList earlier = bus.machine.list();
        ConsumerList later = bus.reuseTheName().machine.list();
        bus.commit(3, bus.describe().registrationOf("risk"));
        BusCall.Cursors before = bus.describe();
        bus.restore();

        bus.catchUp(later);
        bus.catchUp(earlier);

        assertThat(bus.describe()).isEqualTo(before);
    }

    @Test
    void aBusLacksNothingOfTheFirstListOnceItHasAdoptedIt() {
        Bus bus = new Bus(4);
        bus.change(new BusCall.Register(STREAM, "ledger-1"));
        bus.apply(new BusCall.Commit(STREAM, "ledger-1", 5));
        bus.machine.startRules(5, 0);
        ConsumerList first = bus.machine.list().first(1);

        bus.catchUp(first);

        assertThat(first.isAheadOf(bus.machine.list())).isFalse();
        assertThat(bus.cursors()).containsExactly(new Cursor("ledger-1", 5), new Cursor("risk", 8));
    }

    /** The entries and the copy are those of a leader of 0.4.0 that recalled twice. */
    @Test
    void aRegistrationThatWasStoredAsBothEndedAndLivingLives() {
        Bus bus = new Bus(4);
        for (int repeat = 0; repeat < 2; repeat++) {
            bus.apply(RETIRE);
            bus.apply(new BusCall.Recall(STREAM, "risk", 0, 5_000));
        }
        var living = new ConsumerList.Entry(STREAM, "risk", 3, 5_000, false);
        var ended = new ConsumerList.Entry(STREAM, "risk", 0, 5_000, true);

        bus.catchUp(new ConsumerList(List.of(ended, living), 0, 0));

        assertThat(bus.machine.list().entries()).contains(living).doesNotContain(ended);
        assertThat(bus.upgrade().cursors()).containsExactly(new Cursor("risk", 3));
    }

    @Test
    void aLateCopyNeitherRetiresNorRevivesAConsumer() {
        Bus bus = new Bus(5);
        BusCall.Registration oldRetire = RETIRE.after(bus.describe());
        BusCall.Registration oldRegister = REGISTER.after(bus.describe());
        bus.change(oldRegister);
        bus.retireOthers(100);
        assertThat(bus.machine.objection(oldRetire)).contains("risk has been registered since");

        bus.change(RETIRE);
        assertThat(bus.machine.objection(oldRegister)).contains("risk has been retired since");
        bus.retireOthers(ConsumerList.RETIRED_KEPT);
        assertThat(bus.machine.objection(oldRegister)).contains("too many consumers have changed");
        assertThat(bus.machine.objection(REGISTER.after(bus.describe()))).isEmpty();
    }

    @Test
    void norDoesOneThatWasSentBeforeTheUpgrade() {
        Bus bus = new Bus(4);
        BusCall.Registration overtaken = RETIRE.after(bus.describe());
        BusCall.Registration timely = RETIRE.after(bus.reuseTheName().describe());
        bus.upgrade();

        assertThat(bus.machine.objection(overtaken)).contains("risk has been registered since");
        assertThat(bus.machine.objection(timely)).isEmpty();
    }

    @Test
    void aListHoldsNoMoreThanTheBusHasRoomFor() {
        Bus bus = new Bus(5);
        for (int i = 1; i < 256; i++) {
            bus.change(new BusCall.Register(STREAM, "reader-" + i));
            bus.change(new BusCall.Register("awaited-" + i % 16, "greedy"));
        }

        assertThat(bus.machine.objection(new BusCall.Register(STREAM, "more"))).contains("at most 256");
        assertThat(bus.machine.objection(new BusCall.Register(STREAM, "ledger-2")))
                .isEmpty();
        assertThat(bus.machine.objection(new BusCall.Register("more", "greedy")))
                .contains("at most 16");
    }

    @Test
    void aCopyThatWasOutdatedUnderEarlierRulesGivesNoCursorToTheNextHolder() {
        Bus bus = new Bus(2);
        ConsumerList copy = bus.machine.list();
        bus.reuseTheName().machine.startRules(4, 0);

        bus.catchUp(copy);

        assertThat(bus.cursors()).containsExactly(new Cursor("risk", 0));
    }

    @Test
    void aCopyThatWasOutdatedUnderEarlierRulesUndoesNoRetirement() {
        Bus bus = new Bus(2);
        ConsumerList copy = bus.machine.list();
        bus.change(RETIRE);

        bus.catchUp(copy);

        KnownBug.expectFailure("R32", "risk", () -> assertThat(bus.cursors()).isEmpty());
    }

    /** As after a rebuild or a restore. The publisher may be back before the list is, or after. */
    @ParameterizedTest
    @CsvSource({"4, 0", "4, 15", "5, 0", "5, 15"})
    void anEmptyBusTakesNoCursorForAGuestsStream(int rules, int newMessages) {
        Bus bus = new Bus(GUESTS).publish(newMessages);
        bus.machine.startRules(rules, 0);

        bus.catchUp(new Bus(rules, GUESTS).machine.list());

        assertThat(bus.cursors()).containsExactly(new Cursor("risk", 0));
    }

    /** As after a power cut or a forced admission. */
    @ParameterizedTest
    @CsvSource({"4, 4", "4, 5", "5, 5"})
    void norDoesOneThatHasOtherMessagesInPlaceOfALostTail(int rules, int rulesInTheTail) {
        Bus lost = new Bus(rules, GUESTS).publish(5);
        assertThat(lost.commit(15, lost.describe().registrationOf("risk"))).isEmpty();
        ConsumerList kept = rules == rulesInTheTail
                ? lost.machine.list()
                : lost.machine.list().first(1);
        Bus bus = new Bus(rules, GUESTS).publish(7);
        bus.machine.startRules(rulesInTheTail, 0);

        bus.catchUp(kept);

        assertThat(bus.cursors()).containsExactly(new Cursor("risk", 8));
        assertThat(bus.machine.trimLimit(GUESTS)).isEqualTo(8);
    }

    /** It has ten messages, of which risk has committed eight. */
    private static final class Bus {
        private final MemoryOutbox outbox = new MemoryOutbox();
        BusMachine machine = new BusMachine(name -> outbox);
        private final String stream;
        private long timeMs = 1_000;

        /** An empty one. */
        Bus(String stream) {
            this.stream = stream;
        }

        Bus(int rules) {
            this(rules, STREAM);
        }

        Bus(int rules, String stream) {
            this(stream);
            machine.startRules(rules, 0);
            if (rules == 5) {
                upgrade();
            }
            change(new BusCall.Register(stream, "risk"));
            publish(10);
            assertThat(commit(8, describe().registrationOf("risk"))).isEmpty();
        }

        Bus publish(int count) {
            for (int message = 0; message < count; message++) {
                outbox.begin().u8(1);
                outbox.end();
            }
            return this;
        }

        Bus upgrade() {
            machine.startRules(5, 0);
            catchUp(machine.list().first(timeMs));
            return this;
        }

        Bus reuseTheName() {
            change(RETIRE);
            change(REGISTER);
            return this;
        }

        void retireOthers(int count) {
            for (int other = 0; other < count; other++) {
                change(new BusCall.Register(stream, "other-" + other));
                change(new BusCall.Retire(stream, "other-" + other));
            }
        }

        void change(BusCall.Registration change) {
            if (machine.hasAdopted()) {
                assertThat(machine.objection(change)).isEmpty();
                catchUp(machine.list().after(change, timeMs, timeMs));
            } else {
                assertThat(apply(change)).isEmpty();
            }
        }

        void catchUp(ConsumerList list) {
            if (list.version() > 0) {
                apply(new BusCall.Adopt(stream, list));
            } else {
                machine.missedUnderRules4(list).forEach(this::apply);
            }
        }

        String commit(long id, long registration) {
            return apply(new BusCall.Commit(stream, "risk", id, registration));
        }

        String apply(BusCall call) {
            return BusCall.Cursors.CODEC
                    .decode(machine.onCommand(BusCall.CODEC.encode(call), timeMs++))
                    .error();
        }

        List<Cursor> cursors() {
            return describe().consumers();
        }

        BusCall.Cursors describe() {
            return BusCall.Cursors.CODEC.decode(machine.onQuery(BusCall.CODEC.encode(new BusCall.Describe(stream))));
        }

        void restore() throws IOException {
            ByteBuffer bytes = ByteBuffer.allocate(1 << 16);
            assertThat(machine.image().writeTo(bytes)).isFalse();
            machine = new BusMachine(name -> outbox);
            machine.restore(new ByteArrayInputStream(bytes.array(), 0, bytes.position()));
        }
    }
}

package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange.Movement;
import io.kestrel.protocol.OmsChange.Transfer;
import io.kestrel.protocol.OmsReply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One transfer key among three groups, of which each holds the account of its own number. */
class KeysAcrossGroupsTest {
    private static final OmsReply PAID = new OmsReply.Done(false);
    private static final OmsReply REPEATED = new OmsReply.Done(true);
    private static final OmsReply USED = new OmsReply.Failed("this key was used for a transfer with other content");

    private Exchange exchange = new Exchange(3, 1, 3);

    @Test
    void aGroupPaysNoKeyThatAnotherHasNotClearedAndLeavesItFree() {
        tell(3);
        assertNotClearedBy(2, pay("a", 1, List.of()));
        assertNotClearedBy(3, pay("a", 1, List.of(1, 2, 2)));
        assertNotClearedBy(1, pay("a", 2, List.of()));

        assertThat(transfer("a", 2)).isEqualTo(PAID);
        assertThat(transfer("a", 2)).isEqualTo(REPEATED);
        assertThat(pay("a", 2, List.of())).isEqualTo(REPEATED);
        assertThat(deposited()).isEqualTo(1);
    }

    @Test
    void aGroupThatIsAddedLaterPaysNoKeyAgainEvenBeforeAnyGroupIsTold() {
        tell(1);
        assertThat(pay("before", 1, List.of())).isEqualTo(PAID);
        assertNotClearedBy(1, pay("before", 2, List.of()));
        assertThat(transfer("before", 2)).isEqualTo(USED);
        assertThat(transfer("before", 1)).isEqualTo(REPEATED);

        assertThat(transfer("after", 2)).isEqualTo(PAID);
        assertThat(pay("after", 1, List.of())).isEqualTo(USED);
        assertThat(deposited()).isEqualTo(2);
    }

    @Test
    void aKeyThatEarlierRulesPaidInOneGroupIsNotPaidInAnother() {
        exchange = Exchange.underRules(2, 3, 1, 3);
        assertThat(pay("old", 2, List.of())).isEqualTo(PAID);
        exchange.startRules(3);
        tell(3);

        assertNotClearedBy(2, pay("old", 1, List.of()));
        assertThat(transfer("old", 1)).isEqualTo(USED);
        assertThat(transfer("old", 3)).isEqualTo(USED);
        assertThat(transfer("old", 2)).isEqualTo(REPEATED);
        assertThat(deposited()).isEqualTo(1);
    }

    @Test
    void anUpgradedGroupPaysNothingUntilItKnowsOfTheHigherOnes() {
        exchange = Exchange.underRules(2, 3, 1, 3);
        assertThat(pay("old", 2, List.of())).isEqualTo(PAID);
        exchange.startRules(5);

        assertThat(pay("old", 1, List.of())).isInstanceOf(OmsReply.Failed.class);
        assertThat(transfer("new", 1)).isInstanceOf(OmsReply.Failed.class);
        tell(3);
        assertNotClearedBy(2, pay("old", 1, List.of()));
        assertThat(transfer("new", 1)).isEqualTo(PAID);
        assertThat(deposited()).isEqualTo(2);
    }

    @Test
    void aGroupThatIsStillOnEarlierRulesGivesUpTheKeyThatItClears() {
        exchange = Exchange.underRules(2, 3, 1, 3);
        exchange.groupOf(1).startRules(3);

        assertThat(transfer("a", 1)).isEqualTo(PAID);
        assertThat(pay("a", 2, List.of())).isEqualTo(USED);
    }

    @Test
    void ofSendersThatRaceWithOneKeyExactlyOneIsPaid() {
        tell(3);
        Random random = new Random(1);
        for (int race = 1; race <= 500; race++) {
            List<Deque<Supplier<OmsReply>>> senders = new ArrayList<>();
            for (int left = 2 + random.nextInt(2); left > 0; left--) {
                senders.add(calls("race " + race, 1 + random.nextInt(3), random));
            }
            while (!senders.isEmpty()) {
                Deque<Supplier<OmsReply>> sender = senders.get(random.nextInt(senders.size()));
                if (sender.remove().get().equals(USED) || sender.isEmpty()) {
                    senders.remove(sender);
                }
            }
            assertThat(deposited()).isEqualTo(race);
        }
    }

    private void tell(int groups) {
        exchange.groups.forEach(oms -> oms.command(TestOms.NODE, new OmsCall.SetMemory(1L << 30, 0, 1, groups)));
    }

    private OmsReply transfer(String key, int payer) {
        OmsReply reply = PAID;
        for (var calls = calls(key, payer, new Random(0)); !calls.isEmpty() && reply instanceof OmsReply.Done; ) {
            reply = calls.remove().get();
        }
        return reply;
    }

    /** What {@code OmsClient.transfer} sends. */
    private Deque<Supplier<OmsReply>> calls(String key, int payer, Random order) {
        List<Integer> others = new ArrayList<>();
        IntStream.rangeClosed(1, 3).filter(group -> group != payer).forEach(others::add);
        Collections.shuffle(others, order);
        OmsCall clear = new OmsCall.Admin(TestOms.ADMIN, new Transfer(key, List.of()), payer, List.of());
        Deque<Supplier<OmsReply>> calls = new ArrayDeque<>();
        others.forEach(other -> calls.add(() -> exchange.groupOf(other).command(TestOms.ADMIN, clear)));
        calls.add(() -> pay(key, payer, others));
        return calls;
    }

    private OmsReply pay(String key, int payer, List<Integer> clearedBy) {
        Transfer transfer = new Transfer(key, List.of(new Movement(payer, 0, 1)));
        return exchange.groupOf(payer).command(TestOms.ADMIN, new OmsCall.Admin(TestOms.ADMIN, transfer, 0, clearedBy));
    }

    private long deposited() {
        return exchange.groups.stream()
                .flatMap(oms -> oms.balances(OmsCall.GetBalances.all()).stream())
                .mapToLong(OmsReply.Balance::available)
                .sum();
    }

    private static void assertNotClearedBy(int group, OmsReply reply) {
        assertThat(reply)
                .isInstanceOfSatisfying(
                        OmsReply.Failed.class,
                        failed -> assertThat(failed.cause()).startsWith("oms-" + group + " has not cleared this key"));
    }
}

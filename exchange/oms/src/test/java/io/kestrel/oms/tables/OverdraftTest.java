package io.kestrel.oms.tables;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.kestrel.oms.Exchange;
import io.kestrel.oms.OmsMachine;
import io.kestrel.oms.TestOms;
import io.kestrel.oms.TestStream;
import io.kestrel.oms.TradingDesk;
import io.kestrel.oms.output.ChangeWriter;
import io.kestrel.oms.output.Opening;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.OmsReply.Balance;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Result;
import java.math.BigInteger;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An overdraft stops a replica, so no log may lead to one. */
class OverdraftTest {
    private static final List<Result.Kind> KINDS = List.of(Result.Kind.values());
    private static final int STEPS = 3_000;
    private static final BigInteger MOST = BigInteger.valueOf(Long.MAX_VALUE);

    @Test
    void takingMoreThanAHoldingHasThrowsAndChangesNothing() {
        OmsState state = new OmsState();
        Holdings holdings = state.holdings;
        int holding = holdings.open(state.accounts.open(42), 3);
        holdings.credit(holding, 10);
        holdings.freeze(holding, 4);
        long digest = state.memory.digest();

        assertThatIllegalStateException()
                .isThrownBy(() -> holdings.unfreeze(holding, 5))
                .withMessage("account 42 would have 11 of asset 3 available and -1 frozen, from 6 and 4");
        assertThatIllegalStateException().isThrownBy(() -> holdings.pay(holding, 11, 4));
        assertThatIllegalStateException().isThrownBy(() -> holdings.credit(holding, -7));
        assertThat(state.memory.digest()).isEqualTo(digest);
    }

    /** In 0.4.0, {@code up} with an old file could raise a cap like this. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBalanceThatOverflowsUnderTooHighCapsRaisesAnAlarmAndStopsNoReplica(boolean restarts) {
        Exchange exchange = Exchange.underRules(4, 2, 1, 2);
        exchange.groups.forEach(oms -> oms.apply(new OmsChange.SetSupplyCap(Long.MAX_VALUE)));
        TradingDesk rich = new TradingDesk(exchange.groupOf(1), 1)
                .deposit(0, Long.MAX_VALUE)
                .deposit(1, 1)
                .logIn(0);
        long bid = rich.buy(1, 1, 1);
        rich.sell(1, 10, 1);
        new TradingDesk(exchange.groupOf(2), 2).deposit(0, 10).logIn(0).buy(1, 10, 1);
        exchange.drain();
        rich.cancel(bid);
        exchange.drain();

        TestOms oms = exchange.groupOf(1);
        assertThat(refusalToList(oms))
                .contains("has 9223372036854775817 units of asset 0")
                .endsWith("at least 10");
        assertThat(oms.machine.alarms()).singleElement().asString().contains("1 balances have overflowed");
        if (restarts) {
            for (boolean replaced = false; !replaced; ) {
                replaced = oms.stepSnapshot(1 << 16);
            }
            assertThat(oms.machine.alarms()).hasSize(1);
        }
        oms.machine.mark();
        assertThat(rich.deposit(0, -10).balance(0)).isEqualTo(new Balance(1, 0, Long.MAX_VALUE, 0));
        assertThat(oms.machine.alarms()).isEmpty();
        OmsMachine undone = new OmsMachine(1, name -> new TestStream());
        undone.takeOverUndone(oms.machine);
        assertThat(undone.alarms()).hasSize(1);
    }

    /** The first sale overflows under either rules. The later ones pass 2^64, where a word alone would look small again. */
    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void aBalanceIsKeptExactlyHoweverOftenItOverflows(int firstRules) {
        Exchange exchange = Exchange.underRules(firstRules, 4, 1, 4);
        exchange.groups.forEach(group -> group.apply(new OmsChange.SetSupplyCap(Long.MAX_VALUE)));
        TestOms oms = exchange.groupOf(1);
        TradingDesk rich =
                new TradingDesk(oms, 1).deposit(0, Long.MAX_VALUE).deposit(1, 3).logIn(0);
        for (int buyer = 2; buyer <= 4; buyer++) {
            rich.sell(1, Long.MAX_VALUE, 1);
            new TradingDesk(exchange.groupOf(buyer), buyer)
                    .deposit(0, Long.MAX_VALUE)
                    .logIn(0)
                    .buy(1, Long.MAX_VALUE, 1);
            exchange.drain();
            assertThat(refusalToList(oms)).contains("has " + MOST.multiply(BigInteger.valueOf(buyer)) + " units");
            exchange.startRules(5);
        }
        for (boolean replaced = false; !replaced; ) {
            replaced = oms.stepSnapshot(1 << 16);
        }
        long bid = rich.buy(1, 7, 1);
        exchange.drain();
        assertThat(rich.openOrders()).containsExactly(bid);
        assertThat(oms.change(new OmsChange.Transfer("more", List.of(new OmsChange.Movement(1, 0, 1)))))
                .isInstanceOf(OmsReply.Failed.class);

        for (int left = 3; left > 0; left--) {
            assertThat(oms.machine.alarms()).hasSize(1);
            assertThat(refusalToList(oms))
                    .endsWith("at least "
                            + MOST.multiply(BigInteger.valueOf(left)).subtract(BigInteger.valueOf(7)));
            rich.deposit(0, -Long.MAX_VALUE);
        }
        assertThat(rich.balance(0)).isEqualTo(new Balance(1, 0, Long.MAX_VALUE - 7, 7));
        assertThat(oms.machine.alarms()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 20})
    void anOpeningStatesAHoldingThatIsTooLargeInParts(long frozen) {
        OmsState state = new OmsState();
        state.venue.set(VenueTable.RULES_VERSION, 5);
        int holding = state.holdings.open(state.accounts.open(1), 0);
        state.holdings.credit(holding, Long.MAX_VALUE);
        state.holdings.freeze(holding, frozen);
        state.holdings.credit(holding, 10);
        TestStream changes = new TestStream();

        new Opening(1, state, new ChangeWriter(state, changes, new TestStream()), group -> 0)
                .start(Change.Cause.RESTORE, 1);

        assertThat(TestStream.decode(changes.block(0, changes.lastId()), Change.CODEC::read))
                .map(Change::event)
                .endsWith(
                        new Change.OpeningBalance(1, 0, Long.MAX_VALUE),
                        new Change.OpeningBalance(1, 0, 10),
                        new Change.OpeningEnded(2));
    }

    private static String refusalToList(TestOms oms) {
        return oms.query(OmsCall.GetBalances.of(1), OmsReply.Failed.class).cause();
    }

    /** After a loss, matching's books may have nothing to do with this group's orders. */
    @Property(tries = 30, seed = "1", shrinking = ShrinkingMode.OFF)
    void noResultOverdraws(@ForAll long seed, @ForAll @IntRange(min = 1, max = OmsMachine.RULES_VERSION) int rules) {
        TestOms oms = tradeAgainstRandomResults(new SplittableRandom(seed), rules);

        assertThat(oms.venue().strayResults()).isPositive();
        assertThat(oms.reports())
                .map(report -> report.kind)
                .contains(Report.Kind.FILL, Report.Kind.CANCELLED, Report.Kind.REDUCED, Report.Kind.AMENDED);
    }

    /** The next rules start halfway. */
    private static TestOms tradeAgainstRandomResults(SplittableRandom random, int rules) {
        Exchange exchange = Exchange.underRules(rules, 1, 1, 1);
        TestOms oms = exchange.groupOf(1);
        TradingDesk desk =
                new TradingDesk(oms, 1).deposit(0, 2_000).deposit(1, 500).logIn(0);
        TestStream results = new TestStream();
        for (int step = 0; step < STEPS; step++) {
            exchange.startRules(step < STEPS / 2 ? rules : Math.min(rules + 1, OmsMachine.RULES_VERSION));
            List<OmsReply.Order> open = oms.openOrders(1, 0);
            if (open.size() < 3) {
                desk.send(desk.order(1, random.nextBoolean(), price(random), 2 * lots(random)));
            } else if (random.nextInt(4) == 0) {
                boolean amends = oms.machine.rules().started() > 1 && random.nextInt(4) != 0;
                desk.send(desk.change(
                        amends ? Action.AMEND : Action.REDUCE, anyOf(open, random), price(random), 2 * lots(random)));
            } else {
                resultFor(open, random).write(results.begin());
                results.end();
                assertThat(oms.offer("results-1", results.block(results.lastId() - 1, results.lastId())))
                        .isTrue();
            }
            assertThat(oms.totals()).allMatch(total -> total.available() >= 0 && total.frozen() == total.needed());
        }
        return oms;
    }

    private static Result resultFor(List<OmsReply.Order> open, SplittableRandom random) {
        Result result = new Result();
        result.kind = KINDS.get(random.nextInt(KINDS.size()));
        result.account = result.makerAccount = result.instrument = 1;
        result.request = anyOf(open, random);
        result.makerRequest = anyOf(open, random);
        result.takerBuys = random.nextBoolean();
        result.price = price(random);
        result.quantity = lots(random);
        result.open = lots(random);
        result.timeMs = 1;
        return result;
    }

    private static long anyOf(List<OmsReply.Order> open, SplittableRandom random) {
        return open.get(random.nextInt(open.size())).request();
    }

    private static long price(SplittableRandom random) {
        return random.nextInt(1, 5);
    }

    private static long lots(SplittableRandom random) {
        return random.nextInt(9);
    }
}

package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Identity;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Note;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsChange.Movement;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Pressure;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.protocol.shared.SharedAnswer;
import io.kestrel.protocol.shared.SharedRequest;
import io.kestrel.protocol.shared.TradeKey;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Damages valid batches and calls. The machine must not throw, and its funds must still add up. */
class FuzzTest {
    private static final long[] EDGES = {
        0, 1, 2, 3, -1, 1L << 31, (1L << 31) - 1, 1L << 62, Long.MAX_VALUE, Long.MIN_VALUE
    };

    private static final List<Action> ACTIONS = List.of(Action.values());
    private static final List<Capacity> TABLES = List.of(Capacity.values());

    @Property(tries = 30, seed = "2", shrinking = ShrinkingMode.OFF)
    void damagedBatchesLoseNothing(
            @ForAll long seed, @ForAll @IntRange(min = 1, max = OmsMachine.RULES_VERSION) int rules) {
        SplittableRandom random = new SplittableRandom(seed);
        Exchange exchange = fundedExchange(rules);
        TestOms oms = exchange.groupOf(1);
        for (int round = 0; round < 300; round++) {
            Writer valid = new Writer();
            int account = random.nextInt(2) + 1;
            oms.reports();
            Submission.login(valid, account, round + 1L, 1, 1, random.nextInt(8) | Submission.TAKE_OVER);
            oms.submit(batch -> batch.bytes(valid.view()));
            Report login = oms.reports().get(0);
            for (int at = 1; at <= 8; at++) {
                Request request = Requests.buy(account, login.lastRequest + at, edge(random), edge(random));
                request.buy = random.nextBoolean();
                request.action = random.nextBoolean() ? Action.NEW : ACTIONS.get(random.nextInt(ACTIONS.size()));
                request.target = request.number - random.nextInt(4);
                if (round % 8 == at) {
                    Submission.shed(valid, round % 200);
                }
                Submission.request(valid, Math.max(1, login.session), request);
            }
            Submission.disconnect(valid, account, round + 1L);
            oms.submit(batch -> batch.bytes(damage(valid.view(), random)));
            exchange.drain();
        }

        assertThat(oms.venue().skippedItems()).isPositive();
        assertThat(oms.stream("orders-1-1").lastId()).isPositive();
        assertFundsAddUp(oms);
    }

    @Property(tries = 10, seed = "3", shrinking = ShrinkingMode.OFF)
    void whateverIsVettedCanBeApplied(
            @ForAll long seed, @ForAll @IntRange(min = 1, max = OmsMachine.RULES_VERSION) int rules) {
        SplittableRandom random = new SplittableRandom(seed);
        TestOms oms = fundedExchange(rules).groupOf(1);
        oms.submit(batch -> Submission.login(batch, 1, 1, 1, 1, 0));
        int applied = 0;
        for (int round = 0; round < 3_000; round++) {
            List<OmsCall> calls = calls(random);
            OmsCall call = calls.get(random.nextInt(calls.size()));
            DirectBuffer body = damage(OmsCall.CODEC.encode(call), random);
            boolean query = call instanceof OmsCall.Query;
            if (passes(oms, call instanceof OmsCall.Admin ? TestOms.ADMIN : TestOms.NODE, query, body)) {
                OmsReply.CODEC.decode(query ? oms.machine.onQuery(body) : oms.machine.onCommand(body, edge(random)));
                applied++;
            }
        }

        assertThat(applied).isGreaterThan(1_000);
        assertFundsAddUp(oms);
    }

    @Property(tries = 10, seed = "4", shrinking = ShrinkingMode.OFF)
    void everyNumberThatASharedRequestIsGivenIsUsedOnce(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Exchange exchange = fundedExchange(OmsMachine.RULES_VERSION);
        TestOms oms = exchange.groupOf(1);
        oms.apply(new OmsChange.SetShared(1, true, false));
        oms.apply(new OmsChange.SetBand(1, 1_000, 2));
        RequestId target = RequestId.at(oms.timeMs, random);
        long lastNumber = 0;
        for (int round = 0; round < 2_000; round++) {
            Request terms = Requests.buy(0, 0, edge(random), edge(random));
            terms.action = random.nextBoolean() ? Action.NEW : ACTIONS.get(random.nextInt(ACTIONS.size()));
            terms.buy = random.nextBoolean();
            terms.instrument = random.nextInt(4) > 0 ? 1 : (int) edge(random);
            terms.options = random.nextInt(4) > 0 ? random.nextInt(2) * Request.MARKET : (int) edge(random);
            terms.stopPrice = random.nextInt(4) > 0 ? 0 : edge(random);
            terms.expiryMs = random.nextInt(4) > 0 ? 0 : edge(random);
            var request = new SharedRequest(
                    new TradeKey(random.nextInt(4) > 0 ? 1 : (int) edge(random), (int) edge(random), edge(random)),
                    RequestId.at(oms.timeMs, random),
                    edge(random),
                    (int) edge(random),
                    terms.hasTarget() ? target : RequestId.NONE,
                    SharedRequest.Terms.of(terms, random.nextBoolean()));
            DirectBuffer whole = OmsCall.CODEC.encode(new OmsCall.SubmitShared(List.of(request)));
            DirectBuffer body = random.nextInt(4) > 0 ? whole : damage(whole, random);
            if (passes(oms, TestOms.NODE, false, body)
                    && OmsReply.CODEC.decode(oms.machine.onCommand(body, oms.timeMs))
                            instanceof OmsReply.SharedAnswers reply) {
                for (SharedAnswer answer : reply.answers()) {
                    assertThat(answer.request() == 0 || answer.repeated() || answer.request() == ++lastNumber)
                            .isTrue();
                }
            }
            oms.query(new OmsCall.GetSharedOrder(request.name()), OmsReply.SharedOrder.class);
            target = random.nextBoolean() ? request.id() : target;
            exchange.drain();
        }
        assertThat(oms.reports())
                .filteredOn(report -> report.kind == Report.Kind.ACCEPTED || report.kind == Report.Kind.REFUSED)
                .hasSize((int) lastNumber)
                .hasSizeGreaterThan(300);
        assertFundsAddUp(oms);
    }

    private static boolean passes(TestOms oms, Identity caller, boolean query, DirectBuffer body) {
        try {
            return oms.machine.vet(caller, query, body).isEmpty();
        } catch (MalformedException e) {
            return false;
        }
    }

    private static List<OmsCall> calls(SplittableRandom random) {
        int a = (int) edge(random);
        int b = (int) edge(random);
        long c = edge(random);
        Stream<OmsChange> changes = Stream.of(
                new OmsChange.Transfer(
                        "k" + random.nextInt(500), List.of(new Movement(a, b, c), new Movement(1, 0, edge(random)))),
                new OmsChange.SetSupplyCap(c),
                new OmsChange.ListInstruments(List.of(new Instrument(a + 4, "S" + a, "0.5", "10", b))),
                new OmsChange.AddAccounts(new AccountRange(a, b, (int) c)),
                new OmsChange.SetTrading(a, TradingState.CANCEL_ONLY),
                new OmsChange.StopAccount(a, random.nextBoolean(), true),
                new OmsChange.SetLimits(a, b, (int) c),
                new OmsChange.Revoke(new Identity(Scope.TRADE, Long.toString(c), b)),
                new OmsChange.SetCapacity(TABLES.get(random.nextInt(TABLES.size())), c, random.nextBoolean()),
                new OmsChange.SetRules(a));
        Stream<OmsCall> others = Stream.of(
                new OmsCall.SetPressure(a, Pressure.FULL),
                new OmsCall.Tick(),
                new OmsCall.SetMemory(c, edge(random), a),
                new OmsCall.GetCapacities(),
                new OmsCall.StoreNotes(a, c, List.of(new Note(c, new UnsafeBuffer(new byte[random.nextInt(100)]))), c),
                new OmsCall.StoreSaves(List.of(
                        new OmsCall.Save(a, c, List.of(new Note(b, new UnsafeBuffer(new byte[9]))), c))),
                new OmsCall.GetNotes(a, c),
                new OmsCall.GetVenue(),
                new OmsCall.GetInstruments(a),
                new OmsCall.GetBalances(a, b, (int) c),
                new OmsCall.GetOpenOrders(a, c),
                new OmsCall.GetOrder(a, c),
                new OmsCall.GetTotals(a, b),
                new OmsCall.GetRevocations(a),
                new OmsCall.GetAuditTrail(c),
                new OmsCall.GetAccounts(a));
        return Stream.concat(changes.map(change -> new OmsCall.Admin(TestOms.ADMIN, change)), others)
                .toList();
    }

    /** Leaves about half of the inputs whole, with only their extreme values. */
    private static DirectBuffer damage(DirectBuffer valid, SplittableRandom random) {
        UnsafeBuffer bytes = new UnsafeBuffer(Writer.copyOf(valid));
        while (random.nextBoolean()) {
            bytes.putByte(random.nextInt(bytes.capacity()), (byte) random.nextInt());
        }
        return new UnsafeBuffer(
                bytes, 0, random.nextInt(10) == 0 ? random.nextInt(bytes.capacity()) : bytes.capacity());
    }

    private static long edge(SplittableRandom random) {
        return EDGES[random.nextInt(random.nextBoolean() ? 4 : EDGES.length)];
    }

    private static Exchange fundedExchange(int rules) {
        Exchange exchange = Exchange.underRules(rules, 1, 1, 2);
        long half = Long.MAX_VALUE / 2;
        exchange.groupOf(1)
                .apply(new OmsChange.Transfer(
                        "opening",
                        List.of(
                                new Movement(1, 0, half + 1),
                                new Movement(1, 1, half),
                                new Movement(2, 0, half),
                                new Movement(2, 1, half + 1))));
        return exchange;
    }

    private static void assertFundsAddUp(TestOms oms) {
        assertThat(oms.venue().strayResults()).isZero();
        assertThat(oms.balances(OmsCall.GetBalances.all()))
                .allMatch(balance -> balance.available() >= 0 && balance.frozen() >= 0);
        Map<Integer, Long> unaccounted = new TreeMap<>();
        for (OmsReply.AssetTotal total : oms.totals()) {
            assertThat(total.frozen()).isEqualTo(total.needed());
            unaccounted.merge(total.asset(), total.deposited() - total.available() - total.frozen(), Long::sum);
        }
        assertThat(unaccounted.values()).containsOnly(0L);
    }
}

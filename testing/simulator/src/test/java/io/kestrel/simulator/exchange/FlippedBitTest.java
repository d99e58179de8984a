package io.kestrel.simulator.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.oms.tables.Accounts;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.replication.DivergedException;
import io.kestrel.simulator.world.World;
import io.kestrel.state.BadMemory;
import io.kestrel.state.LongArray;
import io.kestrel.state.Pool;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

public class FlippedBitTest {
    private static final int HOLDING = 1;
    private static final int AVAILABLE_FIELD = 1;
    private static final int AUDIT_INDEX_FIELD = 3;

    private final World world = new World(1);
    private final Exchange exchange = new Exchange(world, ExchangeSize.of(3));
    private final List<String> diverged = new ArrayList<>();
    private final SimReplica leader;
    private final List<SimReplica> followers;
    private final int account;
    private final List<OmsReply.Balance> before;

    public FlippedBitTest() {
        exchange.open();
        exchange.drainAndAudit();
        leader = exchange.awaitLeader(exchange.group("oms-1"));
        followers = exchange.group("oms-1").others(leader);
        OmsState state = stateOf(leader);
        account = state.accounts.getInt(state.holdings.slot(HOLDING), Accounts.ID);
        before = balances();
        world.trace().onEvent((host, event) -> {
            if (event.contains("has diverged")) {
                diverged.add(host);
            }
        });
    }

    @Test
    public void aQueryDoesNotCopyABitThatFlippedInTheLeadersMemory() {
        flipABitOf(leader);

        assertThat(balances()).isEqualTo(before);
        assertThat(diverged).containsOnly(leader.name());
    }

    @Test
    void oneThatFlippedInAFollowerHoldsUpNoQuery() {
        flipABitOf(followers.get(0));

        assertThat(balances()).isEqualTo(before);
        assertThat(diverged).isEmpty();
    }

    @Test
    void twoMembersThatAnswerDifferentlyWaitForTheThird() {
        followers.get(0).host().crash();
        flipABitOf(leader);

        List<OmsReply.Balances> answers = ask();
        world.runFor(World.SECONDS);
        assertThat(answers).isEmpty();

        followers.get(0).host().start();
        exchange.await("the query is answered", () -> !answers.isEmpty());
        assertThat(answers.get(0).balances()).isEqualTo(before);
        assertThat(diverged).containsOnly(leader.name());
    }

    @Test
    public void queriesAreAnsweredWhileFollowersRunAheadOfTheirLeader() {
        followers.forEach(follower -> world.network().delay(follower.host(), leader.host(), 20 * World.MILLIS));
        leader.host().disk().setHung("apply", true);
        // These are committed while the query's round is on its way.
        for (int i = 0; i < 4; i++) {
            exchange.topUp();
            world.runFor(3 * World.MILLIS);
        }
        exchange.query();
        world.runFor(30 * World.MILLIS);
        leader.host().disk().setHung("apply", false);

        assertThat(world.runUntil(exchange.operator()::isIdle, World.SECONDS / 2))
                .as("all are answered")
                .isTrue();
        assertThat(leader.hasRole("leader")).isTrue();
        exchange.drainAndAudit();
        assertThat(diverged).isEmpty();
    }

    @Test
    public void aSnapshotDoesNotCopyAFlippedBit() {
        SimReplica faulty = followers.get(0);
        long available = stateOf(faulty).holdings.available(HOLDING);
        long snapshotIndex = faulty.status().orElseThrow().snapshotIndex();
        flipABitOf(faulty);

        var unused = exchange.operator().control(faulty, NodeMessage.TakeSnapshot::new);
        exchange.await(
                "it stops, or has a snapshot",
                () -> faulty.status()
                        .filter(status -> status.snapshotIndex() == snapshotIndex)
                        .isEmpty());
        faulty.host().crash();
        faulty.host().start();
        world.runFor(2 * World.SECONDS);

        assertThat(stateOf(faulty).holdings.available(HOLDING)).isEqualTo(available);
        assertThat(diverged).containsOnly(faulty.name());
    }

    @Test
    void norDoesTheAnswerToARepeatedTransfer() {
        assertThat(transfer("before", -Long.MAX_VALUE)).isInstanceOf(OmsReply.Failed.class);
        assertThat(transfer("paid", 1)).isEqualTo(new OmsReply.Done(false));
        assertThat(transfer("after", -Long.MAX_VALUE)).isInstanceOf(OmsReply.Failed.class);
        Pool keys = (Pool) partOf(leader, "administration.treasury.keys.keys.rows");
        flipABitOf(leader, keys.view(keys.size() - 1), AUDIT_INDEX_FIELD);

        assertThat(transfer("paid", 1)).isEqualTo(new OmsReply.Done(true));
        assertThat(diverged).containsOnly(leader.name());
    }

    @Test
    void norDoesStatus() {
        LongArray venue = (LongArray) partOf(leader, "state.venue.fields");
        flipABitOf(leader, venue.lineOf(VenueTable.STRAY_RESULTS), 0);

        assertThat(leader.status().orElseThrow().alarms())
                .singleElement()
                .asString()
                .contains("test this host's memory");
        world.runFor(World.SECONDS);
        assertThat(diverged).containsOnly(leader.name());
        assertThat(balances()).isEqualTo(before);
    }

    @Test
    void norDoMetrics() {
        LongArray venue = (LongArray) partOf(leader, "state.venue.fields");
        assertThat(leader.measure().values()).containsKey(Metric.SKIPPED_ITEMS);
        flipABitOf(leader, venue.lineOf(VenueTable.SKIPPED_ITEMS), 0);

        assertThat(leader.measure().values()).doesNotContainKey(Metric.SKIPPED_ITEMS);
    }

    @Test
    void theyReadNoWordThatIsNotChecked() {
        var readings = leader.measure().values();
        List<String> alarms = leader.status().orElseThrow().alarms();

        BadMemory.invertAllButCounts(stateOf(leader).memory);

        assertThat(leader.measure().values()).isEqualTo(readings);
        assertThat(leader.status().orElseThrow().alarms()).isEqualTo(alarms);
    }

    private OmsReply transfer(String key, long units) {
        var change = new OmsChange.Transfer(key, List.of(new OmsChange.Movement(account, 0, units)));
        List<OmsReply> answers = new ArrayList<>();
        var call = new OmsCall.Admin(Operator.KEY.identity(), change, 0, List.of(1));
        exchange.operator().callOms(1, call, OmsReply.class, answers::add);
        exchange.await("the command is answered", () -> !answers.isEmpty());
        return answers.get(0);
    }

    private static Object partOf(SimReplica replica, String fields) {
        return assertThat(replica.machine()).extracting(fields).actual();
    }

    private static OmsState stateOf(SimReplica replica) {
        return (OmsState) partOf(replica, "state");
    }

    private static void flipABitOf(SimReplica replica) {
        flipABitOf(replica, stateOf(replica).holdings.lineOf(HOLDING), AVAILABLE_FIELD);
    }

    private static void flipABitOf(SimReplica replica, long record, int field) {
        replica.tamper(machine -> BadMemory.flipLowestBit(record, field));
        replica.host().expectStops(DivergedException.class::isInstance);
    }

    private List<OmsReply.Balances> ask() {
        List<OmsReply.Balances> answers = new ArrayList<>();
        exchange.operator().callOms(1, OmsCall.GetBalances.of(account), OmsReply.Balances.class, answers::add);
        return answers;
    }

    private List<OmsReply.Balance> balances() {
        List<OmsReply.Balances> answers = ask();
        exchange.await("the query is answered", () -> !answers.isEmpty());
        return answers.get(0).balances();
    }
}

package io.kestrel.simulator.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.oms.tables.Accounts;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.simulator.world.World;
import io.kestrel.state.BadMemory;
import io.kestrel.testkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FlippedBitTest {
    private static final int HOLDING = 1;
    private static final int AVAILABLE_FIELD = 1;

    private final Exchange exchange = new Exchange(new World(1), ExchangeSize.of(3));

    @Test
    void aQueryDoesNotCopyABitThatFlippedInTheLeadersMemory() {
        exchange.open();
        exchange.drainAndAudit();
        SimReplica leader = exchange.awaitLeader(exchange.group("oms-1"));
        var state = (OmsState) assertThat(leader.machine()).extracting("state").actual();
        int account = state.accounts.getInt(state.holdings.slot(HOLDING), Accounts.ID);
        List<OmsReply.Balance> before = balancesOf(account);
        long available = state.holdings.available(HOLDING);

        leader.tamper(machine -> BadMemory.flipLowestBit(state.holdings.lineOf(HOLDING), AVAILABLE_FIELD));

        List<OmsReply.Balance> after = balancesOf(account);
        KnownBug.expectFailure(
                "S15", "available=" + (available ^ 1), () -> assertThat(after).isEqualTo(before));
    }

    private List<OmsReply.Balance> balancesOf(int account) {
        List<OmsReply.Balances> answers = new ArrayList<>();
        exchange.operator().callOms(1, OmsCall.GetBalances.of(account), OmsReply.Balances.class, answers::add);
        exchange.await("the query is answered", () -> !answers.isEmpty());
        return answers.get(0).balances();
    }
}

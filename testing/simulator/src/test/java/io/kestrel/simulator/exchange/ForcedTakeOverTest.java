package io.kestrel.simulator.exchange;

import static io.kestrel.simulator.exchange.TradingFloor.FIRST_ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Scope;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.simulator.world.Host;
import io.kestrel.simulator.world.SimDisk;
import io.kestrel.simulator.world.World;
import org.junit.jupiter.api.Test;

/** A gateway has read more reports than the member that order management is then recovered from. */
class ForcedTakeOverTest {
    private static final TraderMessage TAKE_OVER = new TraderMessage.Logon(
            TraderMessage.VERSION, TraderMessage.Logon.token(9, 1), true, false, 0, 0, false, 5_000);

    private final TradingFloor floor = new TradingFloor();
    private final Group group = floor.exchange.group("oms-1");

    @Test
    void aLateLogonOnAConnectionFromTheOutageOustsNobody() {
        Replica survivor = group.others(floor.exchange.awaitLeader(group)).get(0);
        floor.world.runFor(World.SECONDS);
        survivor.host().crash();
        for (int other = 1; other <= 100; other++) {
            connect(FIRST_ACCOUNT + other).send(TAKE_OVER);
        }
        floor.world.runFor(200 * World.MILLIS);
        for (Replica lost : group.others(survivor)) {
            lost.host().crash();
            lost.host().disk().restore(SimDisk.Backup.EMPTY, "another disk");
        }
        floor.world.runFor(World.SECONDS);
        floor.exchange.wiretap().forget("reports-1");
        group.hosts().forEach(Host::start);
        floor.world.runFor(4 * World.SECONDS);

        TradingFloor.Raw late = connect(FIRST_ACCOUNT);
        var unused = floor.exchange.operator().control(survivor, NodeMessage.ForceAdmission::new);
        floor.exchange.awaitLeader(group);
        TradingFloor.Seat successor = floor.logOn(FIRST_ACCOUNT, TradingFloor.OTHER);
        late.send(TAKE_OVER);
        floor.await("the late logon is answered", () -> !late.messages.isEmpty());
        floor.world.runFor(World.SECONDS);

        assertThat(successor.end).isNull();
        assertThat(successor.disconnects).isEmpty();
        assertThat(late.messages)
                .singleElement()
                .isInstanceOfSatisfying(
                        TraderMessage.Closed.class,
                        closed -> assertThat(closed.cause().isRetryable()).isTrue());
    }

    private TradingFloor.Raw connect(int account) {
        return floor.connect(Keys.of(Scope.TRADE, "" + account));
    }
}

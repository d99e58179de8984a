package io.kestrel.simulator.exchange;

import static io.kestrel.protocol.TimeInForce.GTC;
import static io.kestrel.simulator.exchange.TradingFloor.OTHER;
import static io.kestrel.simulator.exchange.TradingFloor.WATCHED;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TraderOptions;
import io.kestrel.simulator.exchange.TradingFloor.Seat;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CutOffGatewayTest {
    @Test
    void itsTradersAreSentElsewhereThreeSecondsAfterTheLeadersLastWord() {
        TradingFloor floor = new TradingFloor();
        Seat alice = floor.logOn(TradingFloor.FIRST_ACCOUNT, TraderOptions.DEFAULT, WATCHED, OTHER);
        List<SimHost> group = floor.exchange.group("oms-1").replicas().stream()
                .map(SimReplica::host)
                .toList();
        SimHost gateway = floor.world.network().linksOf(floor.desk).get(0).remote();
        floor.world.network().cut(List.of(gateway), group);
        floor.world.network().cut(group, List.of(gateway));
        alice.order(10, true, GTC);

        floor.world.runFor(2_800 * World.MILLIS);
        assertThat(alice.disconnects).isEmpty();
        floor.world.runFor(400 * World.MILLIS);
        assertThat(alice.disconnects).singleElement().asString().contains("sees no leader");
        assertThat(alice.answers).hasSize(10);
    }

    /** The gateway closes her session after 3 s, and she cannot log on anywhere until the group is back. */
    @ParameterizedTest
    @CsvSource({"4, true", "12, true", "4, false"})
    void anOutageOfOrderManagementCancelsOnlyForATraderWhoDoesNotReturn(int seconds, boolean returns) {
        TradingFloor floor = new TradingFloor();
        Seat alice = floor.logOn(TradingFloor.FIRST_ACCOUNT, TraderOptions.DEFAULT.withCancelOnDisconnect(), WATCHED);
        alice.order(1, true, GTC);
        floor.await("the order rests", () -> alice.answers.size() == 1);
        List<SimHost> group = floor.exchange.group("oms-1").hosts();
        group.forEach(SimHost::pause);
        floor.world.runFor(seconds * World.SECONDS);
        assertThat(alice.disconnects).isNotEmpty();
        if (!returns) {
            floor.desk.cutPower();
        }
        group.forEach(SimHost::resume);
        floor.world.runFor((returns ? 20 : 6) * World.SECONDS);

        assertThat(floor.orders(TradingFloor.FIRST_ACCOUNT)).hasSize(returns ? 1 : 0);
    }
}

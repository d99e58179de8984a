package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.simulator.world.SimHost;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A wait in which no thread of the waiting node stalls is logged too. */
class StallLogTest {
    @Test
    void theLeaderAndTheGatewaySayOnceHowLongStuckDisksHeldThemUp() {
        Scenario scenario = new Scenario(3);
        List<SimHost> hosts = scenario.group("oms-1").hosts();
        List<String> stalls = new ArrayList<>();
        scenario.trade(100);
        scenario.world.trace().onEvent((host, event) -> {
            if (event.contains("stalled")) {
                stalls.add(event);
            }
        });
        scenario.trade(1_000);
        assertThat(stalls).isEmpty();

        hosts.forEach(host -> host.disk().setStuck(true));
        scenario.exchange.traders().send(100);
        scenario.waitSeconds(1);
        hosts.forEach(host -> host.disk().setStuck(false));
        scenario.trade(1_000);

        assertThat(stalls)
                .filteredOn(line -> line.contains("the log stalled"))
                .singleElement()
                .asString()
                .containsPattern("entry \\d+ took (9|10)\\d\\d ms to reach a majority's disks, and \\d{1,2} ms more");
        assertThat(stalls)
                .anyMatch(line -> line.matches(".*the group of oms-1-a took (9|10)\\d\\d ms to confirm a batch"));
    }
}

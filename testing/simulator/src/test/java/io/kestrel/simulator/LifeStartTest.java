package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.oms.OmsMachine;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Order management is admitted by force after a day without power, so its date is a guess. */
class LifeStartTest {
    private static final long DAY_MS = 86_400_000;

    /** As entries of their own, these would not reach a follower together. */
    private static final List<Identity> LEAKED = IntStream.range(0, 200)
            .mapToObj(number -> new Identity(Scope.READ, "leaked-" + number, 1))
            .toList();

    private final Scenario scenario = new Scenario(3);

    static LongStream momentsUs() {
        return LongStream.range(0, 12).map(step -> 500 * step);
    }

    @ParameterizedTest
    @MethodSource("momentsUs")
    void nothingComesBeforeOrBetweenItsStepsWheneverTheFirstLeaderDies(long afterUs) {
        SimReplica survivor = scenario.awaitLeader("oms-1");
        long oldEndId = recordOf(survivor).lastId();
        List<SimHost> hosts = scenario.group("oms-1").hosts();
        hosts.forEach(SimHost::cutPower);
        hosts.forEach(host -> host.jumpWallClock(DAY_MS));
        List<SimReplica> forced = List.of(survivor, scenario.peersOf(survivor).get(0));
        forced.forEach(member -> member.host().start());
        scenario.waitSeconds(1);
        boolean[] elected = {false};
        scenario.world.trace().onEvent((host, event) -> elected[0] |= event.startsWith("elected"));

        for (SimReplica member : forced) {
            scenario.await(
                    scenario.exchange.operator().control(member, call -> new NodeMessage.KeepRevoked(call, LEAKED)));
            scenario.await(scenario.exchange.operator().control(member, NodeMessage.ForceAdmission::new));
        }
        assertThat(scenario.world.runUntil(() -> elected[0], 10 * World.SECONDS))
                .isTrue();
        scenario.world.runFor(afterUs * 1_000);
        hosts.forEach(SimHost::crash);
        hosts.forEach(SimHost::start);

        SimReplica leader = scenario.awaitLeader("oms-1");
        scenario.waitSeconds(1);
        OmsMachine machine = (OmsMachine) leader.machine();
        assertThat(recordOf(leader).life()).isGreaterThan(Epoch.FIRST_LIFE);
        assertThat(recordOf(leader).start().id()).isEqualTo(oldEndId);
        assertThat(machine.isDateAGuess()).isTrue();
        assertThat(LEAKED).allMatch(machine::isRevoked);
    }

    private static OmsReply.RequestRecord recordOf(SimReplica replica) {
        return (OmsReply.RequestRecord)
                OmsReply.CODEC.decode(replica.machine().onQuery(OmsCall.CODEC.encode(new OmsCall.GetRequestRecord())));
    }
}

package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.simulator.exchange.Replica;
import io.kestrel.simulator.exchange.Shape;
import io.kestrel.simulator.kafka.SimKafka;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Random seeds run on the Kafka-like bus too. These reach what matters most for certain. */
class KafkaTest {
    private static final String RESULTS = "results-1";

    private final Scenario scenario = new Scenario(Shape.of(3).onKafka());
    private final SimKafka kafka = scenario.exchange.kafka().orElseThrow();

    @Test
    void aTailThatIsLostAfterItWasConsumedIsRefilledHoweverLongKafkaStaysAway() {
        Replica leader = scenario.awaitLeader("matching-1");
        long lost = 0;
        for (int cut = 0; cut < 10; cut++) {
            scenario.trade(200);
            long consumedId = scenario.output(leader, RESULTS).consumedId();
            kafka.cutPower();
            lost += Math.max(0, consumedId - kafka.tail(RESULTS).id());
            scenario.waitSeconds(3);
            kafka.start();
            scenario.exchange.awaitOutput();
        }

        assertThat(lost).isPositive();
        scenario.healAndAudit();
    }

    @Test
    void aFrozenLeadersBacklogArrivesAfterItsSuccessorsFenceAndIsRefused() {
        List<String> events = new ArrayList<>();
        scenario.world.trace().onEvent((host, event) -> events.add(event));
        Replica old = scenario.awaitLeader("matching-1");
        kafka.stall(900 * World.MILLIS);
        scenario.trade(300);
        old.host().pause();
        Replica successor = scenario.awaitSuccessorOf(old);
        scenario.waitSeconds(1);

        scenario.healAndAudit();
        assertThat(events).anyMatch(event -> event.contains("refuses a batch of " + RESULTS));
        assertThat(kafka.tail(RESULTS))
                .isEqualTo(scenario.output(successor, RESULTS).last());
    }
}

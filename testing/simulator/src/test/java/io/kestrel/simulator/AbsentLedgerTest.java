package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.NodeConfig;
import io.kestrel.config.Tuning;
import io.kestrel.platform.Address;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.simulator.exchange.Exchange;
import io.kestrel.simulator.exchange.ExchangeSize;
import io.kestrel.simulator.world.World;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** No ledger records the requests, so their stream is never trimmed. */
class AbsentLedgerTest {
    private static final long BUDGET_BYTES = 1 << 20;
    private static final Tuning TUNING =
            new Tuning(100, 256 << 10, 1 << 20, 16 << 10, 64 << 10, 100, BUDGET_BYTES, 256 << 10);
    private static final NodeConfig LEDGER =
            new NodeConfig("ledger-1", NodeConfig.LEDGER, new Address("ledger-1", 1), Path.of("ledger-1"));

    private final World world = new World(1);
    private final Exchange exchange = new Exchange(
            world,
            new ExchangeSize(1, 1, 1, 1, TUNING),
            plain -> plain.with(
                    Stream.concat(plain.nodes().stream(), Stream.of(LEDGER)).toList(), plain.sites()));

    @Test
    void refusalsDoNotTakeItPastItsBudget() {
        exchange.open();

        do {
            exchange.traders().send(500);
        } while (world.runUntil(() -> exchange.traders().unanswered() == 0, 3 * World.SECONDS)
                && heldBytes() <= BUDGET_BYTES);

        assertThat(exchange.traders().pressureRefusals()).isPositive();
        assertThat(heldBytes()).isBetween(BUDGET_BYTES * 9 / 10, BUDGET_BYTES);
    }

    private long heldBytes() {
        return exchange.awaitLeader(exchange.group("oms-1")).status().orElseThrow().outputs().stream()
                .filter(output -> output.name().equals("requests-1"))
                .mapToLong(NodeStatus.Output::heldBytes)
                .sum();
    }
}

package io.kestrel.simulator;

import static io.kestrel.simulator.SetUpNodes.CONFIG;
import static io.kestrel.simulator.SetUpNodes.keyOf;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.RevokedKeys;
import io.kestrel.platform.Platform;
import io.kestrel.simulator.world.Host;
import io.kestrel.simulator.world.World;
import io.kestrel.testkit.KnownBug;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** What other processes learn from the first order-management group when they start. */
class FirstGroupTest {
    @Test
    void aLedgerThatStartsWhileTheFirstGroupIsDownKnowsTheRevocationsOnceThatIsBack() throws IOException {
        SetUpNodes nodes = new SetUpNodes(1);
        nodes.hosts("oms-1").forEach(Host::crash);
        Platform ledger = requireNonNull(nodes.client);
        RevokedKeys revoked = new RevokedKeys(ledger, CONFIG.members("oms-1"), keyOf("ledger-1"));
        RevokedKeys second = new RevokedKeys(ledger, CONFIG.members("oms-2"), keyOf("ledger-1"), revoked);
        ledger.add(revoked::poll);
        ledger.add(second::poll);
        nodes.world.runFor(5 * World.SECONDS);

        assertThat(second.isKnown()).isTrue();
        KnownBug.expectFailure("L15", () -> assertThat(revoked.isCurrent()).isTrue());

        nodes.hosts("oms-1").forEach(Host::start);
        assertThat(nodes.world.runUntil(revoked::isCurrent, 20 * World.SECONDS)).isTrue();
    }
}

package io.kestrel.simulator;

import static io.kestrel.simulator.SetUpNodes.CONFIG;
import static io.kestrel.simulator.SetUpNodes.keyOf;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Caller;
import io.kestrel.client.RevokedKeys;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import io.kestrel.testkit.KnownBug;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** What other processes learn from the first order-management group when they start. */
class FirstGroupTest {
    private static final Key ADMIN = new Key(new Identity(Scope.ADMIN, "operator", 0), "");
    private static final OmsChange END_OF_SETUP = new OmsChange.SetSupplyCap(Long.MAX_VALUE / 2);

    @Test
    void aLedgerThatStartsWhileTheFirstGroupIsDownKnowsTheRevocationsOnceThatIsBack() throws IOException {
        SetUpNodes nodes = new SetUpNodes(1);
        change(nodes, "oms-2", END_OF_SETUP);
        nodes.hosts("oms-1").forEach(SimHost::crash);
        Platform ledger = requireNonNull(nodes.client);
        RevokedKeys revoked = new RevokedKeys(ledger, CONFIG.members("oms-1"), keyOf("ledger-1"));
        RevokedKeys second = new RevokedKeys(ledger, CONFIG.members("oms-2"), keyOf("ledger-1"), revoked);
        ledger.add(revoked::poll);
        ledger.add(second::poll);
        nodes.world.runFor(5 * World.SECONDS);

        assertThat(second.isKnown()).isTrue();
        KnownBug.expectFailure(
                "L15",
                "knows the revocations",
                () -> assertThat(revoked.isCurrent())
                        .as("it knows the revocations")
                        .isTrue());

        nodes.hosts("oms-1").forEach(SimHost::start);
        assertThat(nodes.world.runUntil(revoked::isCurrent, 20 * World.SECONDS)).isTrue();
    }

    @Test
    void aGroupThatIsNotSetUpCannotVouchForAKeyThatWasRevokedBeforeItCame() throws IOException {
        SetUpNodes nodes = new SetUpNodes(1);
        nodes.hosts("oms-2").forEach(SimHost::crash);
        Platform ledger = requireNonNull(nodes.client);
        RevokedKeys revoked = new RevokedKeys(ledger, CONFIG.members("oms-1"), keyOf("ledger-1"));
        // It hears the first group once, and never again.
        ledger.add(nowNs -> !revoked.isKnown() && revoked.poll(nowNs));
        assertThat(nodes.world.runUntil(revoked::isCurrent, 20 * World.SECONDS)).isTrue();
        Identity leaked = new Identity(Scope.READ, "leaked", 1);
        change(nodes, "oms-1", new OmsChange.Revoke(leaked));

        nodes.hosts("oms-2").forEach(SimHost::start);
        RevokedKeys second = new RevokedKeys(ledger, CONFIG.members("oms-2"), keyOf("ledger-1"), revoked);
        ledger.add(second::poll);
        nodes.world.runFor(5 * World.SECONDS);

        assertThat(second.isKnown()).isTrue();
        assertThat(revoked.contains(leaked)).isFalse();
        assertThat(revoked.isCurrent()).as("it would serve the key").isFalse();

        change(nodes, "oms-2", new OmsChange.Revoke(leaked));
        change(nodes, "oms-2", END_OF_SETUP);
        assertThat(nodes.world.runUntil(revoked::isCurrent, 20 * World.SECONDS)).isTrue();
        assertThat(revoked.contains(leaked)).isTrue();
    }

    private static void change(SetUpNodes nodes, String group, OmsChange change) {
        var seen = (OmsReply.Venue) call(nodes, group, new OmsCall.GetVenue());
        assertThat(call(nodes, group, new OmsCall.Admin(ADMIN.identity(), change, seen)))
                .isInstanceOf(OmsReply.Done.class);
    }

    private static OmsReply call(SetUpNodes nodes, String group, OmsCall call) {
        Platform platform = requireNonNull(nodes.client);
        Caller caller = new Caller(platform, CONFIG.members(group), ADMIN);
        platform.add(nowNs -> {
            caller.poll(nowNs);
            return false;
        });
        CompletableFuture<OmsReply> reply = new CompletableFuture<>();
        caller.call(call instanceof OmsCall.Query, OmsCall.CODEC.encode(call), new Caller.Answer() {
            @Override
            public void onReply(DirectBuffer body) {
                reply.complete(OmsReply.CODEC.decode(body));
            }

            @Override
            public void onRejected(String cause) {
                throw new AssertionError(cause);
            }
        });
        assertThat(nodes.world.runUntil(reply::isDone, 20 * World.SECONDS)).isTrue();
        return reply.join();
    }
}

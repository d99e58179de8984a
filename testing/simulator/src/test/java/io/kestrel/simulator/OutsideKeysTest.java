package io.kestrel.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Chain;
import io.kestrel.client.KestrelException;
import io.kestrel.client.NodeConnection;
import io.kestrel.client.Subscription;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Proof;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.routing.Dialer;
import io.kestrel.simulator.exchange.SimReplica;
import io.kestrel.simulator.world.SimDisk;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a replica does for a key that it should refuse. */
class OutsideKeysTest {
    private static final Identity LEAVER = new Identity(Scope.ADMIN, "leaver", 1);
    private static final Identity STAYER = new Identity(Scope.ADMIN, "stayer", 1);
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final String SERVED = "served";

    private final Scenario scenario = new Scenario(3);
    private final SimReplica leader = scenario.awaitLeader("matching-1");
    private final SimReplica follower = scenario.peersOf(leader).get(0);
    private final List<NodeConnection> connections = new ArrayList<>();
    private final List<Dialer> dialers = new ArrayList<>();
    private @Nullable Platform platform;

    OutsideKeysTest() {
        scenario.world
                .addHost("outsider", (started, disk, scratchpad) -> {
                    platform = started;
                    started.add(nowNs -> {
                        connections.forEach(connection -> connection.poll(nowNs));
                        dialers.forEach(dialer -> dialer.poll(nowNs));
                        return false;
                    });
                })
                .start();
        scenario.snapshot(follower);
    }

    @Test
    void aRestartedReplicaRefusesWhatItsOwnLogRevokesWithNoLeader() {
        revoke();
        scenario.world.runFor(5 * World.MILLIS);
        scenario.group("matching-1").hosts().forEach(SimHost::crash);
        follower.host().start();

        assertThat(ask(follower, LEAVER, node -> node.status(PATIENCE))).contains("revoked");
        assertThat(ask(follower, STAYER, node -> node.status(PATIENCE))).contains("cannot tell");
        assertThat(ask(follower, STAYER, OutsideKeysTest::rehearse)).contains("cannot tell");
        assertThat(ask(follower, Identity.RECOVERY, OutsideKeysTest::rehearse)).isEqualTo(SERVED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaThatMissedARevocationDoesNothingForTheKeyWhileItCatchesUp(boolean emptyDisk) {
        follower.host().crash();
        if (emptyDisk) {
            scenario.replaceDisk(follower, SimDisk.Backup.EMPTY);
        }
        revoke();
        scenario.isolateFromPeers(follower);
        follower.host().start();
        scenario.world.after(World.SECONDS, scenario.world.network()::mendAll);

        assertThat(ask(follower, LEAVER, node -> node.control(NodeMessage.TakeSnapshot::new, PATIENCE)))
                .contains("revoked");
        assertThat(ask(follower, STAYER, OutsideKeysTest::readSnapshot)).doesNotContain("revoked", "no answer");
    }

    @Test
    void aReplicaThatIsCutOffHandsOutNoSnapshot() {
        scenario.isolateFromPeers(follower);
        revoke();
        scenario.waitSeconds(3);

        assertThat(ask(follower, LEAVER, OutsideKeysTest::readSnapshot)).isNotEqualTo(SERVED);
        scenario.healAndAudit();
        assertThat(ask(follower, STAYER, OutsideKeysTest::readSnapshot)).isEqualTo(SERVED);
    }

    @Test
    void aReplicaThatIsCutOffRefusesAKeyThatWasRevokedSince() {
        scenario.isolateFromPeers(follower);
        revoke();
        scenario.waitSeconds(3);
        assertThat(ask(follower, LEAVER, OutsideKeysTest::rehearse)).contains("cannot tell");

        assertThat(ask(follower, LEAVER, node -> node.control(NodeMessage.ForceAdmission::new, PATIENCE)))
                .contains("cannot tell");
        assertThat(ask(follower, LEAVER, OutsideKeysTest::read)).contains("cannot tell");
    }

    @ParameterizedTest
    @EnumSource(names = {"GATEWAY", "LEDGER"})
    void aReplicaThatIsCutOffSendsNoMessageToAProcessThatMayBeRevoked(Scope scope) {
        Identity process = new Identity(scope, "broken-into", 1);
        SimReplica replica = scenario.peersOf(scenario.awaitLeader("oms-1")).get(0);
        String stream = scope == Scope.GATEWAY ? "reports-1" : "requests-1";
        scenario.waitSeconds(1);
        assertThat(ask(replica, process, node -> read(node, stream))).isEqualTo(SERVED);
        assertThat(ask(replica, process, node -> node.status(PATIENCE))).isEqualTo(SERVED);

        scenario.isolateFromPeers(replica);
        scenario.waitSeconds(3);

        assertThat(ask(replica, process, node -> read(node, stream))).isNotEqualTo(SERVED);
        assertThat(ask(replica, process, node -> node.status(PATIENCE))).contains("cannot tell");
    }

    @Test
    void aReplicaThatIsCutOffTellsAKeyThatWasRevokedSinceNotEvenItsStatus() {
        scenario.isolateFromPeers(follower);
        revoke();
        scenario.waitSeconds(3);

        String answer = ask(follower, LEAVER, node -> node.status(PATIENCE));

        assertThat(answer).contains("cannot tell");
        assertThat(ask(follower, Identity.RECOVERY, node -> node.status(PATIENCE)))
                .isEqualTo(SERVED);
    }

    @Test
    void norItsMemoryOrItsRules() {
        scenario.isolateFromPeers(follower);
        revoke();
        scenario.waitSeconds(3);

        assertThat(ask(follower, LEAVER, node -> node.control(NodeMessage.GetMemory::new, PATIENCE)))
                .contains("cannot tell");
        assertThat(ask(follower, LEAVER, node -> node.control(NodeMessage.GetRules::new, PATIENCE)))
                .contains("cannot tell");
    }

    @ParameterizedTest
    @EnumSource(names = {"ADMIN", "GATEWAY"})
    void norItsTermOrTheOtherMembers(Scope scope) {
        Identity key = new Identity(scope, "broken-into", 1);
        var watch = new NodeMessage.Watch(false);
        scenario.isolateFromPeers(leader);
        scenario.waitSeconds(3);

        assertThat(answersOf(leader, key, watch))
                .containsExactly(new NodeMessage.Leadership(0, false, List.of(leader.member())));
        assertThat(((NodeMessage.Leadership)
                                answersOf(leader, Identity.RECOVERY, watch).get(0))
                        .members())
                .hasSize(3);
    }

    @Test
    void aCallerThatWasToldNothingHearsOfTheNextLeaderUnasked() {
        List<SimReplica> members = scenario.group("matching-1").replicas();
        members.forEach(scenario::isolateFromPeers);
        scenario.waitSeconds(3);
        List<List<NodeMessage>> heard = members.stream()
                .map(member -> answersOf(member, STAYER, new NodeMessage.Watch(false)))
                .toList();

        scenario.world.network().mendAll();
        SimReplica next = scenario.awaitLeader("matching-1");
        scenario.world.runFor(50 * World.MILLIS);

        assertThat(heard.get(members.indexOf(next)))
                .last()
                .isInstanceOfSatisfying(NodeMessage.Leadership.class, claim -> {
                    assertThat(claim.leading()).isTrue();
                    assertThat(claim.members()).hasSize(3);
                });
    }

    @Test
    void aProcessThatMayBeRevokedLearnsNoStreamsEndAndHasNoCallerVouchedFor() {
        Identity ledger = new Identity(Scope.LEDGER, "broken-into", 1);
        var getEnd = new NodeMessage.GetEnd("results-1");
        scenario.trade(10);
        assertThat(answersOf(follower, ledger, getEnd)).singleElement().isNotEqualTo(new NodeMessage.End(0));

        scenario.isolateFromPeers(follower);
        scenario.waitSeconds(3);

        assertThat(answersOf(follower, ledger, getEnd)).containsExactly(new NodeMessage.End(0));
        var nothing = new UnsafeBuffer(new byte[0]);
        for (NodeMessage question : List.of(
                new NodeMessage.GetExtent(1, "results-1"), new NodeMessage.GetRules(1), new NodeMessage.GetMemory(1))) {
            assertThat(answersOf(follower, ledger, question))
                    .singleElement()
                    .asString()
                    .contains("cannot tell");
        }
        List<NodeMessage> verdicts =
                answersOf(follower, ledger, new NodeMessage.Vouch(1, List.of(new Proof(nothing, nothing, nothing))));
        assertThat(verdicts.toString()).contains("cannot tell");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplicaThatWakesToOldHeartbeatsIsNotMisledByThem(boolean led) {
        SimReplica sleeper = led ? leader : follower;
        sleeper.host().pause();
        scenario.waitSeconds(1);
        scenario.isolateFromPeers(sleeper);
        SimReplica next = led ? scenario.awaitSuccessorOf(leader) : leader;
        scenario.await(scenario.exchange.operator().control(next, call -> new NodeMessage.Revoke(call, LEAVER)));
        scenario.world.runFor(Identity.REVOCATION_DELAY_NS);
        sleeper.host().resume();

        assertThat(ask(sleeper, LEAVER, OutsideKeysTest::read)).contains("cannot tell");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void whatARevokedKeyLeavesWithACutOffReplicaIsNotCarriedOut(int seconds) {
        scenario.isolateFromPeers(follower);
        revoke();
        scenario.waitSeconds(seconds);
        ask(
                follower,
                LEAVER,
                node -> node.control(call -> new NodeMessage.KeepRevoked(call, List.of(STAYER)), PATIENCE));
        scenario.world.network().mendAll();
        scenario.waitSeconds(3);
        scenario.handOver(follower);
        scenario.waitSeconds(1);

        assertThat(ask(follower, STAYER, node -> node.status(PATIENCE))).isEqualTo(SERVED);
    }

    /** Had it been decoded, the answer would be that it needs an admin key. */
    @Test
    void aPublishKeysLongRequestIsRefusedUnread() {
        List<Member> many = Collections.nCopies(10_000, leader.member());

        assertThat(ask(
                        leader,
                        new Identity(Scope.PUBLISH, "guest", 1),
                        node -> node.control(call -> new NodeMessage.ChangeMembers(call, many), PATIENCE)))
                .isNotEqualTo(SERVED)
                .doesNotContain("admin key", "no answer");
    }

    @Test
    void consumersWhoseLinksFallSilentGoOnOverNewOnes() {
        SimReplica bus = scenario.awaitLeader("bus-1");
        var key = new Key(new Identity(Scope.READ, "risk", 1), "");
        List<String> failures = new ArrayList<>();
        SimHost.Program fortyReaders = (started, disk, scratchpad) -> {
            for (int reader = 0; reader < 40; reader++) {
                var subscription =
                        new Subscription(started, scenario.group("bus-1").members(), key, "trades-1");
                subscription.read(Chain.after(scenario.output(bus, "trades-1").last()), new Subscription.Sink() {
                    @Override
                    public void onBlock(Block block) {}

                    @Override
                    public void onFailure(KestrelException cause) {
                        failures.add(String.valueOf(cause.getMessage()));
                    }
                });
                started.add(nowNs -> {
                    subscription.poll(nowNs);
                    return false;
                });
            }
        };
        SimHost lost = scenario.world.addHost("lost", fortyReaders);
        lost.start();
        scenario.waitSeconds(1);
        lost.pause();
        scenario.waitSeconds(3);

        scenario.world.addHost("successor", fortyReaders).start();
        scenario.waitSeconds(1);
        assertThat(failures).isEmpty();

        scenario.world.addHost("surplus", fortyReaders).start();
        scenario.waitSeconds(1);
        assertThat(failures).hasSize(16).allMatch(cause -> cause.contains(Subscription.TOO_MANY));
    }

    private static CompletableFuture<?> readSnapshot(NodeConnection node) {
        return node.control(call -> new NodeMessage.ReadSnapshot(call, 0), PATIENCE);
    }

    private static CompletableFuture<?> read(NodeConnection node) {
        return read(node, "results-1");
    }

    private static CompletableFuture<?> read(NodeConnection node, String stream) {
        return node.read(stream, 0, 1, PATIENCE, block -> {});
    }

    private static CompletableFuture<?> rehearse(NodeConnection node) {
        return node.control(call -> new NodeMessage.Rehearse(call, List.of()), PATIENCE);
    }

    private void revoke() {
        scenario.await(scenario.exchange.operator().control(leader, call -> new NodeMessage.Revoke(call, LEAVER)));
    }

    /** Sends one message on a link of its own. Whatever comes after the first answer is added to the list. */
    private List<NodeMessage> answersOf(SimReplica replica, Identity key, NodeMessage question) {
        List<NodeMessage> answers = new ArrayList<>();
        dialers.add(new Dialer(
                requireNonNull(platform), replica.member().address(), new Key(key, ""), new Link.Listener() {
                    @Override
                    public void onOpen(Link link) {
                        link.send(NodeMessage.CODEC.encode(question));
                    }

                    @Override
                    public void onFrame(Link link, DirectBuffer frame) {
                        answers.add(NodeMessage.CODEC.decode(Writer.copyOf(frame)));
                    }

                    @Override
                    public void onClose(Link link, String cause) {}
                }));
        scenario.exchange.await("an answer", () -> !answers.isEmpty());
        return answers;
    }

    private String ask(SimReplica replica, Identity key, Function<NodeConnection, CompletableFuture<?>> request) {
        var connection = new NodeConnection(requireNonNull(platform), replica.member(), new Key(key, ""));
        connections.add(connection);
        return scenario.await(request.apply(connection)
                .handle((answer, failure) -> failure == null ? SERVED : String.valueOf(failure.getMessage())));
    }
}

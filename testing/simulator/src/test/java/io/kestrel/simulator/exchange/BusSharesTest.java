package io.kestrel.simulator.exchange;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.bus.BusMachine;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NodeMessage.Refusal;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Position;
import io.kestrel.simulator.world.World;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.apply.Applied;
import io.kestrel.stream.apply.MachineAdapter;
import io.kestrel.stream.buffer.Buffers;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The capacities and shares of the bus's tables, on one replica that is given a log. */
class BusSharesTest {
    private static final Epoch EPOCH = new Epoch("simulated", 1, 1);
    private static final Block BLOCK = Block.of(Position.START, 1, new UnsafeBuffer(new byte[] {1, 7}));

    private final World world = new World(1);
    private final List<Applied> applied = new ArrayList<>();
    private MachineAdapter adapter = newHost();

    @Test
    void aBusThatWasFilledUnderTheFirstRulesCanBeUsedAgain() {
        fence("kept", "");
        apply(new LogCommand.Append("kept", EPOCH, BLOCK));
        fence("results-1", "");
        for (int i = 0; i < 45_000; i++) {
            fence("fenced-" + i, "");
        }
        for (int i = 0; i < 1_024; i++) {
            register("awaited-" + i, "greedy");
        }
        assertThat(register("results-2", "oms-1")).contains("at most 1024 streams");

        apply(new LogCommand.StartRules(2));

        assertThat(adapter.inputs()).extracting(NodeStatus.Input::name).containsExactly("kept", "results-1");
        assertThat(register("results-2", "oms-1")).isEmpty();
        assertThat(register("news", "risk")).isEmpty();
        assertThat(fence("news", "desk")).isNull();
        assertThat(fence("kept", "desk")).isNull();
        assertThat(fence("kept", "other-desk")).isNull();
    }

    @Test
    void aKeyMakesOnlyItsShareOfStreamsAlsoAfterASnapshot() throws IOException {
        apply(new LogCommand.StartRules(2));
        for (int i = 0; i < 100; i++) {
            assertThat(fence("fenced-" + i, "greedy") == null).isEqualTo(i < 16);
            assertThat(register("awaited-" + i, "greedy").isEmpty()).isEqualTo(i < 16);
            apply(new LogCommand.Append("unfenced-" + i, EPOCH, BLOCK));
            apply(new LogCommand.Call(BusCall.CODEC.encode(new BusCall.Retire("retired-" + i, "greedy"))));
        }
        long digest = adapter.digest();
        restore();

        assertThat(adapter.digest()).isEqualTo(digest);
        assertThat(adapter.inputs()).hasSize(16);
        assertThat(fence("another", "greedy")).isEqualTo(Refusal.NOT_WANTED);
        assertThat(register("another", "greedy")).contains("at most 16");
        assertThat(fence("fenced-0", "desk")).isEqualTo(Refusal.NOT_WANTED);
        assertThat(fence("awaited-0", "desk")).isNull();
        assertThat(register("another", "greedy")).isEmpty();
    }

    @Test
    void aLedgerFindsRoomOnAStreamThatOthersHaveFilled() {
        apply(new LogCommand.StartRules(2));
        for (int i = 0; i < 256; i++) {
            assertThat(register("trades-1", "reader-" + i)).isEmpty();
        }

        assertThat(register("trades-1", "one-more")).contains("at most 256 consumers");
        assertThat(register("trades-1", "ledger-2")).isEmpty();
    }

    @Test
    void noReadKeyMovesTheCursorOfALedgerOrOfOrderManagement() {
        for (String name : List.of("ledger", "ledger-2", "ledger-node-east", "oms-1")) {
            for (BusCall call :
                    List.of(new BusCall.Commit("trades-1", name, 1), new BusCall.Retire("trades-1", name, 1))) {
                assertThat(vet(Scope.READ, name, call)).contains("the cluster's own");
                assertThat(vet(Scope.NODE, "ledger-1", call)).isEmpty();
            }
        }
        assertThat(vet(Scope.READ, "ledger-export", new BusCall.Commit("trades-1", "ledger-export", 1)))
                .isEmpty();
    }

    @Test
    void aReadKeyFindsTheCursorThatAnOperatorGaveItAndMakesNone() {
        apply(new LogCommand.StartRules(2));
        LogCommand asked = new LogCommand.Call(adapter.machine()
                .entryFor(
                        new Identity(Scope.READ, "risk", 1),
                        BusCall.CODEC.encode(new BusCall.Register("trades-1", "risk"))));

        assertThat(cursorsAfter(asked).error()).contains("not registered");
        register("trades-1", "risk");
        assertThat(cursorsAfter(asked).error()).isEmpty();
        assertThat(cursorsAfter(asked).consumers()).containsExactly(new BusCall.Cursor("risk", 0));
        apply(new LogCommand.Call(BusCall.CODEC.encode(new BusCall.Retire("trades-1", "risk"))));
        assertThat(cursorsAfter(asked).consumers()).isEmpty();
    }

    @Test
    void theListOfRevokedKeysHasACapacity() {
        apply(new LogCommand.StartRules(2));
        Identity by = new Identity(Scope.ADMIN, "operator", 1);
        for (int serial = 0; serial <= MachineAdapter.MAX_REVOKED; serial++) {
            Refusal refusal = apply(new LogCommand.Revoke(by, new Identity(Scope.READ, "risk", serial)))
                    .refusal();

            assertThat(refusal == null).isEqualTo(serial < MachineAdapter.MAX_REVOKED);
        }
        assertThat(adapter.revoked()).hasSize(MachineAdapter.MAX_REVOKED);
    }

    @Test
    void aRegistrationOrRetirementWithoutAConditionIsKeptOutOfTheLog() {
        assertThat(vet(Scope.ADMIN, "operator", new BusCall.Register("trades-1", "risk")))
                .contains("must carry");
        assertThat(vet(Scope.ADMIN, "operator", new BusCall.Retire("trades-1", "risk")))
                .contains("must carry");
        assertThat(vet(Scope.READ, "risk", new BusCall.Retire("trades-1", "risk")))
                .contains("must carry");
        assertThat(vet(Scope.NODE, "oms-1-a", new BusCall.Register("results-1", "oms-1")))
                .isEmpty();
    }

    private String vet(Scope scope, String subject, BusCall call) {
        return adapter.machine().vet(new Identity(scope, subject, 1), false, BusCall.CODEC.encode(call));
    }

    @Test
    void aLateCopyNeitherRetiresNorRevivesAConsumer() throws IOException {
        apply(new LogCommand.StartRules(4));
        BusCall.Registration register = new BusCall.Register("trades-1", "risk");
        BusCall.Registration retire = new BusCall.Retire("trades-1", "risk");
        BusCall oldRegister = register.after(call(retire));
        BusCall oldRetire = retire.after(call(oldRegister));
        BusCall.Cursors retired = call(oldRetire);
        restore();

        assertThat(call(oldRegister).error()).contains("risk has been retired since");
        call(new BusCall.Retire("trades-1", "another"));
        assertThat(call(register.after(retired)).error()).isEmpty();
        assertThat(call(oldRetire).consumers()).containsExactly(new BusCall.Cursor("risk", 0));

        for (int i = 0; i < 1_024; i++) {
            call(new BusCall.Retire("trades-1", "other-" + i));
        }
        assertThat(call(oldRetire).error()).contains("too many consumers have changed");
    }

    private BusCall.Cursors call(BusCall call) {
        return cursorsAfter(new LogCommand.Call(BusCall.CODEC.encode(call)));
    }

    private @Nullable Refusal fence(String stream, String guest) {
        return apply(new LogCommand.Fence(stream, EPOCH, guest)).refusal();
    }

    private String register(String stream, String consumer) {
        return cursorsAfter(new LogCommand.Call(BusCall.CODEC.encode(new BusCall.Register(stream, consumer))))
                .error();
    }

    private BusCall.Cursors cursorsAfter(LogCommand call) {
        return BusCall.Cursors.CODEC.decode(requireNonNull(apply(call).reply()));
    }

    private Applied apply(LogCommand command) {
        adapter.apply(applied.size() + 1L, 1, LogCommand.CODEC.encode(command));
        adapter.deliver();
        adapter.release(Long.MAX_VALUE);
        return applied.get(applied.size() - 1);
    }

    private void restore() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        var image = adapter.image();
        for (boolean more = true; more; ) {
            ByteBuffer chunk = ByteBuffer.allocate(1 << 16);
            more = image.writeTo(chunk);
            bytes.write(chunk.array(), 0, chunk.position());
        }
        adapter = newHost();
        adapter.restore(new ByteArrayInputStream(bytes.toByteArray()));
    }

    private MachineAdapter newHost() {
        List<MachineAdapter> made = new ArrayList<>();
        world.addHost(
                        "bus-" + applied.size(),
                        (platform, disk, scratchpad) -> made.add(new MachineAdapter(
                                platform.computeWorker("apply"),
                                new Buffers(platform, disk, "bus", 1 << 10, 1 << 10),
                                BusMachine::new,
                                applied::add)))
                .start();
        world.runFor(World.MILLIS);
        return made.get(0);
    }
}

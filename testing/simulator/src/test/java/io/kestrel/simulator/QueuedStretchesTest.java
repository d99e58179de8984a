package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Address;
import io.kestrel.platform.ComputeWorker;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Member;
import io.kestrel.replication.Image;
import io.kestrel.replication.ReplicaSettings;
import io.kestrel.replication.StateMachine;
import io.kestrel.replication.WritePace;
import io.kestrel.replication.raft.Replica;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** A group of one, whose second thread is offered more than it can apply. The machine checks each call that it gets. */
class QueuedStretchesTest {
    private static final List<Member> ALONE = List.of(new Member("a", new Address("a", 1)));
    private static final ReplicaSettings SETTINGS =
            new ReplicaSettings("site", "group", "a", ALONE, 100 * World.MILLIS, 1 << 20, 1 << 30, Map.of());
    private static final Key KEY = new Key(new Identity(Scope.NODE, "a", 0), "");
    private static final int COMMANDS = 20_000;

    private static final byte USUAL = 0;
    private static final byte BARRIER = 1;
    private static final byte LONG = 2;

    private final World world = new World(1);
    private final List<Integer> delivered = new ArrayList<>();
    private int offered = COMMANDS;
    private int proposed;
    private int stretches;
    private int rests;
    private long restedNs;
    private long longestLoanNs;

    @Test
    void theWorkerGoesOnByItselfAndYetTheLoopHasTheMachineEveryFewMilliseconds() {
        applyAll(Integer.MAX_VALUE);

        assertThat(rests).isLessThan(stretches / 3);
        assertThat(longestLoanNs).isLessThan(10 * World.MILLIS);
    }

    @Test
    void barriersPausesAndUndosAmongThemLeaveEachCommandDeliveredOnceAndInOrder() {
        applyAll(100);
    }

    /** The queue fills with early stretches while the worker hangs, and the commit passes them. An undo would still go back over all. */
    @Test
    void whatFollowsAnEarlyStretchCanBeUndoneAlthoughItIsCommitted() {
        SimHost host = addHost(Integer.MAX_VALUE);
        host.setStepNs(1);
        offered = 0;
        host.start();
        world.runFor(3 * World.SECONDS);

        // A check in the log would empty the queue, and falls into few of these rounds.
        for (int round = 0; round < 10; round++) {
            host.disk().setHung("apply", true);
            offered += 200;
            world.runFor(30 * World.MILLIS);
            host.disk().setHung("apply", false);

            assertThat(world.runUntil(() -> delivered.size() == offered, World.SECONDS))
                    .isTrue();
        }

        assertThat(delivered).isSorted();
    }

    private SimHost addHost(int oddOneIn) {
        return world.addHost("a", (platform, disk, pad) -> {
            Replica.format(SETTINGS, disk, pad);
            Replica replica =
                    new Replica(platform, SETTINGS, KEY, disk, pad, new Checker(platform.computeWorker("apply")));
            platform.add(nowNs -> cycle(replica, nowNs, oddOneIn));
        });
    }

    private void applyAll(int oddOneIn) {
        SimHost host = addHost(oddOneIn);
        host.setStepNs(1);
        host.setComputingSlowdown(20_000);

        host.start();
        world.runUntil(() -> delivered.size() >= COMMANDS, 20 * World.SECONDS);

        assertThat(delivered).isEqualTo(IntStream.range(0, COMMANDS).boxed().toList());
    }

    private boolean cycle(Replica replica, long nowNs, int oddOneIn) {
        replica.receive(nowNs);
        for (; replica.isLeading() && proposed < Math.min(offered, delivered.size() + 200); proposed++) {
            int draw = world.random().nextInt(oddOneIn);
            UnsafeBuffer command = new UnsafeBuffer(new byte[2 << 10]);
            command.putInt(0, proposed);
            command.putByte(Integer.BYTES, draw <= LONG ? (byte) draw : USUAL);
            replica.propose(command);
        }
        replica.forward(nowNs);
        if (world.random().nextInt(oddOneIn) < 5) {
            replica.undoUncommitted();
        }
        if (replica.isMachineAtRest()) {
            longestLoanNs = Math.max(longestLoanNs, delivered.isEmpty() ? 0 : nowNs - restedNs);
            restedNs = nowNs;
            rests += delivered.isEmpty() ? 0 : 1;
        }
        boolean more = replica.apply(nowNs);
        return replica.send(nowNs) || more;
    }

    private record Staged(List<Integer> commands, boolean early) {}

    private final class Checker implements StateMachine {
        private final ComputeWorker worker;
        private final List<Integer> undelivered = new ArrayList<>();
        private final Deque<Staged> staged = new ArrayDeque<>();
        private boolean early;
        private boolean hasBarrier;
        private boolean paused;

        Checker(ComputeWorker worker) {
            this.worker = worker;
        }

        @Override
        public ComputeWorker worker() {
            return worker;
        }

        @Override
        public boolean appliesEarly() {
            return true;
        }

        @Override
        public boolean mayApplyEarly(DirectBuffer command) {
            return command.getByte(Integer.BYTES) != BARRIER;
        }

        @Override
        public void beginStretch(boolean isEarly) {
            assertThat(undelivered).isEmpty();
            assertThat(staged).allMatch(before -> isEarly || !before.early);
            early = isEarly;
            hasBarrier = false;
            stretches++;
        }

        @Override
        public void apply(long index, long timeMs, DirectBuffer command) {
            assertThat(paused).isFalse();
            undelivered.add(command.getInt(0));
            hasBarrier |= !mayApplyEarly(command);
            paused = command.getByte(Integer.BYTES) == LONG;
        }

        @Override
        public boolean isPaused() {
            return paused;
        }

        @Override
        public void resume() {
            assertThat(staged).isEmpty();
            assertThat(early).isFalse();
            paused = false;
        }

        @Override
        public void stage() {
            assertThat(hasBarrier).isFalse();
            staged.add(new Staged(List.copyOf(undelivered), early));
            undelivered.clear();
        }

        @Override
        public void deliverStaged() {
            delivered.addAll(staged.remove().commands);
        }

        @Override
        public void undoStaged() {
            assertThat(staged).allMatch(Staged::early);
            paused &= staged.isEmpty();
            staged.clear();
        }

        @Override
        public void deliver() {
            assertThat(staged).isEmpty();
            delivered.addAll(undelivered);
            undelivered.clear();
        }

        @Override
        public DirectBuffer answerAgain(DirectBuffer query, int extent) {
            return query;
        }

        @Override
        public long digest() {
            return 1;
        }

        @Override
        public Image image() {
            return Image.of(new UnsafeBuffer(new byte[8]));
        }

        @Override
        public void makeDurable(WritePace pace, Runnable done) {
            done.run();
        }

        @Override
        public void restore(InputStream image) {
            throw new AssertionError("nothing restarts");
        }

        @Override
        public void reset() {
            throw new AssertionError("nothing diverges");
        }
    }
}

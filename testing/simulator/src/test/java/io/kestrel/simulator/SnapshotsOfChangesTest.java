package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.platform.ComputeWorker;
import io.kestrel.platform.Disk;
import io.kestrel.protocol.Lineage;
import io.kestrel.replication.Image;
import io.kestrel.replication.ReplicaSettings;
import io.kestrel.replication.StateMachine;
import io.kestrel.replication.WritePace;
import io.kestrel.replication.digest.Agreement;
import io.kestrel.replication.folder.Transplant;
import io.kestrel.replication.log.Envelope;
import io.kestrel.replication.log.Membership;
import io.kestrel.replication.snapshot.Snapshot;
import io.kestrel.replication.snapshot.SnapshotFile;
import io.kestrel.replication.snapshot.Snapshots;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node's snapshots of a state that is written all the while. Whatever is loaded must be the state at its index. */
@SuppressWarnings("NullAway.Init")
class SnapshotsOfChangesTest {
    private static final ReplicaSettings SETTINGS =
            new ReplicaSettings("site", "group", "a", List.of(), 100 * World.MILLIS, 8 << 10, 64 << 10, Map.of());
    private static final Membership.Roll ROLL = new Membership.Roll(List.of(), false, Lineage.NONE);

    private final World world = new World(1);
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Long, Long> sumsByIndex = new HashMap<>();
    private final List<String> log = new ArrayList<>();
    private final SimHost host;

    private Scribbler machine;
    private Snapshots snapshots;
    private int rules = 7;
    private int firstWords = 40_003;
    private BooleanSupplier hasSpareTime = random::nextBoolean;
    private int spareSteps;
    private long lastIndex;
    private long wantedIndex;

    SnapshotsOfChangesTest() {
        host = world.addHost("a", (platform, disk, pad) -> {
            machine = new Scribbler();
            snapshots = new Snapshots(platform, SETTINGS, disk, machine);
            platform.add(nowNs -> cycle());
        });
        world.trace().onEvent((name, event) -> log.add(event));
    }

    @Test
    void aCrashOrAPowerCutAtAnyWriteLeavesAWholeSnapshot() {
        host.start();
        take(1);
        for (int round = 0; round < 150; round++) {
            Snapshots before = snapshots;
            host.haltAfterWrites(1 + random.nextInt(60), random.nextBoolean());
            wantedIndex = Long.MAX_VALUE;
            world.runUntil(() -> !host.isRunning(), 60 * World.SECONDS);
            host.start();

            assertThat(snapshots.valid().index())
                    .isGreaterThanOrEqualTo(before.valid().index());
            requireRight(machine, snapshots.valid());
        }
        assertThat(log).noneMatch(line -> line.contains("damaged"));
        assertThat(log).filteredOn(line -> line.contains("with changes")).hasSizeGreaterThan(50);
        assertThat(log).filteredOn(line -> line.startsWith("took a snapshot")).hasSizeGreaterThan(3);
    }

    @Test
    void aStateOfManyBatchesIsLoadedRight() {
        firstWords = 3_000_001;
        host.start();
        take(4);
        restart();

        assertThat(log).last().asString().contains("with changes from 3 more files");
        requireRight(machine, snapshots.valid());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itIsCopiedInSpareTimeIfThereIsAnyAndOtherwiseAllTheSame(boolean idle) {
        hasSpareTime = () -> idle;
        host.start();
        take(3);
        restart();

        assertThat(spareSteps > 0).isEqualTo(idle);
        requireRight(machine, snapshots.valid());
    }

    @Test
    void aWholeSnapshotRetiresTheChanges() {
        host.start();
        take(4);
        assertThat(host.disk().paths()).hasSize(4);

        snapshots.onDamage(snapshots.valid().id());
        take(1);
        world.runFor(World.SECONDS);

        assertThat(host.disk().paths()).containsExactly("snapshot");
    }

    @Test
    void aMissingFileIsNoticedAtTheNextSnapshot() {
        host.start();
        take(3);
        host.disk().erase(host.disk().paths().get(1));
        take(2);
        restart();

        assertThat(snapshots.valid().index()).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aStartKeepsTheFilesThatFollowAMissingOne(int missing) {
        host.start();
        take(4);
        List<String> paths = host.disk().paths();
        host.disk().erase(paths.get(missing));
        restart();
        world.runFor(World.SECONDS);

        assertThat(host.disk().paths())
                .containsAll(paths.stream()
                        .skip(missing + 1)
                        .map(path -> "damaged-" + path)
                        .toList());
    }

    @Test
    void aStartDeletesAnUnfinishedSnapshot() throws IOException {
        host.disk().root().create("snapshot.partial").close();

        host.start();

        assertThat(host.disk().paths()).isEmpty();
    }

    @Test
    void anyFlippedBitShowsAsDamage() {
        firstWords = 3_000;
        host.start();
        take(3);
        host.crash();
        var sound = host.disk().backup();
        for (int round = 0; round < 400; round++) {
            host.disk().restore(sound, "a sound disk");
            host.disk().flipBit(world.pick(host.disk().paths()));
            host.start();
            assertThat(snapshots.valid()).isEqualTo(Snapshot.NONE);
            host.crash();
        }
    }

    @Test
    void aPeerGetsTheSnapshotThatItWasOfferedWhateverIsAddedOrRots() throws IOException {
        host.start();
        take(3);
        Snapshot offered = snapshots.valid();
        take(2);
        host.disk().flipBit(host.disk().paths().get(1));

        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (int length = 1; length > 0; ) {
            List<Optional<DirectBuffer>> read = new ArrayList<>();
            snapshots.read(offered.id(), bytes.size(), read::add);
            world.runUntil(() -> !read.isEmpty(), World.SECONDS);
            length = read.get(0).orElseThrow().capacity();
            bytes.write(read.get(0).orElseThrow().byteArray(), 0, length);
        }

        assertThat(snapshots.isDamaged()).isTrue();
        try (Disk.File copy = host.disk().root().create("copy")) {
            copy.write(0, ByteBuffer.wrap(bytes.toByteArray()));
            assertThat(load(copy)).isEqualTo(offered);
        }
    }

    @Test
    void aDownloadOutlastsTheFilesThatItBeganWith() throws IOException {
        host.start();
        take(3);
        try (Disk.File download = Transplant.openSnapshot(host.disk().root()).orElseThrow()) {
            snapshots.onDamage(snapshots.valid().id());
            take(2);

            assertThat(load(download).index()).isEqualTo(3);
        }
    }

    @Test
    void untilTheSeventhRulesEverySnapshotIsOfTheOldKind() throws IOException {
        rules = 6;
        host.start();
        take(3);
        assertThat(host.disk().paths()).containsExactly("snapshot");
        assertThat(headAsOlderReleasesReadIt().index()).isEqualTo(3);

        rules = 7;
        restart();
        take(2);
        assertThat(host.disk().paths()).hasSize(2);
        assertThatThrownBy(this::headAsOlderReleasesReadIt).hasMessageContaining("this release reads format 1");
    }

    private Snapshot headAsOlderReleasesReadIt() throws IOException {
        try (Disk.File file = host.disk().root().open("snapshot")) {
            return Optional.ofNullable(new Envelope<>(Snapshot.class).read(file, 8, 512))
                    .orElseThrow();
        }
    }

    private Snapshot load(Disk.File file) throws IOException {
        SnapshotFile.Opened opened = SnapshotFile.open(file);
        Scribbler copy = new Scribbler();
        copy.restore(opened.image());
        requireRight(copy, opened.head());
        return opened.head();
    }

    private void requireRight(Scribbler state, Snapshot head) {
        assertThat(state.sum()).isEqualTo(sumsByIndex.get(head.index()));
    }

    private void restart() {
        host.crash();
        host.start();
    }

    private void take(int more) {
        wantedIndex = lastIndex + more;
        assertThat(world.runUntil(() -> snapshots.valid().index() == wantedIndex, 600 * World.SECONDS))
                .isTrue();
    }

    private boolean cycle() {
        if (snapshots.isReadingImage()) {
            machine.scribble(2);
        } else if (!snapshots.isBusy() && lastIndex < wantedIndex) {
            machine.scribble(1 + firstWords / 400);
            sumsByIndex.put(++lastIndex, machine.sum());
            snapshots.take(lastIndex, 1, 0, ROLL, Agreement.Confirmed.NONE, !snapshots.isLong());
        }
        snapshots.poll();
        return hasSpareTime.getAsBoolean()
                && snapshots.useSpareTime(step -> {
                    spareSteps++;
                    step.run();
                });
    }

    private final class Scribbler implements StateMachine {
        private Memory memory = new Memory(8);
        private List<LongArray> arrays = List.of(memory.array(firstWords), memory.array(5), memory.array(505));

        Scribbler() {
            for (int at = 0; at < firstWords; at += 3) {
                arrays.get(0).set(at, random.nextLong());
            }
        }

        void scribble(int writes) {
            for (int write = 0; write < writes; write++) {
                LongArray array = arrays.get(Math.max(0, random.nextInt(-5, 3)));
                array.grow(array.length() + (random.nextInt(20) == 0 ? random.nextInt(12) : 0));
                array.set(
                        random.nextInt(4) == 0 ? array.length() - 1 : random.nextInt(array.length()),
                        random.nextLong());
            }
        }

        /** Of the words themselves. The digest is only copied by a restore. */
        long sum() {
            return arrays.stream()
                    .flatMapToLong(array -> IntStream.range(0, array.length()).mapToLong(array::get))
                    .reduce(memory.digest(), (sum, word) -> 31 * sum + word);
        }

        @Override
        public Image image() {
            return label().then(memory.image()).then(label());
        }

        private Image label() {
            return Image.of(new UnsafeBuffer(new byte[] {(byte) lastIndex}));
        }

        @Override
        public void restore(InputStream image) throws IOException {
            Memory next = new Memory(8);
            List<LongArray> empty = List.of(next.array(0), next.array(0), next.array(0));
            int label = image.read();
            next.restore(image);
            assertThat(image.readAllBytes()).containsExactly(label);
            memory.free();
            memory = next;
            arrays = empty;
        }

        @Override
        public int startedRules() {
            return rules;
        }

        @Override
        public void makeDurable(WritePace pace, Runnable done) {
            done.run();
        }

        @Override
        public ComputeWorker worker() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void apply(long index, long timeMs, DirectBuffer command) {}

        @Override
        public void deliver() {}

        @Override
        public DirectBuffer answerAgain(DirectBuffer query, int extent) {
            return query;
        }

        @Override
        public long digest() {
            return memory.digest();
        }

        @Override
        public void reset() {}
    }
}

package io.kestrel.replication.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.platform.Scratchpad;
import io.kestrel.platform.real.disk.FileDisk;
import io.kestrel.replication.InlinePlatform;
import io.kestrel.replication.ReplicaSettings;
import io.kestrel.replication.folder.StoreLoader;
import io.kestrel.replication.snapshot.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node concludes from its real files and its witness when it starts. */
class StoreTest {
    private static final ReplicaSettings SETTINGS =
            new ReplicaSettings("cluster", "bus-1", "bus-1-a", List.of(), 1, 8192, 1, Map.of());

    @TempDir
    Path folder;

    private final InlinePlatform platform = new InlinePlatform();
    private final byte[] memory = new byte[Scratchpad.CAPACITY];
    private final Scratchpad pad = new Scratchpad() {
        @Override
        public byte[] read() {
            return memory.clone();
        }

        @Override
        public void write(int offset, DirectBuffer bytes) {
            bytes.getBytes(0, memory, offset, bytes.capacity());
        }
    };
    private FileDisk disk;
    private Store store;

    @BeforeEach
    void format() throws IOException {
        disk = FileDisk.lock(folder);
        StoreLoader.format(SETTINGS, disk, pad);
        store = open();
    }

    @AfterEach
    void unlock() throws IOException {
        disk.close();
    }

    @Test
    void appendsAndCutsSurviveEveryRestart() throws IOException {
        SplittableRandom random = new SplittableRandom(7);
        List<Long> terms = new ArrayList<>();
        for (long term = 1; term <= 40; term++) {
            int kept = random.nextInt(Math.max(0, terms.size() - 30), terms.size() + 1);
            store.cutAfter(kept);
            terms.subList(kept, terms.size()).clear();
            int count = random.nextInt(40);
            append(term, count, random.nextInt(10) == 0 ? 10_000 : 300);
            terms.addAll(Collections.nCopies(count, term));
            if (random.nextBoolean()) {
                store = open();
            }

            assertThat(store.isAdmitted()).isTrue();
            assertThat(LongStream.rangeClosed(1, store.log.lastIndex())
                            .map(store.log::termAt)
                            .boxed()
                            .toList())
                    .isEqualTo(terms);
        }
    }

    @Test
    void aCutThroughUnwrittenSegmentsIsNotTakenForDamage() throws IOException {
        append(1, 3, 300);
        for (int i = 0; i < 40; i++) {
            store.append(1, 0, LogEntry.COMMAND, new UnsafeBuffer(new byte[300]));
        }
        store.cutAfter(5);
        append(2, 1, 300);

        store = open();

        assertThat(store.isAdmitted()).isTrue();
        assertThat(store.log.lastIndex()).isEqualTo(6);
        assertThat(store.log.lastTerm()).isEqualTo(2);
    }

    @Test
    void anOlderCopyOfTheFolderIsNoticed() throws IOException {
        append(1, 5, 100);
        Map<String, byte[]> backup = new HashMap<>();
        for (String file : disk.list()) {
            backup.put(file, Files.readAllBytes(folder.resolve(file)));
        }
        append(1, 1, 100);
        for (Map.Entry<String, byte[]> file : backup.entrySet()) {
            Files.write(folder.resolve(file.getKey()), file.getValue());
        }

        store = open();

        assertThat(store.isAdmitted()).isFalse();
        assertThat(store.lostData()).isTrue();
    }

    @Test
    void aForgottenVoteIsNoticed() throws IOException {
        append(1, 1, 100);
        byte[] ballot = Files.readAllBytes(folder.resolve(Ballot.FILE));
        store.vote(1, "bus-1-b");
        sync();
        Files.write(folder.resolve(Ballot.FILE), ballot);

        assertThat(open().isAdmitted()).isFalse();
    }

    @Test
    void aTornLastWriteIsCutAndIsNoLoss() throws IOException {
        append(1, 3, 100);
        append(1, 3, 100);
        damage(4);
        reboot();

        assertThat(store.log.lastIndex()).isEqualTo(3);
        assertThat(store.isAdmitted()).isFalse();
        assertThat(store.lostData()).isFalse();
    }

    @Test
    void damageBeforeALaterSyncIsALossThatOutlivesRestarts() throws IOException {
        append(1, 3, 100);
        append(1, 3, 100);
        damage(2);
        reboot();
        reboot();

        assertThat(store.log.lastIndex()).isEqualTo(1);
        assertThat(store.lostData()).isTrue();
    }

    @Test
    void whatComesBeforeTheDiskHasStartedJoinsTheSameSync() throws IOException {
        append(1, 1, 100);
        long before = store.syncedIndex();
        for (int i = 0; i < 100; i++) {
            store.append(1, 0, LogEntry.COMMAND, new UnsafeBuffer(new byte[300]));
            store.flush();
        }
        store.cutAfter(before + 70);
        assertThat(store.syncedIndex()).isEqualTo(before);

        platform.finishJobs();
        assertThat(store.syncedIndex()).isEqualTo(before + 70);
        assertThat(open().log.lastIndex()).isEqualTo(before + 100);
    }

    @Test
    void aLongLogIsReadFromItsFilesAlsoAfterARestart() throws IOException {
        append(1, 1_000, 100);
        append(2, 1_000, 100);

        spill();

        for (Log log : List.of(store.log, open().log)) {
            assertThat(log.residentBytes()).isLessThan(4L * SETTINGS.segmentBytes());
            assertThat(LongStream.rangeClosed(1, 2_000)).allMatch(index -> log.termAt(index) == (index + 999) / 1_000);
            Log.Slice first = log.sliceAfter(0, 1, 1);
            assertThat(new LogEntry().wrap(first.entries(), 0).isIntact(first.salt()))
                    .isTrue();
        }
    }

    @Test
    void aSegmentWhoseFileIsDamagedStaysInMemory() throws IOException {
        append(1, 1_000, 100);
        damage(1);

        spill();

        Log.Slice first = store.log.sliceAfter(0, 1, 1);
        assertThat(new LogEntry().wrap(first.entries(), 0).isIntact(first.salt()))
                .isTrue();
        assertThat(store.log.residentBytes()).isLessThan(4L * SETTINGS.segmentBytes());
    }

    private void spill() {
        for (int turn = 0; turn < 100; turn++) {
            store.spill(SETTINGS.segmentBytes());
            platform.finishJobs();
        }
    }

    @Test
    void anotherNodesFolderIsRefused() {
        ReplicaSettings other = new ReplicaSettings("cluster", "bus-1", "bus-1-b", List.of(), 1, 8192, 1, Map.of());

        assertThatThrownBy(() -> StoreLoader.checkOwner(other, disk))
                .isInstanceOf(ForeignDataException.class)
                .hasMessageContaining("belongs to bus-1-a");
    }

    private Store open() throws IOException {
        return StoreLoader.load(platform, SETTINGS, disk, new Witness(pad), Snapshot.NONE);
    }

    private void reboot() throws IOException {
        Arrays.fill(memory, (byte) 0);
        store = open();
    }

    private void append(long term, int count, int bytes) {
        store.vote(term, "");
        for (int i = 0; i < count; i++) {
            store.append(term, 0, LogEntry.COMMAND, new UnsafeBuffer(new byte[bytes]));
        }
        sync();
    }

    private void sync() {
        store.flush();
        platform.finishJobs();
    }

    /** Flips a bit in one of the first segment's 100-byte entries. */
    private void damage(int index) throws IOException {
        Path file = folder.resolve(Slots.PREFIX + 0);
        byte[] bytes = Files.readAllBytes(file);
        bytes[Segment.HEADER_BYTES + (index - 1) * LogEntry.sizeFor(100) + LogEntry.HEADER_BYTES] ^= 1;
        Files.write(file, bytes);
    }
}

package io.kestrel.replication.snapshot;

import io.kestrel.platform.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The files that hold a data folder's valid snapshot: {@code snapshot}, and one for each later section. Each gets its name
 * by a rename, once it is whole and synced. Those of the sections are named for the checksum that ends the first file, so
 * that replacing that one retires them all at once. For one thread at a time.
 */
public final class SnapshotFiles {
    private static final String CHANGES = "snapshot-changes-";
    private static final String DAMAGED = "damaged-";

    private final Disk disk;
    private final List<String> names = new ArrayList<>();

    /** Where each section ends that this process can have offered. */
    private final Map<Long, Long> endsById = new HashMap<>();

    private Parity parity = new Parity();
    private int firstChecksum;
    private long firstBytes;
    private @Nullable JoinedFile served;

    /** What {@link Snapshots} must know of them. */
    record Extent(int files, long firstBytes, long bytes) {
        static final Extent NONE = new Extent(0, 0, 0);
    }

    /** Reads a whole file, and shows its bytes to the parity. */
    @FunctionalInterface
    interface Loader {
        Snapshot load(Disk.File file, Parity parity) throws IOException;
    }

    SnapshotFiles(Disk disk) {
        this.disk = disk;
    }

    /** The valid snapshot as one file, which stays readable after a newer one has replaced it. */
    public static Optional<Disk.File> open(Disk dataFolder) throws IOException {
        while (true) {
            SnapshotFiles files = new SnapshotFiles(dataFolder);
            Optional<Disk.File> found = files.find();
            if (found.isEmpty() || files.isStillValid(found.get())) {
                return found;
            }
        }
    }

    /** If the first file was replaced meanwhile, some sections may have gone before they were opened. That closes the rest. */
    private boolean isStillValid(Disk.File opened) throws IOException {
        boolean same = false;
        try (Disk.File first = disk.open(SnapshotFile.VALID)) {
            same = lastChecksumOf(first) == firstChecksum;
        } catch (NoSuchFileException ignored) {
            // It has been set aside.
        } finally {
            if (!same) {
                opened.close();
            }
        }
        return same;
    }

    private static int lastChecksumOf(Disk.File file) throws IOException {
        ByteBuffer end = ByteBuffer.allocate(Integer.BYTES);
        SnapshotFile.read(file, Math.max(0, file.size() - Integer.BYTES), end);
        return end.getInt(0);
    }

    private Optional<Disk.File> find() throws IOException {
        JoinedFile joined = new JoinedFile();
        try {
            joined.add(disk.open(SnapshotFile.VALID));
            names.add(SnapshotFile.VALID);
            firstBytes = joined.size();
            firstChecksum = lastChecksumOf(joined);
            while (true) {
                joined.add(disk.open(nextName()));
                names.add(nextName());
            }
        } catch (NoSuchFileException noMore) {
            return names.isEmpty() ? Optional.empty() : Optional.of(joined);
        } catch (IOException e) {
            joined.close();
            throw e;
        }
    }

    private String nextName() {
        return prefix() + names.size();
    }

    private String prefix() {
        return CHANGES + HexFormat.of().toHexDigits(firstChecksum) + "-";
    }

    /** At a start. */
    Snapshot load(Loader loader) throws IOException {
        Snapshot head = Snapshot.NONE;
        Optional<Disk.File> found = find();
        if (found.isPresent()) {
            try (Disk.File file = found.get()) {
                head = loader.load(file, parity);
                endsById.put(head.id(), parity.size());
            }
        }
        return head;
    }

    Extent extent() {
        return new Extent(names.size(), firstBytes, parity.size());
    }

    /** For the next section to go on from. */
    Parity copyParity() {
        return parity.copy();
    }

    /** Makes the partial file the whole snapshot. */
    void replace(long id, Parity whole) throws IOException {
        forget();
        firstChecksum = whole.lastInt();
        firstBytes = whole.size();
        add(SnapshotFile.VALID, id, whole);
    }

    /** Makes the partial file the next section. */
    void extend(long id, Parity whole) throws IOException {
        stopServing();
        add(nextName(), id, whole);
    }

    private void add(String name, long id, Parity whole) throws IOException {
        disk.rename(SnapshotFile.PARTIAL, name);
        disk.syncFolder();
        names.add(name);
        endsById.put(id, whole.size());
        parity = whole;
    }

    boolean areAllThere() throws IOException {
        return disk.list().containsAll(names);
    }

    /** Sections of earlier snapshots. */
    List<String> retired() throws IOException {
        return disk.list().stream()
                .filter(name -> name.startsWith(CHANGES) && !names.contains(name))
                .toList();
    }

    /**
     * At a start, keeps the sections that follow a missing file, and returns their names. They cannot stay as they are, since they
     * would seem to follow the next file of that name.
     */
    List<String> setAsideStranded() throws IOException {
        List<String> stranded = retired().stream()
                .filter(name -> names.isEmpty() || name.startsWith(prefix()))
                .toList();
        for (String name : stranded) {
            disk.rename(name, DAMAGED + name);
            disk.syncFolder();
        }
        return stranded;
    }

    /** Keeps the files for inspection, in place of the last that were. */
    void setAside() throws IOException {
        forget();
        List<String> found = disk.list();
        if (found.contains(SnapshotFile.VALID)) {
            disk.rename(SnapshotFile.VALID, DAMAGED + SnapshotFile.VALID);
            disk.syncFolder();
            for (String name : found) {
                if (name.startsWith(DAMAGED + CHANGES)) {
                    disk.delete(name);
                }
            }
            for (String name : retired()) {
                disk.rename(name, DAMAGED + name);
            }
        }
    }

    private void forget() throws IOException {
        stopServing();
        names.clear();
        endsById.clear();
        parity = new Parity();
    }

    /** Whether the snapshot with that ID is the valid one, or its start. */
    boolean holds(long id) {
        return endsById.containsKey(id);
    }

    /** A piece of a snapshot that it {@link #holds}, mended if need be. */
    DirectBuffer read(long id, long offset, int mostBytes) throws IOException {
        if (!areAllThere()) {
            throw new SnapshotFile.DamagedException("a file is missing");
        }
        if (served == null) {
            served = JoinedFile.open(disk, names);
        }
        long leftBytes = endsById.getOrDefault(id, 0L) - offset;
        return parity.read(served, offset, (int) Math.max(0, Math.min(mostBytes, leftBytes)));
    }

    boolean hasFoundDamage() {
        return parity.hasFoundDamage();
    }

    private void stopServing() throws IOException {
        if (served != null) {
            served.close();
            served = null;
        }
    }
}

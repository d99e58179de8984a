package io.kestrel.replication.folder;

import io.kestrel.platform.Disk;
import io.kestrel.platform.Scratchpad;
import io.kestrel.protocol.Lineage;
import io.kestrel.replication.ReplicaSettings;
import io.kestrel.replication.digest.Agreement;
import io.kestrel.replication.log.Ballot;
import io.kestrel.replication.log.Witness;
import io.kestrel.replication.snapshot.Snapshot;
import io.kestrel.replication.snapshot.SnapshotFile;
import io.kestrel.replication.snapshot.SnapshotFiles;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;

/** Takes a snapshot out of one data folder, and founds a member of a new group on it in another. */
public final class Transplant {
    /** Without this file, a folder belongs to no member that may vote. */
    public static final String MEMBERSHIP_FILE = Ballot.FILE;

    private Transplant() {}

    /** Changes an image on its way into the new folder. */
    @FunctionalInterface
    public interface Edit {
        InputStream apply(InputStream image) throws IOException;
    }

    /** The file stays readable after a newer snapshot has taken its name. */
    public static Optional<Disk.File> openSnapshot(Disk dataFolder) throws IOException {
        return SnapshotFiles.open(dataFolder);
    }

    /** The state machine's image in a snapshot file. Reading it throws where the file is damaged. */
    public static InputStream imageIn(Disk.File snapshot) throws IOException {
        return SnapshotFile.open(snapshot).image();
    }

    /** The stamp of the member that a folder belongs to; empty if it has none. */
    public static String ownerOf(Disk dataFolder) throws IOException {
        Ballot ballot = Ballot.read(dataFolder);
        return ballot == null ? "" : ballot.owner();
    }

    /** Whether a folder already holds this very member. */
    public static boolean isFounded(ReplicaSettings settings, Disk dataFolder) throws IOException {
        return ownerOf(dataFolder).equals(settings.nodeStamp());
    }

    /**
     * Makes an empty folder a founding member whose state is the snapshot's. Its members are those of the settings. The
     * ballot comes last, so an interrupted call leaves no voter. The group's date starts no earlier than {@code earliestMs}.
     */
    public static void found(
            ReplicaSettings settings, Disk dataFolder, Scratchpad pad, long earliestMs, Disk.File snapshot, Edit edit)
            throws IOException {
        SnapshotFile.Opened source = SnapshotFile.open(snapshot);
        Snapshot old = source.head();
        write(
                settings,
                dataFolder,
                pad,
                headOf(settings, old.id(), old.index(), old.term(), Math.max(old.timeMs(), earliestMs)),
                edit.apply(source.image()));
    }

    /** The same for a group that has no snapshot. It starts in era 0, since it was never forced. */
    public static void foundAnew(
            ReplicaSettings settings, Disk dataFolder, Scratchpad pad, long earliestMs, InputStream image)
            throws IOException {
        write(settings, dataFolder, pad, headOf(settings, 1, 1, 1, earliestMs), image);
    }

    private static Snapshot headOf(ReplicaSettings settings, long id, long index, long term, long timeMs) {
        return new Snapshot(
                settings.groupStamp(),
                id,
                index,
                term,
                timeMs,
                List.of(),
                Agreement.Confirmed.NONE,
                false,
                Lineage.NONE);
    }

    private static void write(
            ReplicaSettings settings, Disk dataFolder, Scratchpad pad, Snapshot head, InputStream image)
            throws IOException {
        SnapshotFile.write(dataFolder, head, image);
        new Witness(pad).clear();
        StoreLoader.format(settings, dataFolder, pad);
    }
}

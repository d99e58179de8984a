package io.kestrel.replication.folder;

import io.kestrel.platform.Disk;
import io.kestrel.platform.Scratchpad;
import io.kestrel.protocol.Member;
import io.kestrel.replication.ReplicaSettings;
import io.kestrel.replication.log.Ballot;
import io.kestrel.replication.log.LogEntry;
import io.kestrel.replication.log.LogLoader;
import io.kestrel.replication.log.Membership;
import io.kestrel.replication.log.Segment;
import io.kestrel.replication.log.Slots;
import io.kestrel.replication.log.Witness;
import io.kestrel.replication.snapshot.Snapshot;
import io.kestrel.replication.snapshot.SnapshotFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads the data folder of a replica that is not running, and changes nothing. */
public record StoppedFolder(Disk disk) {
    /** A group's members as of a place in its log. */
    public record Members(long term, long index, List<Member> members) {
        public static final Comparator<Members> BY_AGE =
                Comparator.comparingLong(Members::term).thenComparingLong(Members::index);
    }

    /** How far a folder can be trusted to have all that its replica ever acknowledged, as a start would find. */
    public enum Standing {
        LOST_DATA,
        /** It shows no loss, but may be an old copy. */
        UNPROVED,
        KEPT_PROMISES
    }

    /**
     * Where a replay has ended.
     *
     * @param runs see {@link #runs}
     * @param timeMs the group's date at the last entry
     * @param members the last that it names, or none
     * @param damage what could not be read; empty if all could
     */
    public record Summary(
            long runs,
            long lastTerm,
            long lastIndex,
            long timeMs,
            List<String> members,
            Standing standing,
            String damage) {
        public static final Summary EMPTY = new Summary(0, 0, 0, 0, List.of(), Standing.LOST_DATA, "");
    }

    /** Takes a snapshot's image. */
    public interface Images {
        void restore(InputStream image) throws IOException;
    }

    /** Takes a log's commands. */
    public interface Commands {
        void apply(long index, long timeMs, DirectBuffer command);
    }

    /**
     * Gives out the snapshot and then the whole log, committed or not. If the snapshot is damaged, the summary has no entry, and
     * whatever {@code images} has read is worthless. A command that throws ends the replay, and counts as damage, since it may be why
     * the group has stopped. Only an {@link UncheckedIOException} is passed on.
     */
    public Summary replay(ReplicaSettings settings, Scratchpad witness, Images images, Commands commands)
            throws IOException {
        Snapshot head;
        try {
            head = readSnapshot(images);
        } catch (SnapshotFile.DamagedException e) {
            return new Summary(runs(), 0, 0, 0, List.of(), Standing.LOST_DATA, String.valueOf(e.getMessage()));
        }
        LogLoader log = new LogLoader(disk, settings, head.index(), head.term());
        var last = new Object() {
            long term = head.term();
            long index = head.index();
            long timeMs = head.timeMs();
            List<Member> members = head.members();
            String failure = "";
        };
        log.forEachAfter(head.index(), entry -> {
            last.term = entry.term();
            last.index = entry.index();
            last.timeMs = entry.timeMs();
            if (entry.type() == LogEntry.COMMAND && last.failure.isEmpty()) {
                last.failure = failureOf(entry, commands);
            } else if (entry.type() == LogEntry.MEMBERS) {
                last.members = Membership.Roll.CODEC.decode(entry.payload()).members();
            }
        });
        return new Summary(
                runs(),
                last.term,
                last.index,
                last.timeMs,
                last.members.stream().map(Member::name).toList(),
                last.failure.isEmpty() ? standing(head, log, new Witness(witness)) : Standing.LOST_DATA,
                last.failure.isEmpty() ? log.damage : last.failure);
    }

    /** The stamp of the member that wrote the folder, by its ballot or else its log. Empty if it has neither. */
    public String owner() throws IOException {
        String owner = Transplant.ownerOf(disk);
        for (String name : owner.isEmpty() ? Slots.files(disk) : List.<String>of()) {
            try (Disk.File file = disk.open(name)) {
                Segment.Header header = Segment.HEADER.read(file, 0, Segment.HEADER_BYTES);
                if (header != null) {
                    return header.owner();
                }
            }
        }
        return owner;
    }

    /** A number that changes whenever the replica starts. */
    public long runs() throws IOException {
        Ballot ballot = Ballot.read(disk);
        return ballot == null ? 0 : ballot.serial();
    }

    /** The last that its log or its snapshot names. Empty if it has never had a leader. */
    public Optional<Members> lastMembers() throws IOException {
        List<Members> named = new ArrayList<>();
        Optional<Disk.File> snapshot = Transplant.openSnapshot(disk);
        if (snapshot.isPresent()) {
            try (Disk.File file = snapshot.get()) {
                Snapshot head = SnapshotFile.open(file).head();
                named.add(new Members(head.term(), head.index(), head.members()));
            }
        }
        for (String name : Slots.files(disk)) {
            try (Disk.File file = disk.open(name)) {
                addMembers(file, named);
            }
        }
        return named.stream().filter(roll -> !roll.members.isEmpty()).max(Members.BY_AGE);
    }

    private static String failureOf(LogEntry entry, Commands commands) {
        try {
            commands.apply(entry.index(), entry.timeMs(), entry.payload());
            return "";
        } catch (UncheckedIOException e) {
            throw e;
        } catch (RuntimeException e) {
            return "entry " + entry.index() + " cannot be applied: " + e;
        }
    }

    private Snapshot readSnapshot(Images images) throws IOException {
        Optional<Disk.File> snapshot = Transplant.openSnapshot(disk);
        if (snapshot.isEmpty()) {
            return Snapshot.NONE;
        }
        try (Disk.File file = snapshot.get()) {
            SnapshotFile.Opened opened = SnapshotFile.open(file);
            images.restore(opened.image());
            return opened.head();
        }
    }

    private Standing standing(Snapshot snapshot, LogLoader log, Witness witness) throws IOException {
        Ballot ballot = Ballot.read(disk);
        Witness.Promise promise = witness.readLast();
        if (ballot == null
                || !log.damage.isEmpty()
                || (promise != null && !StoreLoader.keeps(ballot, snapshot.index(), log::holds, promise))) {
            return Standing.LOST_DATA;
        } else if (witness.read() == null) {
            return ballot.lostData() ? Standing.LOST_DATA : Standing.UNPROVED;
        }
        return Standing.KEPT_PROMISES;
    }

    private static void addMembers(Disk.File segment, List<Members> named) throws IOException {
        Segment.Header header = Segment.HEADER.read(segment, 0, Segment.HEADER_BYTES);
        if (header == null) {
            return;
        }
        ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(segment.size()));
        segment.read(0, bytes.duplicate());
        UnsafeBuffer entries = new UnsafeBuffer(bytes);
        LogEntry entry = new LogEntry();
        for (int at = Segment.HEADER_BYTES; entry.wrap(entries, at).isIntact(header.salt()); at += entry.size()) {
            if (entry.type() == LogEntry.MEMBERS) {
                named.add(new Members(
                        entry.term(),
                        entry.index(),
                        Membership.Roll.CODEC.decode(entry.payload()).members()));
            }
        }
    }
}

package io.kestrel.replication.folder;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Disk;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Scratchpad;
import io.kestrel.replication.ReplicaSettings;
import io.kestrel.replication.log.Ballot;
import io.kestrel.replication.log.ForeignDataException;
import io.kestrel.replication.log.Log;
import io.kestrel.replication.log.LogLoader;
import io.kestrel.replication.log.Slots;
import io.kestrel.replication.log.Store;
import io.kestrel.replication.log.Witness;
import io.kestrel.replication.snapshot.Snapshot;
import java.io.IOException;
import java.util.function.BiPredicate;

/** Opens a data folder, and decides whether the node can prove that it has forgotten nothing. */
public final class StoreLoader {
    private StoreLoader() {}

    /** Makes a member of a new group. */
    public static void format(ReplicaSettings settings, Disk disk, Scratchpad pad) throws IOException {
        if (disk.list().contains(Ballot.FILE) || !Slots.files(disk).isEmpty()) {
            throw new IOException("the data folder of " + settings.name() + " is not empty");
        }
        Ballot ballot = new Ballot(settings.nodeStamp(), 1, 0, "", false);
        ballot.create(disk);
        new Witness(pad).write(ballot, 0, 0, 0);
    }

    /** Refuses another node's folder before anything in it is touched. */
    public static void checkOwner(ReplicaSettings settings, Disk disk) throws IOException {
        Ballot ballot = Ballot.read(disk);
        if (ballot != null) {
            ForeignDataException.check(ballot.owner(), settings.nodeStamp());
        }
    }

    public static Store load(Platform platform, ReplicaSettings settings, Disk disk, Witness witness, Snapshot snapshot)
            throws IOException {
        Ballot found = Ballot.read(disk);
        LogLoader loader = new LogLoader(disk, settings, snapshot.index(), snapshot.term());
        Slots slots = new Slots(
                disk, platform.worker("log-files"), settings.segmentBytes(), 2 * settings.snapshotEveryBytes());
        Log log = new Log(
                settings.nodeStamp(),
                slots,
                platform.random(),
                loader.segments,
                loader.nextSerial,
                snapshot.index(),
                snapshot.term());

        Witness.Promise promise = witness.read();
        // A loss that is noted only on the disk is forgotten when an old disk is put back again.
        Witness.Promise last = witness.readLast();
        String loss = found == null ? "its data folder is empty or has no ballot" : loader.damage;
        if (found != null && loss.isEmpty() && last != null && !keeps(found, log.baseIndex(), log::has, last)) {
            loss = "its disk is behind what it promised: term " + last.term() + ", entry " + last.lastIndex();
        }
        boolean admitted = promise != null && loss.isEmpty();
        if (!admitted) {
            if (promise != null) {
                witness.retire(promise);
            }
            platform.log("recovering, because " + (loss.isEmpty() ? "nothing proves that its disk is not old" : loss));
        }

        long term = Math.max(log.lastTerm(), found == null ? 0 : found.term());
        String votedFor = found != null && found.term() == term ? found.votedFor() : "";
        boolean lostData = !loss.isEmpty() || requireNonNull(found).lostData();
        Ballot ballot =
                new Ballot(settings.nodeStamp(), found == null ? 1 : found.serial() + 2, term, votedFor, lostData);
        if (found == null && disk.list().contains(Ballot.FILE)) {
            disk.rename(Ballot.FILE, "damaged-" + Ballot.FILE);
        }
        ballot.create(disk);
        for (String file : loader.stranded) {
            disk.rename(file, "damaged-" + file);
        }
        disk.syncFolder();
        loader.reusable.forEach(slots::adopt);
        return new Store(platform, disk, witness, slots, log, ballot, admitted);
    }

    /** {@code has} says whether the log after {@code baseIndex} has an index with a term. */
    static boolean keeps(Ballot ballot, long baseIndex, BiPredicate<Long, Long> has, Witness.Promise promise) {
        boolean sameVote = promise.vote() == 0 || promise.vote() == Witness.voteOf(ballot);
        boolean keepsBallot = ballot.term() > promise.term() || (ballot.term() == promise.term() && sameVote);
        return keepsBallot && (promise.lastIndex() <= baseIndex || has.test(promise.lastIndex(), promise.lastTerm()));
    }
}

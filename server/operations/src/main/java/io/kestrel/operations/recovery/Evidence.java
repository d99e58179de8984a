package io.kestrel.operations.recovery;

import io.kestrel.protocol.KeyBans;
import io.kestrel.protocol.OmsCall;
import io.kestrel.replication.folder.StoppedFolder;
import io.kestrel.stream.Positions;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * What one data folder of order management or matching shows of the time since a backup, if its whole log is taken for committed.
 * It can be carried to the machine that plans the restore.
 *
 * @param backupTimeMs with {@code cluster}: which backup it is compared with
 * @param generation 0 if the folder holds no member of this cluster
 * @param messages the ranges that are saved with it, in the order of their IDs
 */
public record Evidence(
        String cluster,
        long backupTimeMs,
        String group,
        String node,
        long generation,
        StoppedFolder.Summary log,
        Positions positions,
        Answers answers,
        List<Range> messages) {
    /** Of two logs of a group, the later has all that the other has and was committed. */
    static final Comparator<Evidence> BY_AGE = Comparator.comparingLong(Evidence::generation)
            .thenComparingLong(folder -> folder.log.lastTerm())
            .thenComparingLong(folder -> folder.log.lastIndex());

    /**
     * What only the state of order management says.
     *
     * @param closedMs when it last closed its days
     * @param groups how many it has logged of each kind; none for matching
     */
    public record Answers(KeyBans bans, long closedMs, LostRefusals.Found sinceBackup, List<OmsCall.SetMemory> groups) {
        static final Answers NONE =
                new Answers(new KeyBans(List.of(), List.of()), 0, LostRefusals.Found.NOTHING, List.of());
    }

    /** The IDs after one, through another. */
    public record Range(String stream, long afterId, long lastId) {}

    /** Every group logs the revocation of a key that can reach replicas, so matching's folders show those too. */
    KeyBans bans() {
        return new KeyBans(
                Stream.concat(answers.bans.revoked().stream(), positions.revoked().stream())
                        .distinct()
                        .toList(),
                answers.bans.claims());
    }

    long lastId(String stream) {
        return positions.output(stream).last().id();
    }
}

package io.kestrel.operations.recovery;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.KeyBans;
import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Streams;
import io.kestrel.replication.folder.StoppedFolder;
import io.kestrel.requests.Reach;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What the folders that were read allow a restore to conclude. What has happened is whatever any of them shows. But only a group's own
 * logs can prove that nothing more has, since the bus and the ledgers hold copies, which may be behind. It does no I/O.
 *
 * @param generation that of the cluster's file
 * @param groups those of order management and matching, by name
 * @param publishedIds by stream, the last ID that the backup, the bus or a ledger has
 * @param recorded by order-management group, how far the ledgers' record of its requests goes
 */
record Verdict(
        long generation,
        Map<String, Group> groups,
        List<Evidence> folders,
        Map<String, Long> publishedIds,
        Map<String, Reach> recorded) {
    /** As the cluster's file has it. */
    record Group(List<String> members, List<String> outputs) {}

    /** The group's folder whose log has all that the group ever committed, if that is proved. */
    Optional<Evidence> end(String group) {
        return doubt(group).isEmpty() ? latest(group) : Optional.empty();
    }

    /** Why nothing proves where a group ended; empty if its folders do. */
    String doubt(String group) {
        if (folders.stream().anyMatch(folder -> folder.generation() > generation)) {
            return "it has been restored since";
        }
        Optional<Evidence> latest = latest(group).filter(folder -> folder.generation() == generation);
        Group inFile = requireNonNull(groups.get(group));
        // The file may be from before the members changed.
        List<String> logged = latest.map(folder -> folder.log().members()).orElse(List.of());
        if (latest.isEmpty() || !areEnough(group, inFile.members) || (!logged.isEmpty() && !areEnough(group, logged))) {
            return "too few of its data folders are whole";
        }
        Stream<String> requests =
                isRecordedBeyond(latest.get()) ? Stream.of(Streams.requests(Streams.source(group))) : Stream.empty();
        return Stream.concat(
                        inFile.outputs.stream()
                                .filter(stream ->
                                        isSeenBeyond(stream, latest.get().lastId(stream))),
                        requests)
                .map(stream -> "its data folders are old: " + stream + " went further than they do")
                .findFirst()
                .orElse("");
    }

    /** Whether every order-management group's end is proved, and all had settled the same results. */
    boolean isAtRest() {
        List<Evidence> ends =
                ofKind("oms").flatMap(group -> end(group).stream()).toList();
        return ends.size() == ofKind("oms").count()
                && ofKind("matching")
                        .map(matching -> Streams.results(Streams.source(matching)))
                        .allMatch(results -> ends.stream()
                                        .map(end -> end.positions()
                                                .received(results)
                                                .id())
                                        .distinct()
                                        .count()
                                == 1);
    }

    /** Those of uncommitted entries too, since nothing is harmed by keeping them. */
    KeyBans bans() {
        List<KeyBans> all = folders.stream().map(Evidence::bans).toList();
        return new KeyBans(
                all.stream().flatMap(bans -> bans.revoked().stream()).distinct().toList(),
                all.stream().flatMap(bans -> bans.claims().stream()).distinct().toList());
    }

    /**
     * The latest date of order management. It is taken from each group's latest log, since an earlier one may have a false date that an
     * operator has corrected. Matching's, and the record's, stand in where order management may have gone further.
     */
    long lastTimeMs() {
        boolean proved = ofKind("oms").allMatch(group -> doubt(group).isEmpty());
        long recordedMs = recorded.values().stream().mapToLong(Reach::lastMs).reduce(0, Math::max);
        return Stream.concat(ofKind("oms"), proved ? Stream.empty() : ofKind("matching"))
                .flatMap(group -> latest(group).stream())
                .mapToLong(folder -> folder.log().timeMs())
                .reduce(proved ? 0 : recordedMs, Math::max);
    }

    /** When order management last closed its days, by each group's latest log. */
    long closedMs() {
        return ofKind("oms")
                .flatMap(group -> latest(group).stream())
                .mapToLong(folder -> folder.answers().closedMs())
                .reduce(0, Math::max);
    }

    /** The group's folders that are not empty, the latest log first. */
    List<Evidence> of(String group) {
        return folders.stream()
                .filter(folder -> folder.group().equals(group) && folder.generation() > 0)
                .sorted(Evidence.BY_AGE.reversed())
                .toList();
    }

    /** The last ID that any of a group's folders has given to a message of a stream. */
    long writtenId(String group, String stream) {
        return of(group).stream().mapToLong(folder -> folder.lastId(stream)).reduce(0, Math::max);
    }

    /** The last ID that any of a group's folders has taken from a stream. */
    long receivedId(String group, String stream) {
        return of(group).stream()
                .mapToLong(folder -> folder.positions().received(stream).id())
                .reduce(0, Math::max);
    }

    private Optional<Evidence> latest(String group) {
        return of(group).stream().findFirst();
    }

    /**
     * As in an election: a majority that have kept their promises, or all, of which at most a minority have lost data. Otherwise a
     * commit may be only on those that were not read.
     */
    private boolean areEnough(String group, List<String> names) {
        List<StoppedFolder.Standing> read = folders.stream()
                .filter(folder -> folder.group().equals(group) && names.contains(folder.node()))
                .map(folder ->
                        folder.generation() == generation ? folder.log().standing() : StoppedFolder.Standing.LOST_DATA)
                .toList();
        return 2 * Collections.frequency(read, StoppedFolder.Standing.KEPT_PROMISES) > names.size()
                || (read.size() == names.size()
                        && 2 * Collections.frequency(read, StoppedFolder.Standing.LOST_DATA) < names.size());
    }

    /** A forced admission may give the record's IDs out again, so they are compared only within a life. */
    private boolean isRecordedBeyond(Evidence folder) {
        long life =
                new Epoch(folder.cluster(), folder.generation(), folder.log().lastTerm()).life();
        Recorded.Point end = recorded.getOrDefault(folder.group(), Reach.NONE).end();
        return new Recorded.Point(life, folder.lastId(Streams.requests(Streams.source(folder.group())))).isBefore(end)
                && !Generations.isStart(end.id());
    }

    private boolean isSeenBeyond(String stream, long id) {
        long seenId = groups.keySet().stream()
                .mapToLong(reader -> receivedId(reader, stream))
                .reduce(publishedIds.getOrDefault(stream, 0L), Math::max);
        return seenId > id && !Generations.isStart(seenId);
    }

    private Stream<String> ofKind(String kind) {
        return groups.keySet().stream().filter(group -> Streams.kind(group).equals(kind));
    }
}

package io.kestrel.ledger;

import io.kestrel.ledger.PostedExtents.Copy;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Lets a server on a very slow link count as a copy. Nobody can know what it holds now. But storages that each held an ID both
 * before some moment and after it have held it together, however old those sightings are. For the loop.
 */
final class LateCopies {
    /** No ledger passes on an older sighting. */
    static final long OLDEST_NS = 30_000_000_000L;

    private record Round(long heardNs, List<Copy> copies) {}

    private final String stream;
    private final Deque<Round> rounds = new ArrayDeque<>();
    private Round earlier = new Round(0, List.of());

    LateCopies(String stream) {
        this.stream = stream;
    }

    /**
     * What the storages held at one moment, or nothing if none is late. Call it in every round.
     *
     * @param readSinceNs a time after which all that is {@code said} was asked for
     */
    List<Copy> heldTogether(List<PostedExtents> said, long readSinceNs, long nowNs) {
        List<Copy> copies = said.stream()
                .flatMap(each -> Stream.concat(each.copies().stream(), each.late().stream()))
                .filter(copy -> copy.stream().equals(stream))
                .toList();
        rounds.addLast(new Round(nowNs, copies));
        long momentNs = readSinceNs - OLDEST_NS;
        while (momentNs - rounds.getFirst().heardNs >= 0) {
            earlier = rounds.removeFirst();
        }
        if (momentNs - earlier.heardNs < 0
                || said.stream().allMatch(each -> each.late().isEmpty())) {
            return List.of();
        }
        return copies.stream()
                .flatMap(after -> earlier.copies.stream()
                        .filter(before -> before.storage().equals(after.storage()))
                        .map(before -> before.lastId() < after.lastId() ? before : after))
                .toList();
    }
}

package io.kestrel.ledger;

import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Since;
import java.util.List;
import java.util.Optional;

/** How far a ledger's database has just been seen to reach, for each stream that it could say that of. See {@link LateCopies} for {@code late}. */
public record PostedExtents(
        List<Copy> copies,
        @Since(5) List<RequestsHeld> requests,
        @Since(6) List<Copy> late) {
    static final Codec<PostedExtents> CODEC = Codec.of(PostedExtents.class);
    static final PostedExtents NONE = new PostedExtents(List.of(), List.of(), List.of());

    /** How far a group's requests are synced in the ledger's own folder. */
    record RequestsHeld(int omsGroup, Recorded.Point durable) {}

    Optional<Recorded.Point> requestsOf(int omsGroup) {
        return requests.stream()
                .filter(held -> held.omsGroup == omsGroup)
                .map(RequestsHeld::durable)
                .findFirst();
    }

    /** Copies with the same {@code storage} count as one. */
    public record Copy(String stream, String storage, long lastId) {}
}

package io.kestrel.ledger;

import io.kestrel.protocol.Codec;
import java.util.List;

/** How far a ledger's database has just been seen to reach, for each stream that it could say that of. */
record Holdings(List<Copy> copies) {
    static final Codec<Holdings> CODEC = Codec.of(Holdings.class);
    static final Holdings NONE = new Holdings(List.of());

    /** Copies with the same {@code storage} count as one. */
    record Copy(String stream, String storage, long lastId) {}
}

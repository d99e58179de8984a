package io.kestrel.stream;

import java.util.List;

/**
 * A stream's named consumers as its sender last saw them, for a receiver that can lose them with its tail.
 *
 * @param version rises whenever a name comes, goes or goes back, and is 0 until they have been seen
 */
public record Registry(String stream, long version, List<Name> names) {
    /** It was registered after {@code startId}, and has committed through {@code id}. It last came or went back in {@code version}. */
    public record Name(String consumer, long startId, long id, long version) {}

    public static Registry unseen(String stream) {
        return new Registry(stream, 0, List.of());
    }
}

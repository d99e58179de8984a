package io.kestrel.stream;

import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Since;
import java.util.List;
import java.util.Optional;

/**
 * A stream's named consumers, as its sender's log keeps them for a receiver that can lose its tail.
 *
 * @param version rises with every change, and is 0 before the first
 * @param owned false for the copy of Kafka's own table that rules 4 kept
 * @param deletedId the receiver may be deleting the messages through this one, so no new name starts before it
 * @param spentNames those whose first registration has ended
 * @param completeIn the sender's {@linkplain io.kestrel.protocol.Epoch#life life} in which no name is known to be missing, or 0
 */
public record Registry(
        String stream,
        long version,
        List<Name> names,
        @Since(5) boolean owned,
        @Since(5) long deletedId,
        @Since(5) List<String> spentNames,
        @Since(5) long completeIn) {
    public static final Codec<Registry> CODEC = Codec.of(Registry.class);
    public static final int OWNED_SINCE_RULES = 5;

    /**
     * It was registered after {@code startId}, and was last logged to have committed through {@code id}.
     *
     * @param number tells it from every other registration of this name. The first has 0
     * @param javaClientOnly whether a stock consumer's commits count for nothing
     */
    public record Name(
            String consumer,
            long startId,
            long id,
            long version,
            @Since(5) long number,
            @Since(5) boolean javaClientOnly) {
        public Name(String consumer, long startId, long id, long version, long number) {
            this(consumer, startId, id, version, number, false);
        }

        public Name at(long committedId) {
            return new Name(consumer, startId, committedId, version, number, javaClientOnly);
        }

        public Name withJavaClientOnly(boolean only) {
            return new Name(consumer, startId, id, version, number, only);
        }
    }

    public static Registry unseen(String stream) {
        return unowned(stream, 0, List.of());
    }

    public static Registry unowned(String stream, long version, List<Name> names) {
        return new Registry(stream, version, names, false, 0, List.of(), 0);
    }

    public Optional<Name> find(String consumer) {
        return names.stream().filter(name -> name.consumer.equals(consumer)).findFirst();
    }

    /** {@code next} if it is later and this is still the version that was seen, and otherwise this. */
    public Registry replacedBy(Registry next, long seenVersion) {
        return version == seenVersion && next.version > version && next.owned ? next : this;
    }
}

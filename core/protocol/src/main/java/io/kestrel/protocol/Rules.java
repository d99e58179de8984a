package io.kestrel.protocol;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Release;

/**
 * The versions of a state machine's rules.
 *
 * @param known the newest that one node's release can apply
 * @param started the one in force at the entry that the node has applied
 */
public record Rules(int known, int started) {
    public static final Codec<Rules> CODEC = Codec.of(Rules.class);

    /**
     * A group below this version is new or was stopped for its upgrade from 0.1.0, so its leader starts the newest before anything
     * else. Any other goes beyond {@link Release#OLDEST_RULES} only once all its members and readers know how.
     */
    public static final int BASELINE = 2;

    public boolean has(Feature feature) {
        return feature.isIn(started);
    }

    /** What a node that is no replica answers. It can take in whatever a group gives out under these rules. */
    public static Rules ofReader() {
        return new Rules(Release.RULES, Release.RULES);
    }

    /** A matching group's one command: this version applies to all later entries. Answered with {@link Rules}. */
    public record Start(Identity by, int version) {
        public static final Codec<Start> CODEC = Codec.of(Start.class);
    }
}

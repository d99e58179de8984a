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
     * Every node that can join this one's group knows this version. A group below it is new or was stopped
     * for its upgrade, so its leader starts the newest before anything else. Any other waits until all members and readers know them.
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

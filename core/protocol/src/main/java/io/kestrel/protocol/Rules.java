package io.kestrel.protocol;

import io.kestrel.platform.Identity;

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
     * for its upgrade, so its leader starts the newest before anything else. Any other waits until all members know them.
     */
    public static final int BASELINE = 2;

    /** A matching group's one command: this version applies to all later entries. Answered with {@link Rules}. */
    public record Start(Identity by, int version) {
        public static final Codec<Start> CODEC = Codec.of(Start.class);
    }
}

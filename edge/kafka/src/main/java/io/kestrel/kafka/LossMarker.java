package io.kestrel.kafka;

/**
 * Tells whether Kafka has lost offsets since a consumer's last went back, so that its group may have an older and higher one
 * again. After each such step a rising number is committed for a second group, and then recorded in a synced table. Kafka keeps
 * both groups in one log, so it cannot lose the step and keep the number.
 */
record LossMarker(long recorded, long committed) {
    private static final int HASH_BASE = 31;

    /** Enough to reach any hash code. */
    private static final int HASH_DIGITS = 7;

    /** Kafka chooses a group's log by the hash code of its name, so this name has that of the consumer's own group. */
    static String groupBeside(String group, String stream) {
        char[] name = (group + "." + stream + "." + "A".repeat(HASH_DIGITS)).toCharArray();
        long lacking = Integer.toUnsignedLong(group.hashCode() - new String(name).hashCode());
        for (int at = name.length - 1; lacking > 0; at--, lacking /= HASH_BASE) {
            name[at] = (char) (name[at] + lacking % HASH_BASE);
        }
        return new String(name);
    }

    boolean isLost() {
        return committed < recorded;
    }

    long next() {
        return Math.max(recorded, committed) + 1;
    }
}

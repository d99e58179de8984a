package io.kestrel.oms;

import io.kestrel.platform.Identity;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import io.kestrel.state.Table;

/** The keys that no longer open anything, oldest first. */
final class Revocations {
    private static final int INDEX_ROW_BYTES = 32;

    private final RecordList<Identity> keys;
    private final Table index;

    Revocations(Memory memory) {
        keys = new RecordList<>(memory, Identity.class);
        index = new Table(memory, 0);
    }

    void add(Identity key) {
        if (!contains(key)) {
            keys.add(key);
            fingerprint(key).insertInto(index);
        }
    }

    boolean contains(Identity key) {
        return keys.size() > 0 && fingerprint(key).findIn(index) != Pool.NONE;
    }

    long bytes() {
        return keys.bytes() + (long) keys.size() * INDEX_ROW_BYTES;
    }

    RecordList<Identity> keys() {
        return keys;
    }

    private static Fingerprint fingerprint(Identity key) {
        return Fingerprint.of(key.scope() + " " + key.serial() + " " + key.subject());
    }
}

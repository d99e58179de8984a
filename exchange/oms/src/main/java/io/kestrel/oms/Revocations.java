package io.kestrel.oms;

import static io.kestrel.oms.RefusedException.refuseIf;

import io.kestrel.platform.Identity;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import io.kestrel.state.Table;
import io.kestrel.stream.Host;
import java.util.stream.IntStream;

/** The keys that no longer open anything, oldest first. */
final class Revocations {
    private static final int INDEX_ROW_BYTES = 32;

    private final RecordList<Identity> keys;
    private final Table index;

    /** From the third rules on, how many of the keys every group's replicas must hold too. */
    private final LongArray sharedCount;

    private final Table bySubject;

    Revocations(Memory memory) {
        sharedCount = memory.since(OmsState.LAYOUT_OF_RULES_3).array(1);
        bySubject = new Table(memory.since(OmsState.LAYOUT_OF_RULES_3), 1);
        keys = new RecordList<>(memory, Identity.class);
        index = new Table(memory, 0);
    }

    void add(Identity key) {
        if (!contains(key)) {
            keys.add(key);
            fingerprint(key).insertInto(index);
        }
    }

    /** Takes back a key that a restore would forget, whatever the limits: it has been within them before. */
    void keep(Identity key, boolean counted) {
        if (counted && key.reachesReplicas() && !contains(key)) {
            countShared(key);
        }
        add(key);
    }

    void startRules3() {
        IntStream.range(0, keys.size())
                .mapToObj(keys::get)
                .filter(Identity::reachesReplicas)
                .forEach(this::countShared);
    }

    /**
     * Takes a row of the replicas' tables for a new key. A subject gets one while it has fewer than are free, so that a
     * program that goes through one subject's serials cannot keep another's leaked key alive.
     */
    void reserveShared(Identity key) {
        long held = bySubject.get(subjectOf(key).findIn(bySubject), 0);
        refuseIf(
                held >= Host.MAX_REVOKED - sharedCount.get(0),
                "this group is at or near its limit of " + Host.MAX_REVOKED
                        + " revoked keys other than traders': it has " + sharedCount.get(0) + ", and " + held
                        + " are this subject's");
        countShared(key);
    }

    private void countShared(Identity key) {
        Fingerprint subject = subjectOf(key);
        bySubject.add(bySubject.findOrInsert(subject.high(), subject.low()), 0, 1);
        sharedCount.add(0, 1);
    }

    private static Fingerprint subjectOf(Identity key) {
        return Fingerprint.of(key.scope() + " " + key.subject());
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

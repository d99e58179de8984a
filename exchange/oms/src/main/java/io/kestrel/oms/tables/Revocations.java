package io.kestrel.oms.tables;

import static io.kestrel.oms.tables.RefusedException.refuseIf;

import io.kestrel.oms.memory.Fingerprint;
import io.kestrel.oms.memory.RecordList;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import io.kestrel.state.Table;
import io.kestrel.stream.apply.MachineAdapter;
import java.util.stream.IntStream;

/** The keys that no longer open anything, oldest first. */
public final class Revocations {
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

    public void add(Identity key) {
        if (!contains(key)) {
            keys.add(key);
            fingerprint(key).insertInto(index);
        }
    }

    /** Takes back a key that a restore would forget, whatever the limits: it has been within them before. */
    public void keep(Identity key, boolean counted) {
        if (counted && key.reachesReplicas() && !contains(key)) {
            countShared(key);
        }
        add(key);
    }

    public void startRules3() {
        IntStream.range(0, keys.size())
                .mapToObj(keys::get)
                .filter(Identity::reachesReplicas)
                .forEach(this::countShared);
    }

    /**
     * Takes a row of the replicas' tables for a new key. A subject gets one while it has fewer than are free, so that a
     * program that goes through one subject's serials cannot keep another's leaked key alive.
     */
    public void reserveShared(Identity key) {
        long held = bySubject.get(subjectOf(key).findIn(bySubject), 0);
        refuseIf(
                held >= MachineAdapter.MAX_REVOKED - sharedCount.get(0),
                "this group is at or near its limit of " + MachineAdapter.MAX_REVOKED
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

    public boolean contains(Identity key) {
        return keys.size() > 0 && fingerprint(key).findIn(index) != Pool.NONE;
    }

    /** See {@link Identity#secretNumberFor}. */
    public boolean isRetired(Scope scope, long secret) {
        return secret != 0 && keys.size() > 0 && contains(Identity.origin(scope, secret));
    }

    public long bytes() {
        return keys.bytes() + (long) keys.size() * INDEX_ROW_BYTES;
    }

    public RecordList<Identity> keys() {
        return keys;
    }

    private static Fingerprint fingerprint(Identity key) {
        return Fingerprint.of(key.scope() + " " + key.serial() + " " + key.subject());
    }
}

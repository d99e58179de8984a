package io.kestrel.replication;

import io.kestrel.protocol.Lineage;
import java.util.function.BooleanSupplier;
import java.util.function.ObjLongConsumer;
import org.agrona.DirectBuffer;

/** What a leader's callers may do with its log. */
public interface Leadership extends ReplicaView {
    /** Appends a command and returns its index. Only while {@link #isLeading}; losing the lead may drop it. */
    long propose(DirectBuffer command);

    /** Whether it has released all that is committed, and has nothing left to apply early. */
    boolean isCaughtUp();

    /** About how many bytes of log it applies in this time. */
    long bytesAppliedIn(long ns);

    /** The entry that must be released before anything that the machine now holds is told, or 0. It waits for the machine. */
    long unreleasedIndex();

    /** The effects of the entries through this one may leave this node. */
    long releasedIndex();

    /** About the time that an entry would get now. */
    long timeMs();

    /** How long this node's syncs take, stalls aside. */
    long steadySyncNs();

    /**
     * Runs an action once a quorum round that starts after this call has confirmed this term, and all that was
     * committed before is released. Only while {@link #isLeading}; losing the lead drops it.
     */
    void confirm(Runnable action);

    /**
     * Has a majority compute an answer that has just been read from the machine. {@code done} gets that answer or a later one,
     * with the entry that it follows. Only while {@link #isLeading}, and {@code wanted} must end with the lead.
     */
    void corroborate(
            DirectBuffer query, DirectBuffer answer, BooleanSupplier wanted, ObjLongConsumer<DirectBuffer> done);

    /** That of the last committed roll. Only while {@link #isLeading}. */
    Lineage lineage();

    /** Another group knows this roll to be committed. If this node lacks it, it stops leading. */
    void onProof(Lineage proof);
}

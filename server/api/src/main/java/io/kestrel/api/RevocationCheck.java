package io.kestrel.api;

import io.kestrel.client.OmsClient;
import io.kestrel.platform.Identity;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One group's revoked keys, as of a moment after they are asked for. Revoking an account's key waits for no process to hear of it, so
 * an older list will not do. Callers that wait together share one query.
 */
final class RevocationCheck {
    private final OmsClient group;
    private final Set<Identity> revoked = new HashSet<>();
    private int count;
    private long recovery;
    private @Nullable Identity last;
    private long askedNs = System.nanoTime();

    RevocationCheck(OmsClient group) {
        this.group = group;
    }

    boolean containAny(List<Identity> keys) {
        long calledNs = System.nanoTime();
        synchronized (this) {
            if (askedNs - calledNs <= 0) {
                long nowNs = System.nanoTime();
                catchUp();
                askedNs = nowNs;
            }
            return keys.stream().anyMatch(revoked::contains);
        }
    }

    /** Each page starts with the last key of the one before, which under earlier rules is all that shows that no recovery has changed the list. */
    private void catchUp() {
        for (boolean more = true; more; ) {
            int skip = Math.max(0, count - 1);
            OmsReply.Revocations page = group.query(new OmsCall.GetRevocations(skip), OmsReply.Revocations.class);
            List<Identity> keys = page.keys();
            boolean same = count == 0
                    || (page.recovery() == recovery
                            && !keys.isEmpty()
                            && keys.get(0).equals(last));
            recovery = page.recovery();
            revoked.addAll(keys);
            count = same ? skip + keys.size() : 0;
            last = keys.isEmpty() ? null : keys.get(keys.size() - 1);
            more = page.more() || !same;
        }
    }
}

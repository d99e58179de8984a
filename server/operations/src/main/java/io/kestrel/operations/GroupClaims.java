package io.kestrel.operations;

import io.kestrel.client.OmsClient;
import io.kestrel.platform.Identity;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import java.util.BitSet;
import java.util.List;

/** A broker's logon gives its claim only to the groups that have its accounts then. This takes it to those that get some later. */
final class GroupClaims {
    private GroupClaims() {}

    /** Call it before the accounts are added, so that no trade key can log on in between. */
    static void copy(List<OmsClient> groups, List<OmsClient> receivers, BitSet accounts) {
        if (groups.size() == 1 || accounts.isEmpty()) {
            return;
        }
        List<Identity> keys = groups.stream()
                .flatMap(group -> group.query(new OmsCall.GetClaims(), OmsReply.Claims.class).keys().stream())
                .distinct()
                .filter(key -> holdsAny(key, accounts))
                .toList();
        receivers.forEach(group -> keys.forEach(group::copyClaim));
    }

    private static boolean holdsAny(Identity key, BitSet accounts) {
        AccountRange range = AccountRange.ofSubject(key.subject()).orElseThrow();
        int first = accounts.nextSetBit(range.first());
        return first >= 0 && first <= range.last();
    }
}

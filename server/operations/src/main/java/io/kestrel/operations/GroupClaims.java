package io.kestrel.operations;

import io.kestrel.client.OmsClient;
import io.kestrel.platform.Identity;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import java.util.BitSet;
import java.util.List;

/** A broker's logon gives its claim only to the groups that have its accounts then. This takes it to those that get some later, or have lost it. */
public final class GroupClaims {
    private GroupClaims() {}

    /** Gives each group the claims that any has on its accounts. */
    public static void spread(List<OmsClient> groups) {
        for (OmsClient group : groups) {
            BitSet accounts = new BitSet();
            group.venue().accounts().forEach(range -> Venue.accountsIn(range).forEach(accounts::set));
            copy(groups, List.of(group), accounts);
        }
    }

    /** Call it before the accounts are added, so that no trade key can log on in between. */
    static void copy(List<OmsClient> groups, List<OmsClient> receivers, BitSet accounts) {
        if (groups.size() == 1 || accounts.isEmpty()) {
            return;
        }
        List<Identity> keys = groups.stream()
                .flatMap(group -> heldBy(group).stream())
                .distinct()
                .filter(key -> holdsAny(key, accounts))
                .toList();
        for (OmsClient group : receivers) {
            List<Identity> held = heldBy(group);
            keys.stream().filter(key -> !held.contains(key)).forEach(group::copyClaim);
        }
    }

    private static List<Identity> heldBy(OmsClient group) {
        return group.query(new OmsCall.GetClaims(), OmsReply.Claims.class).keys();
    }

    private static boolean holdsAny(Identity key, BitSet accounts) {
        AccountRange range = AccountRange.ofSubject(key.subject()).orElseThrow();
        int first = accounts.nextSetBit(range.first());
        return first >= 0 && first <= range.last();
    }
}

package io.kestrel.protocol;

import io.kestrel.platform.Identity;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * All that an order-management group holds against keys. It only ever grows, so a recovery keeps the union of whatever it finds.
 *
 * @param claims the broker keys whose accounts are closed to trade keys
 */
public record KeyBans(List<Identity> revoked, List<Identity> claims) {
    public static KeyBans askedOf(Function<OmsCall.Query, OmsReply> group) {
        return new KeyBans(revokedIn(group), ((OmsReply.Claims) group.apply(new OmsCall.GetClaims())).keys());
    }

    /** Oldest first. */
    public static List<Identity> revokedIn(Function<OmsCall.Query, OmsReply> group) {
        List<Identity> keys = new ArrayList<>();
        for (boolean more = true; more; ) {
            var page = (OmsReply.Revocations) group.apply(new OmsCall.GetRevocations(keys.size()));
            keys.addAll(page.keys());
            more = page.more();
        }
        return keys;
    }
}

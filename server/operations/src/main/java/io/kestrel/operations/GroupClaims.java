package io.kestrel.operations;

import io.kestrel.client.Connections;
import io.kestrel.client.KestrelException;
import io.kestrel.client.OmsClient;
import io.kestrel.config.ClusterConfig;
import io.kestrel.platform.Identity;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Rules;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;

/** A broker's logon gives its claim only to the groups that have its accounts then. This takes it to those that get some later. */
record GroupClaims(ClusterConfig config, Connections connections) {
    private static final int RULES = 6;
    private static final Duration GLANCE = Duration.ofSeconds(2);

    /** Call it before the accounts are added, so that no trade key can log on in between. */
    void copy(List<OmsClient> groups, List<OmsClient> receivers, BitSet accounts) {
        if (groups.size() == 1 || accounts.isEmpty()) {
            return;
        }
        List<Identity> keys = groups.stream()
                .flatMap(group -> heldBy(group).stream())
                .distinct()
                .filter(key -> holdsAny(key, accounts))
                .toList();
        receivers.forEach(group -> keys.forEach(key -> give(group, key)));
    }

    private void give(OmsClient group, Identity key) {
        OmsReply.Venue venue = group.venue();
        if (venue.rulesVersion() >= RULES) {
            group.copyClaim(key);
        } else if (!heldBy(group).contains(key)) {
            throw new KestrelException(
                    "a broker has claimed accounts " + key.subject() + ", and oms-" + venue.group() + " needs version "
                            + RULES + " of the rules to learn that. No account was added; finish the upgrade first");
        }
    }

    /** A node of 0.5.0 cannot be asked. But only a recovery keeps a claim without its accounts, and that release's do not. */
    private List<Identity> heldBy(OmsClient group) {
        OmsReply.Venue venue = group.venue();
        if (venue.rulesVersion() < RULES
                && config.members("oms-" + venue.group()).stream().anyMatch(this::runsAnEarlierRelease)) {
            return List.of();
        }
        return group.query(new OmsCall.GetClaims(), OmsReply.Claims.class).keys();
    }

    private boolean runsAnEarlierRelease(Member member) {
        try {
            Rules rules = Rules.CODEC.decode(connections.node(member).control(NodeMessage.GetRules::new, GLANCE));
            return rules.known() < RULES;
        } catch (KestrelException silent) {
            // If it leads and does, the query fails.
            return false;
        }
    }

    private static boolean holdsAny(Identity key, BitSet accounts) {
        AccountRange range = AccountRange.ofSubject(key.subject()).orElseThrow();
        int first = accounts.nextSetBit(range.first());
        return first >= 0 && first <= range.last();
    }
}

package io.kestrel.replication;

import io.kestrel.platform.Knobs;
import io.kestrel.platform.Platform;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Decides which followers a commit can do without: those that a majority of the members is quicker than. A spare syncs
 * seldom, which saves it, the leader and a shared disk most of its work. A member is as slow as the sync that it still owes,
 * so a stall brings a spare in. None of this bears on what counts as committed. See journal/log-agent.md.
 */
record Spares(Platform platform, History history, List<Progress> followers) {
    /** A spare must be clearly quicker to take another's place, since each change costs it a large sync. */
    private static final LongSupplier HANDICAP = Knobs.of("hedge", 150);

    void choose(long nowNs) {
        Store store = history.store;
        long ownNs = Math.max(store.usualSyncNs(), store.syncAgeNs(nowNs));
        for (int i = 0; i < followers.size(); i++) {
            Progress follower = followers.get(i);
            follower.rankNs = follower.spare
                    ? follower.slownessNs(nowNs) * HANDICAP.getAsLong() / 100
                    : follower.slownessNs(nowNs);
        }
        for (int i = 0; i < followers.size(); i++) {
            Progress follower = followers.get(i);
            int quicker = ownNs < follower.rankNs ? 1 : 0;
            for (int j = 0; j < followers.size(); j++) {
                quicker += followers.get(j).rankNs < follower.rankNs && followers.get(j).canCommit() ? 1 : 0;
            }
            follower.spare = quicker >= history.membership.majority();
        }
    }

    /** Has the loop look again when the oldest sync that a commit waits for would bring a spare in. */
    void watch(long nowNs) {
        if (history.commitIndex() == history.log.lastIndex()) {
            return;
        }
        long owedNs = history.store.syncAgeNs(nowNs);
        for (int i = 0; i < followers.size(); i++) {
            owedNs = followers.get(i).spare ? owedNs : Math.max(owedNs, followers.get(i).owedNs(nowNs));
        }
        for (int i = 0; i < followers.size(); i++) {
            Progress follower = followers.get(i);
            if (follower.spare && follower.rankNs > owedNs) {
                platform.wakeBy(nowNs + follower.rankNs - owedNs);
            }
        }
    }
}

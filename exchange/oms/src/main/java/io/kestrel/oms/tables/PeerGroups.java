package io.kestrel.oms.tables;

import io.kestrel.protocol.Addressees;
import io.kestrel.protocol.OmsChange.Transfer;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The venue's order-management groups, as far as this one knows them. Its own number proves the lower ones, and that alone
 * keeps two groups from paying one key: the higher must first reserve it in the lower. The higher ones, of which the leader
 * tells, matter for the keys that they paid before the third rules.
 */
public final class PeerGroups {
    private static final int AWAITED = -1;

    private final LongArray count;

    PeerGroups(Memory memory) {
        count = memory.array(1);
    }

    /** Zero until a leader has said. */
    int count() {
        return (int) Math.max(0, count.get(0));
    }

    /** Whether a leader has said that there is no other group. */
    public boolean isAlone() {
        return count() == 1;
    }

    public IntStream others(int own) {
        return IntStream.rangeClosed(1, Math.min(Math.max(own, count()), Addressees.MAX_GROUP))
                .filter(other -> other != own);
    }

    public void setCount(int groups) {
        // A leader says zero if it proposed this before it saw the third rules start.
        if (groups != 0 || !isAwaited()) {
            count.set(0, groups);
        }
    }

    /** For a group that ran before the third rules, when a higher one could pay a key without reserving it here. */
    public void awaitCount() {
        count.set(0, AWAITED);
    }

    private boolean isAwaited() {
        return count.get(0) == AWAITED;
    }

    public void requireAllOthers(int own, List<Integer> clearedBy) {
        RefusedException.refuseIf(
                isAwaited(),
                "this group has just been upgraded, and has yet to learn of the others; " + Transfer.SEND_AGAIN
                        + " again, under the same key");
        for (int other : others(own).toArray()) {
            if (!clearedBy.contains(other)) {
                throw new RefusedException(
                        "oms-" + other + " has not cleared this key, and a key is paid once in the whole "
                                + "venue; " + Transfer.SEND_AGAIN
                                + " with this release's deposit or withdraw, Venue.transfer or "
                                + "OmsClient.transfer, given every order-management group");
            }
        }
    }
}

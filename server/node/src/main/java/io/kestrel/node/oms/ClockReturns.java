package io.kestrel.node.oms;

import io.kestrel.node.common.CommonParts;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import org.agrona.collections.LongArrayList;

/**
 * Has the group write a closing as soon as its time has jumped ahead and come back. That overrules the false dates, so that their
 * entries stay on their own day. The record alone cannot tell this from clocks that fall behind, but a member's steady clock can.
 * Every member watches, so that a later leader knows too. See journal/bug-d2-clocks-that-jump-ahead.md.
 */
final class ClockReturns {
    /** Times this near count as the same setting of the clocks. It is also what a closing allows. */
    private static final long SAME_MS = 60_000;

    /** Entries are live if their times keep pace with the steady clock to within a quarter of this, for this long. */
    private static final long PACE_MS = 1_000;

    private static final long RETRY_NS = 1_000_000_000;
    private static final int MOST_SETTINGS = 64;

    private final CommonParts node;
    private final long originNs;

    /** Each is the group's time less the steady clock's. They are in the order in which they came, and the last is in force. */
    private final LongArrayList settingsMs = new LongArrayList();

    // What may be a new setting, and since when.
    private long candidateMs;
    private long candidateSinceMs;

    private long seenTimeMs;
    private boolean closingIsDue;
    private long askedNs;

    ClockReturns(CommonParts node) {
        this.node = node;
        originNs = node.platform().nanoTime();
        askedNs = originNs - RETRY_NS;
    }

    void poll(long nowNs, boolean leading) {
        long timeMs = node.proposer().appliedTimeMs();
        long steadyMs = (nowNs - originNs) / 1_000_000;
        if (timeMs != seenTimeMs) {
            seenTimeMs = timeMs;
            onEntry(timeMs - steadyMs, steadyMs);
        }
        if (closingIsDue && leading && nowNs - askedNs >= RETRY_NS) {
            askedNs = nowNs;
            node.call(
                    OmsCall.CODEC.encode(new OmsCall.CloseDays(steadyMs + settingsMs.getLong(settingsMs.size() - 1))),
                    reply -> closingIsDue &= !(OmsReply.CODEC.decode(reply) instanceof OmsReply.DaysClosed));
        }
    }

    private void onEntry(long settingMs, long steadyMs) {
        long aheadMs = 0;
        for (int at = settingsMs.size() - 1; at >= 0; at--) {
            if (Math.abs(settingsMs.getLong(at) - settingMs) <= SAME_MS) {
                closingIsDue |= aheadMs > 0;
                while (settingsMs.size() > at + 1) {
                    settingsMs.removeAt(at + 1);
                }
                settingsMs.setLong(at, settingMs);
                candidateMs = 0;
                return;
            }
            aheadMs = Math.max(aheadMs, settingsMs.getLong(at) - settingMs);
        }
        if (Math.abs(settingMs - candidateMs) > PACE_MS / 4) {
            candidateMs = settingMs;
            candidateSinceMs = steadyMs;
        }
        // An entry that is replayed or comes late looks like a setting that is behind, but never like one ahead of them
        // all.
        if ((!settingsMs.isEmpty() && aheadMs == 0) || steadyMs - candidateSinceMs >= PACE_MS) {
            if (settingsMs.size() == MOST_SETTINGS) {
                settingsMs.removeAt(0);
            }
            settingsMs.addLong(settingMs);
            closingIsDue = false;
        }
    }
}

package io.kestrel.node.oms;

import io.kestrel.node.common.CommonParts;
import io.kestrel.oms.OmsMachine;
import io.kestrel.oms.output.Closings;
import io.kestrel.oms.output.TradeDates;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Pressure;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.LongArrayList;

/**
 * Has the group write a closing as soon as its time has jumped ahead and come back. That overrules the false dates, so that their
 * entries stay on their own day. The record alone cannot tell this from clocks that fall behind, but a member's steady clock can.
 * Trades carry matching's time, so the same goes for a matching group that leaves this group's setting for a later one and returns.
 * Every member watches, so that a later leader knows too. See journal/bug-d2-clocks-that-jump-ahead.md.
 */
final class ClockReturns {
    /** Entries are live if their times keep pace with the steady clock to within a quarter of this, for this long. */
    private static final long PACE_MS = 1_000;

    private static final long RETRY_NS = 1_000_000_000;
    private static final int MOST_SETTINGS = 64;

    private final CommonParts node;
    private final long originNs;

    /** Each is the group's time less the steady clock's. They are in the order in which they came, and the last is in force. */
    private final LongArrayList settingsMs = new LongArrayList();

    private final Map<Integer, Matching> matching = new TreeMap<>();

    // What may be a new setting, and since when.
    private long candidateMs;
    private long candidateSinceMs;

    private long seenTimeMs;
    private boolean closingIsDue;
    private long askedNs;
    private long comparedNs;

    private static final class Matching {
        /** The setting that it last had in common with this group, before any fills that are still to be overruled. */
        long sharedSettingMs;

        long agreedSequence;

        /** Fills that were dated ahead have been dealt with through this sequence. */
        long doneSequence;
    }

    ClockReturns(CommonParts node) {
        this.node = node;
        originNs = node.platform().nanoTime();
        askedNs = originNs - RETRY_NS;
        comparedNs = askedNs;
    }

    void poll(OmsMachine oms, long nowNs, boolean leading) {
        long timeMs = node.proposer().appliedTimeMs();
        long steadyMs = (nowNs - originNs) / 1_000_000;
        if (timeMs != seenTimeMs) {
            seenTimeMs = timeMs;
            onEntry(timeMs - steadyMs, steadyMs);
        }
        if (nowNs - comparedNs >= RETRY_NS) {
            comparedNs = nowNs;
            for (int group : oms.matchingGroups()) {
                if (awaitsReturn(group, oms.datesOf(group), steadyMs) && leading && mayAsk(oms, group)) {
                    node.call(OmsCall.CODEC.encode(new OmsCall.AskTime(group)), reply -> {});
                }
            }
        }
        if (closingIsDue && leading && nowNs - askedNs >= RETRY_NS) {
            askedNs = nowNs;
            node.call(
                    OmsCall.CODEC.encode(new OmsCall.CloseDays(steadyMs + settingInForceMs())),
                    reply -> closingIsDue &= !(OmsReply.CODEC.decode(reply) instanceof OmsReply.DaysClosed));
        }
    }

    private static boolean mayAsk(OmsMachine oms, int group) {
        return oms.rules().started() >= 6 && oms.awaitingReceipt(group) == 0 && oms.pressure(0) != Pressure.FULL;
    }

    /** Returns whether the matching group may still be ahead. In a quiet market only a question would show its return. */
    private boolean awaitsReturn(int group, TradeDates dates, long steadyMs) {
        Matching other = matching.computeIfAbsent(group, first -> new Matching());
        boolean misdated = dates.aheadSequence() > other.doneSequence;
        boolean agrees = dates.agreedSequence() > dates.aheadSequence();
        if (misdated && !settingsMs.isEmpty() && !isSame(other.sharedSettingMs, settingInForceMs())) {
            // It is this group that has moved, so their dates may be right.
            other.sharedSettingMs = 0;
        }
        if (misdated && agrees) {
            if (settingsMs.isEmpty()) {
                // The questions' entries will give this group a setting.
                return true;
            }
            closingIsDue |= isSame(other.sharedSettingMs, settingInForceMs());
            other.doneSequence = dates.aheadSequence();
        }
        if (other.agreedSequence != dates.agreedSequence()) {
            other.agreedSequence = dates.agreedSequence();
            other.sharedSettingMs = dates.agreedMs() - steadyMs;
        }
        return misdated && !agrees && (settingsMs.isEmpty() || isSame(other.sharedSettingMs, settingInForceMs()));
    }

    private long settingInForceMs() {
        return settingsMs.getLong(settingsMs.size() - 1);
    }

    private static boolean isSame(long settingMs, long otherMs) {
        return Math.abs(settingMs - otherMs) <= Closings.MAX_SKEW_MS;
    }

    private void onEntry(long settingMs, long steadyMs) {
        long aheadMs = 0;
        for (int at = settingsMs.size() - 1; at >= 0; at--) {
            if (isSame(settingsMs.getLong(at), settingMs)) {
                if (aheadMs > 0) {
                    closingIsDue = true;
                    // They may have jumped with this group, and have yet to return.
                    matching.values().forEach(other -> other.sharedSettingMs = settingMs);
                }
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

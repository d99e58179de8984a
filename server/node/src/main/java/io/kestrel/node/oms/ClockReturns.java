package io.kestrel.node.oms;

import io.kestrel.client.Caller;
import io.kestrel.node.common.CommonParts;
import io.kestrel.oms.OmsMachine;
import io.kestrel.oms.output.Closings;
import io.kestrel.oms.output.TradeDates;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Pressure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Has the group write a closing as soon as its time has jumped ahead and come back. That overrules the false dates, so that their
 * entries stay on their own day. The record alone cannot tell this from clocks that fall behind, but a member's steady clock can.
 * Trades carry matching's time, so the same goes for a matching group that leaves this group's setting for a later one and returns.
 * Slow clocks that are set and fall behind again look the same, so the next reader's closing can make such a one void.
 * Every member watches, and asks for the closing if the leader does not. See journal/bug-d2-clocks-that-jump-ahead.md.
 */
final class ClockReturns implements Caller.Answer {
    /** Entries are live if their times keep pace with the steady clock to within a quarter of this, for this long. */
    private static final long PACE_MS = 1_000;

    private static final long RETRY_NS = 1_000_000_000;
    private static final int FOLLOWERS_ROUNDS = 3;
    private static final int MOST_SETTINGS = 64;

    final LeftSettings left;

    private final CommonParts node;

    /** Each is the group's time less the steady clock's. They are in the order in which they came, and the last is in force. */
    private final LongArrayList settingsMs = new LongArrayList();

    private final Map<Integer, Matching> matching = new TreeMap<>();

    // What may be a new setting, and since when.
    private long candidateMs;
    private long candidateSinceMs;

    private long seenTimeMs;
    private boolean closingIsDue;

    /** A closing from this time on is the one that is due. */
    private long dueMs = Long.MAX_VALUE;

    private int roundsDue;
    private @Nullable Caller leader;
    private ClockNotes notes;
    private long askedNs;
    private long comparedNs;

    private static final class Matching {
        /** The setting that it last had in common with this group, before any fills that are still to be overruled. */
        long sharedSettingMs;

        long agreedSequence;
        long aheadSequence;

        /** Fills that were dated ahead have been dealt with through this sequence. */
        long doneSequence;
    }

    ClockReturns(CommonParts node) {
        this.node = node;
        askedNs = node.platform().nanoTime() - RETRY_NS;
        comparedNs = askedNs;
        notes = ClockNotes.in(node.scratchpad());
        settingsMs.addAll(notes.settingsMs());
        left = new LeftSettings(node, notes);
        closingIsDue = notes.closingIsDue();
        for (ClockNotes.Matching noted : notes.matching()) {
            var other = new Matching();
            other.sharedSettingMs = noted.sharedSettingMs();
            other.aheadSequence = noted.aheadSequence();
            other.doneSequence = noted.doneSequence();
            matching.put(noted.group(), other);
        }
    }

    void poll(OmsMachine oms, long nowNs, boolean leading) {
        long timeMs = node.proposer().appliedTimeMs();
        long steadyMs = nowNs / 1_000_000;
        if (timeMs != seenTimeMs) {
            seenTimeMs = timeMs;
            onEntry(timeMs, steadyMs);
        }
        if (nowNs - comparedNs >= RETRY_NS) {
            comparedNs = nowNs;
            for (int group : oms.matchingGroups()) {
                if (awaitsReturn(group, oms.datesOf(group), steadyMs) && leading && mayAsk(oms, group)) {
                    node.call(OmsCall.CODEC.encode(new OmsCall.AskTime(group)), reply -> {});
                }
            }
            if (closingIsDue) {
                left.onClosingDue(settingInForceMs());
            }
            closingIsDue = closingIsDue && !hasClosed(oms, timeMs);
            roundsDue = closingIsDue ? roundsDue + 1 : 0;
            takeNotes();
        }
        if (closingIsDue && (leading || roundsDue > FOLLOWERS_ROUNDS) && nowNs - askedNs >= RETRY_NS) {
            askedNs = nowNs;
            askToClose(steadyMs + settingInForceMs(), leading);
        }
        if (leader != null && closingIsDue) {
            leader.poll(nowNs);
        } else if (leader != null) {
            leader.close();
            leader = null;
        }
        left.poll(oms, nowNs, leading);
    }

    private void onReturn(List<Long> fromSettingsMs, long toSettingMs) {
        closingIsDue = true;
        left.onReturn(fromSettingsMs, toSettingMs);
    }

    private boolean hasClosed(OmsMachine oms, long timeMs) {
        return oms.rules().started() >= OmsCall.CloseDays.RULES
                && oms.lastClosingMs() >= dueMs
                && oms.lastClosingMs() <= timeMs;
    }

    /** The group refuses it if its time has left that setting again. */
    private void askToClose(long timeMs, boolean leading) {
        DirectBuffer call = OmsCall.CODEC.encode(new OmsCall.CloseDays(timeMs, Change.Basis.RETURN));
        if (leading) {
            node.call(call, this::onReply);
            return;
        }
        if (leader == null) {
            leader = new Caller(node.platform(), node.routes().config().members(node.group()), node.key());
        }
        if (leader.unanswered() == 0) {
            leader.call(false, call, this);
        }
    }

    @Override
    public void onReply(DirectBuffer reply) {
        closingIsDue &= !(OmsReply.CODEC.decode(reply) instanceof OmsReply.DaysClosed);
    }

    /** It is still due, and is asked for again. */
    @Override
    public void onRejected(String cause) {}

    private void takeNotes() {
        List<ClockNotes.Matching> others = new ArrayList<>();
        matching.forEach((group, other) -> others.add(new ClockNotes.Matching(
                group, ClockNotes.rounded(other.sharedSettingMs), other.aheadSequence, other.doneSequence)));
        var now = new ClockNotes(
                settingsMs.stream().map(ClockNotes::rounded).toList(),
                others,
                closingIsDue,
                left.settingsMs(),
                List.of(left.lastReturn()));
        if (!now.equals(notes)) {
            notes = now;
            now.writeTo(node.scratchpad());
        }
    }

    private static boolean mayAsk(OmsMachine oms, int group) {
        return oms.rules().started() >= 6 && oms.awaitingReceipt(group) == 0 && oms.pressure(0) != Pressure.FULL;
    }

    /** Returns whether the matching group may still be ahead. In a quiet market only a question would show its return. */
    private boolean awaitsReturn(int group, TradeDates dates, long steadyMs) {
        Matching other = matching.computeIfAbsent(group, first -> new Matching());
        other.aheadSequence = Math.max(other.aheadSequence, dates.aheadSequence());
        boolean misdated = other.aheadSequence > other.doneSequence;
        boolean agrees = dates.agreedSequence() > other.aheadSequence;
        if (misdated && !settingsMs.isEmpty() && !isSame(other.sharedSettingMs, settingInForceMs())) {
            // It is this group that has moved, so their dates may be right.
            other.sharedSettingMs = 0;
        }
        if (misdated && agrees) {
            if (settingsMs.isEmpty()) {
                // The questions' entries will give this group a setting.
                return true;
            }
            if (isSame(other.sharedSettingMs, settingInForceMs())) {
                onReturn(List.of(settingInForceMs() + dates.aheadByMs()), settingInForceMs());
                dueMs = dates.aheadSequence() == other.aheadSequence ? dates.aheadMs() + 1 : Long.MAX_VALUE;
            }
            other.doneSequence = other.aheadSequence;
        }
        if (other.agreedSequence != dates.agreedSequence()) {
            other.agreedSequence = dates.agreedSequence();
            // A receipt that is replayed shows no setting.
            if (placeOf(dates.agreedMs() - steadyMs) >= 0 || placeOf(other.sharedSettingMs) < 0) {
                other.sharedSettingMs = dates.agreedMs() - steadyMs;
            }
        }
        return misdated && !agrees && (settingsMs.isEmpty() || isSame(other.sharedSettingMs, settingInForceMs()));
    }

    private long settingInForceMs() {
        return settingsMs.getLong(settingsMs.size() - 1);
    }

    static boolean isSame(long settingMs, long otherMs) {
        return Math.abs(settingMs - otherMs) <= Closings.MAX_SKEW_MS;
    }

    /** It is -1 for a setting that is not known. */
    private int placeOf(long settingMs) {
        int at = settingsMs.size() - 1;
        while (at >= 0 && !isSame(settingsMs.getLong(at), settingMs)) {
            at--;
        }
        return at;
    }

    private boolean hasLaterSettingAfter(int place, long settingMs) {
        for (int at = place + 1; at < settingsMs.size(); at++) {
            if (settingsMs.getLong(at) > settingMs) {
                return true;
            }
        }
        return false;
    }

    /** An entry that is replayed or comes late looks like a setting that is behind, but never like one ahead of them all. */
    private void onEntry(long timeMs, long steadyMs) {
        long settingMs = timeMs - steadyMs;
        if (Math.abs(settingMs - candidateMs) > PACE_MS / 4) {
            candidateMs = settingMs;
            candidateSinceMs = steadyMs;
        }
        boolean keepsPace = steadyMs - candidateSinceMs >= PACE_MS;
        int at = placeOf(settingMs);
        boolean isBack = hasLaterSettingAfter(at, settingMs);
        if (at < 0 && (keepsPace || !(isBack || settingsMs.isEmpty()))) {
            if (settingsMs.size() == MOST_SETTINGS) {
                settingsMs.removeAt(MOST_SETTINGS / 2);
            }
            settingsMs.addLong(settingMs);
            closingIsDue = false;
        } else if (at >= 0 && (keepsPace || isSame(timeMs, node.platform().epochMillis()))) {
            if (isBack) {
                onReturn(settingsMs.subList(at + 1, settingsMs.size()), settingMs);
                dueMs = timeMs - timeMs % 1_000;
                // They may have jumped with this group, and have yet to return.
                matching.values().forEach(other -> other.sharedSettingMs = settingMs);
            }
            while (settingsMs.size() > at + 1) {
                settingsMs.removeAt(at + 1);
            }
            settingsMs.setLong(at, settingMs);
        }
    }
}

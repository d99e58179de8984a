package io.kestrel.node.oms;

import static io.kestrel.node.oms.ClockReturns.isSame;

import io.kestrel.client.Caller;
import io.kestrel.node.common.CommonParts;
import io.kestrel.oms.OmsMachine;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.OmsCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The settings that the group's time has come back from, by which a reader's closing judges the returns before it. The leader may have
 * missed a return. So while one awaits a reader, every follower tells it what it has seen, and a closing waits for a majority's word.
 */
final class LeftSettings implements Caller.Answer {
    private static final long TELL_NS = 500_000_000;
    private static final int MOST_SETTINGS = 64;

    /** It came at that time of this member's steady clock. */
    private record Word(OmsCall.TellReturns said, long steadyMs) {
        boolean hasLeft(long settingMs) {
            return said.leftTimesMs().stream().anyMatch(timeMs -> isSame(timeMs - steadyMs, settingMs));
        }

        boolean overrules(long settingMs) {
            return said.returnedTimeMs() != 0 && !isAhead(settingMs, said.returnedTimeMs() - steadyMs);
        }
    }

    private record Waiting(Object caller, long timeMs, long settingMs, Consumer<OmsCall.CloseDays> judged) {}

    private final CommonParts node;

    /** They are later than where the time last came back to. */
    private final List<Long> settingsMs;

    private final Map<String, Word> words = new HashMap<>();
    private final List<Waiting> waiting = new ArrayList<>();
    private ClockNotes.Return last;

    /** The time of the last closing if that was a return's, and otherwise zero. */
    private long unjudgedMs;

    private @Nullable Caller leader;
    private long lastCall;
    private long toldNs;

    LeftSettings(CommonParts node, ClockNotes notes) {
        this.node = node;
        settingsMs = new ArrayList<>(notes.leftSettingsMs());
        last = notes.lastReturn().stream().findFirst().orElse(new ClockNotes.Return(0, 0));
        toldNs = node.platform().nanoTime() - TELL_NS;
    }

    List<Long> settingsMs() {
        return List.copyOf(settingsMs);
    }

    ClockNotes.Return lastReturn() {
        return last;
    }

    void onReturn(List<Long> fromSettingsMs, long toSettingMs) {
        fromSettingsMs.forEach(settingMs -> settingsMs.add(ClockNotes.rounded(settingMs)));
        settingsMs.removeIf(leftMs -> !isAhead(leftMs, toSettingMs));
        settingsMs.subList(0, Math.max(0, settingsMs.size() - MOST_SETTINGS)).clear();
        onClosingDue(toSettingMs);
    }

    /** A closing of about this time is that of the return which this member has seen. */
    void onClosingDue(long settingMs) {
        last = new ClockNotes.Return(settingMs, steadyMs() + settingMs);
    }

    void poll(OmsMachine oms, long nowNs, boolean leading) {
        unjudgedMs = oms.closingAwaitsReader() ? oms.lastClosingMs() : 0;
        if (unjudgedMs != 0 && !leading) {
            tellLeader(nowNs);
        } else if (leader != null) {
            leader.close();
            leader = null;
        }
        judgeIfHeard();
    }

    void onWord(OmsCall.TellReturns said) {
        words.put(said.member(), new Word(said, steadyMs()));
    }

    /** On the leader: passes on what a reader's request enters the log as. The group refuses it unless their clocks agree. */
    void judge(Object caller, long readerTimeMs, Consumer<OmsCall.CloseDays> judged) {
        waiting.add(new Waiting(caller, readerTimeMs, readerTimeMs - steadyMs(), judged));
    }

    void forget(Object caller) {
        waiting.removeIf(one -> one.caller.equals(caller));
    }

    void onLeadChanged() {
        waiting.clear();
    }

    private void judgeIfHeard() {
        if (waiting.isEmpty()) {
            return;
        }
        onWord(ownWord());
        words.values().removeIf(word -> word.said.closingMs() != unjudgedMs);
        if (unjudgedMs != 0 && words.size() <= node.replica().members().size() / 2) {
            return;
        }
        List<Waiting> due = List.copyOf(waiting);
        waiting.clear();
        for (Waiting reader : due) {
            boolean wasLeft = words.values().stream().anyMatch(word -> word.hasLeft(reader.settingMs))
                    && words.values().stream().noneMatch(word -> word.overrules(reader.settingMs));
            reader.judged.accept(new OmsCall.CloseDays(
                    reader.timeMs, wasLeft ? Change.Basis.READER_AGAINST_RETURNS : Change.Basis.READER));
        }
    }

    private void tellLeader(long nowNs) {
        if (leader == null) {
            leader = new Caller(node.platform(), node.replica().members(), node.key());
        }
        if (nowNs - toldNs >= TELL_NS) {
            toldNs = nowNs;
            // Its times would be stale if it were sent later.
            leader.cancel(lastCall);
            lastCall = leader.call(false, OmsCall.CODEC.encode(ownWord()), this);
        }
        leader.poll(nowNs);
    }

    private OmsCall.TellReturns ownWord() {
        long steadyMs = steadyMs();
        return new OmsCall.TellReturns(
                node.replica().name(),
                unjudgedMs,
                settingsMs.stream().map(settingMs -> steadyMs + settingMs).toList(),
                unjudgedMs != 0 && isSame(last.timeMs(), unjudgedMs) ? steadyMs + last.settingMs() : 0);
    }

    private long steadyMs() {
        return node.platform().nanoTime() / 1_000_000;
    }

    private static boolean isAhead(long settingMs, long otherMs) {
        return settingMs > otherMs && !isSame(settingMs, otherMs);
    }

    /** It tells again, whatever the answer. */
    @Override
    public void onReply(DirectBuffer reply) {}

    @Override
    public void onRejected(String cause) {}
}

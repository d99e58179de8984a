package io.kestrel.gateway.session;

import io.kestrel.protocol.Note;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the saves of a loop's sessions, and sends all that are waiting in one call, which is one entry of the log. A
 * session has one save at a time, which bounds them. See journal/text-order-entry.md.
 */
final class Saves {
    /** Only a save that goes alone may be longer. */
    static final int CALL_BYTES = 256 << 10;

    /** The rest of the link's window is left to logons and queries. */
    static final int MAX_CALLS = 16;

    /** While a call is unanswered the next one waits for half a round trip, and this long at most. */
    static final long MOST_GAP_NS = 1_000_000;

    private static final int SAVE_HEAD_BYTES = 32;
    private static final int NOTE_HEAD_BYTES = 16;

    /** The way to the group's leader. */
    interface Calls {
        /** Returns a number by which it can be cancelled. */
        long call(OmsCall call, Consumer<OmsReply> answer);
    }

    private static final class Pending {
        final OmsCall.Save save;
        final Consumer<OmsReply> answer;
        final long bytes;

        @Nullable
        Sent sent;

        Pending(OmsCall.Save save, Consumer<OmsReply> answer) {
            this.save = save;
            this.answer = answer;
            long sum = SAVE_HEAD_BYTES;
            for (Note note : save.notes()) {
                sum += NOTE_HEAD_BYTES + note.value().capacity();
            }
            this.bytes = sum;
        }
    }

    private static final class Sent {
        final List<Pending> saves = new ArrayList<>();
        long call;
        int awaited;
    }

    private final Calls calls;
    private final LongConsumer cancelCall;
    private final LongSupplier clockNs;
    private final LongConsumer wakeBy;
    private final ArrayDeque<Pending> waiting = new ArrayDeque<>();
    private final Long2ObjectHashMap<Pending> awaited = new Long2ObjectHashMap<>();
    private long lastNumber;
    private long waitingBytes;
    private int unansweredCalls;
    private long sentNs;
    private long gapNs;

    Saves(Calls calls, LongConsumer cancelCall, LongSupplier clockNs, LongConsumer wakeBy) {
        this.calls = calls;
        this.cancelCall = cancelCall;
        this.clockNs = clockNs;
        this.wakeBy = wakeBy;
    }

    /** Returns its number, which is positive. Its notes must stay as they are until it is answered. */
    long add(OmsCall.StoreNotes store, Consumer<OmsReply> answer) {
        var pending =
                new Pending(new OmsCall.Save(store.account(), store.token(), store.notes(), ++lastNumber), answer);
        waiting.add(pending);
        waitingBytes += pending.bytes;
        awaited.put(lastNumber, pending);
        return lastNumber;
    }

    /** It may still take effect. A call that nobody awaits is not sent to the next leader, which may not know its kind. */
    void cancel(long number) {
        Pending pending = awaited.remove(number);
        if (pending == null) {
            return;
        }
        if (pending.sent == null) {
            waiting.remove(pending);
            waitingBytes -= pending.bytes;
        } else if (--pending.sent.awaited == 0) {
            unansweredCalls--;
            cancelCall.accept(pending.sent.call);
        }
    }

    /** Saves go {@code together} once the leader is known to have {@link OmsCall.StoreSaves#RULES}. */
    void poll(long nowNs, boolean together) {
        while (!waiting.isEmpty() && (!together || unansweredCalls < MAX_CALLS)) {
            if (together && unansweredCalls > 0 && waitingBytes < CALL_BYTES && nowNs - sentNs < gapNs) {
                wakeBy.accept(sentNs + gapNs);
                return;
            }
            send(nowNs, together ? CALL_BYTES : 0);
        }
    }

    private void send(long nowNs, long mostBytes) {
        Sent sent = new Sent();
        List<OmsCall.Save> saves = new ArrayList<>();
        long bytes = 0;
        do {
            Pending next = waiting.remove();
            next.sent = sent;
            sent.saves.add(next);
            saves.add(next.save);
            bytes += next.bytes;
        } while (!waiting.isEmpty() && bytes + waiting.element().bytes <= mostBytes);
        waitingBytes -= bytes;
        sent.awaited = saves.size();
        sentNs = nowNs;
        unansweredCalls++;
        OmsCall.Save first = saves.get(0);
        sent.call = calls.call(
                saves.size() == 1
                        ? new OmsCall.StoreNotes(first.account(), first.token(), first.notes(), first.number())
                        : new OmsCall.StoreSaves(saves),
                reply -> onReply(sent, reply, nowNs));
    }

    private void onReply(Sent sent, OmsReply reply, long itsSentNs) {
        unansweredCalls--;
        gapNs = Math.min(MOST_GAP_NS, (clockNs.getAsLong() - itsSentNs) / 2);
        // An answer may end another session, whose cancel must not count this call as over a second time.
        sent.awaited = Integer.MAX_VALUE;
        for (int i = 0; i < sent.saves.size(); i++) {
            Pending pending = awaited.remove(sent.saves.get(i).save.number());
            if (pending != null) {
                pending.answer.accept(reply instanceof OmsReply.SavesStored all ? replyAt(all, i) : reply);
            }
        }
    }

    private static OmsReply replyAt(OmsReply.SavesStored all, int place) {
        String error = all.errors().get(place);
        return error.isEmpty() ? all.room() : new OmsReply.Failed(error);
    }
}

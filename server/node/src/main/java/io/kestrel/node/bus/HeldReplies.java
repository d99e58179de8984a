package io.kestrel.node.bus;

import io.kestrel.node.port.CallerSession;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.BusCall;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A bus's replies that wait for a second copy of what they confirm, or until the bus can no longer lose it with its tail. */
final class HeldReplies {
    /** Less than a consumer waits, so that it learns the cause. */
    static final long LONGEST_NS = 20_000_000_000L;

    private static final BusCall.Cursors UNCONFIRMED = BusCall.Cursors.failed(BusCall.Cursors.UNCONFIRMED);

    private record Held(
            long number,
            long safeNs,
            long endNs,
            CallerSession session,
            BusCall.Cursors answer,
            Consumer<BusCall.Cursors> reply) {}

    /** Since when a consumer has been at this cursor, or has had none. */
    private record Standing(List<BusCall.Cursor> cursor, long sinceNs) {}

    private final Platform platform;
    private final long marginNs;
    private final Deque<Held> held = new ArrayDeque<>();
    /** By stream and name, so that a call that is repeated does not wait the whole margin again. */
    private final Map<List<String>, Standing> standings = new HashMap<>();

    private long lastNumber;

    HeldReplies(Platform platform, long marginNs) {
        this.platform = platform;
        this.marginNs = marginNs;
    }

    /** A refusal is sent at once. */
    void hold(CallerSession session, BusCall call, BusCall.Cursors answer, Consumer<BusCall.Cursors> reply) {
        if (!answer.error().isEmpty()) {
            reply.accept(answer);
            return;
        }
        long nowNs = platform.nanoTime();
        List<BusCall.Cursor> cursor = answer.consumers().stream()
                .filter(each -> each.consumer().equals(call.consumer()))
                .toList();
        Standing standing = standings.merge(
                List.of(call.stream(), call.consumer()),
                new Standing(cursor, nowNs),
                (before, now) -> before.cursor.equals(cursor) ? before : now);
        lastNumber++;
        if (!session.isClosed()) {
            held.add(new Held(lastNumber, standing.sinceNs + marginNs, nowNs + LONGEST_NS, session, answer, reply));
        }
    }

    /** That of the latest reply that was held. */
    long lastNumber() {
        return lastNumber;
    }

    void releaseThrough(long number) {
        while (!held.isEmpty() && held.getFirst().number <= number) {
            Held first = held.remove();
            first.reply.accept(first.answer);
        }
        if (number == lastNumber) {
            standings.clear();
        }
    }

    void poll() {
        long nowNs = platform.nanoTime();
        List<Held> due = held.stream().filter(each -> isDue(each, nowNs)).toList();
        held.removeIf(each -> isDue(each, nowNs));
        due.forEach(each -> each.reply.accept(nowNs - each.safeNs >= 0 ? each.answer : UNCONFIRMED));
    }

    void forget(CallerSession session) {
        held.removeIf(reply -> reply.session.equals(session));
    }

    /** Another leader may change any consumer. */
    void onLeadChanged() {
        standings.clear();
    }

    private static boolean isDue(Held reply, long nowNs) {
        return nowNs - reply.safeNs >= 0 || nowNs - reply.endNs >= 0;
    }
}

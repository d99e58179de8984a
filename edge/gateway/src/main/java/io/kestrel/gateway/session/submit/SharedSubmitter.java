package io.kestrel.gateway.session.submit;

import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.shared.SharedAnswer;
import io.kestrel.protocol.shared.SharedAnswer.Kind;
import io.kestrel.protocol.shared.SharedRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Takes shared accounts' requests to one order-management group, many in a call, and asks after those that wait for matching. Accounts
 * take turns, and each is in one call at a time, so its requests are decided in order. For one thread.
 */
public final class SharedSubmitter {
    /** A request is then answered with what is known of it. */
    public static final long PATIENCE_NS = 5_000_000_000L;

    static final int MOST_WAITING_AN_ACCOUNT = 4_096;

    private static final int MOST_CALLS = 4;
    private static final int REQUESTS_A_TURN = 32;

    /** Between calls that are not full. Each costs the leader an entry or a round of its followers, whatever it holds. */
    private static final long GAP_NS = 2_000_000;

    private static final long RETRY_NS = 10_000_000;

    /** Calls the group's leader, whichever that is. */
    public interface Group {
        /** Answers on the same thread, or never. Returns what gives the call up. */
        Runnable call(OmsCall call, Consumer<OmsReply> answer);
    }

    private static final class Ticket {
        final SharedRequest request;
        final Consumer<SharedAnswer> listener;
        final long startNs;
        SharedAnswer known = SharedAnswer.of(Kind.UNKNOWN);

        @Nullable
        Call call;

        long askNs;
        boolean done;

        Ticket(SharedRequest request, Consumer<SharedAnswer> listener, long startNs) {
            this.request = request;
            this.listener = listener;
            this.startNs = startNs;
        }
    }

    /** An account's requests that have yet to be sent. It is either among the turns or in a call. */
    private record Lane(int account, Deque<Ticket> waiting) {}

    private static final class Call {
        final List<Ticket> tickets = new ArrayList<>();
        final List<Lane> lanes = new ArrayList<>();
        Runnable giveUp = () -> {};
        boolean ended;
    }

    private final Group group;
    private final LongSupplier nanoTime;
    private final LongConsumer wakeBy;
    private final Int2ObjectHashMap<Lane> lanes = new Int2ObjectHashMap<>();
    private final Deque<Lane> turns = new ArrayDeque<>();

    /** In the order of their timeouts. */
    private final Deque<Ticket> unanswered = new ArrayDeque<>();

    private final PriorityQueue<Ticket> pending =
            new PriorityQueue<>((one, other) -> Long.signum(one.askNs - other.askNs));
    private int calls;
    private boolean asking;
    private long nextCallNs;
    private long nextQuestionNs;

    /** {@code wakeBy} asks for a {@link #poll} no later than a time. */
    public SharedSubmitter(Group group, LongSupplier nanoTime, LongConsumer wakeBy) {
        this.group = group;
        this.nanoTime = nanoTime;
        this.wakeBy = wakeBy;
        nextCallNs = nanoTime.getAsLong();
        nextQuestionNs = nextCallNs;
    }

    /** The listener hears once, perhaps before this returns. */
    public void submit(SharedRequest request, Consumer<SharedAnswer> listener) {
        int account = request.key().account();
        Lane lane = lanes.get(account);
        if (lane == null) {
            lane = new Lane(account, new ArrayDeque<>());
            lanes.put(account, lane);
            turns.add(lane);
        } else if (lane.waiting.size() >= MOST_WAITING_AN_ACCOUNT) {
            listener.accept(SharedAnswer.of(Kind.OVERLOADED));
            return;
        }
        Ticket ticket = new Ticket(request, listener, nanoTime.getAsLong());
        lane.waiting.add(ticket);
        unanswered.add(ticket);
        wakeBy.accept(nextCallNs);
    }

    public void poll(long nowNs) {
        while (!unanswered.isEmpty()
                && (unanswered.element().done || nowNs - unanswered.element().startNs >= PATIENCE_NS)) {
            timeOut(unanswered.remove());
        }
        while (!turns.isEmpty() && calls < MOST_CALLS && nowNs - nextCallNs >= 0) {
            send(nowNs);
        }
        if (!pending.isEmpty() && !asking && nowNs - questionNs() >= 0) {
            ask(nowNs);
        }
        if (!turns.isEmpty() && calls < MOST_CALLS) {
            wakeBy.accept(nextCallNs);
        }
        if (!pending.isEmpty() && !asking) {
            wakeBy.accept(questionNs());
        }
        if (!unanswered.isEmpty()) {
            wakeBy.accept(unanswered.element().startNs + PATIENCE_NS);
        }
    }

    private long questionNs() {
        return nextQuestionNs + Math.max(0, pending.element().askNs - nextQuestionNs);
    }

    /** A call that nobody waits for any more is not sent to the next leader. */
    private void timeOut(Ticket ticket) {
        Call call = ticket.call;
        finish(ticket);
        if (call != null && !call.ended && call.tickets.stream().allMatch(other -> other.done)) {
            call.giveUp.run();
            end(call);
        }
    }

    private static void finish(Ticket ticket) {
        if (!ticket.done) {
            ticket.done = true;
            ticket.listener.accept(ticket.known);
        }
    }

    private void send(long nowNs) {
        Call call = new Call();
        while (!turns.isEmpty() && call.tickets.size() < OmsCall.SubmitShared.MAX_REQUESTS) {
            Lane lane = turns.remove();
            call.lanes.add(lane);
            int limit = Math.min(OmsCall.SubmitShared.MAX_REQUESTS, call.tickets.size() + REQUESTS_A_TURN);
            while (!lane.waiting.isEmpty() && call.tickets.size() < limit) {
                Ticket ticket = lane.waiting.remove();
                if (!ticket.done) {
                    ticket.call = call;
                    call.tickets.add(ticket);
                }
            }
        }
        calls++;
        if (call.tickets.isEmpty()) {
            end(call);
            return;
        }
        nextCallNs = turns.isEmpty() ? nowNs + GAP_NS : nowNs;
        var requests = call.tickets.stream().map(ticket -> ticket.request).toList();
        call.giveUp = group.call(new OmsCall.SubmitShared(requests), reply -> onSubmitted(call, reply));
    }

    private void onSubmitted(Call call, OmsReply reply) {
        if (call.ended) {
            return;
        }
        long nowNs = nanoTime.getAsLong();
        List<SharedAnswer> answers = answersIn(reply);
        for (int at = call.tickets.size() - 1; at >= answers.size(); at--) {
            Ticket untaken = call.tickets.get(at);
            call.lanes.stream()
                    .filter(lane -> lane.account == untaken.request.key().account())
                    .forEach(lane -> lane.waiting.addFirst(untaken));
        }
        if (answers.isEmpty()) {
            nextCallNs = nowNs + RETRY_NS;
        }
        end(call);
        for (int at = 0; at < answers.size(); at++) {
            call.tickets.get(at).known = answers.get(at);
            follow(call.tickets.get(at), nowNs);
        }
        wakeBy.accept(nowNs);
    }

    private void end(Call call) {
        call.ended = true;
        calls--;
        for (Lane lane : call.lanes) {
            if (lane.waiting.isEmpty()) {
                lanes.remove(lane.account);
            } else {
                turns.add(lane);
            }
        }
    }

    /** The longer one has waited, the less often it is asked about, so those of a lost matching group crowd out no others. */
    private void follow(Ticket ticket, long nowNs) {
        if (ticket.known.kind() != Kind.PENDING) {
            finish(ticket);
        } else if (!ticket.done) {
            ticket.askNs = nowNs + (nowNs - ticket.startNs) / 8;
            pending.add(ticket);
        }
    }

    private void ask(long nowNs) {
        List<Ticket> due = new ArrayList<>();
        // Those that are nearly due go along.
        while (!pending.isEmpty()
                && due.size() < OmsCall.GetSharedAnswers.MAX_REQUESTS
                && pending.element().askNs - nowNs < GAP_NS) {
            due.add(pending.remove());
        }
        due.removeIf(ticket -> ticket.done);
        if (due.isEmpty()) {
            return;
        }
        asking = true;
        nextQuestionNs = due.size() < OmsCall.GetSharedAnswers.MAX_REQUESTS ? nowNs + GAP_NS : nowNs;
        var names = due.stream().map(ticket -> ticket.request.name()).toList();
        var unused = group.call(new OmsCall.GetSharedAnswers(names), reply -> onAsked(due, answersIn(reply)));
    }

    private void onAsked(List<Ticket> due, List<SharedAnswer> answers) {
        asking = false;
        long nowNs = nanoTime.getAsLong();
        for (int at = 0; at < due.size(); at++) {
            Ticket ticket = due.get(at);
            if (at < answers.size()) {
                ticket.known = answers.get(at).asFirstGiven(ticket.known);
            }
            follow(ticket, nowNs);
        }
        wakeBy.accept(nowNs);
    }

    private static List<SharedAnswer> answersIn(OmsReply reply) {
        return reply instanceof OmsReply.SharedAnswers given ? given.answers() : List.of();
    }
}

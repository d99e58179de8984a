package io.kestrel.client;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Key;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Proof;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.routing.GroupLink;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.agrona.DirectBuffer;

/**
 * Has replicas check the proofs of a process that lacks the cluster's secret. Any replica that knows the revocations will do, so each idle one is sent a batch, and
 * leaders only while no follower answers. Any thread may ask; the rest is for the loop. Each question holds a connection, which bounds them.
 */
public final class Vouchers {
    /** A batch goes to another replica too after this long. */
    private static final long OVERDUE_NS = 100_000_000;

    private static final long PATIENCE_NS = 4_000_000_000L;
    private static final String UNANSWERED = "busy: no replica answers, so this process " + NodeStatus.CANNOT_TELL;

    /** Less than {@code status} waits, which would otherwise take this process for dead. */
    private static final long HASTE_NS = 250_000_000;

    private static final String LEADERLESS =
            "busy: no replica hears a leader, so this process " + NodeStatus.CANNOT_TELL;

    private record Question(Proof proof, boolean patient, long askedNs, CompletableFuture<DirectBuffer> welcome) {}

    private static final class Voucher {
        final GroupLink group;
        List<Question> batch = List.of();
        long call;
        long sentNs;
        boolean overdue;
        /** Whether its last answer said that it may have missed a retirement. */
        boolean stale;

        Voucher(GroupLink group) {
            this.group = group;
        }

        boolean isResting(long nowNs) {
            return overdue || (stale && nowNs - sentNs < OVERDUE_NS);
        }
    }

    private final Platform platform;
    private final Executor loop;
    private final Key key;
    private final Map<String, GroupLink> groups = new LinkedHashMap<>();
    private final Map<Link, Voucher> vouchers = new LinkedHashMap<>();
    private final Deque<Question> waiting = new ArrayDeque<>();
    /** Oldest first. Answered ones are dropped from the front. */
    private final Deque<Question> open = new ArrayDeque<>();
    /** Those that are not patient, and that a replica could not answer. */
    private final Set<Question> doubted = new LinkedHashSet<>();

    public Vouchers(Platform platform, Executor loop, Key key) {
        this.platform = platform;
        this.loop = loop;
        this.key = key;
        platform.add(this::poll);
    }

    /** From now on this group's members are asked too. */
    public void use(String group, List<Member> members) {
        groups.computeIfAbsent(group, absent -> GroupLink.toAll(platform, members, key, new Answers(group)));
    }

    /**
     * Fails with a {@link MalformedException}.
     *
     * @param patient whether to wait out an election, once a replica has said that it hears no leader
     */
    public CompletableFuture<DirectBuffer> ask(Proof proof, boolean patient) {
        var welcome = new CompletableFuture<DirectBuffer>();
        loop.execute(() -> {
            Question question = new Question(proof, patient, platform.nanoTime(), welcome);
            waiting.add(question);
            open.add(question);
        });
        return welcome;
    }

    private boolean poll(long nowNs) {
        groups.values().forEach(group -> group.poll(nowNs));
        while (!open.isEmpty() && (open.getFirst().welcome.isDone() || nowNs - open.getFirst().askedNs > PATIENCE_NS)) {
            CompletableFuture<DirectBuffer> welcome = open.remove().welcome;
            if (!welcome.isDone()) {
                welcome.completeExceptionally(new MalformedException(UNANSWERED));
            }
        }
        if (!doubted.isEmpty()) {
            refuseWhatNoneCanTell(nowNs);
        }
        while (!waiting.isEmpty() && waiting.getFirst().welcome.isDone()) {
            waiting.remove();
        }
        if (!open.isEmpty()) {
            deal(nowNs);
        }
        return false;
    }

    private void refuseWhatNoneCanTell(long nowNs) {
        for (Question question : doubted) {
            if (nowNs - question.askedNs > HASTE_NS) {
                question.welcome.completeExceptionally(new MalformedException(LEADERLESS));
            }
        }
        doubted.removeIf(question -> question.welcome.isDone());
    }

    private void deal(long nowNs) {
        boolean hasFollower = false;
        for (Map.Entry<Link, Voucher> each : vouchers.entrySet()) {
            Voucher voucher = each.getValue();
            if (!voucher.batch.isEmpty() && !voucher.overdue && nowNs - voucher.sentNs > OVERDUE_NS) {
                voucher.overdue = true;
                voucher.batch.forEach(waiting::addFirst);
            }
            hasFollower |= !voucher.isResting(nowNs) && !voucher.group.isLeader(each.getKey());
        }
        for (Map.Entry<Link, Voucher> each : vouchers.entrySet()) {
            Voucher voucher = each.getValue();
            if (voucher.batch.isEmpty()
                    && !voucher.isResting(nowNs)
                    && !(hasFollower && voucher.group.isLeader(each.getKey()))) {
                send(each.getKey(), voucher, nowNs);
            }
        }
    }

    private void send(Link member, Voucher voucher, long nowNs) {
        List<Question> batch = new ArrayList<>();
        while (!waiting.isEmpty() && batch.size() < NodeMessage.Vouch.MAX_PROOFS) {
            Question next = waiting.remove();
            if (!next.welcome.isDone()) {
                batch.add(next);
            }
        }
        if (!batch.isEmpty()) {
            voucher.batch = batch;
            voucher.sentNs = nowNs;
            voucher.group.send(
                    member,
                    new NodeMessage.Vouch(
                            ++voucher.call, batch.stream().map(Question::proof).toList()));
        }
    }

    private void onVouched(Voucher voucher, NodeMessage.Vouched answer) {
        if (answer.call() != voucher.call || answer.verdicts().size() != voucher.batch.size()) {
            throw new MalformedException("these verdicts are not of the proofs that were sent");
        }
        for (int i = 0; i < voucher.batch.size(); i++) {
            Question question = voucher.batch.get(i);
            NodeMessage.Verdict verdict = answer.verdicts().get(i);
            if (!answer.current()) {
                waiting.addFirst(question);
                if (!question.patient) {
                    doubted.add(question);
                }
            } else if (verdict.refusal().isEmpty()) {
                question.welcome.complete(Writer.copyOf(verdict.welcome()));
            } else {
                question.welcome.completeExceptionally(new MalformedException(verdict.refusal()));
            }
        }
        voucher.batch = List.of();
        voucher.overdue = false;
        voucher.stale = !answer.current();
    }

    private final class Answers implements GroupLink.Members {
        private final String group;

        Answers(String group) {
            this.group = group;
        }

        @Override
        public void onOpen(Link member) {
            vouchers.put(member, new Voucher(requireNonNull(groups.get(group))));
        }

        @Override
        public void onMessage(Link member, NodeMessage message) {
            if (message instanceof NodeMessage.Vouched answer) {
                onVouched(requireNonNull(vouchers.get(member)), answer);
            }
        }

        @Override
        public void onClose(Link member) {
            Voucher gone = vouchers.remove(member);
            if (gone != null && !gone.overdue) {
                gone.batch.forEach(waiting::addFirst);
            }
        }
    }
}

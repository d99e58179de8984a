package io.kestrel.api;

import io.kestrel.client.GroupClient;
import io.kestrel.client.KestrelException;
import io.kestrel.client.OmsClient;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.shared.RequestId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.agrona.DirectBuffer;

/** The link that takes orders to one order-management group, and what its answers say of the venue's date. For any thread. */
final class OrderLink {
    final LockedSubmitter submitter = new LockedSubmitter(this::call);

    private final GroupClient group;
    private final OmsClient queries;
    private final Recent<OmsReply> question = new Recent<>(Duration.ofMillis(100), this::ask);
    private final VenueDate date = new VenueDate();
    private volatile long floorMs;
    private volatile boolean hasRules;

    OrderLink(GroupClient group, OmsClient queries) {
        this.group = group;
        this.queries = queries;
    }

    /** It never fails: a call that has no answer in time gets {@link OmsReply.Failed}. */
    private CompletableFuture<OmsReply> call(OmsCall call) {
        DirectBuffer body = OmsCall.CODEC.encode(call);
        long sentNs = System.nanoTime();
        return CompletableFuture.completedFuture(body)
                .thenCompose(same -> group.callAsync(call instanceof OmsCall.Query, body, Backend.TIMEOUT))
                .thenApply(answer -> note(OmsReply.CODEC.decode(answer), sentNs))
                .exceptionally(failure -> new OmsReply.Failed(String.valueOf(failure.getMessage())));
    }

    /** A leader of an earlier release would close the link that brought it any call about shared accounts. It may block. */
    void requireRules() {
        hasRules = hasRules || Feature.SHARED_ACCOUNTS.isIn(queries.venue().rulesVersion());
        if (!hasRules) {
            throw new Refusal(503, Feature.SHARED_ACCOUNTS.refusal());
        }
    }

    /** Whether a request can be sent without waiting for {@link #requireRules}, nor for {@link #learnDate} if it needs an ID. */
    boolean isReady(boolean needsId) {
        return hasRules && (!needsId || knowsDate());
    }

    boolean knowsDate() {
        return date.isRecent(System.nanoTime());
    }

    /** Blocks unless it has a recent reading. */
    OrderLink learnDate() {
        if (!knowsDate() && question.get() instanceof OmsReply.Failed failed) {
            throw new KestrelException(failed.cause());
        }
        return this;
    }

    long dateMs() {
        return date.at(System.nanoTime()).orElseThrow();
    }

    /** Just after a recovery, only IDs from a few seconds ahead are taken. */
    RequestId newId() {
        long nowMs = dateMs();
        long timeMs = Math.min(Math.max(nowMs, floorMs + 1), nowMs + RequestId.MOST_AHEAD_MS);
        return RequestId.at(timeMs, ThreadLocalRandom.current());
    }

    private OmsReply ask() {
        requireRules();
        return call(new OmsCall.SubmitShared(List.of())).join();
    }

    private OmsReply note(OmsReply reply, long sentNs) {
        if (reply instanceof OmsReply.SharedAnswers answers && answers.timeMs() != 0) {
            floorMs = answers.floorMs();
            date.onAnswer(answers.timeMs(), sentNs, System.nanoTime());
        }
        return reply;
    }
}

package io.kestrel.client;

import io.kestrel.protocol.Member;
import io.kestrel.protocol.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Calls a group's leader from any thread, riding out failovers until the timeout. */
public final class GroupClient {
    private final Connections connections;
    private final List<Member> members;
    private final List<Deadline> deadlines = new ArrayList<>();
    private @Nullable Caller caller;

    GroupClient(Connections connections, List<Member> members) {
        this.connections = connections;
        this.members = members;
    }

    /** Returns the reply. A command that times out may still take effect. */
    public DirectBuffer call(boolean query, DirectBuffer body, Duration timeout) {
        return Waiting.forResult(callAsync(query, body, timeout));
    }

    /** The future completes on the connections' thread, which its dependants must not block. */
    public CompletableFuture<DirectBuffer> callAsync(boolean query, DirectBuffer body, Duration timeout) {
        DirectBuffer copy = Writer.copyOf(body);
        return connections.onLoop(platform -> {
            if (caller == null) {
                caller = new Caller(platform, members, connections.key());
            }
            var reply = new CompletableFuture<DirectBuffer>();
            long call = caller.call(query, copy, new Caller.Answer() {
                @Override
                public void onReply(DirectBuffer answer) {
                    reply.complete(Writer.copyOf(answer));
                }

                @Override
                public void onRejected(String cause) {
                    reply.completeExceptionally(new KestrelException(cause));
                }
            });
            deadlines.add(new Deadline(call, platform.nanoTime(), timeout, reply));
            return reply;
        });
    }

    void poll(long nowNs) {
        Caller calls = caller;
        if (calls == null) {
            return;
        }
        calls.poll(nowNs);
        for (Deadline deadline : deadlines) {
            if (nowNs - deadline.startNs() > deadline.timeout().toNanos()) {
                calls.cancel(deadline.call());
                deadline.reply()
                        .completeExceptionally(new KestrelException("no leader answered in "
                                + deadline.timeout().toMillis() + " ms (" + calls.describe() + ")"));
            }
        }
        deadlines.removeIf(deadline -> deadline.reply().isDone());
    }

    private record Deadline(long call, long startNs, Duration timeout, CompletableFuture<DirectBuffer> reply) {}
}

package io.kestrel.feed;

import io.kestrel.client.Caller;
import io.kestrel.config.ClusterConfig;
import io.kestrel.gateway.session.listing.Listings;
import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Puts one question at a time to the first order-management group, and to the others too if that is slow. Each has the listings. */
final class AnyGroup implements Listings.Source {
    private static final long HEAD_START_NS = 250_000_000;

    private record Question(OmsCall call, Consumer<OmsReply> answer, long askedNs) {}

    private final Platform platform;
    private final Key key;
    private final List<Caller> groups = new ArrayList<>();
    private final List<Runnable> cancellations = new ArrayList<>();
    private @Nullable Question open;
    private boolean askedAll;
    private boolean firstWasSlow;
    private int instruments;

    AnyGroup(Platform platform, ClusterConfig config, Key key) {
        this.platform = platform;
        this.key = key;
        onGrowth(config);
    }

    void onGrowth(ClusterConfig config) {
        while (groups.size() < config.groups("oms")) {
            groups.add(new Caller(platform, config.members("oms-" + (groups.size() + 1)), key));
        }
    }

    @Override
    public void call(OmsCall call, Consumer<OmsReply> answer) {
        Question question = new Question(call, answer, platform.nanoTime());
        open = question;
        askedAll = false;
        ask(groups.get(0), call, reply -> finish(question, reply, false));
    }

    /** For how long no group has answered. */
    long waitedNs(long nowNs) {
        return open == null ? 0 : nowNs - open.askedNs;
    }

    void poll(long nowNs) {
        groups.forEach(group -> group.poll(nowNs));
        Question question = open;
        if (question != null && !askedAll && (firstWasSlow || waitedNs(nowNs) >= HEAD_START_NS)) {
            askedAll = true;
            groups.subList(1, groups.size()).forEach(group -> askLater(group, question));
        }
    }

    /** A new group gets the market before its first account, and one that was away may lack the latest listing. */
    private void askLater(Caller group, Question question) {
        ask(group, new OmsCall.GetVenue(), state -> {
            if (state instanceof OmsReply.Venue venue
                    && !venue.accounts().isEmpty()
                    && venue.instruments() >= instruments) {
                ask(group, question.call, reply -> finish(question, reply, true));
            }
        });
    }

    private void finish(Question question, OmsReply reply, boolean byLater) {
        cancellations.forEach(Runnable::run);
        cancellations.clear();
        open = null;
        firstWasSlow = byLater;
        instruments = reply instanceof OmsReply.Venue venue ? venue.instruments() : instruments;
        question.answer.accept(reply);
    }

    private void ask(Caller group, OmsCall query, Consumer<OmsReply> answer) {
        long call = group.call(true, OmsCall.CODEC.encode(query), new Caller.Answer() {
            @Override
            public void onReply(DirectBuffer body) {
                answer.accept(OmsReply.CODEC.decode(body));
            }

            @Override
            public void onRejected(String cause) {
                answer.accept(new OmsReply.Failed(cause));
            }
        });
        cancellations.add(() -> group.cancel(call));
    }
}

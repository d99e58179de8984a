package io.kestrel.gateway.session.reports;

import io.kestrel.client.Chain;
import io.kestrel.client.KestrelException;
import io.kestrel.client.NearFollower;
import io.kestrel.client.RangeUnavailableException;
import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.routing.GroupLink;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One loop's readings of an order-management group's reports, from the members that its {@link NearFollower} chooses. */
public final class ReportSource implements NearFollower.Listener {
    private final String stream;
    private final NearFollower member;
    private final GroupLink group;
    private final List<Reading> readings = new ArrayList<>();
    private @Nullable EarlyReading early;
    private long lastSubscription;

    public ReportSource(Platform platform, List<Member> members, Key key, String stream) {
        this.stream = stream;
        this.member = new NearFollower(platform, members, key, stream, this);
        this.group = member.group();
    }

    public Reading newReading(Reading.Sink sink) {
        return add(new Reading(this, sink, false));
    }

    /** One that traders' answers wait for, and which therefore reads from two members. */
    public Reading newLiveReading(Reading.Sink sink) {
        return add(new Reading(this, sink, true));
    }

    /** There is at most one. {@code sink} gets each body of {@link io.kestrel.protocol.EarlyAnswers}. */
    public EarlyReading newEarlyReading(Consumer<DirectBuffer> sink) {
        early = new EarlyReading(group, sink);
        return early;
    }

    private Reading add(Reading reading) {
        readings.add(reading);
        return reading;
    }

    public void remove(Reading reading) {
        reading.stop();
        readings.remove(reading);
    }

    Tap tap(Chain after, List<Integer> accounts, List<AccountRange> ranges) {
        return new Tap(++lastSubscription, stream, after, accounts, ranges, member::send);
    }

    Tap tapSecond(Chain after, List<Integer> accounts, List<AccountRange> ranges) {
        return new Tap(++lastSubscription, stream, after, accounts, ranges, member::sendToSecond);
    }

    void onExpected() {
        member.onExpected();
    }

    boolean hasSecond() {
        return member.hasSecond();
    }

    void leaveSecond() {
        member.leaveSecond();
    }

    public void poll(long nowNs) {
        group.poll(nowNs);
        if (early != null) {
            early.poll();
        }
        boolean watched = false;
        for (int i = 0; i < readings.size(); i++) {
            Reading reading = readings.get(i);
            if (reading.isRunning() && !watched) {
                watched = true;
                member.watch(nowNs, reading.hasAccounts());
            }
            if (reading.isRunning() && !group.refusal().isEmpty()) {
                reading.fail(new KestrelException("reading " + stream + " was refused: " + group.refusal()));
            } else if (reading.isRunning() && member.isChosen()) {
                reading.poll();
            }
        }
    }

    @Override
    public void onLeaving() {
        readings.forEach(Reading::unsubscribe);
    }

    @Override
    public void onLeavingForSecond() {
        readings.forEach(reading -> reading.goOnWithSecond(member::send));
    }

    @Override
    public void onLeavingSecond() {
        readings.forEach(Reading::unsubscribeSecond);
    }

    @Override
    public void onMessage(NodeMessage message) {
        if (message instanceof NodeMessage.Picked picked) {
            Reading reading = readingOf(picked.subscription());
            if (reading != null) {
                boolean chosen = !reading.isSecond(picked.subscription());
                reading.onExcerpt(picked.subscription(), picked.excerpt());
                if (chosen) {
                    member.onRead(picked.excerpt().last().id());
                }
            }
        } else if (message instanceof NodeMessage.AccountsChanged changed) {
            Reading reading = readingOf(changed.subscription());
            if (reading != null) {
                reading.onAccountsChanged(changed.subscription());
            }
        } else if (message instanceof NodeMessage.Reply reply && early != null) {
            early.sink.accept(reply.body());
        } else if (message instanceof NodeMessage.Unavailable absent) {
            onUnavailable(absent);
        } else if (message instanceof NodeMessage.Rejected rejected) {
            throw new IllegalStateException("order management does not give this gateway reports: " + rejected.cause());
        }
    }

    private void onUnavailable(NodeMessage.Unavailable absent) {
        Reading reading = readingOf(absent.subscription());
        if (reading != null && reading.isSecond(absent.subscription())) {
            member.leaveSecond();
        } else if (reading != null && absent.cause() == NodeMessage.Absence.TRIMMED) {
            reading.fail(new RangeUnavailableException(stream, absent.cause(), absent.trimmedId(), absent.lastId()));
        } else if (reading != null) {
            member.leave();
        }
    }

    private @Nullable Reading readingOf(long subscription) {
        for (int i = 0; i < readings.size(); i++) {
            if (readings.get(i).has(subscription)) {
                return readings.get(i);
            }
        }
        return null;
    }
}

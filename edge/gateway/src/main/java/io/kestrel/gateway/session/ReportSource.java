package io.kestrel.gateway.session;

import io.kestrel.client.KestrelException;
import io.kestrel.client.NearFollower;
import io.kestrel.client.RangeUnavailableException;
import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.GroupLink;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One loop's readings of an order-management group's reports, which all come from one {@link NearFollower}. */
final class ReportSource implements NearFollower.Listener {
    private final String stream;
    private final NearFollower member;
    private final GroupLink group;
    private final List<Reading> readings = new ArrayList<>();
    private long lastSubscription;

    ReportSource(Platform platform, List<Member> members, Key key, String stream) {
        this.stream = stream;
        this.member = new NearFollower(platform, members, key, stream, this);
        this.group = member.group();
    }

    Reading newReading(Reading.Sink sink) {
        Reading reading = new Reading(this, sink);
        readings.add(reading);
        return reading;
    }

    /** Returns the new subscription's number. */
    long subscribe(long afterId, List<Integer> accounts) {
        send(new NodeMessage.SubscribeAccounts(++lastSubscription, stream, afterId, accounts));
        return lastSubscription;
    }

    void send(NodeMessage message) {
        member.send(message);
    }

    void poll(long nowNs) {
        group.poll(nowNs);
        boolean watched = false;
        for (int i = 0; i < readings.size(); i++) {
            Reading reading = readings.get(i);
            if (reading.isRunning() && !watched) {
                watched = true;
                member.watch(nowNs);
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
    public void onMessage(NodeMessage message) {
        if (message instanceof NodeMessage.Picked picked) {
            Reading reading = readingOf(picked.subscription());
            if (reading != null) {
                reading.onExcerpt(stream, picked.excerpt());
                member.onRead(picked.excerpt().last().id());
            }
        } else if (message instanceof NodeMessage.AccountsChanged changed) {
            Reading reading = readingOf(changed.subscription());
            if (reading != null) {
                reading.onAccountsChanged();
            }
        } else if (message instanceof NodeMessage.Unavailable absent) {
            onUnavailable(absent);
        } else if (message instanceof NodeMessage.Rejected rejected) {
            throw new IllegalStateException("order management does not give this gateway reports: " + rejected.cause());
        }
    }

    private void onUnavailable(NodeMessage.Unavailable absent) {
        Reading reading = readingOf(absent.subscription());
        if (reading != null && absent.cause() == NodeMessage.Absence.TRIMMED) {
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

package io.kestrel.gateway.session;

import io.kestrel.gateway.session.submit.SharedSubmitter;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.shared.SharedAnswer;
import io.kestrel.protocol.shared.SharedRequest;
import java.util.function.Consumer;

/**
 * How a session of a watch key or of a shared account finds its place among an account's reports. It puts no login into the log, so it can oust nobody. It
 * asks for the account's last report, while the feed may be either ahead of the answer or behind it.
 */
final class Watch {
    private final Session session;
    private Point seen = Point.START;
    private boolean canShare;
    private boolean described;
    private boolean started;
    private int questions;

    Watch(Session session) {
        this.session = session;
    }

    /** Checks the key, and the first time starts the session. */
    void ask() {
        if (trades() && !canShare) {
            askForRules();
            return;
        }
        questions++;
        OmsCall question = trades()
                ? new OmsCall.GetSharing(session.tradeKey())
                : new OmsCall.GetWatch(session.account(), session.keySerial(), session.secret);
        session.call(question, reply -> {
            questions--;
            if (!(reply instanceof OmsReply.Watch answer)) {
                closeUntilUpgraded();
            } else if (answer.outcome() != Outcome.ACCEPTED) {
                session.end(answer.outcome());
            } else if (!described) {
                described = true;
                session.call(
                        new OmsCall.DescribeOrders(
                                session.account(), session.logon.resume() ? session.logon.lastReport() : 0),
                        this::onDescribed);
            } else if (answer.undescribed()) {
                // The group had no room for the account.
                session.end(Outcome.OVERLOADED);
            } else if (!started) {
                started = true;
                see(answer.lastRequest(), answer.lastReport(), answer.streamId());
                session.begin(0, seen);
            }
        });
    }

    void submit(SharedRequest request, SharedSubmitter to, Consumer<SharedAnswer> listener) {
        if (!trades()) {
            session.close(CloseCause.NOT_ALLOWED, "a watch key cannot trade");
            return;
        }
        to.submit(
                request,
                answer -> session.guard(() -> {
                    if (!session.closed) {
                        if (answer.repeated() || !answer.isAccepted()) {
                            session.onWaste();
                        }
                        listener.accept(answer);
                    }
                }));
    }

    private boolean trades() {
        return session.identity.scope() == Scope.TRADE;
    }

    /** A leader of an earlier release would close the link that brought it the question. */
    private void askForRules() {
        session.call(new OmsCall.GetVenue(), reply -> {
            canShare = reply instanceof OmsReply.Venue venue && Feature.SHARED_ACCOUNTS.isIn(venue.rulesVersion());
            if (canShare) {
                ask();
            } else {
                session.close(CloseCause.UNAVAILABLE, Feature.SHARED_ACCOUNTS.refusal());
            }
        });
    }

    boolean isAsking() {
        return questions > 0;
    }

    /** A session that went on without it would never be told of new and refused orders. */
    private void onDescribed(OmsReply reply) {
        if (reply instanceof OmsReply.Done) {
            ask();
        } else {
            closeUntilUpgraded();
        }
    }

    private void closeUntilUpgraded() {
        session.close(CloseCause.UNAVAILABLE, "order management takes no watch keys before it is upgraded");
    }

    /** Returns whether the report is one to deliver. */
    boolean take(Report report, long streamId) {
        if (!report.kind.isNumbered()) {
            // No trader has this token. It says that one of the account's keys may no longer hold.
            if (report.kind == Report.Kind.SESSION_ENDED && report.token == 0) {
                ask();
            }
            return false;
        }
        if (!started) {
            see(report.request, report.number, streamId);
        }
        return report.number > seen.lastReport();
    }

    private void see(long request, long report, long streamId) {
        seen = new Point(
                Math.max(seen.lastRequest(), request),
                Math.max(seen.lastReport(), report),
                Math.max(seen.streamId(), streamId));
    }
}

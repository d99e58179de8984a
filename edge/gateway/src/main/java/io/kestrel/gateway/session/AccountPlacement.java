package io.kestrel.gateway.session;

import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds each account's group. Only a recovery takes an account from its group, so the groups are asked only about one that is not yet known. */
final class AccountPlacement {
    private final List<View> views = new ArrayList<>();
    /** Each with the clock's value when it came: only an answer to a later question can rule it out. */
    private final Map<Session, Long> waiting = new LinkedHashMap<>();

    private long clock;

    void add(OmsGroup group) {
        View view = new View(group);
        views.add(view);
        view.refresh();
    }

    void place(Session session) {
        OmsGroup group = groupOf(session.account());
        if (group != null) {
            session.join(group);
        } else {
            waiting.put(session, ++clock);
            views.forEach(View::refresh);
        }
    }

    void forget(Session session) {
        waiting.remove(session);
    }

    void doubt(OmsGroup recovered) {
        views.get(recovered.number - 1).accounts = List.of();
    }

    private @Nullable OmsGroup groupOf(int account) {
        for (View view : views) {
            if (view.accounts.stream().anyMatch(range -> range.contains(account))) {
                return view.group;
            }
        }
        return null;
    }

    private void settle() {
        long allAsOf = views.stream().mapToLong(view -> view.asOf).min().orElse(clock);
        new LinkedHashMap<>(waiting).forEach((session, cameAt) -> {
            OmsGroup group = groupOf(session.account());
            if (group != null) {
                forget(session);
                session.guard(() -> session.join(group));
            } else if (cameAt <= allAsOf) {
                forget(session);
                refuse(session, session.account());
            }
        });
    }

    /** A client gives up on an unknown account, so the log must agree that this gateway's file has every group. */
    void refuse(BaseSession session, int account) {
        int asked = views.size();
        views.get(0).group.call(new OmsCall.GetCapacities(), reply -> {
            if (reply instanceof OmsReply.Capacities logged && logged.memory().omsGroups() > asked) {
                session.close(CloseCause.UNAVAILABLE, "this gateway's cluster file lacks oms-" + (asked + 1));
            } else {
                session.close(CloseCause.UNKNOWN_ACCOUNT, "there is no account " + account);
            }
        });
    }

    /** What one group has said. */
    private final class View {
        private final OmsGroup group;
        private List<AccountRange> accounts = List.of();
        private long asOf;
        private boolean asking;

        View(OmsGroup group) {
            this.group = group;
        }

        void refresh() {
            if (asking || asOf == clock || waiting.isEmpty()) {
                return;
            }
            asking = true;
            long askedAt = clock;
            group.call(new OmsCall.GetVenue(), reply -> {
                asking = false;
                if (reply instanceof OmsReply.Venue venue) {
                    accounts = venue.accounts();
                    asOf = askedAt;
                    settle();
                    refresh();
                }
            });
        }
    }
}

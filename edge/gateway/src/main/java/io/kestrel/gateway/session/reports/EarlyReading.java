package io.kestrel.gateway.session.reports;

import io.kestrel.platform.Link;
import io.kestrel.protocol.EarlyAnswers;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.routing.GroupLink;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** Keeps order management's leader told which accounts want {@link EarlyAnswers} on this loop. */
public final class EarlyReading {
    final Consumer<DirectBuffer> sink;

    private final GroupLink group;
    private final IntHashSet accounts = new IntHashSet();
    private final IntHashSet changed = new IntHashSet();
    private @Nullable Link told;

    EarlyReading(GroupLink group, Consumer<DirectBuffer> sink) {
        this.group = group;
        this.sink = sink;
    }

    public void set(int account, boolean wanted) {
        if (wanted ? accounts.add(account) : accounts.remove(account)) {
            changed.add(account);
        }
    }

    void poll() {
        if (told == null || !group.isLeader(told)) {
            told = group.leader();
            if (told == null) {
                return;
            }
            changed.addAll(accounts);
        }
        if (!changed.isEmpty()) {
            List<Integer> added = new ArrayList<>();
            List<Integer> removed = new ArrayList<>();
            changed.forEachInt(account -> (accounts.contains(account) ? added : removed).add(account));
            group.send(new NodeMessage.ChangeAccounts(EarlyAnswers.CALL, added, removed));
            changed.clear();
            changed.compact();
        }
    }
}

package io.kestrel.node;

import io.kestrel.platform.Scope;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsCall;
import io.kestrel.replication.ReplicaView;
import io.kestrel.stream.Host;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a command out of the log if it may be a copy that its caller has finished with. This is all that protects commands
 * that carry no condition. It concerns only callers who watch the lead: they ask several times a second, number their
 * calls upwards, and send the unanswered ones again on a new link.
 */
final class LateCopies {
    private static final int RULES_WITH_CONDITIONS = 4;

    /** A command that sets {@code name}, which may undo one that set {@code rival}. */
    private record Setting(String name, String rival, boolean hasCondition) {
        Setting(String name, boolean hasCondition) {
            this(name, name, hasCondition);
        }
    }

    private static final class Watcher {
        final long sender;
        long lastCommand = Long.MIN_VALUE;
        boolean outlivedLead;
        boolean overtaken;

        Watcher(long sender) {
            this.sender = sender;
        }
    }

    private final ReplicaView replica;
    private final Host host;
    private final String groupKind;
    private final Map<Session, Watcher> watchers = new LinkedHashMap<>();
    private final RecentSettings settings = new RecentSettings();

    LateCopies(ReplicaView replica, Host host, String groupKind) {
        this.replica = replica;
        this.host = host;
        this.groupKind = groupKind;
    }

    void onWatch(Session session) {
        closeIfOvertaken(session, watchers.computeIfAbsent(session, first -> new Watcher(settings.join())));
    }

    /** What was sent to this node as leader may have been answered by another. */
    void onLeadLost() {
        watchers.values().forEach(watcher -> watcher.outlivedLead = true);
    }

    /**
     * Whether a call goes on. A link that may hold old commands is closed, since only a caller who still waits will come
     * again. A repeat on a sound link needs nothing: its original is answered there.
     */
    boolean admits(Session session, NodeMessage.Call call) {
        if (!replica.isLeading()) {
            return true;
        }
        Watcher watcher = watchers.get(session);
        if (call.query()) {
            // Queries that overlap would put off the close for ever.
            return watcher == null || !watcher.overtaken;
        }
        Setting setting = settingOf(session.scope(), call.body());
        if (watcher != null && !isFresh(session, watcher, call.call(), setting)) {
            return false;
        }
        if (setting != null) {
            settings.add(setting.name, watcher == null ? RecentSettings.STRANGER : watcher.sender);
        }
        return true;
    }

    void forget(Session session) {
        watchers.remove(session);
    }

    private boolean isFresh(Session session, Watcher watcher, long call, @Nullable Setting setting) {
        if (watcher.outlivedLead) {
            session.close();
            return false;
        }
        if (call <= watcher.lastCommand) {
            return false;
        }
        watcher.lastCommand = call;
        if (setting != null && settings.isOvertaken(setting.rival, watcher.sender)) {
            watcher.overtaken |= !(setting.hasCondition && checksConditions());
        }
        closeIfOvertaken(session, watcher);
        return !watcher.overtaken;
    }

    /** Its earlier commands are answered first, or they would be sent again too. */
    private static void closeIfOvertaken(Session session, Watcher watcher) {
        if (watcher.overtaken && session.unansweredBytes == 0) {
            session.close();
        }
    }

    private boolean checksConditions() {
        return host.machine().rules().started() >= RULES_WITH_CONDITIONS;
    }

    private @Nullable Setting settingOf(Scope sender, DirectBuffer command) {
        if (groupKind.equals("oms") && (sender == Scope.ADMIN || sender == Scope.NODE)) {
            return settingOf(OmsCall.CODEC.decode(command));
        }
        if (groupKind.equals("bus")
                && sender == Scope.ADMIN
                && BusCall.CODEC.decode(command) instanceof BusCall.Registration change) {
            boolean hasCondition = change.nextNumber() != 0;
            String cursor = change.consumer() + " of " + change.stream();
            return change instanceof BusCall.Retire
                    ? new Setting("retire " + cursor, "register " + cursor, hasCondition)
                    : new Setting("register " + cursor, "retire " + cursor, hasCondition);
        }
        return null;
    }

    private @Nullable Setting settingOf(OmsCall call) {
        if (call instanceof OmsCall.Admin admin) {
            return admin.change()
                    .setting()
                    .map(name -> new Setting(name, admin.nextAuditNumber() != 0))
                    .orElse(null);
        } else if (call instanceof OmsCall.KeepConsumers keep) {
            return new Setting("consumers of bus " + keep.busGroup(), false);
        } else if (call instanceof OmsCall.StoreNotes save && !checksConditions()) {
            return new Setting("notes of account " + save.account(), false);
        }
        return null;
    }
}

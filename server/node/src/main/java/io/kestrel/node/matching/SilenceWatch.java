package io.kestrel.node.matching;

import io.kestrel.matching.MatchingMachine;
import io.kestrel.node.port.CallerSession;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.machine.MatchingCall;
import io.kestrel.replication.ReplicaView;
import io.kestrel.replication.raft.GroupClock;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.apply.Proposer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A matching leader's watch over the order-management groups whose orders it may have to pull. Their publishers call ten times a
 * second even with nothing to send, so it needs no message of its own, and logs nothing while all are heard. The same calls
 * reveal a group that has never sent anything, and so has been told of no halt or resume.
 */
final class SilenceWatch {
    private static final long LOOK_NS = 500_000_000;

    private final String group;
    private final ReplicaView replica;
    private final Proposer proposer;
    private final GroupClock clock;

    /** By their orders streams, the watched groups that have not been heard since the last look. */
    private final Map<String, Integer> unheard = new HashMap<>();

    /** The streams whose publishers have called since the last look. */
    private final Set<String> heard = new HashSet<>();

    private boolean begun;
    private long lookedNs;
    private boolean mayHaveLoggedSilence;
    private boolean proposing;

    SilenceWatch(String group, ReplicaView replica, Proposer proposer, GroupClock clock) {
        this.clock = clock;
        this.group = group;
        this.replica = replica;
        this.proposer = proposer;
    }

    void onHeard(CallerSession sender, String stream) {
        if (sender.scope() == Scope.NODE) {
            unheard.remove(stream);
            heard.add(stream);
        }
    }

    /** A lead can end and resume within a term, and its proposals are then never answered. */
    void onLeadChanged() {
        begun = false;
        proposing = false;
    }

    /** Call it on a leader whose machine is at rest. */
    void poll(MatchingMachine matching, long nowNs) {
        if (!begun) {
            begun = true;
            mayHaveLoggedSilence = !matching.watchedGroups().isEmpty();
        } else if (nowNs - lookedNs < LOOK_NS || proposing || !replica.hasRoom()) {
            // One look at a time, so that a log which stalls gathers no silence.
            return;
        } else {
            if (mayHaveLoggedSilence || !unheard.isEmpty()) {
                log(unheard.values().stream().sorted().toList(), (nowNs - lookedNs) / 1_000_000);
            }
            meetThoseLeftOut(matching);
            if (matching.hasExpiries() && replica.hasRoom()) {
                propose(new MatchingCall.Expire(clock.laterMs()));
            }
        }
        lookedNs = nowNs;
        heard.clear();
        unheard.clear();
        matching.watchedGroups().forEach(oms -> unheard.put(Streams.orders(oms, Streams.source(group)), oms));
    }

    private void meetThoseLeftOut(MatchingMachine matching) {
        for (String stream : heard) {
            if (matching.receives(stream) && matching.hasLeftOut(Streams.source(stream)) && replica.hasRoom()) {
                propose(new MatchingCall.Meet(Streams.source(stream)));
            }
        }
    }

    private void log(List<Integer> silent, long forMs) {
        mayHaveLoggedSilence = !silent.isEmpty();
        propose(new MatchingCall.Silence(silent, forMs));
    }

    private void propose(MatchingCall call) {
        proposing = true;
        proposer.propose(new LogCommand.Call(MatchingCall.CODEC.encode(call)), applied -> proposing = false);
    }
}

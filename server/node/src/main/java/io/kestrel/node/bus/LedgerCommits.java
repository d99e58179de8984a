package io.kestrel.node.bus;

import io.kestrel.bus.BusMachine;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.LedgerQuorum;
import io.kestrel.node.common.LedgerVotes;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.ConsumerList;
import java.util.HashMap;
import java.util.Map;
import org.agrona.DirectBuffer;

/**
 * Keeps one ledger's key from releasing the trim. Every ledger's cursor holds it, and moves only by that ledger's own key, or as far
 * as a majority of the ledgers ask, which they do for one that stays behind.
 */
final class LedgerCommits {
    private final Map<ConsumerList.Name, LedgerVotes<Long>> votes = new HashMap<>();

    /** Why a ledger's command is refused, or empty. The machine takes any group's stream for the venue's, which counts against no share. */
    static String objectionTo(DirectBuffer command, BusMachine bus, ClusterConfig config) {
        return BusCall.CODEC.decode(command) instanceof BusCall.Register register
                        && bus.ledgersOn(register.stream()) == 0
                        && !config.publishedStreams().contains(register.stream())
                ? "the bus's cluster file has no group that publishes " + register.stream()
                : "";
    }

    /** What is logged for a ledger's command. One that may move nothing yet becomes a commit of nothing, and the ledger repeats it. */
    DirectBuffer entryFor(String ledger, DirectBuffer command, BusMachine bus, ClusterConfig config) {
        if (!(BusCall.CODEC.decode(command) instanceof BusCall.Commit commit)) {
            return command;
        }
        long id = bus.isRegistered(commit) ? allowedId(ledger, commit, bus, config) : 0;
        return BusCall.CODEC.encode(new BusCall.Commit(commit.stream(), commit.consumer(), id));
    }

    private long allowedId(String ledger, BusCall.Commit commit, BusMachine bus, ClusterConfig config) {
        int needed = LedgerQuorum.copiesNeeded(config, commit.stream());
        if (commit.consumer().equals(BusCall.cursorOfLedger(ledger))) {
            // With fewer cursors than that, all of them would be no majority.
            return bus.ledgersOn(commit.stream()) >= needed ? commit.id() : 0;
        }
        return votes.computeIfAbsent(
                        new ConsumerList.Name(commit.stream(), commit.consumer()), name -> new LedgerVotes<>())
                .cast(ledger, commit.id(), needed)
                .orElse(0L);
    }
}

package io.kestrel.simulator;

import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.simulator.exchange.Exchange;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rare events that a batch of seeds must reach, or its passing would mean little. */
public enum Situation {
    ALL_MEMBER_ELECTION("by all members"),
    READMISSION("readmitted by"),
    OLD_DISK_CAUGHT_BY_WITNESS("its disk is behind what it promised"),
    DAMAGED_LOG("was synced, and is damaged"),
    DAMAGED_SNAPSHOT("the snapshot is damaged"),
    FOREIGN_DISK_REFUSED("the data folder belongs to"),
    RESTART_FROM_CHANGES("with changes from"),
    SNAPSHOT_TRANSFER("installed a snapshot"),
    UNDO("undid entries"),
    LEADER_WITHOUT_MAJORITY("it cannot hear a majority"),
    LEADER_NOT_HEARD("this node is not heard by"),
    LEADER_SHORT_OF_ROOM("this node is short of room"),
    LEADER_WITH_A_SLOW_DISK("this node's disk is slow"),
    FAILED_SYNC("has a sync fail"),
    FULL_DISK("No space left"),
    CANCEL_ONLY("is refused: cancel_only"),
    OVERLOADED("is refused: overloaded"),
    EXPIRED_REPORTS("gets a snapshot for expired reports"),
    RESULTS_FROM_MATCHING("because the bus is late"),
    RESULTS_FROM_THE_BUS_AGAIN("from the bus again"),
    STALE_TERM_REFUSAL,
    TRIMMED_RANGE_REFUSAL,
    REFILL_FROM_DISK,
    REFILL_FROM_PEER,
    STUCK_DISK_NOTICED,
    MEMBER_REMOVED;

    private final @Nullable String logged;

    Situation(String logged) {
        this.logged = logged;
    }

    Situation() {
        this.logged = null;
    }

    /** Adds each situation to {@code reached} as the exchange meets it. */
    static void watch(Exchange exchange, Set<Situation> reached) {
        exchange.world().trace().onEvent((host, event) -> {
            for (Situation situation : values()) {
                if (situation.logged != null && event.contains(situation.logged)) {
                    reached.add(situation);
                }
            }
        });
        exchange.wiretap().listen((link, message) -> {
            if (message instanceof NodeMessage.Refused refused && refused.cause() == NodeMessage.Refusal.STALE_TERM) {
                reached.add(STALE_TERM_REFUSAL);
            } else if (message instanceof NodeMessage.Unavailable absent
                    && absent.cause() == NodeMessage.Absence.TRIMMED) {
                reached.add(TRIMMED_RANGE_REFUSAL);
            }
        });
        exchange.onSample(status -> {
            if (status.members().size() < exchange.shape().replicas()) {
                reached.add(MEMBER_REMOVED);
            }
            if (status.waitingFor().contains("stuck")) {
                reached.add(STUCK_DISK_NOTICED);
            }
            for (NodeStatus.Output output : status.outputs()) {
                if (status.role().equals("leader") && output.publishedId() > 0 && output.diskReads() > 0) {
                    reached.add(REFILL_FROM_DISK);
                }
                if (output.peerReads() > 0) {
                    reached.add(REFILL_FROM_PEER);
                }
            }
        });
    }
}

package io.kestrel.node.oms;

import io.kestrel.node.routes.Pressures;
import io.kestrel.oms.OmsMachine;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.Pressure;
import io.kestrel.protocol.Streams;
import io.kestrel.replication.ReplicaView;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.apply.Proposer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The order-management leader's control of its input. It holds gateways' batches back while matching is behind, and
 * puts the streams' pressure into the log, where it makes the venue cancel-only or closes it.
 */
final class InputControl {
    private static final long EVERY_NS = 50_000_000;
    private static final long TICK_NS = OmsCall.Tick.EVERY_MS * 1_000_000;

    /** How long the new leader of a full venue lets requests wait, in case it hears that there is room again. */
    private static final long HEARING_NS = 1_000_000_000;

    /** Orders that may wait for every matching group before new ones wait at the gateways instead. */
    private static final long BACKLOG_ORDERS = 100_000;

    /** Refusals are logged and reported too. They may take this part of the disks' reserve, and thrice that as reports. */
    private static final int REFUSALS_PARTS = 64;

    private static final long LEAST_REFUSALS_BYTES = 64 << 10;

    private final Platform platform;
    private final String group;
    private final ReplicaView replica;
    private final Proposer proposer;
    private final Pressures pressures;
    /** For the venue and each matching group: what its receiver has last said, or what this leader found in the log. */
    private final Map<Integer, Pressure> lastKnown = new HashMap<>();

    private long term;
    private long ledNs;
    private long nextNs;
    private long nextTickNs;
    private long heldUntilNs;
    private List<Integer> matchingGroups = List.of();
    private boolean backlogged;
    private boolean takesShed;

    /** The bytes of batches that may still pass. It runs down only while the group's disks, or its requests stream, are full. */
    private long roomBytes = Long.MAX_VALUE;

    InputControl(Platform platform, String group, ReplicaView replica, Proposer proposer, Pressures pressures) {
        this.platform = platform;
        this.group = group;
        this.replica = replica;
        this.proposer = proposer;
        this.pressures = pressures;
        this.nextNs = platform.nanoTime();
        this.nextTickNs = nextNs;
        this.heldUntilNs = nextNs;
    }

    /** Closes the input for a time, so that a backup finds the groups at rest. It opens again by itself. */
    void hold(int millis) {
        heldUntilNs = platform.nanoTime() + millis * 1_000_000L;
    }

    void onPassed(int bytes) {
        roomBytes -= bytes;
        if (roomBytes <= 0) {
            platform.log("requests now wait unanswered, because there is no room for more refusals");
        }
    }

    /** A new leader's is shut until {@link #poll} has seen what the last one left. */
    boolean isOpen() {
        return term == replica.term()
                && !backlogged
                && roomBytes > 0
                && platform.nanoTime() - heldUntilNs >= 0
                && replica.hasRoom()
                && !replica.isLogFull();
    }

    boolean takesShed() {
        return takesShed;
    }

    /** One stalled matching group must not stop the others, so it alone closes nothing. */
    private boolean isBacklogged(OmsMachine oms) {
        for (int i = 0; i < matchingGroups.size(); i++) {
            if (oms.awaitingReceipt(matchingGroups.get(i)) < BACKLOG_ORDERS) {
                return false;
            }
        }
        return !matchingGroups.isEmpty();
    }

    /** Call it whenever the machine is at rest. */
    void poll(OmsMachine oms, long nowNs) {
        backlogged = isBacklogged(oms);
        takesShed = Feature.SHEDDING.isIn(oms.rules().started());
        if (term != replica.term()) {
            term = replica.term();
            ledNs = nowNs;
            lastKnown.clear();
            nextNs = nowNs;
            // An earlier leader may have used up the room for refusals.
            roomBytes = oms.pressure(0) == Pressure.FULL ? 0 : Long.MAX_VALUE;
            matchingGroups = oms.matchingGroups();
        }
        if (proposer.isStalled(nowNs)) {
            tick(oms, OmsCall.Tick.EVERY_GATEWAY, nowNs);
        }
        if (nowNs - nextNs < 0 || !replica.hasRoom()) {
            return;
        }
        nextNs = nowNs + EVERY_NS;
        matchingGroups = oms.matchingGroups();
        boolean known = pressures.isOverallKnown();
        long refusalsBytes = Math.max(LEAST_REFUSALS_BYTES, pressures.reserveBytes() / REFUSALS_PARTS);
        if (pressures.ownOf(Streams.requests(Streams.source(group))) == Pressure.FULL) {
            // The rest of the budget is no less than the reserve, and a request's record is larger than the request.
            roomBytes = Math.min(roomBytes, Math.min(refusalsBytes, pressures.reserveBytes() / 4));
        } else if (pressures.ofGroupsDisks() == Pressure.FULL) {
            roomBytes = Math.min(roomBytes, refusalsBytes);
        } else if (known || nowNs - ledNs > HEARING_NS) {
            roomBytes = Long.MAX_VALUE;
        }
        set(oms, 0, pressures.own(), pressures.ofReceivers(), known);
        for (int matching : matchingGroups) {
            String orders = Streams.orders(Streams.source(group), matching);
            set(oms, matching, pressures.ownOf(orders), pressures.ofReceiver(orders), pressures.isKnown(orders));
        }
        tick(oms, 0, nowNs);
    }

    private void tick(OmsMachine oms, long renewed, long nowNs) {
        if (nowNs - nextTickNs >= 0 && oms.needsTicks()) {
            // Those of a stall must add up to its length, so late ones are made up for.
            nextTickNs = nowNs + TICK_NS - (renewed == 0 ? 0 : Math.min(nowNs - nextTickNs, 4 * TICK_NS));
            propose(new OmsCall.Tick(renewed, List.of()));
        }
    }

    /** A receiver that this leader has not heard keeps the pressure that the log gives it. */
    private void set(OmsMachine oms, int matching, Pressure own, Pressure heard, boolean known) {
        if (known) {
            lastKnown.put(matching, heard);
        }
        Pressure ofReceiver = heard.worse(lastKnown.computeIfAbsent(matching, oms::receiverPressure));
        Pressure level = own.worse(ofReceiver);
        if (oms.pressure(matching) != level) {
            platform.log("pressure on " + (matching == 0 ? "the venue" : "matching-" + matching) + " is now " + level);
        }
        if (oms.pressure(matching) != level
                || (Feature.RECEIVERS_PRESSURE.isIn(oms.rules().started())
                        && oms.receiverPressure(matching) != ofReceiver)) {
            propose(new OmsCall.SetPressure(matching, level, ofReceiver));
        }
    }

    private void propose(OmsCall call) {
        proposer.propose(new LogCommand.Call(OmsCall.CODEC.encode(call)), applied -> {});
    }
}

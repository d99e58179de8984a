package io.kestrel.node.matching;

import io.kestrel.matching.MatchingMachine;
import io.kestrel.node.common.CommonParts;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.machine.MatchingCall;
import io.kestrel.stream.LogCommand;
import java.util.List;
import java.util.stream.Stream;

/**
 * Knows which order-management groups are short of room. New orders of others would trade with theirs, which they may be unable to cancel.
 * The leader logs them, and the next one goes by that until it has heard a group, or the group counts as lost.
 */
final class RoomWatch {
    private static final long EVERY_NS = 10_000_000;
    private static final long LOST_NS = MatchingCall.Silence.LIMIT_MS * 1_000_000;

    private final CommonParts node;

    private List<Integer> groups = List.of();
    private long nextNs;
    private long followedNs;
    private boolean proposing;

    RoomWatch(CommonParts node) {
        this.node = node;
        onLeadChanged();
    }

    boolean isAnyOtherShort(String orders) {
        return groups.size() > 1 || (groups.size() == 1 && groups.get(0) != Streams.source(orders));
    }

    void onLeadChanged() {
        nextNs = node.platform().nanoTime();
        followedNs = nextNs;
        proposing = false;
    }

    /** Call it whenever the machine is at rest. */
    void poll(MatchingMachine matching, long nowNs, boolean leading) {
        if (nowNs - nextNs < 0) {
            return;
        }
        nextNs = nowNs + EVERY_NS;
        List<Integer> logged = matching.groupsShortOfRoom();
        groups = leading ? withNews(logged, nowNs) : logged;
        if (!groups.equals(logged)
                && !proposing
                && matching.rules().started() >= 6
                && node.replica().hasRoom()) {
            proposing = true;
            var call = MatchingCall.CODEC.encode(new MatchingCall.ShortOfRoom(groups));
            node.proposer().propose(new LogCommand.Call(call), applied -> proposing = false);
        }
    }

    private List<Integer> withNews(List<Integer> logged, long nowNs) {
        Stream<Integer> unheard = logged.stream()
                .filter(group -> nowNs - followedNs < LOST_NS
                        && !node.pressures().isKnown(Streams.receipts(Streams.source(node.group()), group)));
        return Stream.concat(unheard, node.pressures().sendersShortOfRoom(nowNs - LOST_NS).stream())
                .sorted()
                .toList();
    }
}

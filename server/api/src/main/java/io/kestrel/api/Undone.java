package io.kestrel.api;

import io.kestrel.protocol.Bust;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Trade;
import java.util.List;
import java.util.function.Predicate;

/**
 * What order management knows of the rows that restores have undone. Under rules older than the sixth it noted nothing.
 *
 * @param lost by order-management group, in order
 */
record Undone(List<List<OmsReply.LostResults>> lost, Predicate<Bust> stands) {
    static final Undone NOTHING = new Undone(List.of(), bust -> true);

    /** For a trade of this group's stream. */
    boolean includes(int omsGroup, Trade trade) {
        return omsGroup <= lost.size() && lost.get(omsGroup - 1).stream().anyMatch(results -> results.include(trade));
    }

    /** Whether a group has noted which of a matching group's results it lost in the restore that jumped to an ID. */
    boolean reaches(int omsGroup, int matchingGroup, long restoreId) {
        return omsGroup <= lost.size()
                && lost.get(omsGroup - 1).stream()
                        .anyMatch(results -> results.matchingGroup() == matchingGroup
                                && results.afterId() < restoreId
                                && restoreId <= results.throughId());
    }

    boolean includes(Bust bust) {
        return !stands.test(bust);
    }

    /** Changes with each restore that undoes anything. */
    Position mark() {
        List<OmsReply.LostResults> all = lost.stream().flatMap(List::stream).toList();
        return new Position(
                all.stream().mapToLong(OmsReply.LostResults::throughId).max().orElse(0), all.size());
    }
}

package io.kestrel.oms;

import static io.kestrel.oms.RefusedException.refuseIf;

import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.OmsChange.Movement;
import io.kestrel.state.Pool;
import java.util.List;

/** How full the tables are, and whether an operator's change fits in them. */
record Occupancy(OmsState state) {
    void requireRoomFor(List<Movement> movements) {
        record Holding(int account, int asset) {}
        Accounts accounts = state.accounts;
        List<Holding> added = movements.stream()
                .filter(moved -> state.holdings.find(accounts.slot(moved.account()), moved.asset()) == Pool.NONE)
                .map(moved -> new Holding(moved.account(), moved.asset()))
                .distinct()
                .toList();
        require(
                Capacity.ACCOUNTS,
                added.stream()
                        .map(Holding::account)
                        .filter(account -> accounts.slot(account) == Pool.NONE)
                        .distinct()
                        .count());
        require(Capacity.HOLDINGS, added.size());
    }

    void requireRoomForAccount(int account) {
        require(Capacity.ACCOUNTS, state.accounts.slot(account) == Pool.NONE ? 1 : 0);
    }

    private void require(Capacity table, long rows) {
        long capacity = state.capacities.of(table);
        refuseIf(
                rows > 0 && state.venue.hasRules2() && used(table) + rows > capacity,
                "this group's capacity is " + capacity + " " + table.label() + ", and it has " + used(table));
    }

    long used(Capacity table) {
        return switch (table) {
            case OPEN_ORDERS -> state.orders.count();
            case PENDING_AMENDS -> state.amends.count();
            case ACCOUNTS -> state.accounts.lastSlot();
            case HOLDINGS -> state.holdings.count();
            case WAITING_REQUESTS ->
                state.venue.matchingGroups().stream()
                        .mapToLong(state.sent::waiting)
                        .max()
                        .orElse(0);
            case NOTE_BYTES, RECORD_BYTES -> 0;
        };
    }
}

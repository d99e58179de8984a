package io.kestrel.oms;

import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import io.kestrel.state.Table;

/** What each account has of each asset. Holdings are numbered from 1 and never removed. */
final class Holdings {
    static final int CASH = 0;

    private static final int AVAILABLE = 0;
    private static final int FROZEN = 1;
    private static final int OLDER = 2;

    private final Accounts accounts;
    private final Table table;
    private final LongArray moves;

    Holdings(Memory memory, Accounts accounts) {
        this.accounts = accounts;
        table = new Table(memory, 3);
        moves = memory.array(1);
    }

    /** {@link Pool#NONE}, which holds nothing, if the account never had the asset. */
    int find(int slot, int asset) {
        return asset == CASH ? (int) accounts.get(slot, Accounts.CASH_HOLDING) : table.find(slot, asset);
    }

    int open(int slot, int asset) {
        int holding = find(slot, asset);
        if (holding == Pool.NONE) {
            holding = table.insert(slot, asset);
            table.set(holding, OLDER, newest(slot));
            accounts.setDetail(slot, Accounts.NEWEST_HOLDING, holding);
            if (asset == CASH) {
                accounts.set(slot, Accounts.CASH_HOLDING, holding);
            }
        }
        return holding;
    }

    long touch(int slot, int asset) {
        return table.touch(slot, asset);
    }

    /**
     * Freezes an amount if it is available. The supply cap bounds what is available, but not quite what is frozen: funds
     * that were spent on a matching group whose results lag can come back through another and be frozen again.
     */
    boolean freeze(int holding, long amount) {
        if (available(holding) < amount || frozen(holding) > Long.MAX_VALUE - amount) {
            return false;
        }
        unfreeze(holding, -amount, -amount);
        return true;
    }

    /** Takes {@code amount} out of what is frozen. Of that, {@code returned} is available again and the rest is spent. */
    void unfreeze(int holding, long amount, long returned) {
        table.add(holding, FROZEN, -amount);
        credit(holding, returned);
    }

    void credit(int holding, long amount) {
        table.add(holding, AVAILABLE, amount);
        moves.add(0, 1);
    }

    long available(int holding) {
        return table.get(holding, AVAILABLE);
    }

    long frozen(int holding) {
        return table.get(holding, FROZEN);
    }

    int asset(int holding) {
        return (int) table.key2(holding);
    }

    int newest(int slot) {
        return (int) accounts.detail(slot, Accounts.NEWEST_HOLDING);
    }

    /** The same account's holding before this one, or {@link Pool#NONE}. */
    int older(int holding) {
        return (int) table.get(holding, OLDER);
    }

    int count() {
        return table.size();
    }

    /** Rises whenever funds move. */
    long version() {
        return moves.get(0);
    }
}

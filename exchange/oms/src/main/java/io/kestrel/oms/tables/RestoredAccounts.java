package io.kestrel.oms.tables;

import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Restores;
import io.kestrel.state.Memory;
import io.kestrel.state.Table;
import java.util.stream.IntStream;

/** Each account's {@link Restores}. */
public final class RestoredAccounts {
    private static final int LAST_REQUEST = 0;

    private final Accounts accounts;

    /** By slot and the backup's generation. */
    private final Table rows;

    RestoredAccounts(Memory memory, Accounts accounts) {
        this.accounts = accounts;
        rows = new Table(memory, 1);
    }

    /** Call it before the accounts start the next generation. */
    public void onRestore() {
        for (int slot = 1; slot <= accounts.lastSlot(); slot++) {
            if (accounts.getInt(slot, Accounts.OPEN_ORDERS) > 0) {
                rows.set(
                        rows.findOrInsert(slot, generation()), LAST_REQUEST, accounts.get(slot, Accounts.LAST_REQUEST));
            }
        }
    }

    public Restores of(int slot) {
        return new Restores(IntStream.range(1, generation())
                .mapToObj(from -> new Restores.Restore(from, rows.get(rows.find(slot, from), LAST_REQUEST)))
                .filter(restore -> restore.lastRequest() > 0)
                .toList());
    }

    private int generation() {
        return Generations.of(accounts.reportsStart());
    }
}

package io.kestrel.oms.tables;

import static io.kestrel.state.Fields.getLong;

import io.kestrel.oms.runs.Worklist;
import io.kestrel.state.HashIndex;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import io.kestrel.state.Prefetcher;
import java.math.BigInteger;
import java.util.stream.IntStream;

/** What each account has of each asset. Holdings are numbered from 1 and never removed. */
public final class Holdings {
    public static final int CASH = 0;

    /** The account's slot (high half) and the asset. */
    private static final int KEY = 0;

    private static final int AVAILABLE = 1;
    private static final int FROZEN = 2;
    private static final int OLDER = 3;
    private static final int FIELDS = 4;

    private static final int FEW = 16;

    final ComingHoldings coming;

    private final Accounts accounts;
    private final Pool pool;
    /** Cash is not in it: the account points to that. */
    private final HashIndex index;

    private final LongArray version;

    /** Its one word says whether each account's holdings are counted, which they are from the second rules on. */
    private final LongArray isCounted;

    private final Overflows overflows;

    /** How many available balances are above 2^63 - 1. It is not stored. */
    private int overflowed;

    private boolean hasEverOverflowed;

    Holdings(Memory memory, Accounts accounts, VenueTable venue) {
        this.accounts = accounts;
        pool = new Pool(memory, FIELDS);
        index = new HashIndex(memory);
        version = memory.array(1);
        isCounted = memory.since(OmsState.LAYOUT_OF_RULES_2).array(1);
        coming = new ComingHoldings(memory.since(OmsState.LAYOUT_OF_RULES_4));
        overflows = new Overflows(memory, venue);
    }

    void startRules2() {
        isCounted.set(0, 1);
        for (int holding = 1; holding <= count(); holding++) {
            accounts.addExtra(slot(holding), Accounts.HOLDINGS, 1);
        }
    }

    /** Whether an account has nothing at all. One with very many holdings is not searched, and counts as funded. */
    public boolean areEmpty(int slot) {
        int holding = newest(slot);
        for (int looked = 0; holding != Pool.NONE && looked < FEW && (word(holding) | frozen(holding)) == 0; looked++) {
            holding = older(holding);
        }
        return holding == Pool.NONE;
    }

    /** {@link Pool#NONE}, which holds nothing, if the account never had the asset. */
    public int find(int slot, int asset) {
        if (asset == CASH) {
            return cash(slot);
        }
        int hash = hash(slot, asset);
        int likely = index.firstRecord(hash);
        if (likely == Pool.NONE || pool.get(likely, KEY) == key(slot, asset)) {
            return likely;
        }
        for (int at = index.first(hash); at != HashIndex.END; at = index.next(at, hash)) {
            if (pool.get(index.record(at), KEY) == key(slot, asset)) {
                return index.record(at);
            }
        }
        return Pool.NONE;
    }

    /** The same, at once if it is {@code likely}. */
    int find(int slot, int asset, int likely) {
        return pool.get(likely, KEY) == key(slot, asset) ? likely : find(slot, asset);
    }

    /** Whether the account ever had the asset. Cash needs no hint, and its holding is not read. */
    boolean exists(int slot, int asset, int likely) {
        return (asset == CASH ? cash(slot) : find(slot, asset, likely)) != Pool.NONE;
    }

    public int cash(int slot) {
        return accounts.getInt(slot, Accounts.CASH_HOLDING);
    }

    public int open(int slot, int asset) {
        int holding = find(slot, asset);
        return holding == Pool.NONE ? create(slot, asset) : holding;
    }

    private int create(int slot, int asset) {
        coming.onMade(slot, asset);
        int holding = pool.allocate();
        pool.set(holding, KEY, key(slot, asset));
        pool.set(holding, OLDER, newest(slot));
        accounts.setInt(slot, Accounts.NEWEST_HOLDING, holding);
        if (isCounted.get(0) != 0) {
            accounts.addExtra(slot, Accounts.HOLDINGS, 1);
        }
        if (asset == CASH) {
            accounts.setInt(slot, Accounts.CASH_HOLDING, holding);
        } else {
            index.add(hash(slot, asset), holding);
        }
        return holding;
    }

    public HashIndex index() {
        return index;
    }

    public static int hash(int slot, int asset) {
        return HashIndex.hash(slot, asset);
    }

    private static long key(int slot, int asset) {
        return (long) slot << Integer.SIZE | asset;
    }

    /**
     * Freezes an amount if it is available. The supply cap bounds what is available, but not quite what is frozen: funds
     * that were spent on a matching group whose results lag can come back through another and be frozen again.
     */
    boolean freeze(int holding, long amount) {
        long address = pool.view(holding);
        if (usable(getLong(address, AVAILABLE)) < amount || getLong(address, FROZEN) > Long.MAX_VALUE - amount) {
            return false;
        }
        change(holding, -amount, amount);
        return true;
    }

    /** Makes a frozen amount available again. */
    public void unfreeze(int holding, long amount) {
        change(holding, amount, -amount);
    }

    /** Pays out of an amount that was frozen. The rest of that amount is available again. */
    void pay(int holding, long paid, long outOfFrozen) {
        change(holding, outOfFrozen - paid, -outOfFrozen);
    }

    private void change(int holding, long availableBy, long frozenBy) {
        long address = pool.edit(holding);
        long frozen = getLong(address, FROZEN) + frozenBy;
        long available = add(holding, getLong(address, AVAILABLE), availableBy, frozen);
        pool.putLong(address, AVAILABLE, available);
        pool.putLong(address, FROZEN, frozen);
        pool.addToDigest((available + holding) * 31 + frozen);
    }

    /** Changes what is available. The amount may be negative. */
    public void credit(int holding, long amount) {
        long address = pool.view(holding);
        pool.set(holding, AVAILABLE, add(holding, getLong(address, AVAILABLE), amount, getLong(address, FROZEN)));
    }

    /**
     * Returns the next word of what is available. No log can overdraw a holding, only a mistake in the rules. But some can make it
     * overflow. See journal/postings.md.
     */
    private long add(int holding, long before, long amount, long frozen) {
        long sum = before + amount;
        if ((before | sum | frozen) >= 0) {
            return sum;
        }
        if ((before >= 0 && sum < 0 && amount < 0) || frozen < 0) {
            throw overdrawn(holding, sum, frozen);
        }
        long after = overflows.add(holding, before, amount);
        overflowed += (after < 0 ? 1 : 0) - (before < 0 ? 1 : 0);
        hasEverOverflowed = true;
        return after;
    }

    /** In this object's life. */
    boolean hasEverOverflowed() {
        return hasEverOverflowed;
    }

    public int overflowed() {
        return overflowed;
    }

    void onRestored() {
        overflowed = (int)
                IntStream.rangeClosed(1, count()).filter(this::hasOverflowed).count();
        hasEverOverflowed = overflowed > 0;
    }

    private IllegalStateException overdrawn(int holding, long available, long frozen) {
        return new IllegalStateException("account %d would have %d of asset %d available and %d frozen, from %d and %d"
                .formatted(
                        accounts.getInt(slot(holding), Accounts.ID),
                        available,
                        asset(holding),
                        frozen,
                        exactlyAvailable(holding),
                        frozen(holding)));
    }

    public void list(Worklist holdings, Prefetcher lines) {
        lines.addAll(pool, holdings.keys, holdings.size);
    }

    public long lineOf(int holding) {
        return pool.view(holding);
    }

    /** What one order or transfer may take. That is all that is available, unless it {@link #hasOverflowed}. */
    public long available(int holding) {
        return usable(word(holding));
    }

    public boolean hasOverflowed(int holding) {
        return word(holding) < 0;
    }

    public BigInteger exactlyAvailable(int holding) {
        return overflows.exact(holding, word(holding));
    }

    /** The low 64 bits of what is available, for sums that wrap. */
    public long wrappedAvailable(int holding) {
        return hasOverflowed(holding) ? exactlyAvailable(holding).longValue() : word(holding);
    }

    private long usable(long word) {
        return word >= 0 ? word : overflows.usable(word);
    }

    private long word(int holding) {
        return pool.get(holding, AVAILABLE);
    }

    public long frozen(int holding) {
        return pool.get(holding, FROZEN);
    }

    public int asset(int holding) {
        return (int) pool.get(holding, KEY);
    }

    public int slot(int holding) {
        return (int) (pool.get(holding, KEY) >>> Integer.SIZE);
    }

    public int newest(int slot) {
        return accounts.getInt(slot, Accounts.NEWEST_HOLDING);
    }

    /** The same account's holding before this one, or {@link Pool#NONE}. */
    public int older(int holding) {
        return (int) pool.get(holding, OLDER);
    }

    public int count() {
        return pool.size();
    }

    /** The rows of its capacity that are used or promised. */
    public long rows() {
        return (long) count() + coming.count();
    }

    long rowsOf(int slot) {
        return accounts.extra(slot, Accounts.HOLDINGS) + coming.countOf(slot);
    }

    boolean hasRow(int slot, int asset) {
        return find(slot, asset) != Pool.NONE || coming.has(slot, asset);
    }

    /** Called once for each entry of the log that moves funds. */
    public void raiseVersion() {
        version.add(0, 1);
    }

    public long version() {
        return version.get(0);
    }
}

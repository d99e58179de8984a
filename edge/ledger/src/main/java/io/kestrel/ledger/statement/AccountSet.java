package io.kestrel.ledger.statement;

import io.kestrel.protocol.AccountRange;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Accounts, at a bit each. */
final class AccountSet {
    private final BitSet traders;
    private final Set<Integer> houses = new HashSet<>();

    record Stored(DirectBuffer traders, List<Integer> houses) {}

    AccountSet() {
        traders = new BitSet();
    }

    AccountSet(Stored stored) {
        byte[] bits = new byte[stored.traders.capacity()];
        stored.traders.getBytes(0, bits);
        traders = BitSet.valueOf(bits);
        houses.addAll(stored.houses);
    }

    Stored stored() {
        return new Stored(new UnsafeBuffer(traders.toByteArray()), List.copyOf(houses));
    }

    void add(int account) {
        if (isTrader(account)) {
            traders.set(account);
        } else {
            houses.add(account);
        }
    }

    boolean contains(int account) {
        return isTrader(account) ? traders.get(account) : houses.contains(account);
    }

    static boolean isTrader(int account) {
        return account > 0 && account <= AccountRange.MAX_ACCOUNT;
    }
}

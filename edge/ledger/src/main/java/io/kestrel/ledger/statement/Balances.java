package io.kestrel.ledger.statement;

import java.math.BigInteger;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;

/** Exact sums of units, by holding. An absent one is zero. */
final class Balances {
    /** The low 64 bits of each, with a sign. */
    final Long2LongHashMap wrapped = new Long2LongHashMap(0);

    /** How many times 2^64 must be added to those. It is empty while the supply caps are sound. */
    private final Long2LongHashMap wraps = new Long2LongHashMap(0);

    void add(long holding, long units) {
        long before = wrapped.get(holding);
        long sum = before + units;
        set(wrapped, holding, sum);
        if ((sum < before) != (units < 0)) {
            set(wraps, holding, wraps.get(holding) + Long.signum(units));
        }
    }

    void addUnsigned(long holding, long units) {
        add(holding, units);
        if (units < 0) {
            set(wraps, holding, wraps.get(holding) + 1);
        }
    }

    BigInteger get(long holding) {
        BigInteger low = BigInteger.valueOf(wrapped.get(holding));
        long times = wraps.get(holding);
        return times == 0 ? low : BigInteger.valueOf(times).shiftLeft(Long.SIZE).add(low);
    }

    boolean covers(long holding, long units) {
        long times = wraps.get(holding);
        return times == 0 ? wrapped.get(holding) >= units : times > 0;
    }

    /** Those that are not zero. One may come twice. */
    Stream<Long> holdings() {
        return Stream.concat(wrapped.keySet().stream(), wraps.keySet().stream());
    }

    Set<Long> holdingsThatDifferFrom(Balances other) {
        return Stream.concat(holdings(), other.holdings())
                .filter(holding -> !get(holding).equals(other.get(holding)))
                .collect(Collectors.toSet());
    }

    private static void set(Long2LongHashMap map, long holding, long value) {
        if (value == 0) {
            map.remove(holding);
        } else {
            map.put(holding, value);
        }
    }
}

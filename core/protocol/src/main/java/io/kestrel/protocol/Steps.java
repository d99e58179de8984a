package io.kestrel.protocol;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** Arithmetic on counts of ticks or lots. */
public final class Steps {
    private Steps() {}

    /** The same amount in another step, but at most 2^63 - 1 of those. */
    public static long recount(long count, String step, String otherStep, RoundingMode rounding) {
        return new BigDecimal(step)
                .multiply(BigDecimal.valueOf(count))
                .divide(new BigDecimal(otherStep), 0, rounding)
                .min(BigDecimal.valueOf(Long.MAX_VALUE))
                .longValue();
    }
}

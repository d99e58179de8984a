package io.kestrel.lab.check;

/**
 * When order management started its fifth rules, on the tape's clock: after the first time, and by the second. Only an order that was
 * admitted under them stays post-only through an amend.
 */
public record RulesStart(long afterUs, long byUs) {
    public static final RulesStart BEFORE_THE_RUN = new RulesStart(Long.MIN_VALUE, Long.MIN_VALUE);
}

package io.kestrel.platform;

/**
 * A token bucket that counts in time: something that may happen ten times a second costs 100 ms. Costs are paid
 * afterwards, when they are known, so it can run into debt.
 */
public final class Allowance {
    private final long burstNs;
    private final long mostDebtNs;
    private long paidUntilNs;

    /** Starts full. Unused time is saved up to {@code burstNs}, and debt beyond {@code mostDebtNs} is forgiven. */
    public Allowance(long nowNs, long burstNs, long mostDebtNs) {
        this.burstNs = burstNs;
        this.mostDebtNs = mostDebtNs;
        this.paidUntilNs = nowNs - burstNs;
    }

    public void spend(long nowNs, long costNs) {
        paidUntilNs = nowNs + Math.min(Math.max(paidUntilNs - nowNs, -burstNs) + costNs, mostDebtNs);
    }

    public boolean isSpent(long nowNs) {
        return waitNs(nowNs) > 0;
    }

    /** What could be spent now without a debt. */
    public long savedNs(long nowNs) {
        return Math.max(0, Math.min(nowNs - paidUntilNs, burstNs));
    }

    /** How long it is until the debt is paid. */
    public long waitNs(long nowNs) {
        return Math.max(0, paidUntilNs - nowNs);
    }
}

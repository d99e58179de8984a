package io.kestrel.oms.tables;

import static io.kestrel.oms.tables.RefusedException.refuseIf;

import io.kestrel.protocol.FeeRates;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** The rates that accounts pay. An account's flags name its schedule, and schedule 0 is the default. */
public final class FeeSchedules {
    private final Accounts accounts;

    /** The maker's rate in the high half, and the taker's in the low. Only the first ever changes. */
    private final LongArray schedules;

    FeeSchedules(Memory memory, Accounts accounts) {
        this.accounts = accounts;
        schedules = memory.array(1);
    }

    /** Both of an account's rates, for {@link #maker} and {@link #taker}. Zero if it pays nothing. */
    public long ratesOf(long accountAddress) {
        return schedules.get(Accounts.feeSchedule(accountAddress));
    }

    public static int maker(long rates) {
        return (int) (rates >> Integer.SIZE);
    }

    public static int taker(long rates) {
        return (int) rates;
    }

    /** The slot may be {@link Pool#NONE}. */
    public OmsReply.Fees describe(int slot) {
        long rates = ratesOf(accounts.view(slot));
        return new OmsReply.Fees(
                new FeeRates(maker(rates), taker(rates)), Accounts.feeSchedule(accounts.view(slot)) != 0);
    }

    /** {@code slotOf} opens an account, or refuses. */
    public void set(OmsChange.SetFees change, IntUnaryOperator slotOf) {
        List<FeeRates> given = change.rates();
        refuseIf(given.size() > 1 || (given.isEmpty() && change.account() == 0), "fees are one pair of rates");
        refuseIf(
                given.stream().anyMatch(rates -> !FeeRates.areValid(rates.maker(), rates.taker())),
                "a rate is at most " + FeeRates.bps(FeeRates.MOST) + " bps, and only a maker's may be negative");
        if (change.account() == 0) {
            FeeRates rates = given.get(0);
            refuseIf(
                    -rates.maker() > rates.taker(),
                    "a rebate comes out of the taker's fee, so the default one cannot be higher");
            setDefault(rates);
            return;
        }
        int schedule = given.isEmpty() ? 0 : find(pack(given.get(0)));
        refuseIf(
                schedule > Accounts.MAX_FEE_SCHEDULE,
                "this group has had its limit of " + Accounts.MAX_FEE_SCHEDULE
                        + " different pairs of rates; use one of those");
        accounts.setFeeSchedule(slotOf.applyAsInt(change.account()), schedule);
        if (schedule == schedules.length()) {
            schedules.grow(schedule + 1);
            schedules.set(schedule, pack(given.get(0)));
        }
    }

    public void setDefault(FeeRates rates) {
        schedules.set(0, pack(rates));
    }

    /** The next unused one if none has these rates. */
    private int find(long rates) {
        return IntStream.range(1, schedules.length())
                .filter(schedule -> schedules.get(schedule) == rates)
                .findFirst()
                .orElse(schedules.length());
    }

    private static long pack(FeeRates rates) {
        return (long) rates.maker() << Integer.SIZE | rates.taker();
    }
}

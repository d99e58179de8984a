package io.kestrel.gateway.session.listing;

import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Spelling;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;

/**
 * An instrument as people see it: a symbol, and exact decimals in place of ticks and lots.
 *
 * @param symbol what a request calls it today
 * @param tradedAs the symbol that it was listed with, which its reports keep after another instrument has taken that
 * @param relisted whether another instrument had its symbol before it
 */
public record Listed(
        int id,
        String symbol,
        String tradedAs,
        Step priceStep,
        Step quantityStep,
        int base,
        int matchingGroup,
        boolean retired,
        boolean relisted) {
    /** Stands for a symbol that is not listed. Order management refuses its ID. */
    public static final Listed UNKNOWN = new Listed(0, "?", "?", Step.ONE, Step.ONE, 0, 0, false, false);

    public static Listed of(Instrument one) {
        return of(one, one.symbol(), false, false);
    }

    public static Listed of(OmsReply.Listing listing) {
        return of(
                listing.instrument(),
                listing.instrument().symbol(),
                listing.terms().retired(),
                false);
    }

    static Listed of(Instrument one, String tradedAs, boolean retired, boolean relisted) {
        return new Listed(
                one.id(),
                one.symbol(),
                tradedAs,
                new Step(new BigDecimal(one.tick())),
                new Step(new BigDecimal(one.lot())),
                one.base(),
                one.matchingGroup(),
                retired,
                relisted);
    }

    /** Whether both show the same book in the same terms. After a recovery, a lost listing's number may be another's. */
    public boolean isShownAs(Listed other) {
        return id == other.id
                && symbol.equals(other.symbol)
                && matchingGroup == other.matchingGroup
                && tick().compareTo(other.tick()) == 0
                && lot().compareTo(other.lot()) == 0;
    }

    public BigDecimal tick() {
        return priceStep.size();
    }

    public BigDecimal lot() {
        return quantityStep.size();
    }

    /** Zero, which order management refuses, unless the text is a whole number of ticks that fits 63 bits. */
    public long ticks(String price) {
        return priceStep.count(price);
    }

    /** Likewise. */
    public long lots(String quantity) {
        return quantityStep.count(quantity);
    }

    /** Likewise, an amount of the quote in ticks times lots. */
    public long cash(String amount) {
        return count(amount, tick().multiply(lot()));
    }

    /** The reverse of {@link #cash}. */
    public String cashAmount(long tickLots) {
        return tick().multiply(lot()).multiply(BigDecimal.valueOf(tickLots)).toPlainString();
    }

    public String price(long ticks) {
        return priceStep.times(ticks);
    }

    public String quantity(long lots) {
        return quantityStep.times(lots);
    }

    public String quantity(BigInteger lots) {
        return lot().multiply(new BigDecimal(lots)).toPlainString();
    }

    /** The average price of lots that cost this many ticks in all, to 34 digits. Zero for no lots. */
    public String averagePrice(BigInteger cost, long lots) {
        if (lots == 0) {
            return "0";
        }
        return isWholeTicks(cost, lots, MathContext.DECIMAL128.getPrecision())
                ? price(cost.longValue() / lots)
                : tick().multiply(new BigDecimal(cost))
                        .divide(BigDecimal.valueOf(lots), MathContext.DECIMAL128)
                        .toPlainString();
    }

    /**
     * The same in at most this many digits, leading zeros included unless the tick has more decimals than would be left.
     */
    public String averagePrice(BigInteger cost, long lots, int digits) {
        if (lots == 0) {
            return "0";
        }
        if (isWholeTicks(cost, lots, digits)) {
            return price(cost.longValue() / lots);
        }
        BigDecimal total = tick().multiply(new BigDecimal(cost));
        BigDecimal average = total.divide(BigDecimal.valueOf(lots), new MathContext(digits, RoundingMode.HALF_EVEN));
        int decimals = Math.max(digits - 1, tick().scale());
        return (average.scale() > decimals
                        ? total.divide(BigDecimal.valueOf(lots), decimals, RoundingMode.HALF_EVEN)
                        : average)
                .toPlainString();
    }

    /** Most orders fill at one price, and a division of decimals takes longer than all the rest of a report. */
    private boolean isWholeTicks(BigInteger cost, long lots, int digits) {
        return cost.bitLength() < Long.SIZE
                && cost.longValue() % lots == 0
                && priceStep.hasAtMost(digits, cost.longValue() / lots);
    }

    /** What an order's fills have cost, in ticks, from the fields that reports and queries give. */
    public static BigInteger cost(boolean buy, long price, long filled, long improvement) {
        if (filled == 0 && improvement == 0) {
            return BigInteger.ZERO;
        }
        return BigInteger.valueOf(price)
                .multiply(BigInteger.valueOf(filled))
                .add(BigInteger.valueOf(buy ? -improvement : improvement));
    }

    /** Likewise, of any unit. */
    public static long count(String text, BigDecimal unit) {
        return Spelling.count(text, unit);
    }
}

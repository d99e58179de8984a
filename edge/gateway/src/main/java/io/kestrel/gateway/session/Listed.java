package io.kestrel.gateway.session;

import io.kestrel.protocol.Instrument;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.regex.Pattern;

/** An instrument as people see it: a symbol, and exact decimals in place of ticks and lots. */
public record Listed(
        int id, String symbol, BigDecimal tick, BigDecimal lot, int base, int matchingGroup, boolean retired) {
    /** Stands for a symbol that is not listed. Order management refuses its ID. */
    public static final Listed UNKNOWN = new Listed(0, "?", BigDecimal.ONE, BigDecimal.ONE, 0, 0, false);

    private static final Pattern DECIMAL = Pattern.compile("[0-9]{1,40}(\\.[0-9]{0,40})?|\\.[0-9]{1,40}");

    public static Listed of(Instrument one) {
        return of(one, false);
    }

    static Listed of(Instrument one, boolean retired) {
        return new Listed(
                one.id(),
                one.symbol(),
                new BigDecimal(one.tick()),
                new BigDecimal(one.lot()),
                one.base(),
                one.matchingGroup(),
                retired);
    }

    /** Zero, which order management refuses, unless the text is a whole number of ticks that fits 63 bits. */
    public long ticks(String price) {
        return count(price, tick);
    }

    /** Likewise. */
    public long lots(String quantity) {
        return count(quantity, lot);
    }

    /** Likewise, an amount of the quote in ticks times lots. */
    public long cash(String amount) {
        return count(amount, tick.multiply(lot));
    }

    public String price(long ticks) {
        return tick.multiply(BigDecimal.valueOf(ticks)).toPlainString();
    }

    public String quantity(long lots) {
        return lot.multiply(BigDecimal.valueOf(lots)).toPlainString();
    }

    public String quantity(BigInteger lots) {
        return lot.multiply(new BigDecimal(lots)).toPlainString();
    }

    /** The average price of lots that cost this many ticks in all, to 34 digits. Zero for no lots. */
    public String averagePrice(BigInteger cost, long lots) {
        return lots == 0
                ? "0"
                : tick.multiply(new BigDecimal(cost))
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
        BigDecimal total = tick.multiply(new BigDecimal(cost));
        BigDecimal average = total.divide(BigDecimal.valueOf(lots), new MathContext(digits, RoundingMode.HALF_EVEN));
        int decimals = Math.max(digits - 1, tick.scale());
        return (average.scale() > decimals
                        ? total.divide(BigDecimal.valueOf(lots), decimals, RoundingMode.HALF_EVEN)
                        : average)
                .toPlainString();
    }

    /** What an order's fills have cost, in ticks, from the fields that reports and queries give. */
    public static BigInteger cost(boolean buy, long price, long filled, long improvement) {
        return BigInteger.valueOf(price)
                .multiply(BigInteger.valueOf(filled))
                .add(BigInteger.valueOf(buy ? -improvement : improvement));
    }

    /** Likewise, of any unit. */
    public static long count(String text, BigDecimal unit) {
        if (!DECIMAL.matcher(text).matches()) {
            return 0;
        }
        BigDecimal[] parts = new BigDecimal(text).divideAndRemainder(unit);
        BigInteger whole = parts[0].toBigInteger();
        return parts[1].signum() == 0 && whole.bitLength() < Long.SIZE ? whole.longValue() : 0;
    }
}

package io.kestrel.oms.admin;

import io.kestrel.oms.tables.RefusedException;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Terms;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** The arithmetic between an instrument's tick and lot and its assets' units. */
final class Units {
    private static final BigDecimal MOST = BigDecimal.valueOf(Long.MAX_VALUE);

    private static final BigDecimal FINER_THAN_ANY = BigDecimal.ONE.movePointLeft(200);

    private Units() {}

    /** How much of the base one lot is. */
    static String lot(Instrument instrument) {
        return plain(new BigDecimal(instrument.lot()));
    }

    /** How much of the quote one lot costs for each tick of its price. */
    static String tickValue(Instrument instrument) {
        return plain(new BigDecimal(instrument.tick()).multiply(new BigDecimal(instrument.lot())));
    }

    /** One spelling for each value, so that units can be compared as text. */
    static String plain(BigDecimal value) {
        return value.stripTrailingZeros().toPlainString();
    }

    /** Names the finest lot that settles exactly at an instrument's tick. An asset that has no unit yet would take whichever suits. */
    static String adviceOnLots(Instrument instrument, @Nullable Asset base, @Nullable Asset quote) {
        BigDecimal step = base == null ? FINER_THAN_ANY : new BigDecimal(base.unit());
        BigDecimal stepValue = step.multiply(new BigDecimal(instrument.tick()));
        BigDecimal unit = quote == null ? stepValue : new BigDecimal(quote.unit());
        int scale = Math.max(stepValue.scale(), unit.scale());
        BigInteger wholeUnit = unit.setScale(scale).unscaledValue();
        BigInteger steps =
                wholeUnit.divide(wholeUnit.gcd(stepValue.setScale(scale).unscaledValue()));
        return "; at this tick, the finest lot that works is " + plain(step.multiply(new BigDecimal(steps)));
    }

    /** Refuses an instrument whose fills would move a part of a unit, and then adds the advice. */
    static Terms exactTerms(Instrument instrument, Asset base, Asset quote, String advice) {
        return new Terms(
                count(instrument, "lot", lot(instrument), base, advice),
                count(instrument, "tick x lot", tickValue(instrument), quote, advice),
                false);
    }

    /** Whether fills on these terms move what the instrument's tick and lot say. */
    static boolean agree(Instrument instrument, Terms terms, Asset base, Asset quote) {
        return lot(instrument).equals(plain(new BigDecimal(base.amount(terms.baseUnits()))))
                && tickValue(instrument).equals(plain(new BigDecimal(quote.amount(terms.quoteUnits()))));
    }

    private static long count(Instrument instrument, String what, String amount, Asset asset, String advice) {
        BigDecimal[] units = new BigDecimal(amount).divideAndRemainder(new BigDecimal(asset.unit()));
        boolean whole = units[1].signum() == 0;
        if (!whole || units[0].compareTo(MOST) > 0) {
            throw new RefusedException(instrument.symbol() + " cannot settle exactly: its " + what + ", " + amount
                    + (whole ? ", is more than 2^63 - 1" : ", is not a whole number of") + " units of "
                    + AuditText.of(asset) + (whole ? "" : advice));
        }
        return units[0].longValueExact();
    }
}

package io.kestrel.protocol;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The parts of a request that count by its instrument, as a trader writes them. A part that it lacks is empty. A gateway adds this to a
 * request whose symbol or amounts it cannot turn into numbers, so that a resend is recognised whichever instrument has the symbol by then.
 *
 * @param price or the cash of a market order
 */
public record Spelling(String symbol, String price, String quantity, String stopPrice) {
    private static final Pattern DECIMAL = Pattern.compile("[0-9]{1,40}(\\.[0-9]{0,40})?|\\.[0-9]{1,40}");

    /** It goes as the memo of an {@link Addendum}, under the key that no note has. */
    private static final char KEY = 0;

    /** No listed symbol starts so. */
    private static final String DIGEST = "#";

    /** Each amount gets one form, and one that is no decimal becomes 0. */
    public static Spelling of(String symbol, String price, String quantity, String stopPrice) {
        return new Spelling(symbol, plain(price), plain(quantity), plain(stopPrice));
    }

    /** Whether it is a decimal, and not zero. */
    public static boolean isPositive(String amount) {
        return DECIMAL.matcher(amount).matches() && amount.chars().anyMatch(digit -> digit > '0');
    }

    private static String plain(String amount) {
        if (DECIMAL.matcher(amount).matches()) {
            return new BigDecimal(amount).stripTrailingZeros().toPlainString();
        }
        return amount.isEmpty() ? "" : "0";
    }

    /** Zero unless the amount is a whole number of units that fits 63 bits. */
    public static long count(String amount, BigDecimal unit) {
        if (!DECIMAL.matcher(amount).matches()) {
            return 0;
        }
        BigDecimal[] parts = new BigDecimal(amount).divideAndRemainder(unit);
        BigInteger whole = parts[0].toBigInteger();
        return parts[1].signum() == 0 && whole.bitLength() < Long.SIZE ? whole.longValue() : 0;
    }

    public String text() {
        return String.join(" ", symbol, price, quantity, stopPrice);
    }

    /** Adds its {@link #digest} instead if it does not fit beside the client order ID. */
    public void addTo(Request request) {
        boolean fits = request.clientOrderId.length() + text().length() < Addendum.MAX_BYTES;
        request.memo = new UnsafeBuffer((KEY + (fits ? this : digest()).text()).getBytes(StandardCharsets.ISO_8859_1));
    }

    /** A short one that stands for it. That can be compared, but has no amounts to count. */
    public Spelling digest() {
        return new Spelling(DIGEST + UUID.nameUUIDFromBytes(text().getBytes(StandardCharsets.UTF_8)), "", "", "");
    }

    public boolean isDigest() {
        return symbol.startsWith(DIGEST);
    }

    /** Of a memo that is not empty. */
    public static boolean isMemo(byte[] bytes, int start) {
        return bytes[start] == KEY;
    }

    /** Empty unless the memo is a spelling. */
    public static Optional<Spelling> ofMemo(byte[] bytes, int start, int end) {
        if (start >= end || !isMemo(bytes, start)) {
            return Optional.empty();
        }
        String[] parts = new String(bytes, start + 1, end - start - 1, StandardCharsets.ISO_8859_1).split(" ", -1);
        return parts.length == 4 ? Optional.of(of(parts[0], parts[1], parts[2], parts[3])) : Optional.empty();
    }
}

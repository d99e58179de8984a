package io.kestrel.protocol.shared;

import java.util.Optional;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** A shared account's client order ID: a version 7 UUID, whose first 48 bits are the Unix milliseconds at which it was made. */
public record RequestId(long high, long low) {
    public static final RequestId NONE = new RequestId(0, 0);

    /** An ID is taken for this long after its date. */
    public static final long MOST_AGE_MS = 120_000;

    /** And this long before it, for clocks that are fast. */
    public static final long MOST_AHEAD_MS = 5_000;

    private static final int TEXT_LENGTH = 36;
    private static final int VERSION_AT = 14;
    private static final int TIME_SHIFT = 16;
    private static final long VERSION_MASK = 0xF000;
    private static final long VERSION_7 = 0x7000;
    private static final long VARIANT_MASK = 3L << 62;
    private static final long VARIANT = 2L << 62;

    /** The library's parser also takes groups of other lengths, and signs. */
    private static final Pattern TEXT = Pattern.compile("\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    public static RequestId at(long timeMs, RandomGenerator random) {
        return new RequestId(
                timeMs << TIME_SHIFT | VERSION_7 | random.nextInt(1 << 12),
                (random.nextLong() & ~VARIANT_MASK) | VARIANT);
    }

    /** Empty unless the text is such a UUID, in either case. */
    public static Optional<RequestId> parse(String text) {
        return Optional.of(text)
                .filter(TEXT.asMatchPredicate())
                .map(UUID::fromString)
                .map(uuid -> new RequestId(uuid.getMostSignificantBits(), uuid.getLeastSignificantBits()))
                .filter(RequestId::isValid);
    }

    /** The date of a text that may be such a UUID, or else zero. It allocates nothing. */
    public static long timeMsOf(byte[] text, int start, int length) {
        if (length != TEXT_LENGTH || text[start + VERSION_AT] != '7') {
            return 0;
        }
        long timeMs = 0;
        for (int at = 0; at < VERSION_AT; at++) {
            int digit = Character.digit(text[start + at], 16);
            timeMs = digit < 0 ? timeMs : timeMs << 4 | digit;
            if (digit < 0 != (at == 8 || at == 13)) {
                return 0;
            }
        }
        return timeMs;
    }

    /** What a field must be, for an error that names it. */
    public static String ruleFor(String field) {
        return "\"" + field + "\" must be a version 7 UUID, such as 01a38f2c-7b10-7c3e-9f4a-5d6e7f8091a2";
    }

    public boolean isValid() {
        return (high & VERSION_MASK) == VERSION_7 && (low & VARIANT_MASK) == VARIANT;
    }

    public long timeMs() {
        return high >>> TIME_SHIFT;
    }

    @Override
    public String toString() {
        return new UUID(high, low).toString();
    }
}

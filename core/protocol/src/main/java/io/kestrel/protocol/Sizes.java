package io.kestrel.protocol;

/** How small and how large an instrument's orders may be. A value counts units of the quote asset. Zero is no limit. */
public record Sizes(long minLots, long maxLots, long minValue, long maxValue) {
    public static final Sizes ANY = new Sizes(0, 0, 0, 0);

    /** Why no order could meet them, or empty. */
    public String objection() {
        if ((minLots | maxLots | minValue | maxValue) < 0) {
            return "a size is negative";
        }
        return (maxLots != 0 && minLots > maxLots) || (maxValue != 0 && minValue > maxValue)
                ? "a least size is above the greatest"
                : "";
    }
}

package io.kestrel.protocol;

/**
 * From generation 33 on, report numbers, stream IDs and sequences pass 2^53, which many readers of JSON round. There
 * they are given modulo {@link #LAP}. They still count without gaps, and those of earlier generations are unchanged.
 */
public final class FoldedNumbers {
    /** Its odd factor is above the last generation, so that no two generations start at the same folded number. */
    public static final long LAP = (1L << 53) - (1L << 44);

    private FoldedNumbers() {}

    public static long fold(long number) {
        return number % LAP;
    }

    /**
     * The number that a trader means, given the latest in its series. One from an earlier lap comes out wrong, but a
     * leap behind the latest, as it should be. A number that is not folded stays as it is.
     */
    public static long unfold(long number, long latest) {
        if (number <= 0 || number >= LAP || latest < LAP) {
            return number;
        }
        long sameLap = latest - fold(latest) + number;
        return Eras.hasLeapt(latest, sameLap) ? sameLap - LAP : sameLap;
    }
}

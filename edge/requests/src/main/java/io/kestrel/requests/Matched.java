package io.kestrel.requests;

/**
 * How far one matching group has come.
 *
 * @param sequence of the last request that it accepted or acted on
 */
public record Matched(long sequence, long resultId) {
    public static final Matched NOTHING = new Matched(0, 0);

    public Matched max(Matched other) {
        return new Matched(Math.max(sequence, other.sequence), Math.max(resultId, other.resultId));
    }
}

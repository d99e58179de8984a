package io.kestrel.protocol;

/** A publisher's authority. A restore raises the generation, which outranks any term. */
public record Epoch(String cluster, long generation, long term) {
    /** That of a group which has never been restored or forced. */
    public static final long FIRST_LIFE = 1L << 40;

    /** Rises with each restore and each forced admission. Within one life, a log forgets nothing that it has committed. */
    public long life() {
        return generation * FIRST_LIFE + Eras.of(term);
    }

    public boolean isBefore(Epoch other) {
        return generation != other.generation ? generation < other.generation : term < other.term;
    }
}

package io.kestrel.protocol;

/** A publisher's authority. A restore raises the generation, which outranks any term. */
public record Epoch(String cluster, long generation, long term) {
    public boolean isBefore(Epoch other) {
        return generation != other.generation ? generation < other.generation : term < other.term;
    }
}

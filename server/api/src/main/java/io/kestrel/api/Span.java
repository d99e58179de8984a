package io.kestrel.api;

/** Times from one through another. */
record Span(long firstMs, long lastMs) {
    boolean overlaps(Span other) {
        return firstMs <= other.lastMs && other.firstMs <= lastMs;
    }
}

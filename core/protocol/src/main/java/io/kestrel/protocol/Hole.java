package io.kestrel.protocol;

/** IDs after {@code afterId}, through {@code lastId}, that a node should hold and does not. */
public record Hole(long afterId, long lastId) {}

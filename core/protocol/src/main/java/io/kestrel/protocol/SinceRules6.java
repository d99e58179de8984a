package io.kestrel.protocol;

/** An {@link OmsChange} that a replica of 0.5.0 could not read, and that no log takes before it has started the sixth rules. */
public interface SinceRules6 {}

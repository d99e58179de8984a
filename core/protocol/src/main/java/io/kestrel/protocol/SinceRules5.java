package io.kestrel.protocol;

/** An {@link OmsChange} that a replica of 0.4.0 could not read, and that no log takes before it has started the fifth rules. */
public interface SinceRules5 {}

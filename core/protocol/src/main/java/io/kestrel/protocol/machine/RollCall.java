package io.kestrel.protocol.machine;

/**
 * An order-management group's question to another, which answers with the same. Both pass through a matching group, so the answer
 * shows that matching has decided all that the other had asked of it before.
 *
 * @param number rises with each call of the asker's through that matching group
 */
public record RollCall(int asker, int called, int instrument, long number) {}

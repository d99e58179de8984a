package io.kestrel.protocol;

import org.agrona.DirectBuffer;

/**
 * Bytes that a gateway keeps with an account, so that a FIX session can outlive it. Order management does not read them.
 *
 * @param key not zero
 * @param value storing an empty one removes the note
 */
public record Note(long key, DirectBuffer value) {}

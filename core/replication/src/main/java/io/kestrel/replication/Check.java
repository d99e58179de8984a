package io.kestrel.replication;

import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Since;

/**
 * The payload of a check entry: what its leader knew as it wrote it.
 *
 * @param commitIndex 0 in the logs of 0.2.0
 */
record Check(Agreement.Confirmed confirmed, @Since(2) long commitIndex) {
    static final Codec<Check> CODEC = Codec.of(Check.class);
    static final Check NONE = new Check(Agreement.Confirmed.NONE, 0);

    static Check in(Entry entry) {
        return entry.type() == Entry.CHECK && entry.payload().capacity() > 0 ? CODEC.decode(entry.payload()) : NONE;
    }
}

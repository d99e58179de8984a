package io.kestrel.stream.intake;

import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.Lineage;

/** What matching's leader says of itself before it serves results to order management. It shows the same in a fence. */
public record Origin(Epoch epoch, Lineage lineage) {
    public static final Codec<Origin> CODEC = Codec.of(Origin.class);
}

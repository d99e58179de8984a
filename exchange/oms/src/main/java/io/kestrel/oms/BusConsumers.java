package io.kestrel.oms;

import io.kestrel.protocol.Codec;
import io.kestrel.protocol.OmsCall;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import java.util.List;
import java.util.stream.Stream;

/** A copy of the outside consumers on each group of the built-in bus. Nothing here acts on it. */
final class BusConsumers {
    record Stored(List<OmsCall.KeepConsumers> buses) {}

    private static final Codec<Stored> CODEC = Codec.of(Stored.class);

    private final LongArray words;

    BusConsumers(Memory memory) {
        words = memory.array(0);
    }

    List<OmsCall.NamedConsumer> of(int busGroup) {
        return buses().filter(bus -> bus.busGroup() == busGroup)
                .flatMap(bus -> bus.consumers().stream())
                .toList();
    }

    void keep(OmsCall.KeepConsumers latest) {
        List<OmsCall.KeepConsumers> all = Stream.concat(
                        buses().filter(bus -> bus.busGroup() != latest.busGroup()), Stream.of(latest))
                .toList();
        long[] encoded = Words.of(CODEC.encode(new Stored(all), 1));
        words.grow(encoded.length);
        for (int at = 0; at < encoded.length; at++) {
            words.set(at, encoded[at]);
        }
    }

    private Stream<OmsCall.KeepConsumers> buses() {
        return words.length() == 0 ? Stream.empty() : CODEC.decode(Words.read(words::get)).buses().stream();
    }
}

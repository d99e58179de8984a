package io.kestrel.oms.tables;

import io.kestrel.oms.memory.Words;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.ConsumerList;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import java.util.List;
import java.util.stream.Stream;

/** The consumers on each group of the built-in bus. Nothing here acts on it. */
public final class BusConsumers {
    record Bus(int group, ConsumerList list) {}

    record Stored(List<Bus> buses) {}

    private static final Codec<Stored> CODEC = Codec.of(Stored.class);

    private final LongArray words;

    BusConsumers(Memory memory) {
        words = memory.array(0);
    }

    public ConsumerList of(int busGroup) {
        return buses().filter(bus -> bus.group == busGroup)
                .map(Bus::list)
                .findFirst()
                .orElse(ConsumerList.NONE);
    }

    public OmsReply keep(OmsCall.KeepConsumers call, boolean hasVersions, boolean mayKeepEnds) {
        if (call.list().keepsEnds() && !mayKeepEnds) {
            return new OmsReply.Failed("keeping the ends of streams needs version 6 of the rules");
        }
        ConsumerList before = of(call.busGroup());
        if (hasVersions && before.version() != call.replaces()) {
            return new OmsReply.Failed("the consumers have changed since this was sent");
        }
        ConsumerList list = before.version() == 0 ? call.list() : call.list().raisedTo(before);
        store(
                new Bus(call.busGroup(), list),
                mayKeepEnds ? ConsumerList.RULES_OF_ENDS : hasVersions ? ConsumerList.RULES : 1);
        return new OmsReply.Done(false);
    }

    private void store(Bus latest, int format) {
        List<Bus> all = Stream.concat(buses().filter(bus -> bus.group != latest.group), Stream.of(latest))
                .toList();
        long[] encoded = Words.of(CODEC.encode(new Stored(all), format));
        words.grow(encoded.length);
        for (int at = 0; at < encoded.length; at++) {
            words.set(at, encoded[at]);
        }
    }

    private Stream<Bus> buses() {
        return words.length() == 0 ? Stream.empty() : CODEC.decode(Words.read(words::get)).buses().stream();
    }
}

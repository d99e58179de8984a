package io.kestrel.client;

import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Member;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.agrona.DirectBuffer;

/** The cluster's own bus groups. */
final class BuiltInBus implements Bus {
    private final Connections connections;
    private final Function<String, List<Member>> membersOfStream;
    private final Set<QueuedReader> readers = ConcurrentHashMap.newKeySet();

    BuiltInBus(Connections connections, Function<String, List<Member>> membersOfStream) {
        this.connections = connections;
        this.membersOfStream = membersOfStream;
    }

    @Override
    public StreamReader read(String stream, Chain from) {
        readers.removeIf(reader -> !connections.drives(reader));
        QueuedReader reader = connections.reader(membersOfStream.apply(stream), stream, from);
        readers.add(reader);
        return reader;
    }

    @Override
    public BusCall.Cursors call(BusCall call, Duration timeout) {
        return send(
                call instanceof BusCall.Registration change
                        ? change.after(send(new BusCall.Describe(call.stream()), timeout))
                        : call,
                timeout);
    }

    /** Only a new name needs order management. For any other, a commit of nothing shows that the key may move its cursor. */
    @Override
    public BusCall.Cursors register(String stream, String consumer, Duration timeout) {
        BusCall.Cursors seen = send(new BusCall.Describe(stream), timeout);
        boolean known =
                seen.consumers().stream().anyMatch(cursor -> cursor.consumer().equals(consumer));
        return send(
                known ? new BusCall.Commit(stream, consumer, 0) : new BusCall.Register(stream, consumer).after(seen),
                timeout);
    }

    private BusCall.Cursors send(BusCall call, Duration timeout) {
        DirectBuffer reply = connections
                .group(membersOfStream.apply(call.stream()))
                .call(call instanceof BusCall.Describe, BusCall.CODEC.encode(call), timeout);
        BusCall.Cursors cursors = BusCall.Cursors.CODEC.decode(reply);
        if (!cursors.error().isEmpty()) {
            throw new KestrelException(cursors.error());
        }
        return cursors;
    }

    @Override
    public void close() {
        readers.forEach(QueuedReader::close);
    }
}

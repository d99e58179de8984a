package io.kestrel.bus;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import io.kestrel.replication.Envelope;
import io.kestrel.replication.Image;
import io.kestrel.stream.Machine;
import io.kestrel.stream.Outbox;
import io.kestrel.stream.Outboxes;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.DirectBuffer;

/** The built-in bus: it copies each stream into its own buffer, and keeps the cursors that hold back trimming. */
public final class BusMachine implements Machine {
    static final int MAX_STREAMS = 1024;
    static final int MAX_CONSUMERS = 256;

    record Topic(String stream, List<BusCall.Cursor> consumers) {}

    record State(List<Topic> topics) {}

    private static final Envelope<State> STATE = new Envelope<>(State.class);

    private final Outboxes outboxes;
    private final NavigableMap<String, NavigableMap<String, Long>> cursors = new TreeMap<>();

    public BusMachine(Outboxes outboxes) {
        this.outboxes = outboxes;
    }

    @Override
    public boolean receives(String stream) {
        return cursors.containsKey(stream) || (Streams.isValidName(stream) && cursors.size() < MAX_STREAMS);
    }

    @Override
    public boolean onBlock(String stream, Block block, long timeMs) {
        consumersOf(stream);
        outboxes.named(stream).append(block);
        return true;
    }

    @Override
    public String vet(Identity caller, boolean query, DirectBuffer body) {
        BusCall call = BusCall.CODEC.decode(body);
        if (query != call instanceof BusCall.Describe) {
            return "only Describe is a query";
        }
        if (!Streams.isValidName(call.stream())
                || (call instanceof BusCall.Register register && !Streams.isValidName(register.consumer()))) {
            return "a name is up to 64 lower-case letters, digits, dashes and underscores";
        }
        // Whoever moves a cursor can have messages destroyed, so a reader moves only its own.
        boolean operator = caller.scope() == Scope.ADMIN || caller.scope() == Scope.NODE;
        boolean own = caller.scope() == Scope.READ && caller.subject().equals(consumerOf(call));
        return query || operator || own ? "" : "this needs an admin key, or a read key issued to the consumer's name";
    }

    @Override
    public DirectBuffer onCommand(DirectBuffer body, long timeMs) {
        BusCall call = BusCall.CODEC.decode(body);
        return describe(
                call.stream(),
                receives(call.stream()) ? change(call) : "the bus carries at most " + MAX_STREAMS + " streams");
    }

    @Override
    public DirectBuffer onQuery(DirectBuffer body) {
        return describe(BusCall.CODEC.decode(body).stream(), "");
    }

    @Override
    public long consumedId(String stream, long tailId) {
        return Math.min(tailId, trimLimit(stream));
    }

    /** A stream that nobody is registered for is kept whole, because its consumers may be yet to come. */
    @Override
    public long trimLimit(String stream) {
        NavigableMap<String, Long> consumers = cursors.get(stream);
        return consumers == null || consumers.isEmpty() ? 0 : Collections.min(consumers.values());
    }

    @Override
    public long digest() {
        return STATE.seal(state()).getInt(0);
    }

    @Override
    public Image image() {
        return Image.of(STATE.seal(state()));
    }

    @Override
    public void restore(InputStream image) throws IOException {
        for (Topic topic : STATE.read(image).topics) {
            Map<String, Long> consumers = consumersOf(topic.stream);
            topic.consumers.forEach(cursor -> consumers.put(cursor.consumer(), cursor.id()));
        }
    }

    private String change(BusCall call) {
        Map<String, Long> consumers = consumersOf(call.stream());
        Outbox stream = outboxes.named(call.stream());
        String consumer = consumerOf(call);
        if (call instanceof BusCall.Register) {
            if (!consumers.containsKey(consumer) && consumers.size() == MAX_CONSUMERS) {
                return "a stream has at most " + MAX_CONSUMERS + " consumers";
            }
            consumers.putIfAbsent(consumer, stream.trimmed().id());
        } else if (call instanceof BusCall.Commit commit) {
            if (!consumers.containsKey(consumer)) {
                return "the consumer is not registered on " + call.stream();
            }
            if (commit.id() > stream.lastId()) {
                return consumer + " has consumed " + commit.id() + ", but " + call.stream() + " ends at "
                        + stream.lastId();
            }
            consumers.merge(consumer, commit.id(), Math::max);
        } else {
            consumers.remove(consumer);
        }
        return "";
    }

    private static String consumerOf(BusCall call) {
        return call instanceof BusCall.Register register
                ? register.consumer()
                : call instanceof BusCall.Commit commit
                        ? commit.consumer()
                        : call instanceof BusCall.Retire retire ? retire.consumer() : "";
    }

    private Map<String, Long> consumersOf(String stream) {
        return cursors.computeIfAbsent(stream, name -> {
            outboxes.named(name);
            return new TreeMap<>();
        });
    }

    private DirectBuffer describe(String name, String error) {
        Outbox stream = cursors.containsKey(name) ? outboxes.named(name) : null;
        return BusCall.Cursors.CODEC.encode(new BusCall.Cursors(
                error,
                stream == null ? Position.START : stream.trimmed(),
                stream == null ? Position.START : stream.last(),
                listed(name)));
    }

    private State state() {
        return new State(cursors.keySet().stream()
                .map(stream -> new Topic(stream, listed(stream)))
                .toList());
    }

    private List<BusCall.Cursor> listed(String stream) {
        return cursors.getOrDefault(stream, Collections.emptyNavigableMap()).entrySet().stream()
                .map(cursor -> new BusCall.Cursor(cursor.getKey(), cursor.getValue()))
                .toList();
    }
}

package io.kestrel.stream;

import io.kestrel.platform.Identity;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Since;
import io.kestrel.protocol.Writer;
import io.kestrel.replication.log.Envelope;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * The head of every image: where a group's streams stood, and which keys it refused.
 *
 * @param startsGeneration 0, except in the image that a restore has written
 * @param repliesChecksum of every reply to a command since rules 6 started, or since the last restore
 */
public record Positions(
        List<NodeStatus.Input> inputs,
        List<Output> outputs,
        List<Identity> revoked,
        long startsGeneration,
        @Since(4) List<Bookmarks.Mark> bookmarks,
        @Since(4) List<Registry> registries,
        @Since(5) List<Senders.Sender> senders,
        @Since(6) int repliesChecksum) {
    public static final Envelope<Positions> ENVELOPE = new Envelope<>(Positions.class);

    public Positions(
            List<NodeStatus.Input> inputs, List<Output> outputs, List<Identity> revoked, long startsGeneration) {
        this(inputs, outputs, revoked, startsGeneration, List.of(), List.of(), List.of(), 0);
    }

    /** Without the fields of a later version it has the bytes that earlier releases put into a digest. */
    public DirectBuffer sealed() {
        if (repliesChecksum != 0) {
            return ENVELOPE.seal(this, new Writer(), 6);
        }
        int version = !senders.isEmpty() || registries.stream().anyMatch(Registry::owned)
                ? 5
                : bookmarks.isEmpty() && registries.isEmpty() ? 3 : 4;
        return ENVELOPE.seal(this, new Writer(), version);
    }

    /** The buffer holds the messages after {@code trimmed}, through {@code last}. */
    public record Output(String stream, Position trimmed, Position last) {}

    /** What a running node says of its streams. */
    public static Positions of(NodeStatus status) {
        return new Positions(
                status.inputs(),
                status.outputs().stream()
                        .map(output -> new Output(output.name(), output.trimmed(), output.last()))
                        .toList(),
                List.of(),
                0);
    }

    public Position received(String stream) {
        return inputs.stream()
                .filter(input -> input.name().equals(stream))
                .map(NodeStatus.Input::tail)
                .findFirst()
                .orElse(Position.START);
    }

    public Output output(String stream) {
        return outputs.stream()
                .filter(output -> output.stream.equals(stream))
                .findFirst()
                .orElse(new Output(stream, Position.START, Position.START));
    }
}

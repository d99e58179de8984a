package io.kestrel.client;

import io.kestrel.protocol.BusCall;
import java.time.Duration;

/**
 * The published streams, {@code results-N} and {@code trades-N}, on the built-in bus or on Kafka. Calls block and may
 * come from any thread. They throw {@link KestrelException} if refused or not answered in time.
 */
public interface Bus extends AutoCloseable {
    /** Starts reading where the chain stands, without holding the trim. Does not wait for the bus. */
    StreamReader read(String stream, Chain from);

    /** Registers, moves or retires a consumer, or describes a stream. Returns the positions after the call. */
    BusCall.Cursors call(BusCall call, Duration timeout);

    /** Registers a consumer if it is new, and returns once the bus cannot forget it. */
    default BusCall.Cursors register(String stream, String consumer, Duration timeout) {
        return call(new BusCall.Register(stream, consumer), timeout);
    }

    /** Describes a stream by consumers' names that are no older than this call, as those of a plain description may be. */
    default BusCall.Cursors describeConfirmed(String stream, Duration timeout) {
        return call(new BusCall.Describe(stream), timeout);
    }

    /** The ID before the first message after {@code id} that the bus holds: {@code id} itself, unless the bus lacks what follows. */
    default long idBeforeNext(String stream, long id, Duration timeout) {
        return Math.max(
                id, call(new BusCall.Describe(stream), timeout).trimmed().id());
    }

    /** Also closes the readers. */
    @Override
    void close();
}

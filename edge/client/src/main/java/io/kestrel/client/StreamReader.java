package io.kestrel.client;

import io.kestrel.protocol.Block;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Reads one stream in order, each message once, across failovers and outages. For one thread at a time. */
public interface StreamReader extends AutoCloseable {
    /**
     * The next block, which the caller may keep, or null if none came in time.
     *
     * @throws RangeUnavailableException if the next message is trimmed
     * @throws KestrelException if the stream differs from what was read before
     */
    @Nullable
    Block poll(Duration wait);

    @Override
    void close();
}

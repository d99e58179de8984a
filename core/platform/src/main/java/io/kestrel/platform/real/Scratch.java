package io.kestrel.platform.real;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import java.nio.ByteBuffer;
import org.agrona.BufferUtil;
import org.agrona.concurrent.UnsafeBuffer;

/** The buffers that all of a loop's links use in turn, so that an idle link holds none and they stay in the cache. */
final class Scratch {
    static final ByteBufAllocator POOL = PooledByteBufAllocator.DEFAULT;

    private static final int READ_BYTES = 512 << 10;
    private static final int TLS_RECORD_BYTES = 20 << 10;

    final ByteBuffer received = ByteBuffer.allocateDirect(READ_BYTES);

    final long receivedAddress = BufferUtil.address(received);

    /** Has room for all that one read can bring, and for the whole record that TLS asks for beyond that. */
    final ByteBuffer decrypted = ByteBuffer.allocateDirect(READ_BYTES + TLS_RECORD_BYTES);

    final ByteBuffer encrypted = ByteBuffer.allocateDirect(TLS_RECORD_BYTES);
    final ByteBuffer toSend = ByteBuffer.allocateDirect(1 << 10);
    final UnsafeBuffer frame = new UnsafeBuffer();
}

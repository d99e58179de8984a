package io.kestrel.platform.real;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * Closes a channel whose peer sends more than any handshake needs. It goes first in the pipeline, until a key is shown. Codecs
 * answer some input by themselves, whether or not their answers are read, so only a bound on the input bounds those.
 */
public final class StrangerLimit extends ChannelInboundHandlerAdapter {
    private static final int MAX_BYTES = 64 << 10;

    private long bytes;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf read = (ByteBuf) message;
        bytes += read.readableBytes();
        if (bytes <= MAX_BYTES) {
            context.fireChannelRead(read);
        } else {
            read.release();
            var unused = context.close();
        }
    }
}

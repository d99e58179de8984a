package io.kestrel.fix;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.util.ReferenceCountUtil;
import java.util.function.Consumer;

/**
 * Waits for the peer to close its end, and says whether it had read everything by then. It had if its close acknowledges
 * every byte, because closing a socket with unread bytes resets it. Nothing more is written meanwhile.
 */
final class PeerClose extends ChannelDuplexHandler {
    /** Linux's number for a socket whose peer has closed without a reset. */
    private static final int CLOSE_WAIT = 8;

    private final EpollSocketChannel channel;
    private final Consumer<Boolean> then;
    private boolean failed;

    PeerClose(EpollSocketChannel channel, Consumer<Boolean> then) {
        this.channel = channel;
        this.then = then;
        channel.config().setAllowHalfClosure(true);
    }

    /** For a peer that reads on until this side has closed. */
    void prompt() {
        if (channel.unsafe().outboundBuffer().isEmpty()) {
            var unused = channel.shutdownOutput();
        }
    }

    /** TLS would answer the peer's close_notify, and a socket that has closed by then resets. */
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        ReferenceCountUtil.release(message);
        promise.trySuccess();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        failed = true;
        context.fireExceptionCaught(failure);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent && !failed) {
            EpollTcpInfo tcp = channel.tcpInfo();
            then.accept(tcp.unacked() == 0 && (tcp.state() == CLOSE_WAIT || channel.isOutputShutdown()));
        }
        context.fireUserEventTriggered(event);
    }
}

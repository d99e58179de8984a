package io.kestrel.websocket;

import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.ChannelGroupFuture;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.GlobalEventExecutor;

/** A port's WebSockets, so that a planned stop can tell them apart from a fault. Any thread may use it. */
public final class OpenSockets {
    /** The user event on which a connection sends this as the detail of its {@code closed}, and ends. */
    public static final String STOPPING = "this node is stopping";

    /** A peer that does not read must not hold up the stop. */
    private static final long PATIENCE_MS = 2_000;

    private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);

    public void add(Channel channel) {
        channels.add(channel);
    }

    /** Has the process end them all before it exits on a signal. */
    public void closeAtExit() {
        Runtime.getRuntime().addShutdownHook(new Thread(this::close, "close-websockets"));
    }

    private void close() {
        ChannelGroupFuture closed = channels.newCloseFuture();
        channels.forEach(channel -> channel.pipeline().fireUserEventTriggered(STOPPING));
        closed.awaitUninterruptibly(PATIENCE_MS);
    }
}

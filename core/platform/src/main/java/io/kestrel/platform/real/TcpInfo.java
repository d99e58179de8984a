package io.kestrel.platform.real;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;

/** What only the kernel knows of a connection. All of it reads as zero for one that is closed. */
public final class TcpInfo {
    // Linux's numbers for the option, and the offsets in its struct tcp_info.
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_INFO = 11;
    private static final int RETRANSMITS = 2;
    private static final int PROBES = 3;
    private static final int LAST_DATA_SENT_MS = 44;
    private static final int UNSENT_BYTES = 144;
    private static final int BYTES = 148;

    /** The kernel counts in ticks of at most this length, so it may overstate a time by as much. */
    private static final long TICK_MS = 10;

    private TcpInfo() {}

    /** How long a connection on which nothing has been sent yet has waited for this process, which may have been frozen. */
    public static long unacceptedNs(Channel channel) {
        return TimeUnit.MILLISECONDS.toNanos(Math.max(0, of(channel).getInt(LAST_DATA_SENT_MS) - TICK_MS));
    }

    /** What the kernel holds for want of room at the peer. It takes more only once a third of its buffer is free. */
    public static long unsentBytes(Channel channel) {
        return of(channel).getInt(UNSENT_BYTES);
    }

    static long unsentBytes(Socket socket) {
        return of(socket).getInt(UNSENT_BYTES);
    }

    /** See {@link io.kestrel.platform.Link#isUnacknowledged}. */
    public static boolean isUnacknowledged(Channel channel) {
        return isUnacknowledged(of(channel));
    }

    static boolean isUnacknowledged(Socket socket) {
        return isUnacknowledged(of(socket));
    }

    /** A live peer that reads nothing answers each probe of its full window. */
    private static boolean isUnacknowledged(ByteBuffer info) {
        return info.get(RETRANSMITS) != 0 || Byte.toUnsignedInt(info.get(PROBES)) > 1;
    }

    private static ByteBuffer of(Channel channel) {
        return channel instanceof EpollSocketChannel socket ? of((Socket) socket.fd()) : ByteBuffer.allocate(BYTES);
    }

    private static ByteBuffer of(Socket socket) {
        ByteBuffer info = ByteBuffer.allocate(BYTES).order(ByteOrder.nativeOrder());
        try {
            if (socket.isOpen()) {
                socket.getRawOpt(IPPROTO_TCP, TCP_INFO, info);
            }
            return info;
        } catch (IOException e) {
            return ByteBuffer.allocate(BYTES);
        }
    }
}

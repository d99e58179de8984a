package io.kestrel.platform.real;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.LinuxSocket;
import io.netty.channel.socket.SocketProtocolFamily;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TcpInfoTest {
    private final long beforeNs = System.nanoTime();
    private final Socket client = new Socket();
    private final LinuxSocket port;

    TcpInfoTest() throws IOException {
        Epoll.ensureAvailability();
        port = LinuxSocket.newSocketStream(SocketProtocolFamily.INET);
        port.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        port.listen(1);
        client.setReceiveBufferSize(64 << 10);
        client.connect(port.localAddress());
    }

    @AfterEach
    void close() throws IOException {
        client.close();
        port.close();
    }

    @Test
    void aConnectionIsAsOldAsItsWaitToBeAccepted() throws Exception {
        Thread.sleep(300);
        client.getOutputStream().write('8');
        Channel accepted = accept();

        assertThat(TcpInfo.unacceptedNs(accepted))
                .isBetween(TimeUnit.MILLISECONDS.toNanos(100), System.nanoTime() - beforeNs);
        accepted.unsafe().closeForcibly();
    }

    @Test
    void whatAPeerHasNoRoomForIsUnsentUntilItReads() throws Exception {
        EpollSocketChannel accepted = accept();
        FileDescriptor socket = accepted.fd();
        ByteBuffer chunk = ByteBuffer.allocateDirect(64 << 10);
        int written = 0;
        for (int taken = 1; taken > 0; written += taken) {
            taken = socket.write(chunk, 0, chunk.capacity());
        }
        assertThat(TcpInfo.unsentBytes(accepted)).isBetween(1L, (long) written);

        assertThat(client.getInputStream().readNBytes(written)).hasSize(written);
        assertThat(TcpInfo.unsentBytes(accepted)).isZero();
        accepted.unsafe().closeForcibly();
        assertThat(TcpInfo.isUnacknowledged(accepted)).isFalse();
    }

    private EpollSocketChannel accept() throws IOException {
        int fd = -1;
        while (fd < 0) {
            fd = port.accept(new byte[32]);
        }
        return new EpollSocketChannel(fd);
    }
}

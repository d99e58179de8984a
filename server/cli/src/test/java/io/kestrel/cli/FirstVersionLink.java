package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Address;
import io.kestrel.platform.Key;
import io.kestrel.platform.real.Keys;
import io.kestrel.protocol.Codec;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A link that offers only version 1, and like a client of 0.1.0 takes no bytes after a message's last field. */
final class FirstVersionLink implements AutoCloseable {
    private final Socket socket;
    private final DataInputStream in;

    FirstVersionLink(Address address, Key key) throws IOException, GeneralSecurityException {
        socket = new Socket(address.host(), address.port());
        socket.setSoTimeout((int) TestCluster.PATIENCE.toMillis());
        in = new DataInputStream(socket.getInputStream());
        String text = Keys.format(key);
        int colon = text.lastIndexOf(':');
        byte[] hello = ("KSTL\1\1" + "n".repeat(16) + text.substring(0, colon)).getBytes(StandardCharsets.UTF_8);
        send(new UnsafeBuffer(hello));
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(HexFormat.of().parseHex(text.substring(colon + 1)), "HmacSHA256"));
        mac.update((byte) 2);
        mac.update(hello);
        byte[] proof = mac.doFinal(receive().byteArray());
        send(new UnsafeBuffer(ByteBuffer.allocate(33).put((byte) 2).put(proof).array()));
        assertThat(receive().getByte(0)).isEqualTo((byte) 3);
    }

    void send(DirectBuffer frame) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + frame.capacity()).putInt(frame.capacity());
        frame.getBytes(0, bytes, frame.capacity());
        socket.getOutputStream().write(bytes.array());
    }

    DirectBuffer receive() throws IOException {
        return new UnsafeBuffer(in.readNBytes(in.readInt()));
    }

    <T> T ask(Codec<T> codec, T question) throws IOException {
        send(codec.encode(question, 1));
        return decode(codec, receive());
    }

    static <T> T decode(Codec<T> codec, DirectBuffer bytes) {
        T message = codec.decode(bytes);
        assertThat(bytes.capacity())
                .as("the length of %s", message)
                .isEqualTo(codec.encode(message, 1).capacity());
        return message;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}

package io.kestrel.lab.access;

import io.kestrel.platform.Key;
import io.kestrel.platform.real.Keys;
import io.kestrel.protocol.shared.RequestId;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ThreadLocalRandom;

/** A shared account's orders over HTTP. One that is due before the last is answered waits in the socket. */
final class HttpWire extends SocketWire {
    /** An API takes 256 connections from one address. */
    private static final int ACCOUNTS_AN_ADDRESS = 200;

    private final String head;

    HttpWire(int port, int account, Key key) throws IOException {
        super("127.0.0.1", port, loopback(1 + account / ACCOUNTS_AN_ADDRESS));
        head = "POST /v1/orders HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + Keys.format(key)
                + "\r\nContent-Type: application/json\r\nContent-Length: ";
    }

    private static InetAddress loopback(int host) throws IOException {
        return InetAddress.getByAddress(new byte[] {127, 0, (byte) (host >> Byte.SIZE), (byte) host});
    }

    @Override
    public void send(int order) throws IOException {
        String body = "{\"client_order_id\":\"" + RequestId.at(System.currentTimeMillis(), ThreadLocalRandom.current())
                + "\",\"symbol\":\"I1\",\"side\":\"buy\",\"tif\":\"ioc\",\"price\":\"1\",\"quantity\":\"1\"}";
        write((head + body.length() + "\r\n\r\n" + body).getBytes(StandardCharsets.ISO_8859_1));
    }

    @Override
    int readAcceptance() throws IOException {
        String response = readThrough("\r\n\r\n");
        String body = read(Integer.parseInt(between(response, "content-length: ", '\r')));
        if (!response.startsWith("HTTP/1.1 200")) {
            throw new IOException("an order was answered with " + body);
        }
        return Integer.parseInt(between(body, "\"order\":\"", '"'));
    }
}

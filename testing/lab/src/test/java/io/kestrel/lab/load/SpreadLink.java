package io.kestrel.lab.load;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;

/** Between a player and the recorder: signals, clock readings and at last the answers. It has no key and no TLS. */
final class SpreadLink {
    private static final int CLOCK_SAMPLES = 100;

    final DataInputStream in;
    final DataOutputStream out;

    SpreadLink(Socket socket) throws IOException {
        socket.setTcpNoDelay(true);
        in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    }

    void tell(long value) throws IOException {
        out.writeLong(value);
        out.flush();
    }

    long hear() throws IOException {
        return in.readLong();
    }

    void lendClock() throws IOException {
        tell(0);
        for (int i = 0; i < CLOCK_SAMPLES; i++) {
            hear();
            tell(System.nanoTime());
        }
    }

    /** How far the other end's clock is ahead, judged by the quickest round trip. */
    long clockOffsetNs() throws IOException {
        hear();
        long offsetNs = 0;
        long quickestNs = Long.MAX_VALUE;
        for (int i = 0; i < CLOCK_SAMPLES; i++) {
            long askedNs = System.nanoTime();
            tell(0);
            long theirsNs = hear();
            long tripNs = System.nanoTime() - askedNs;
            if (tripNs < quickestNs) {
                quickestNs = tripNs;
                offsetNs = theirsNs - askedNs - tripNs / 2;
            }
        }
        return offsetNs;
    }
}

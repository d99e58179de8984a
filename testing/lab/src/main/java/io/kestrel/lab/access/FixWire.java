package io.kestrel.lab.access;

import io.kestrel.config.NodeConfig;
import io.kestrel.platform.Key;
import io.kestrel.platform.real.Keys;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.concurrent.ForkJoinPool;

/** FIX 4.4. */
final class FixWire extends SocketWire {
    private static final char SOH = 1;
    private static final int TRAILER_BYTES = 7;
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss").withZone(ZoneOffset.UTC);

    private int sequence;
    private long second;
    private String time = "";

    FixWire(NodeConfig gateway, Key key) throws IOException {
        super(gateway.address().host(), gateway.ports().fix());
        sendMessage("A", "98=0|108=30|141=Y|8014=0|554=" + Keys.format(key) + "|");
        String answer = readMessage();
        if (!answer.startsWith("35=A")) {
            throw new IOException("the logon was answered with " + answer.replace(SOH, '|'));
        }
    }

    @Override
    public synchronized void send(int order) throws IOException {
        sendMessage("D", "11=" + order + "|55=I1|54=1|40=2|44=1|38=1|59=3|60=" + time + "|");
    }

    @Override
    int readAcceptance() throws IOException {
        String message = readMessage();
        if (message.startsWith("35=1" + SOH)) {
            // Not on this thread, which must go on reading while the sender is held back.
            ForkJoinPool.commonPool().execute(() -> answerTestRequest(between(message, SOH + "112=", SOH)));
        }
        return message.contains(SOH + "150=0") ? Integer.parseInt(between(message, SOH + "11=", SOH)) : 0;
    }

    private void answerTestRequest(String id) {
        try {
            sendMessage("0", "112=" + id + "|");
        } catch (IOException closed) {
            // The reader reports a connection that fails before the run is over.
        }
    }

    private String readMessage() throws IOException {
        readThrough(SOH + "9=");
        return read(Integer.parseInt(readThrough("" + SOH).trim()) + TRAILER_BYTES);
    }

    private synchronized void sendMessage(String type, String fields) throws IOException {
        Instant now = Instant.now();
        if (now.getEpochSecond() != second) {
            second = now.getEpochSecond();
            time = TIME.format(now);
        }
        String body = "35=" + type + "|34=" + ++sequence + "|49=BENCH|56=KESTREL|52=" + time + "|" + fields;
        String message = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace('|', SOH);
        String checksum =
                Integer.toString(1_000 + (message.chars().sum() & 0xFF)).substring(1);
        write((message + "10=" + checksum + SOH).getBytes(StandardCharsets.ISO_8859_1));
    }
}

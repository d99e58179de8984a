package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.NodeConfig;
import io.kestrel.platform.real.Keys;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Logged-on traders send seeded nonsense. Each conversation must end by the protocol, and the gateway must live. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TextFuzzTest {
    private static final List<String> ODD = List.of(
            "",
            "0",
            "-1",
            "1.5",
            ".",
            "1e9",
            "9".repeat(19),
            "9".repeat(60),
            "x".repeat(70),
            "é=",
            "Y",
            "7",
            "2147483647",
            "I2",
            "o1");
    private static final List<String> FIX = List.of(
            "D|11=#|55=I1|54=1|40=2|44=5|38=9|59=1|60=@",
            "D|11=#|55=I1|54=2|40=1|44=5|38=2|60=@",
            "G|11=#|41=~|55=I1|54=1|40=2|44=5|38=4|60=@",
            "G|11=#|41=~|55=I1|54=1|40=2|44=6|38=12|18=6|60=@",
            "F|11=#|41=~|55=I1|54=1|60=@",
            "q|11=#|530=1|55=I1|60=@",
            "H|11=~|55=I1|54=1|790=s",
            "2|7=1|16=0",
            "0|112=confirm-3",
            "4|123=Y|36=3");
    private static final List<String> JSON = List.of(
            "'type':'new'|'request':#|'symbol':'I1'|'side':'buy'|'price':'5'|'quantity':'9'|'tif':'gtc'",
            "'type':'reduce'|'request':#|'symbol':'DEC/USD'|'target':1|'quantity':'9'",
            "'type':'get_balances'|'after':0|'id':3",
            "'type':'get_order'|'request':#");

    private AccessCluster venue;
    private NodeConfig gateway;

    @BeforeAll
    void start(@TempDir Path dir) throws IOException {
        venue = new AccessCluster(dir);
        gateway = venue.cluster.config().node("gateway-1");
    }

    @AfterAll
    void stop() throws IOException {
        venue.close();
    }

    @Test
    void fix() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 60; round++) {
            StringBuilder text = new StringBuilder(
                    fixMessage(1, "A|98=0|108=30|141=Y|554=" + Keys.format(venue.cluster.tradeKey(1 + round % 4))));
            for (int sequence = 2; sequence < 30; sequence++) {
                String body = pick(random, FIX)
                        .replace("#", "o" + (100 * round + sequence))
                        .replace("~", "o" + (100 * round + random.nextInt(sequence)));
                text.append(fixMessage(sequence, spoil(random, body, "=", pick(random, ODD))));
            }
            try (Socket socket =
                    new Socket(gateway.address().host(), gateway.ports().fix())) {
                socket.setSoTimeout((int) TestCluster.PATIENCE.toMillis());
                socket.getOutputStream().write((text + fixMessage(30, "5")).getBytes(StandardCharsets.ISO_8859_1));
                socket.getInputStream().readAllBytes();
            } catch (SocketException reset) {
                // The gateway closed with some of the nonsense unread.
            }
        }
        assertThat(venue.orders(1).lastRequest()).isPositive();
        assertThat(venue.cluster.process(gateway.name()).isRunning()).isTrue();
    }

    @Test
    void json() throws Exception {
        SplittableRandom random = new SplittableRandom(2);
        HttpClient http = HttpClient.newHttpClient();
        for (int round = 0; round < 150; round++) {
            try (JsonTrader json =
                    new JsonTrader(http, "ws://127.0.0.1:" + gateway.ports().webSocket())) {
                json.send("{'type':'logon','key':'" + Keys.format(venue.cluster.tradeKey(5)) + "'}");
                long next =
                        json.expect("{'type':'logged_on'}").get("last_request").asLong() + 1;
                String odd = random.nextBoolean() ? pick(random, ODD) : "'" + pick(random, ODD) + "'";
                json.send("{"
                        + spoil(random, pick(random, JSON).replace("#", "" + next), ":", odd)
                                .replace('|', ',') + "}");
                assertThat(json.expect("{}").has("type")).isTrue();
            }
        }
        assertThat(venue.cluster.process(gateway.name()).isRunning()).isTrue();
    }

    /** Gives one field an odd value, or drops one, or repeats one, or leaves all alone. */
    private static String spoil(SplittableRandom random, String message, String separator, String odd) {
        List<String> fields = new ArrayList<>(List.of(message.split("\\|")));
        int at = random.nextInt(1, fields.size());
        switch (random.nextInt(8)) {
            case 0, 1, 2 -> fields.set(at, fields.get(at).split(separator, 2)[0] + separator + odd);
            case 3 -> fields.remove(at);
            case 4 -> fields.add(fields.get(at));
            default -> {}
        }
        return String.join("|", fields);
    }

    private static String fixMessage(int sequence, String typeAndFields) {
        String now = DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss")
                .withZone(ZoneOffset.UTC)
                .format(Instant.now());
        String body = "35=" + typeAndFields.charAt(0) + "|34=" + sequence + "|49=FUZZ|56=KESTREL|52=@"
                + typeAndFields.substring(1) + "|";
        body = body.replace("@", now);
        String message = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace('|', '\u0001');
        return message + "10=%03d\u0001".formatted(message.chars().sum() & 0xFF);
    }

    private static String pick(SplittableRandom random, List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}

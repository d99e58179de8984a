package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.config.NodeConfig;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Keys;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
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

    private static final List<String> EXTREMES =
            List.of("-1", "0", "2147483647", "2147483648", "9223372036854775807", "9223372036854775808", "1e999");
    private static final List<String> EXTREME_TIMES = List.of("00000101-00:00:00", "99991231-23:59:60.999");
    private static final Pattern LAST_WORD = Pattern.compile("112=last|\u000135=[25]\u0001");
    private static final String FIX_LOGON = "A|98=0|108=30|141=Y|789=1|8013=Y|8014=5000|8015=0|8016=Y";
    private static final List<String> WHOLE_FIX = List.of(
            "D|43=Y|122=@|11=#|1=a|55=I1|54=1|40=4|44=5|99=5|38=9|59=6|126=20990101-00:00:00|8017=1|854=0|423=2|60=@",
            "D|11=#|55=I1|54=1|40=1|152=50|15=1|60=@",
            "G|11=#|41=first|55=I1|54=1|40=2|44=5|38=4|18=6|60=@",
            "F|11=#|41=none|55=I1|54=1|38=1|60=@",
            "q|11=#|530=1|55=I2|60=@",
            "H|11=first|55=I1|54=1|790=s",
            "0|112=confirm-3",
            "2|7=1|16=0",
            "3|45=1",
            "4|123=Y|36=4");
    private static final String JSON_LOGON =
            "'type':'logon'|'client':#|'attempt':1|'heartbeat_ms':60000|'clock_ms':1|'markets':true";
    private static final List<String> WHOLE_JSON = List.of(
            "'type':'new'|'request':#|'symbol':'I1'|'side':'buy'|'price':'5'|'quantity':'9'|'stop_price':'5'"
                    + "|'deadline_ms':600000|'expires_ms':4000000000000|'client_order_id':'a'",
            "'type':'new'|'request':#|'symbol':'DEC/USD'|'side':'buy'|'market':true|'cash':'5'",
            "'type':'amend'|'request':#|'symbol':'I1'|'target':1|'price':'5'|'quantity':'9'",
            "'type':'replace'|'request':#|'symbol':'I1'|'target':1|'side':'buy'|'price':'5'|'quantity':'9'",
            "'type':'reduce'|'request':#|'symbol':'I1'|'target':1|'quantity':'9'",
            "'type':'cancel'|'request':#|'symbol':'I1'|'target':1",
            "'type':'cancel_all'|'request':#|'symbol':'I1'",
            "'type':'heartbeat'|'clock_ms':2",
            "'type':'subscribe'|'symbol':'I1'|'channel':'book'",
            "'type':'get_instruments'|'after':0|'id':3",
            "'type':'get_assets'|'after':0",
            "'type':'get_balances'|'after':0",
            "'type':'get_orders'|'after':0",
            "'type':'get_order'|'request':1");

    private final HttpClient client = HttpClient.newHttpClient();
    private int unique;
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

    @Test
    void extremeValuesInEachFixField() throws IOException {
        String key = "|554=" + Keys.format(venue.cluster.tradeKey(6));
        for (String logon : withEachExtreme(FIX_LOGON, "=")) {
            converse(logon + key, List.of());
        }
        for (String whole : WHOLE_FIX) {
            List<String> messages = withEachExtreme(whole, "=");
            if (Character.isLetter(whole.charAt(0)) && !whole.contains("122=")) {
                assertThat(converse(FIX_LOGON + key, messages)).as(whole).contains("112=last");
            } else {
                // Any of these may end the session.
                for (String message : messages) {
                    assertThat(converse(FIX_LOGON + key, List.of(message)))
                            .as(message)
                            .contains("35=A");
                }
            }
        }
        assertNothingThrew();
    }

    @Test
    void extremeValuesInEachJsonField() throws Exception {
        String trader = "|'key':'" + Keys.format(venue.cluster.tradeKey(7)) + "'";
        String broker = "|'key':'" + Keys.format(venue.cluster.key(new Identity(Scope.BROKER, "15-16", 1))) + "'";
        for (String logon : withEachExtreme(JSON_LOGON + "|'last_report':0|'stream_id':0", ":")) {
            exchange(logon + trader, "");
        }
        for (String logon :
                withEachExtreme("'type':'logon'|'first_account':15|'last_account':16|'cursor':'start'", ":")) {
            exchange(logon + broker, "");
        }
        for (String whole : WHOLE_JSON) {
            for (String message : withEachExtreme(whole, ":")) {
                exchange(JSON_LOGON + trader, message);
            }
        }
        for (String message : withEachExtreme("'type':'get_numbers'|'account':15|'last_account':16", ":")) {
            exchange(JSON_LOGON + broker, message);
        }
        assertNothingThrew();
    }

    private void assertNothingThrew() throws IOException {
        assertThat(venue.cluster.process(gateway.name()).isRunning()).isTrue();
        assertThat(venue.cluster.process(gateway.name()).log()).content().doesNotContain("it caused");
    }

    /** Returns what the gateway says until it answers a last test request, asks for a resend, or ends the session. */
    private String converse(String logon, List<String> messages) throws IOException {
        StringBuilder text = new StringBuilder(fixMessage(1, logon));
        text.append(fixMessage(2, "D|11=first|55=I1|54=1|40=2|44=5|38=9|60=@"));
        int sequence = 3;
        for (String message : messages) {
            text.append(fixMessage(sequence++, message.replace("#", "x" + unique++)));
        }
        text.append(fixMessage(sequence, "1|112=last"));
        StringBuilder heard = new StringBuilder();
        try (Socket socket =
                new Socket(gateway.address().host(), gateway.ports().fix())) {
            socket.setSoTimeout(20_000);
            socket.getOutputStream().write(text.toString().getBytes(StandardCharsets.ISO_8859_1));
            byte[] bytes = new byte[1 << 16];
            for (int count = 0; count >= 0 && !LAST_WORD.matcher(heard).find(); ) {
                count = socket.getInputStream().read(bytes);
                heard.append(new String(bytes, 0, Math.max(0, count), StandardCharsets.ISO_8859_1));
            }
        } catch (SocketException reset) {
            // The gateway closed with some of it unread.
        } catch (SocketTimeoutException silence) {
            throw new AssertionError(text + " got only " + heard, silence);
        }
        return heard.toString();
    }

    /** The session must go on to answer a query, or be closed with a cause that lies with the trader. */
    private void exchange(String logon, String message) throws Exception {
        exchange(logon, message, true);
    }

    private void exchange(String logon, String message, boolean mayBeOvertaken) throws Exception {
        try (JsonTrader json =
                new JsonTrader(client, "ws://127.0.0.1:" + gateway.ports().webSocket())) {
            json.send("{" + logon.replace("#", "" + ++unique).replace('|', ',') + "}");
            JsonNode heard = json.expect("{}");
            if (mayBeOvertaken
                    && heard.path("detail").asText().startsWith("another client logged on while this logon waited")) {
                // The gateway had yet to hear of the logon before, so the manual says to connect again.
                Thread.sleep(1_000);
                exchange(logon, message, false);
                return;
            }
            if (!heard.has("cause")) {
                if (!message.isEmpty()) {
                    String next = "" + (heard.path("last_request").asLong() + 1);
                    json.send("{" + message.replace("#", next).replace('|', ',') + "}");
                }
                try {
                    json.send("{'type':'get_assets','id':77}");
                } catch (CompletionException closed) {
                    // Its cause has come, or is on its way.
                }
            }
            while (!heard.path("type").asText().equals("closed")
                    && heard.path("id").asLong() != 77) {
                heard = json.expect("{}");
            }
            assertThat(heard.path("cause").asText())
                    .as("%s after %s", heard, message)
                    .isNotEqualTo("unavailable");
        }
    }

    /** The message with each of its fields in turn at each extreme, in quotes where that field has them. */
    private static List<String> withEachExtreme(String message, String separator) {
        List<String> fields = List.of(message.split("\\|"));
        List<String> spoilt = new ArrayList<>();
        for (int at = 1; at < fields.size(); at++) {
            String[] field = fields.get(at).split(separator, 2);
            String quote = field[1].startsWith("'") ? "'" : "";
            for (String extreme : field[1].matches("@|2099.*") ? EXTREME_TIMES : EXTREMES) {
                List<String> changed = new ArrayList<>(fields);
                changed.set(at, field[0] + separator + quote + extreme + quote);
                spoilt.add(String.join("|", changed));
            }
        }
        return spoilt;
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

package io.kestrel.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.kestrel.client.KestrelException;
import io.kestrel.platform.Address;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Keys;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The sockets, keys and shares, in front of routes that only echo. */
@Timeout(60)
class ApiPortTest {
    private static final int CALLS_A_SECOND = 1_000_000;

    private final Keys keys = new Keys(Keys.newClusterSecret());
    private final Semaphore entered = new Semaphore(0);
    private final Semaphore release = new Semaphore(0);
    private final Desk desk = new Desk(
            List.of(
                    ApiRoute.get("/open", ApiRoute.Access.ANYONE, ApiPortTest::echo, "n"),
                    ApiRoute.get("/own", ApiRoute.Access.ACCOUNT, ApiPortTest::echo, "n"),
                    ApiRoute.post("/admin", ApiPortTest::echo, "n"),
                    ApiRoute.get("/page", ApiRoute.Access.CONSUMER, this::page, "n")
                            .in((caller, fields) -> fields.text("n")),
                    ApiRoute.get("/away", ApiRoute.Access.ACCOUNT, (caller, fields) -> {
                        throw new KestrelException("oms-1-a at 10.0.0.1 is away");
                    }),
                    ApiRoute.trade("/v1/orders", (caller, body, threads) -> {
                        entered.release();
                        return new CompletableFuture<>();
                    }),
                    ApiRoute.trade(
                            "/v1/cancel",
                            (caller, body, threads) -> CompletableFuture.completedFuture(new TextNode("done"))),
                    ApiRoute.get("/slow", ApiRoute.Access.ANYONE, (caller, fields) -> {
                        entered.release();
                        release.acquireUninterruptibly();
                        return new TextNode("at last");
                    })),
            keys,
            CALLS_A_SECOND,
            line -> {});
    private final ApiPort port = new ApiPort(new Address("127.0.0.1", 0), null, desk);

    @AfterEach
    void stop() {
        release.release(CallerLimits.CALLS_AT_ONCE);
        port.close();
        desk.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET /open?n=1     |         |                 | 200 | "1"
            GET /own?n=1      |         |                 | 401 | bearer token
            GET /own?n=1      | TRADE   |                 | 200 | "1"
            GET /own?n=1      | WATCH   |                 | 200 | "1"
            GET /own?n=1      | READ    |                 | 200 | "1"
            GET /own?n=1      | METRICS |                 | 403 | account's key
            GET /own?n=1      | NODE    |                 | 403 | account's key
            POST /admin       | READ    | {"n":1}         | 403 | admin key
            POST /admin       | TRADE   | {"n":1}         | 403 | admin key
            POST /admin       | ADMIN   | {"n":1}         | 200 | "1"
            POST /admin       | ADMIN   | {"n":1.5}       | 400 | string or a whole number
            POST /admin       | ADMIN   | {"n":1,"n":2}   | 400 | twice
            POST /admin       | ADMIN   | {"n":1}{}       | 400 | not JSON
            POST /admin       | ADMIN   | [1]             | 400 | JSON object
            POST /admin       | ADMIN   |                 | 400 | JSON object
            POST /admin?n=2   | ADMIN   | {"n":1}         | 400 | no query
            GET /admin        | ADMIN   |                 | 405 | takes POST
            GET /open?n=1&n=2 |         |                 | 400 | twice
            GET /open?m=1     |         |                 | 400 | takes no 'm'
            GET /open?n=-1    |         |                 | 400 | from 0 to 999
            GET /open?n=%zz   |         |                 | 400 | hex
            GET /open         |         |                 | 400 | 'n' is missing
            GET /page?n=1     | READ    |                 | 200 | "1"
            GET /page         | READ    |                 | 400 | 'n' is missing
            GET /page?n=%zz   | READ    |                 | 400 | hex
            GET /page?n=1     | ADMIN   |                 | 403 | read key
            GET /page?n=1     | TRADE   |                 | 403 | read key
            GET /none         |         |                 | 404 | no such path
            GET /away         | READ    |                 | 503 | oms-1-a
            GET /away         | TRADE   |                 | 503 | cannot answer that just now
            """)
    void eachCallGetsItsStatusAndCause(
            String call, @Nullable Scope scope, @Nullable String body, int status, String cause) throws IOException {
        String key = scope == null ? "" : Keys.format(keys.issue(new Identity(scope, "7", 1)));

        assertThat(exchange(request(call, key, body == null ? "" : body, "close")))
                .startsWith("HTTP/1.1 " + status)
                .contains(cause);
    }

    @Test
    void aPageOfAnotherOriginCanReadEveryAnswerButTheBackOffices() throws IOException {
        for (String call : List.of("GET /open?n=1", "GET /open", "PUT /open", "GET /none", "GET /own?n=1")) {
            assertThat(exchange(request(call, "", "", "close")))
                    .contains("access-control-allow-origin: *", "access-control-expose-headers: retry-after");
        }
        assertThat(exchange(request("POST /admin", "", "", "close"))).doesNotContain("access-control");
        String preflight = " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nAccess-Control-Request-Method: ";
        assertThat(exchange("OPTIONS /own" + preflight + "GET\r\n\r\n"))
                .startsWith("HTTP/1.1 204")
                .contains("access-control-allow-origin: *", "access-control-allow-headers: authorization");
        assertThat(exchange("OPTIONS /admin" + preflight + "POST\r\n\r\n"))
                .startsWith("HTTP/1.1 403")
                .doesNotContain("access-control");
    }

    @Test
    void headAllowDateHostAndAWholeUrlAreAsHttpRequires() throws IOException {
        assertThat(exchange(
                        request("HEAD /open?n=1", "", "", "keep-alive") + request("GET /open?n=2", "", "", "close")))
                .startsWith("HTTP/1.1 200")
                .containsPattern("date: \\w{3}, \\d\\d \\w{3} \\d{4} [0-9:]{8} GMT")
                .doesNotContain("\"1\"")
                .endsWith("\"2\"\n");
        assertThat(exchange(request("PUT /open", "", "", "close"))).contains("allow: GET, HEAD\r\n");
        assertThat(exchange(request("HEAD /admin", "", "", "close"))).contains(" 405 ", "allow: POST\r\n");
        assertThat(exchange(request("GET http://localhost:1/open?n=3", "", "", "close")))
                .endsWith("\"3\"\n");
        assertThat(exchange(request("GET http://example.com/open?n=3", "", "", "close")))
                .startsWith("HTTP/1.1 403");
        assertThat(exchange("GET /open?n=1 HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 400");
        assertThat(exchange("GET /open?n=1 HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 200");
    }

    @Test
    void anotherClustersKeyAndTheRecoveryKeyAreRefused() throws IOException {
        String foreign = Keys.format(new Keys(Keys.newClusterSecret()).issue(new Identity(Scope.ADMIN, "alice", 1)));
        String recovery = Keys.format(keys.issue(Identity.RECOVERY));

        assertThat(exchange(request("POST /admin", foreign, "{}", "close"))).startsWith("HTTP/1.1 401");
        assertThat(exchange(request("POST /admin", recovery, "{}", "close"))).startsWith("HTTP/1.1 403");
    }

    @Test
    void requestsThatAreSentTogetherAreAnsweredInTurn() throws IOException {
        var requests = new StringBuilder();
        for (int n = 0; n < 100; n++) {
            requests.append(request("GET /open?n=" + n, "", "", n == 99 ? "close" : "keep-alive"));
        }

        assertThat(Pattern.compile("\"([0-9]+)\"\n")
                        .matcher(exchange(requests.toString()))
                        .results()
                        .map(found -> Integer.valueOf(found.group(1))))
                .hasSize(100)
                .isSorted();
    }

    @ParameterizedTest
    @CsvSource({
        "413, Content-Length: 5000,",
        "413, Content-Length: 5000, Expect: 100-continue",
        "400, Content-Length: 0, Expect: more"
    })
    void aRefusalOfAHeadComesAfterTheAnswerToTheRequestBeforeIt(int status, String length, @Nullable String expect)
            throws IOException {
        String second =
                "POST /admin HTTP/1.1\r\nHost: localhost\r\n" + length + (expect == null ? "" : "\r\n" + expect);

        assertThat(exchange(request("GET /open?n=1", "", "", "keep-alive") + second + "\r\n\r\n"))
                .startsWith("HTTP/1.1 200")
                .containsSubsequence("\"1\"", "HTTP/1.1 " + status);
    }

    @Test
    void aRequestMayArriveAByteAtATime() throws Exception {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port.number())) {
            socket.setTcpNoDelay(true);
            for (byte next : request("GET /open?n=5", "", "", "close").getBytes(US_ASCII)) {
                socket.getOutputStream().write(next);
                Thread.sleep(1);
            }
            assertThat(new String(socket.getInputStream().readAllBytes(), US_ASCII))
                    .endsWith("\"5\"\n");
        }
    }

    @Test
    void whatIsTooLargeOrNotHttpOrForAnotherHostIsRefused() throws IOException {
        assertThat(exchange("POST /admin HTTP/1.1\r\nContent-Length: " + (ApiPort.MOST_BODY_BYTES + 1) + "\r\n\r\n"))
                .startsWith("HTTP/1.1 413");
        assertThat(exchange("POST /admin HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 99999\r\n\r\n"))
                .startsWith("HTTP/1.1 413")
                .contains("{\"error\":");
        assertThat(exchange("POST /admin HTTP/1.1\r\nExpect: more\r\n\r\n")).contains("{\"error\":");
        assertThat(exchange("hello\r\n\r\n")).startsWith("HTTP/1.1 400");
        assertThat(exchange("GET /open?n=1 HTTP/1.1\r\nHost: example.com\r\n\r\n"))
                .startsWith("HTTP/1.1 403");
    }

    @Test
    void anOverlongFormIsNotReadAsItsCharacter() {
        byte[] body = {'{', '"', 'i', 'd', '"', ':', '"', (byte) 0xC1, (byte) 0xA1, '"', '}'};

        assertThatThrownBy(() -> CallFields.ofJson(body)).hasMessageContaining("UTF-8");
    }

    @Test
    void aCallerWithTooManyCallsAtOnceHoldsUpNoKey() throws Exception {
        for (int i = 0; i < CallerLimits.CALLS_AT_ONCE; i++) {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port.number())) {
                socket.getOutputStream()
                        .write(request("GET /slow", "", "", "close").getBytes(US_ASCII));
                entered.acquire();
            }
        }
        String key = Keys.format(keys.issue(new Identity(Scope.TRADE, "7", 1)));

        assertThat(exchange(request("GET /open?n=1", "", "", "close")))
                .startsWith("HTTP/1.1 429")
                .contains("retry-after: 1", "access-control-allow-origin: *");
        assertThat(exchange(request("GET /open?n=1", key, "", "close"))).startsWith("HTTP/1.1 200");
    }

    @Test
    void callsThatHangKeepOutNoOrderAndOrdersNoCancel() throws Exception {
        String key = Keys.format(keys.issue(new Identity(Scope.TRADE, "7", 1)));
        for (String call : List.of("GET /slow", "POST /v1/orders")) {
            for (int i = 0; i < CallerLimits.CALLS_AT_ONCE; i++) {
                try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port.number())) {
                    socket.getOutputStream()
                            .write(request(call, key, "", "close").getBytes(US_ASCII));
                    entered.acquire();
                }
            }
            assertThat(exchange(request(call, key, "", "close"))).startsWith("HTTP/1.1 429");
        }

        assertThat(exchange(request("POST /v1/cancel", key, "", "close"))).startsWith("HTTP/1.1 200");
    }

    @Test
    void aConsumerThatLeavesItsPagesUnreadGetsNoMoreOfThatStream() throws Exception {
        String key = Keys.format(keys.issue(new Identity(Scope.READ, "risk", 1)));
        List<Socket> unread = new ArrayList<>();
        try {
            for (int i = 0; i < CallerLimits.CALLS_AT_ONCE; i++) {
                var socket = new Socket(InetAddress.getLoopbackAddress(), port.number());
                unread.add(socket);
                socket.getOutputStream()
                        .write(request("GET /page?n=0", key, "", "close").getBytes(US_ASCII));
                assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
            }

            assertThat(exchange(request("GET /page?n=0", key, "", "close")).substring(0, 12))
                    .isEqualTo("HTTP/1.1 429");
            assertThat(exchange(request("GET /page?n=1", key, "", "close"))).startsWith("HTTP/1.1 200");
            assertThat(exchange(request("GET /own?n=1", key, "", "close"))).startsWith("HTTP/1.1 200");
        } finally {
            for (Socket socket : unread) {
                socket.close();
            }
        }
    }

    /** Page 0 is more than the sockets' buffers hold. */
    private JsonNode page(@Nullable Key caller, CallFields fields) {
        return fields.text("n").equals("0") ? new TextNode("x".repeat(16 << 20)) : echo(caller, fields);
    }

    @Test
    void aCallerGetsTwoSecondsCallsAtOnceAndThenItsRate() {
        var limits = new CallerLimits(10);
        for (int i = 0; i < 20; i++) {
            limits.onDone(limits.admit("a", CallerLimits.Kind.OTHER, 0));
        }

        assertThatThrownBy(() -> limits.admit("a", CallerLimits.Kind.OTHER, 99_000_000))
                .hasMessageContaining("10 calls a second");
        limits.onDone(limits.admit("b", CallerLimits.Kind.OTHER, 99_000_000));
        limits.onDone(limits.admit("a", CallerLimits.Kind.OTHER, 100_000_000));
        assertThatThrownBy(() -> limits.admit("a", CallerLimits.Kind.OTHER, 100_000_000))
                .hasMessageContaining("10 calls a second");
    }

    private static JsonNode echo(@Nullable Key caller, CallFields fields) {
        return new TextNode(Long.toString(fields.number("n", 0, 999)));
    }

    private static String request(String call, String key, String body, String connection) {
        return call + " HTTP/1.1\r\nHost: localhost\r\nConnection: " + connection + "\r\nContent-Length: "
                + body.length() + (key.isEmpty() ? "" : "\r\nAuthorization: Bearer " + key) + "\r\n\r\n" + body;
    }

    private String exchange(String requests) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port.number())) {
            socket.getOutputStream().write(requests.getBytes(US_ASCII));
            return new String(socket.getInputStream().readAllBytes(), US_ASCII);
        }
    }
}

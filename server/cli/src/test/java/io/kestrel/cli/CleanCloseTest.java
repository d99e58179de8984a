package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Trader;
import io.kestrel.client.TraderListener;
import io.kestrel.client.TraderOptions;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.shared.RequestId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In each test a trader with a resting order sends a burst, then cancels, and closes without waiting for an answer. */
class CleanCloseTest extends SharedVenue {
    private static final int BURST = 3_000;
    private static final int SHARED = 21;

    @Override
    int gateways() {
        return 1;
    }

    @Test
    void aCloseFrameIsAnsweredAfterEveryRequestBeforeIt() throws IOException {
        try (BurstSocket socket = burstAndCancel(1)) {
            socket.send(BurstSocket.frame(BurstSocket.CLOSE, new byte[] {3, (byte) 232}));

            int accepted = 0;
            BurstSocket.Frame frame = socket.nextFrame();
            for (; frame.opcode() != BurstSocket.CLOSE; frame = socket.nextFrame()) {
                accepted += frame.text().contains("\"accepted\"") ? 1 : 0;
                assertThat(frame.text()).doesNotContain("\"closed\"");
            }
            assertThat(accepted).isEqualTo(BURST + 1);
            assertThat(frame.status()).isEqualTo(1000);
        }
        venue.awaitNoOrders(1);
    }

    /** The orders lack funds, so the gateway takes only a thousand a second. */
    @Test
    void aCloseFrameWaitsBehindSecondsOfRequestsEvenWithCancelOnDisconnect() throws Exception {
        assertThat(closeBehindUnfundedOrders(7, 20_000)).isEqualTo(1000);
    }

    /** Paced requests go in rounds of a few hundred, and these bursts end all over a round. */
    @Test
    void aCloseFrameWaitsForTheLastRoundOfPacedRequests() throws Exception {
        List<FutureTask<Integer>> closes = IntStream.rangeClosed(9, 20)
                .mapToObj(account -> new FutureTask<>(() -> closeBehindUnfundedOrders(account, 8_000 + 31 * account)))
                .toList();
        closes.forEach(close -> new Thread(close).start());

        List<Integer> statuses = new ArrayList<>();
        for (FutureTask<Integer> close : closes) {
            statuses.add(close.get());
        }
        assertThat(statuses).containsOnly(1000);
    }

    /** Returns the status of the gateway's Close frame. */
    private int closeBehindUnfundedOrders(int account, int orders) throws Exception {
        List<String> burst = IntStream.rangeClosed(1, orders)
                .mapToObj(request -> "{'type':'new','symbol':'I1','side':'sell','price':'1','quantity':'2000000000',"
                        + "'tif':'ioc','request':" + request + "}")
                .toList();
        try (BurstSocket socket =
                BurstSocket.logOn(venue.cluster, account, "'heartbeat_ms':5000,'cancel_on_disconnect':true")) {
            FutureTask<Void> sent = new FutureTask<>(() -> {
                socket.send(BurstSocket.frames(burst), BurstSocket.frame(BurstSocket.CLOSE, new byte[0]));
                return null;
            });
            new Thread(sent).start();

            BurstSocket.Frame frame = socket.nextFrame();
            while (frame.opcode() != BurstSocket.CLOSE) {
                frame = socket.nextFrame();
            }
            sent.get();
            return frame.status();
        }
    }

    @Test
    void aCloseFrameIsNotAnsweredAsNormalIfRequestsBeforeItWereDropped() throws IOException {
        try (BurstSocket socket = BurstSocket.logOn(venue.cluster, 2, 300_000)) {
            socket.send(
                    BurstSocket.frames(List.of("{'type':'nonsense'}", "{'type':'cancel_all','request':1}")),
                    BurstSocket.frame(BurstSocket.CLOSE, new byte[0]));

            assertThat(socket.next()).contains("\"closed\"", "malformed");
            assertThat(socket.nextFrame().status()).isEqualTo(1011);
        }
    }

    @Test
    void aSharedSessionsCloseIsNormalOnlyIfEveryRequestHasAFinalAnswer() throws IOException {
        venue.cluster.venue().holderOf(1).change(new OmsChange.AddAccounts(new AccountRange(SHARED, SHARED, 1)));
        venue.cluster.venue().holderOf(SHARED).change(new OmsChange.SetShared(SHARED, true, false));

        assertThat(closeAfterSharedCancelAll(0)).isEqualTo(1000);
        assertThat(closeAfterSharedCancelAll(3_600_000)).isEqualTo(1011);
    }

    /** Sends it until its answer does not depend on the machine's speed, and returns the status of the gateway's Close frame. */
    private int closeAfterSharedCancelAll(long aheadMs) throws IOException {
        RequestId id = RequestId.at(System.currentTimeMillis() + aheadMs, new SplittableRandom(1));
        try (BurstSocket socket = BurstSocket.logOn(venue.cluster, SHARED, "'heartbeat_ms':300000,'shared':true")) {
            String message = "";
            while (!message.contains("\"final\":true") && !message.contains("too_early")) {
                socket.send(BurstSocket.frames(List.of("{'type':'cancel_all','client_order_id':'" + id + "'}")));
                do {
                    message = socket.next();
                } while (!message.contains("\"answer\""));
            }
            socket.send(BurstSocket.frame(BurstSocket.CLOSE, new byte[0]));

            BurstSocket.Frame frame = socket.nextFrame();
            while (frame.opcode() != BurstSocket.CLOSE) {
                frame = socket.nextFrame();
            }
            return frame.status();
        }
    }

    /** The frame has so many bytes of one value. */
    @ParameterizedTest
    @CsvSource({"1, 120, 1, 1008", "3, 120, 1, 1002", "2, 120, 1, 1003", "1, 255, 1, 1007", "1, 120, 4097, 1009"})
    void aBadFrameGetsItsCauseAndOneCloseFrame(int opcode, int value, int bytes, int status) throws IOException {
        byte[] payload = new byte[bytes];
        Arrays.fill(payload, (byte) value);
        try (BurstSocket socket = new BurstSocket(venue.cluster.config().node("gateway-1"))) {
            socket.send(BurstSocket.frame(opcode, payload));

            assertThat(socket.next()).contains("\"closed\"", "malformed");
            assertThat(socket.nextFrame().status()).isEqualTo(status);
            assertThat(socket.isAtEnd()).isTrue();
        }
    }

    @Test
    void aCauseThatAsksForARetryHasItsOwnStatus() throws IOException {
        try (BurstSocket socket = BurstSocket.logOn(venue.cluster, 8, 500)) {
            while (!socket.next().contains("\"silent\"")) {}

            assertThat(socket.nextFrame().status()).isEqualTo(1013);
            assertThat(socket.isAtEnd()).isTrue();
        }
    }

    @Test
    void webSocketMessagesBeforeTheEndOfTheStreamAreEntered() throws IOException {
        try (BurstSocket socket = burstAndCancel(3)) {
            socket.endOutput();
            venue.awaitNoOrders(3);
        }
    }

    @Test
    void fixMessagesBeforeALogoutThatIsNotAwaitedAreEntered() throws IOException {
        try (NumberedFixSession fix = new NumberedFixSession(venue.cluster, 4, 1)) {
            fix.send("D", "11=resting 55=I1 54=1 40=2 44=1 38=1");
            fix.readThrough("150=0");
            for (int order = 0; order < BURST; order++) {
                fix.send("D", "11=" + order + " 55=I2 54=1 40=2 44=1 38=1 59=3");
            }
            fix.send("F", "11=cancel 41=resting 55=I1 54=1");
            fix.send("5", "");
            fix.endOutput();
            venue.awaitNoOrders(4);
        }
    }

    @Test
    void aJavaTradersCloseWaitsForItsAnswers() {
        CompletableFuture<Trader.Answer> cancel;
        try (Trader trader = venue.trader(5)) {
            trader.buy(1, 1, 1, TimeInForce.GTC).join();
            cancel = burstAndCancel(trader);
        }

        assertThat(cancel).isCompletedWithValueMatching(Trader.Answer::isAccepted);
    }

    @Test
    void aJavaTraderThatItsListenerClosesSendsWhatItWasGiven() throws IOException {
        TraderListener closer = new TraderListener() {
            private final CompletableFuture<Trader> own = new CompletableFuture<>();

            @Override
            public void onOpen(Trader opened) {
                own.complete(opened);
            }

            @Override
            public void onAnswer(Report answer) {
                if (answer.request == 1) {
                    var unused = burstAndCancel(own.join());
                    own.join().close();
                }
            }
        };
        try (Trader trader = venue.trader(6, TraderOptions.DEFAULT, closer)) {
            trader.buy(1, 1, 1, TimeInForce.GTC).join();
            venue.awaitNoOrders(6);
        }
    }

    private static CompletableFuture<Trader.Answer> burstAndCancel(Trader trader) {
        for (int order = 0; order < BURST; order++) {
            var unused = trader.buy(2, 1, 1, TimeInForce.IOC);
        }
        return trader.cancelAll();
    }

    private BurstSocket burstAndCancel(int account) throws IOException {
        BurstSocket socket = BurstSocket.logOn(venue.cluster, account, 300_000);
        String order = "{'type':'new','symbol':'I1','side':'buy','price':'1','quantity':'1','request':";
        socket.send(BurstSocket.frames(List.of(order + "1}")));
        assertThat(socket.next()).contains("accepted");
        List<String> burst = new ArrayList<>();
        for (int request = 2; request < BURST + 2; request++) {
            burst.add(order + request + ",'tif':'ioc'}");
        }
        burst.add("{'type':'cancel_all','request':" + (BURST + 2) + "}");
        socket.send(BurstSocket.frames(burst));
        return socket;
    }
}

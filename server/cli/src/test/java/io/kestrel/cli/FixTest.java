package io.kestrel.cli;

import static io.kestrel.cli.StockInitiator.field;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.kestrel.client.Trader;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Await;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Keys;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.TimeInForce;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quickfix.Message;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.PossResend;
import quickfix.field.Text;

class FixTest extends SharedVenue {
    @Test
    void quantitiesAndPricesCarryThroughFillsAndReplaces() throws Exception {
        try (StockInitiator fix = logOn(1);
                Trader other = venue.trader(2)) {
            String order = "55=DEC/USD 54=1 40=2 ";
            fix.send("D", order + "11=first 44=10.00 38=10");
            fix.expect("35=8 150=0 39=0 11=first 37=1-1 38=10.0 151=10.0 14=0.0 44=10.00");
            other.sell(AccessCluster.DECIMAL, 200, 20, TimeInForce.IOC).get();
            fix.expect("150=F 39=1 11=first 32=2.0 31=10.00 14=2.0 151=8.0 6=10.00 851=1");

            fix.send("G", order + "11=smaller 41=first 44=10 38=8");
            fix.expect("150=5 39=1 11=smaller 41=first 37=1-1 38=8.0 14=2.0 151=6.0");

            other.sell(AccessCluster.DECIMAL, 230, 10, TimeInForce.GTC).get();
            fix.send("G", order + "11=higher 41=smaller 44=12 38=9");
            fix.expect("150=5 39=1 11=higher 41=smaller 37=1-1 38=9.0 14=2.0 151=7.0 44=12.00");
            fix.expect("150=F 39=1 11=higher 32=1.0 31=11.50 14=3.0 151=6.0 6=10.50 851=2");

            fix.send("H", "11=first 55=DEC/USD 54=1 790=ask");
            fix.expect("150=I 39=1 11=higher 790=ask 14=3.0 151=6.0 6=10.50");
            fix.send("F", "11=stop 41=higher 55=DEC/USD 54=1");
            fix.expect("150=4 39=4 11=stop 41=higher 37=1-1 38=9.0 14=3.0 151=0.0");
            fix.send("F", "11=again 41=higher 55=DEC/USD 54=1");
            fix.expect("35=9 11=again 41=higher 39=4 102=0 434=1");
            assertThat(fix.rejects).isEmpty();
        }
    }

    @Test
    void heartbeatsThatCrossTheAnswerToALogoutMeetNoReset() throws Exception {
        venue.cluster.venue().holderOf(1).change(new OmsChange.AddAccounts(new AccountRange(901, 901, 1)));
        try (var fix = PhiladelphiaInitiator.afresh(venue.cluster, 901, "")) {
            fix.send("5", "");
            fix.expect("35=5");
            assertThat(fix.connection.receive()).isNegative();

            assertThatCode(() -> {
                        for (int i = 0; i < 20; i++) {
                            fix.send("0", "");
                        }
                    })
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void badOrdersAreRejectedWithTheirReason() throws Exception {
        try (StockInitiator fix = logOn(3)) {
            fix.send("D", "11=a 55=NONE 54=1 40=2 44=1 38=1");
            fix.expect("150=8 39=8 11=a 103=1");
            fix.send("D", "11=b 55=DEC/USD 54=1 40=2 44=1.02 38=1");
            assertThat(field(fix.expect("150=8 11=b"), Text.FIELD)).contains("multiple of 0.05");
            fix.send("D", "11=c 55=I1 54=1 40=P 38=1");
            assertThat(field(fix.expect("150=8 11=c 103=11"), Text.FIELD)).startsWith("OrdType must be");
            fix.send("D", "11=unbanded 55=I1 54=1 40=1 38=1");
            fix.expect("150=8 39=8 11=unbanded 103=99 58=invalid_price");
            fix.send("D", "11=d 55=I1 54=1 40=2 44=1000000 38=1000000");
            fix.expect("150=8 39=8 11=d 103=3 58=insufficient_funds");
            fix.send("D", "11=e 55=I1 54=1 40=2 44=1 38=1");
            fix.expect("150=0 11=e");
            fix.send("D", "11=e 55=I1 54=1 40=2 44=1 38=1");
            fix.expect("150=8 39=0 11=e 103=6");
            fix.send("F", "11=f 41=none 55=I1 54=1");
            fix.expect("35=9 102=1 37=NONE");
            fix.send("H", "11=none 55=I1 54=1");
            fix.expect("150=I 39=8 103=5");
            fix.send("AF", "584=m 585=7");
            assertThat(Await.until(TestCluster.PATIENCE, () -> fix.rejects.size() + fix.received.size() == 1))
                    .isTrue();
            assertThat(venue.orders(3).orders()).hasSize(1);
        }
    }

    @Test
    void aMassCancelTakesOneSymbolOrAll() throws Exception {
        try (StockInitiator fix = logOn(4)) {
            venue.cluster.venue().list(new Instrument(6, "LATE", "1", "1", 1));
            for (String symbol : List.of("I1", "I2", "LATE")) {
                fix.send("D", "54=1 40=2 44=1 38=1 11=" + symbol + " 55=" + symbol);
                fix.expect("150=0 11=" + symbol);
            }
            fix.send("q", "11=one 530=1 55=I2");
            fix.expect("35=r 11=one 531=1");
            fix.expect("150=4 11=I2");
            fix.send("q", "11=side 530=7 54=1");
            fix.expect("35=r 11=side 531=0 532=0");
            fix.send("q", "11=all 530=7");
            assertThat(Stream.of(fix.next(), fix.next(), fix.next()).map(message -> field(message, ClOrdID.FIELD)))
                    .containsExactlyInAnyOrder("all", "I1", "LATE");
            assertThat(venue.orders(4).orders()).isEmpty();
            assertThat(fix.rejects).isEmpty();
        }
    }

    @Test
    void tradesThroughDeathsWithNoReportLostAndNoOrderDoubled() throws Exception {
        try (Trader seller = venue.trader(6);
                StockInitiator fix = logOn(5)) {
            seller.sell(3, 10, 10_000_000, TimeInForce.GTC).get();
            AtomicBoolean trading = new AtomicBoolean(true);
            AtomicInteger sent = new AtomicInteger();
            Thread flow = new Thread(() -> {
                while (trading.get()) {
                    fix.send("D", "55=I3 54=1 40=2 44=10 38=2 11=order-" + sent.incrementAndGet());
                    LockSupport.parkNanos(1_000_000);
                }
            });
            flow.start();
            try {
                venue.restart(venue.processes.leaderOf("oms-1"));
                for (int round = 0; round < 2; round++) {
                    int answered = 2 * sent.get();
                    assertThat(Await.until(TestCluster.PATIENCE, () -> fix.received.size() > answered))
                            .isTrue();
                    venue.restart("gateway-1", "gateway-2");
                }
            } finally {
                trading.set(false);
                flow.join();
            }

            Map<String, String> history = new HashMap<>();
            Set<String> execIds = new HashSet<>();
            for (int i = 0; i < 2 * sent.get(); i++) {
                Message report = fix.next();
                history.merge(
                        field(report, ClOrdID.FIELD),
                        field(report, ExecType.FIELD) + field(report, CumQty.FIELD),
                        String::concat);
                assertThat(execIds.add(field(report, ExecID.FIELD)))
                        .as("%s is new", report)
                        .isTrue();
            }
            assertThat(history)
                    .hasSize(sent.get())
                    .allSatisfy((order, reports) -> assertThat(reports).isEqualTo("00F2"));
            assertThat(venue.orders(5).lastRequest()).isEqualTo(sent.get());
            assertThat(fix.rejects).isEmpty();
            assertThat(fix.logouts).isEmpty();
        }
    }

    @Test
    void fillsWhileAwayArriveAfterAResetOfSequenceNumbers() throws Exception {
        try (StockInitiator fix = logOn(7)) {
            fix.send("D", "11=resting 55=I4 54=1 40=2 44=7 38=600");
            fix.expect("150=0");
        }
        try (Trader seller = venue.trader(8)) {
            IntStream.range(0, 600)
                    .mapToObj(i -> seller.sell(4, 7, 1, TimeInForce.IOC))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        try (StockInitiator fix = logOn(7, "ResetOnLogon=Y")) {
            // It left before it had confirmed this one.
            Message next = fix.next();
            if (field(next, ExecType.FIELD).equals("0")) {
                assertThat(field(next, PossResend.FIELD)).isEqualTo("Y");
                next = fix.next();
            }
            assertThat(field(next, CumQty.FIELD)).isEqualTo("1");
            for (int lots = 2; lots <= 600; lots++) {
                fix.expect("150=F 11=resting 14=" + lots);
            }
            assertThat(fix.rejects).isEmpty();
        }
    }

    @Test
    void aReplaceAndACancelAreConfirmedInABusOutage() throws Exception {
        try (StockInitiator fix = logOn(14)) {
            fix.send("D", "11=a 55=I1 54=1 40=2 44=1 38=5");
            fix.expect("150=0");
            for (Member node : venue.cluster.config().members("bus-1")) {
                venue.cluster.process(node.name()).kill();
            }
            try {
                fix.send("G", "11=b 41=a 55=I1 54=1 40=2 44=2 38=5");
                fix.send("F", "11=c 41=b 55=I1 54=1");
                fix.expect("150=5 11=b 41=a 37=14-1 44=2");
                fix.expect("150=4 11=c 41=b 37=14-1");
            } finally {
                venue.cluster.up();
            }
        }
    }

    @Test
    void aTraderWhoHasLostMessagesCanAskForThemAgain() throws Exception {
        try (StockInitiator fix = logOn(9)) {
            fix.send("D", "11=a 55=I1 54=1 40=2 44=1 38=1");
            String execId = field(fix.expect("150=0"), ExecID.FIELD);
            fix.session().logout();
            assertThat(Await.until(TestCluster.PATIENCE, () -> !fix.session().hasResponder()))
                    .isTrue();
            fix.session().setNextTargetMsgSeqNum(1);
            fix.session().logon();
            fix.expect("150=0 11=a 43=Y 17=" + execId);
        }
    }

    @Test
    void anInitiatorThatSendsNextExpectedMsgSeqNumGetsItsMissedFills() throws Exception {
        try (StockInitiator fix = logOn(16, "EnableNextExpectedMsgSeqNum=Y");
                Trader seller = venue.trader(17)) {
            fix.send("D", "11=a 55=I2 54=1 40=2 44=900 38=1");
            fix.expect("150=0");
            fix.session().logout();
            assertThat(Await.until(TestCluster.PATIENCE, () -> !fix.session().hasResponder()))
                    .isTrue();
            seller.sell(2, 900, 1, TimeInForce.IOC).get();
            venue.awaitNoOrders(16);
            fix.send("D", "11=b 55=I2 54=1 40=2 44=1 38=1");
            fix.session().logon();
            fix.expect("150=F 11=a 43=Y");
            fix.expect("150=0 11=b");
            assertThat(fix.rejects).isEmpty();
        }
    }

    @Test
    void aLongHistoryOutlivesTheConnection() throws Exception {
        try (StockInitiator fix = logOn(18)) {
            for (int order = 0; order < 1_500; order++) {
                fix.send("D", "55=I1 54=1 40=2 44=1 38=1 59=3 11=" + order);
            }
            List<String> execIds = new ArrayList<>();
            for (int report = 0; report < 3_000; report++) {
                execIds.add(field(fix.next(), ExecID.FIELD));
            }
            fix.session().logout();
            assertThat(Await.until(TestCluster.PATIENCE, () -> !fix.session().hasResponder()))
                    .isTrue();
            fix.session().setNextTargetMsgSeqNum(1);
            fix.session().logon();

            int oldest = execIds.indexOf(field(fix.expect("43=Y"), ExecID.FIELD));
            assertThat(oldest).isLessThanOrEqualTo(2_000);
            for (String execId : execIds.subList(oldest + 1, execIds.size())) {
                fix.expect("43=Y 17=" + execId);
            }
            fix.send("D", "55=I1 54=1 40=2 44=1 38=1 11=0");
            fix.expect("150=8 103=6 39=4 37=18-1");
            assertThat(fix.rejects).isEmpty();
        }
    }

    @Test
    void anotherClientsRequestsAndOrdersDoNotConfuseTheSession() throws Exception {
        try (StockInitiator fix = logOn(10, "ResetOnLogon=Y")) {
            fix.send("D", "11=a 55=I1 54=1 40=2 44=1 38=1");
            fix.expect("150=0 37=10-1");
        }
        try (Trader binary = venue.trader(10)) {
            binary.cancel(1, 1).get();
        }
        try (StockInitiator fix = logOn(10, "ResetOnLogon=Y")) {
            while (!field(fix.expect("11=a"), ExecType.FIELD).equals("4")) {}
            fix.send("D", "11=b 55=I1 54=1 40=2 44=1 38=1");
            fix.expect("150=0 11=b 37=10-3");
        }
    }

    @Test
    void ordersAreCancelledOnDisconnectIfTheLogonAsks() throws Exception {
        try (StockInitiator fix = logOn(11, "LogonTag2=8013=Y")) {
            fix.send("D", "11=a 55=I1 54=1 40=2 44=1 38=1");
            fix.expect("150=0");
        }
        venue.awaitNoOrders(11);
    }

    @Test
    void aWrongOrRevokedKeyIsToldWhy() throws Exception {
        Key wrong = new Key(
                venue.cluster.tradeKey(12).identity(),
                venue.cluster.tradeKey(13).secret());
        try (StockInitiator fix = new StockInitiator(venue.cluster, wrong)) {
            assertThat(fix.logouts.poll(1, TimeUnit.MINUTES)).startsWith("not_allowed: wrong key");
        }
        try (StockInitiator fix = logOn(12)) {
            venue.revoke(12);
            assertThat(fix.logouts.poll(1, TimeUnit.MINUTES)).startsWith("revoked_key");
        }
    }

    @Test
    void aRefusedLogonOustsNobodyAndResetsNothing() throws Exception {
        venue.cluster.venue().holderOf(1).change(new OmsChange.AddAccounts(new AccountRange(902, 902, 1)));
        Key watch = venue.cluster.key(new Identity(Scope.WATCH, "902", 1));
        try (var live = new NumberedFixSession(venue.cluster, 902, 1)) {
            live.readThrough("35=A");
            for (Key key : List.of(venue.cluster.tradeKey(902), watch)) {
                for (String fault : List.of("464=Y", "52=20200101-00:00:00", "98=1", "789=9")) {
                    try (var refused = new NumberedFixSession(venue.cluster, key, 1, "141=Y " + fault)) {
                        assertThat(refused.readThrough("34=1").get(0)).containsEntry(35, "5");
                    }
                }
            }
            live.send("1", "112=still");
            live.readThrough("35=0 34=2 112=still");
        }
        try (var again = new NumberedFixSession(venue.cluster, 902, 3)) {
            assertThat(again.readThrough("35=A").get(0)).containsEntry(34, "3");
        }
    }

    @Test
    void aLogonThatAnotherOvertakesIsNotRefusedForGood() throws Exception {
        NodeConfig gateway = venue.cluster.config().node("gateway-1");
        Message logon = new Message();
        logon.getHeader().setString(8, "FIX.4.4");
        logon.getHeader().setString(35, "A");
        logon.getHeader().setString(49, "RIVAL");
        logon.getHeader().setString(56, "KESTREL");
        logon.getHeader().setInt(34, 1);
        logon.getHeader().setUtcTimeStamp(52, LocalDateTime.now(ZoneOffset.UTC));
        logon.setInt(98, 0);
        logon.setInt(108, 300);
        logon.setString(554, Keys.format(venue.cluster.tradeKey(20)));
        byte[] bytes = logon.toString().getBytes(StandardCharsets.ISO_8859_1);
        List<Socket> rivals = new ArrayList<>();
        for (int i = 0; i < 8; i++) {
            rivals.add(new Socket(gateway.address().host(), gateway.ports().fix()));
        }
        for (Socket rival : rivals) {
            rival.getOutputStream().write(bytes);
        }

        List<String> starts = new ArrayList<>();
        for (Socket rival : rivals) {
            try (rival) {
                rival.setSoTimeout((int) TestCluster.PATIENCE.toMillis());
                starts.add(new String(rival.getInputStream().readNBytes(30), StandardCharsets.ISO_8859_1));
            }
        }
        assertThat(starts).anyMatch(start -> start.contains("35=A")).noneMatch(start -> start.contains("35=5"));
    }

    @Test
    void bytesThatAreNotFixCloseOnlyTheirConnection() throws Exception {
        NodeConfig gateway = venue.cluster.config().node("gateway-1");
        for (String junk : List.of(
                "GET / HTTP/1.1\r\n\r\n",
                "8=FIX.4.4\u00019=99999999\u0001",
                "8=FIX.4.4\u00019=3\u0001abc10=000\u0001")) {
            try (Socket socket =
                    new Socket(gateway.address().host(), gateway.ports().fix())) {
                socket.setSoTimeout((int) TestCluster.PATIENCE.toMillis());
                socket.getOutputStream().write(junk.getBytes(StandardCharsets.ISO_8859_1));
                assertThat(socket.getInputStream().readAllBytes()).isEmpty();
            }
        }
        assertThat(venue.cluster.process("gateway-1").isRunning()).isTrue();
    }

    private StockInitiator logOn(int account, String... settings) throws Exception {
        return new StockInitiator(venue.cluster, venue.cluster.tradeKey(account), settings).awaitLogon();
    }
}

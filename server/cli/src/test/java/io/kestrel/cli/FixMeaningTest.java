package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.client.Trader;
import io.kestrel.operations.Await;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.TimeInForce;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Orders mean what FIX 4.4 says, as a second engine sees them. */
class FixMeaningTest extends SharedVenue {
    @Test
    void aReplaceThatCrossesAFillNeverFillsPastOrderQty() throws Exception {
        try (var fix = afresh(1);
                Trader seller = venue.trader(2)) {
            String order = "55=I1 54=1 40=2 38=10 ";
            fix.send("D", order + "11=a 44=100");
            fix.expect("150=0");
            List<Member> matching = venue.cluster.config().members("matching-1");
            for (Member node : matching) {
                venue.cluster.process(node.name()).pause();
            }
            try {
                var unused = seller.sell(1, 100, 4, TimeInForce.IOC);
                awaitRequests(2, 1);
                fix.send("G", order + "11=b 41=a 44=101");
                awaitRequests(1, 2);
            } finally {
                for (Member node : matching) {
                    venue.cluster.process(node.name()).resume();
                }
            }
            fix.expect("150=F 11=a 14=4 151=6");
            fix.expect("150=5 39=1 11=b 41=a 37=1-1 38=10 44=101 14=4 151=6 6=100");
            seller.sell(1, 100, 50, TimeInForce.IOC).get();
            fix.expect("150=F 39=2 11=b 38=10 32=6 14=10 6=100.6");
        }
    }

    private void awaitRequests(int account, long count) throws IOException {
        assertThat(Await.until(TestCluster.PATIENCE, () -> venue.orders(account).lastRequest() == count))
                .isTrue();
    }

    @Test
    void aQuoteThatIsRepricedWhileItIsHitFillsExactlyItsQuantity() throws Exception {
        venue.processes.ok("add-instrument --instrument 9 --symbol QUOTED --base 1 --quote 0");
        try (var fix = afresh(17);
                Trader seller = venue.trader(18)) {
            String order = "55=QUOTED 54=1 40=2 38=100 ";
            fix.send("D", order + "11=0 44=100");
            Map<Integer, String> report = fix.expect("150=0");
            int filled = 0;
            for (int turn = 1; !"2".equals(report.get(39)); turn++) {
                var unused = seller.sell(9, 100, 1, TimeInForce.IOC);
                fix.send("G", order + "11=" + turn + " 41=" + (turn - 1) + " 44=" + (100 + turn % 2));
                do {
                    report = fix.expect("37=17-1");
                    filled += Integer.parseInt(report.getOrDefault(32, "0"));
                    assertThat(report.getOrDefault(38, "100")).isEqualTo("100");
                } while (!("" + turn).equals(report.get(11)));
            }
            assertThat(filled).isEqualTo(100);
        }
    }

    @Test
    void aReplaceToNoMoreThanHasFilledLeavesTheOrderFilled() throws Exception {
        try (var fix = afresh(3);
                Trader seller = venue.trader(4)) {
            String order = "55=I2 54=1 40=2 ";
            fix.send("D", order + "11=a 44=100 38=10 18=6");
            fix.expect("150=0 59=1 18=6");
            seller.sell(2, 100, 4, TimeInForce.IOC).get();
            fix.expect("150=F");
            fix.send("G", order + "11=b 41=a 44=100 38=10 59=3");
            fix.expect("35=9 11=b 39=1 102=99 434=2");
            fix.send("G", order + "11=c 41=a 44=99 38=4");
            fix.expect("150=5 39=2 11=c 41=a 38=4 14=4 151=0 44=99 6=100");

            fix.send("D", order + "11=d 44=100 38=10");
            fix.expect("150=0");
            seller.sell(2, 100, 7, TimeInForce.IOC).get();
            fix.expect("150=F");
            fix.send("G", order + "11=e 41=d 44=100 38=5");
            fix.expect("150=5 39=2 11=e 41=d 38=7 14=7 151=0");
            fix.send("H", "11=d 55=I2 54=1");
            fix.expect("150=I 39=2 11=e 38=7");
        }
        assertThat(venue.orders(3).orders()).isEmpty();
    }

    @Test
    void aReplaceStatesTheWholeOrderAndNamesItsLatestClOrdId() throws Exception {
        venue.processes.ok("add-instrument --instrument 10 --symbol WHOLE --base 1 --quote 0");
        try (var fix = afresh(19);
                Trader seller = venue.trader(20)) {
            seller.sell(10, 110, 1, TimeInForce.GTC).get();
            String order = "55=WHOLE 54=1 40=2 38=5 ";
            fix.send("D", order + "11=a 44=100 18=6 1=desk-1");
            fix.expect("150=0 18=6 1=desk-1");
            fix.send("G", order + "11=b 41=a 44=109 1=desk-2");
            fix.expect("150=5 11=b 1=desk-2 18=6");
            seller.sell(10, 109, 1, TimeInForce.GTC).get();
            fix.expect("150=F 11=b 1=desk-2 14=1");

            fix.send("G", order + "11=c 41=a 44=95");
            fix.expect("35=9 11=c 41=a 39=1 102=99 434=2");
            fix.send("G", "55=WHOLE 54=1 40=2 11=d 41=b 44=110 1=desk-3 38=" + AccessCluster.FUNDS);
            fix.expect("35=9 11=d 58=insufficient_funds");
            fix.send("G", order + "11=e 41=d 44=95");
            fix.expect("35=9 11=e 102=99");
            fix.send("G", order + "11=f 41=b 44=95");
            fix.expect("150=5 11=f 41=b 44=95 1=desk-2");
            fix.send("F", "11=g 41=a 55=WHOLE 54=1");
            fix.expect("150=4 11=g");
        }
    }

    @Test
    void anOrderInOtherUnitsIsRejected() throws Exception {
        venue.processes.ok("add-instrument --instrument 11 --symbol BTC-USD --base 11 --quote 0");
        try (var fix = afresh(20)) {
            String order = "55=BTC-USD 54=1 40=2 44=1 38=1 ";
            fix.send("D", order + "11=a 15=BTC");
            fix.skipTo("150=8 11=a 103=11");
            venue.processes.ok("add-asset --asset 11 --symbol BTC --decimals 0");
            fix.send("D", order + "11=a 15=BTC 854=0 423=2");
            fix.expect("150=0 11=a");
            for (String units : new String[] {"15=USD", "854=1", "423=1"}) {
                fix.send("D", order + "11=b " + units);
                fix.expect("150=8 11=b 103=11");
                fix.send("G", order + "11=b 41=a " + units);
                fix.expect("35=9 11=b 39=0 102=99");
            }
        }
    }

    @Test
    void aRequestWithPossResendTakesEffectOnceAndIsNotCalledRefused() throws Exception {
        try (var fix = afresh(16)) {
            fix.send("q", "11=all 530=7");
            String id = fix.skipTo("35=r 531=7").get(37);
            String order = "55=I1 54=1 40=2 44=1 ";
            fix.send("D", order + "11=a 38=1");
            fix.expect("150=0");
            fix.send("q", "97=Y 11=all 530=7");
            fix.expect("35=r 11=all 531=7 37=" + id);
            fix.send("q", "11=all 530=7");
            fix.expect("35=r 11=all 531=0");

            fix.send("G", order + "11=b 41=a 38=2");
            fix.expect("150=5");
            fix.send("G", "97=Y " + order + "11=b 41=a 38=2");
            fix.expect("150=I 39=0 11=b 38=2");
        }
    }

    @Test
    void aCancelBehindARefusedReplaceCancels() throws Exception {
        try (var fix = afresh(5)) {
            String order = "55=I1 54=1 ";
            for (String named : new String[] {"order", "replace"}) {
                fix.send("D", order + "40=2 44=1 38=8 11=" + named + "-order");
                fix.expect("150=0");
                fix.send(
                        "G",
                        order + "40=2 44=2 38=" + AccessCluster.FUNDS + " 11=%s-replace 41=%<s-order".formatted(named));
                fix.send("F", order + "11=%s-cancel 41=%<s-%<s".formatted(named));
                fix.expect("35=9 39=0 434=2 58=insufficient_funds");
                fix.expect("150=4 38=8 11=" + named + "-cancel");
            }
            assertThat(venue.orders(5).orders()).isEmpty();
        }
    }

    @Test
    void aMassCancelOfAllTakesOtherProtocolsOrders() throws Exception {
        try (Trader binary = venue.trader(6)) {
            binary.buy(1, 1, 1, TimeInForce.GTC).get();
            binary.buy(3, 1, 1, TimeInForce.GTC).get();
        }
        try (var fix = afresh(6)) {
            fix.send("q", "11=none 530=1 55=NONE");
            fix.expect("35=r 531=0 532=1");
            fix.send("q", "11=all 530=7");
            assertThat(List.of(fix.expect(""), fix.expect(""), fix.expect("")))
                    .map(message -> message.get(37) + " " + message.getOrDefault(531, message.get(150)))
                    .containsExactlyInAnyOrder("6-1 4", "6-2 4", "6-3 7");
        }
        assertThat(venue.orders(6).orders()).isEmpty();
    }

    @Test
    void anOrderThatWasFirstSentBeforeItsDeadlineIsStale() throws Exception {
        try (var fix = PhiladelphiaInitiator.afresh(venue.cluster, 18, "8014=30000")) {
            fix.send("D", "11=a 55=I1 54=1 40=2 44=1 38=1 59=3");
            fix.expect("150=0");
            fix.skipTo("151=0");
            fix.send("D", "43=Y 122=20200101-00:00:00.000 11=b 55=I1 54=1 40=2 44=1 38=1");
            fix.expect("150=8 103=8 58=expired");
        }
    }

    @Test
    void aLogonThatOnlyLooksLeavesCancelOnDisconnectArmed() throws Exception {
        try (var fix = PhiladelphiaInitiator.afresh(venue.cluster, 7, "8013=Y")) {
            fix.send("D", "11=a 55=I1 54=1 40=2 44=1 38=1");
            fix.expect("150=0");
            logOn(7, 2, "").close();
            venue.awaitNoOrders(7);
        }
    }

    @Test
    void reportsCarryTheFieldsThatABackOfficeBooks() throws Exception {
        try (var fix = afresh(8);
                JsonTrader maker = logOn(9, 1, "");
                JsonTrader watcher = logOn(10, 2, "")) {
            for (int lots = 1; lots <= 2; lots++) {
                maker.send("{'type':'new','request':%d,'symbol':'I4','side':'sell','price':'100%<d','quantity':'%<d'}"
                                .formatted(lots))
                        .expect("{'type':'accepted'}");
            }
            watcher.send("{'type':'subscribe','symbol':'I4'}").expect("{'type':'book_snapshot'}");
            fix.send("D", "11=a 1=desk-7 55=I4 54=1 40=1 44=2000 38=3 59=0");
            assertThat(fix.expect("150=0 37=8-1 1=desk-7 59=3")).containsKey(60);
            Map<Integer, String> fill = fix.expect("150=F 1=desk-7 59=3");
            fix.expect("150=F 39=2 6=1001.66666666667");

            JsonNode made = maker.expect("{'type':'fill','trade_id':'" + fill.get(527) + "'}");
            assertThat(fill.get(527)).matches("1-1-[0-9]+");
            assertThat(DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS")
                            .withZone(ZoneOffset.UTC)
                            .format(Instant.ofEpochMilli(made.get("time_ms").asLong())))
                    .isEqualTo(fill.get(60));
            JsonNode print = watcher.expect("{'type':'book_update'}").at("/trades/0");
            assertThat(print.get("trade_id").asText()).isEqualTo(fill.get(527));
            assertThat(print.get("time_ms").asLong())
                    .isEqualTo(made.get("time_ms").asLong());
        }
    }

    @Test
    void termsThatCannotBeKeptAreRejected() throws Exception {
        try (var fix = afresh(11)) {
            for (String term : new String[] {"59=0", "59=6", "210=1", "168=20991231-00:00:00"}) {
                fix.send("D", "11=a 55=I1 54=1 40=2 44=1 38=7 " + term);
                assertThat(fix.expect("150=8 39=8 103=11 1=11 38=7 44=1 151=0")).containsKey(60);
            }
        }
        assertThat(venue.orders(11).lastRequest()).isZero();
    }

    @Test
    void nextExpectedMsgSeqNumBringsTheMissedFills() throws Exception {
        var first = restingBuy(12, 3, 700);
        first.close();
        sellInto(13, 3, 700);
        long nextIn = first.connection.getInMsgSeqNum();
        long nextOut = first.connection.getOutMsgSeqNum();
        try (var fix = new PhiladelphiaInitiator(venue.cluster, 12, nextIn, nextOut)) {
            assertThat(fix.logOn("789=" + nextIn)).containsEntry(789, Long.toString(nextOut + 1));
            for (int lots = 1; lots <= 700; lots++) {
                fix.expect("150=F 14=" + lots + (lots == 1 ? " 43=Y" : ""));
            }
        }
    }

    @Test
    void aResetAfterAnOrderlyLogoutRepeatsNothing() throws Exception {
        try (var fix = afresh(14)) {
            fix.send("D", "11=a 55=I1 54=1 40=2 44=1 38=1");
            fix.expect("150=0");
            fix.send("5", "");
            fix.expect("35=5");
        }
        try (var fix = afresh(14)) {
            fix.send("H", "11=a 55=I1 54=1");
            fix.expect("150=I");
        }
    }

    @Test
    void aResetAfterALogoutWhoseAnswerWasNotReadRepeatsTheFills() throws Exception {
        try (var fix = restingBuy(15, 2, 1)) {
            sellInto(16, 2, 1);
            assertThat(Await.until(TestCluster.PATIENCE, () -> venue.orders(15).lastReport() == 2))
                    .isTrue();
            fix.send("5", "");
        }
        try (var fix = afresh(15)) {
            while (!fix.expect("11=rests").containsKey(32)) {}
        }
    }

    private PhiladelphiaInitiator afresh(int account) throws IOException {
        return PhiladelphiaInitiator.afresh(venue.cluster, account, "");
    }

    private PhiladelphiaInitiator restingBuy(int account, int instrument, int lots) throws IOException {
        var fix = afresh(account);
        fix.send("D", "11=rests 54=1 40=2 44=500 38=" + lots + " 55=I" + instrument);
        fix.expect("150=0");
        return fix;
    }

    private void sellInto(int account, int instrument, int times) {
        try (Trader seller = venue.trader(account)) {
            IntStream.range(0, times)
                    .mapToObj(i -> seller.sell(instrument, 500, 1, TimeInForce.IOC))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }
}

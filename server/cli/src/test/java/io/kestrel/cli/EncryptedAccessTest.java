package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Trader;
import io.kestrel.client.TraderListener;
import io.kestrel.config.Tuning;
import io.kestrel.operations.Await;
import io.kestrel.operations.Layout;
import io.kestrel.platform.real.Keys;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.TimeInForce;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import quickfix.ConfigError;

/** The three ways in, over TLS, on a cluster that keeps few reports. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class EncryptedAccessTest {
    private AccessCluster venue;
    private Path trustStore;
    private HttpClient https;

    @BeforeAll
    void start(@TempDir Path dir) throws Exception {
        Tuning usual = new Layout().tuning();
        Tuning forgetful = new Tuning(
                usual.electionTimeoutMs(),
                usual.logSegmentBytes(),
                usual.snapshotEveryBytes(),
                256 << 10,
                1 << 20,
                100,
                usual.streamBudgetBytes(),
                1 << 20);
        venue = new AccessCluster(
                dir.resolve("cluster"), new Layout().tlsOnLoopback(true).tuning(forgetful));
        KeyStore trusted = KeyStore.getInstance("JKS");
        trusted.load(null, null);
        try (InputStream pem = Files.newInputStream(dir.resolve("cluster/secrets/authority.pem"))) {
            trusted.setCertificateEntry(
                    "kestrel", CertificateFactory.getInstance("X.509").generateCertificate(pem));
        }
        trustStore = dir.resolve("trusted.jks");
        try (OutputStream out = Files.newOutputStream(trustStore)) {
            trusted.store(out, "public".toCharArray());
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(trusted);
        SSLContext tls = SSLContext.getInstance("TLSv1.3");
        tls.init(null, trust.getTrustManagers(), null);
        https = HttpClient.newBuilder().sslContext(tls).build();
    }

    @AfterAll
    void stop() throws IOException {
        venue.close();
    }

    @Test
    void textTradersWhoseReportsAreGoneGetTheStateOfTheirOrders() throws Exception {
        try (StockInitiator fix = initiator(1, "N")) {
            fix.awaitLogon().send("D", "11=filled 55=I1 54=1 40=2 44=9 38=5");
            fix.send("D", "11=open 55=I1 54=1 40=2 44=8 38=5");
            fix.expect("150=0");
            fix.expect("150=0");
            fix.session().logout();
            assertThat(Await.until(TestCluster.PATIENCE, () -> !fix.session().hasResponder()))
                    .isTrue();
            try (Trader seller = venue.trader(2)) {
                seller.sell(1, 8, 7, TimeInForce.GTC).get();
                seller.sell(1, 50, 3, TimeInForce.GTC).get();
            }
            venue.churn(3, 100);
            venue.processes.awaitStatus(
                    "a trim of the reports",
                    status -> status.stream("reports-1").orElseThrow().trimmedId() > 100);

            fix.session().logon();
            fix.expect("35=B");
            fix.expect("150=I 11=filled 39=3 151=0");
            fix.expect("150=I 11=open 39=1 14=2 151=3");
            fix.send("F", "11=stop 41=open 55=I1 54=1");
            fix.expect("150=4 11=stop 14=2");
            assertThat(fix.rejects).isEmpty();
        }
        try (JsonTrader json = new JsonTrader(https, "wss://" + webSocket())) {
            json.send("{'type':'logon','last_report':0,'key':'" + Keys.format(venue.cluster.tradeKey(2)) + "'}");
            json.expect("{'type':'logged_on'}");
            json.expect("{'type':'reports_lost','after_report':0}");
            assertThat(json.expect("{'type':'snapshot','more':true}")
                            .at("/orders/0/price")
                            .asText())
                    .isEqualTo("50");
            assertThat(json.expect("{'type':'snapshot','more':false,'last_report':4}")
                            .at("/balances/6/unit")
                            .asText())
                    .isEqualTo("0.005");
        }
    }

    @Test
    void anOrderlyLogoutConfirmsThroughTls() throws Exception {
        try (StockInitiator fix = initiator(17, "Y")) {
            fix.awaitLogon().send("D", "11=a 55=I2 54=1 40=2 44=1 38=1");
            fix.expect("150=0");
            fix.session().logout();
            fix.session().next();
            assertThat(Await.until(TestCluster.PATIENCE, () -> !fix.session().hasResponder()))
                    .isTrue();
            fix.session().logon();
            fix.awaitLogon().send("H", "11=a 55=I2 54=1");
            fix.expect("150=I");
        }
    }

    private StockInitiator initiator(int account, String reset) throws ConfigError {
        return new StockInitiator(
                venue.cluster,
                venue.cluster.tradeKey(account),
                "ResetOnLogon=" + reset,
                "SocketUseSSL=Y",
                "EnabledProtocols=TLSv1.3",
                "SocketTrustStore=" + trustStore,
                "SocketTrustStorePassword=public");
    }

    @Test
    void nothingIsServedInTheClear() {
        assertThatThrownBy(() -> new JsonTrader(HttpClient.newHttpClient(), "ws://" + webSocket()))
                .hasCauseInstanceOf(IOException.class);
        assertThatThrownBy(() -> Trader.connect(venue.gateways(), venue.cluster.tradeKey(4), new TraderListener() {}))
                .isInstanceOf(KestrelException.class)
                .hasMessageContaining("TLS required");
    }

    @Test
    void theJavaTraderAsksPagesAndFailsItsFuturesOnceOusted() throws Exception {
        try (Trader trader = venue.trader(5)) {
            IntStream.range(0, 2_500)
                    .mapToObj(i -> trader.buy(3, 2, 1, TimeInForce.GTC))
                    .toList()
                    .forEach(CompletableFuture::join);
            assertThat(trader.sell(3, 9, 2 * AccessCluster.FUNDS, TimeInForce.GTC)
                            .get())
                    .isEqualTo(new Trader.Answer(2_501, Outcome.INSUFFICIENT_FUNDS, 0, 0));
            assertThat(trader.openOrders().get()).hasSize(2_500);
            assertThat(trader.balances().get().get(0).frozen()).isEqualTo(5_000);
            assertThat(trader.instruments().get()).hasSize(5);
            assertThat(trader.order(1).get().stage()).isEqualTo(OmsReply.Stage.OPEN);
            assertThat(trader.cursor().lastReport()).isEqualTo(2_501);

            try (Trader newer = venue.trader(5)) {
                assertThatThrownBy(() -> trader.cancelAll(3).get()).hasMessageContaining("superseded");
                assertThat(newer.cancelAll(3).get().request()).isEqualTo(2_502);
            }
        }
    }

    private String webSocket() {
        return "127.0.0.1:" + venue.cluster.config().node("gateway-1").ports().webSocket();
    }
}

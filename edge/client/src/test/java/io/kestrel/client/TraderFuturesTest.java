package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.platform.Address;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Link;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.protocol.Writer;
import io.kestrel.testkit.PortBlock;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TraderFuturesTest {
    private static final long LAST_REQUEST = 100;

    private final Keys keys = new Keys(Keys.newClusterSecret());

    @Test
    @Timeout(60)
    void anAnswerAtWhichTheListenerClosesCompletesItsFuture() throws IOException {
        var opened = new CompletableFuture<Trader>();
        TraderListener closer = new TraderListener() {
            @Override
            public void onAnswer(Report answer) {
                opened.join().close();
            }
        };
        try (EventLoop gateway = EventLoop.server("gateway", keys, Tls.NONE, event -> {}, failure -> {});
                Trader trader = Trader.connect(
                        List.of(listen(gateway)),
                        keys.issue(new Identity(Scope.TRADE, "1", 1)),
                        Tls.NONE,
                        TraderOptions.DEFAULT.withFirstRequest(LAST_REQUEST),
                        closer)) {
            opened.complete(trader);
            assertThat(trader.buy(1, 1, 1, TimeInForce.GTC).join().request()).isEqualTo(LAST_REQUEST);
        }
    }

    @Test
    @Timeout(60)
    void tooOldAnswersOnlyAnEarlierRunsRequestAndLeavesThisRunsUnknown() throws IOException {
        try (EventLoop gateway = EventLoop.server("gateway", keys, Tls.NONE, event -> {}, failure -> {});
                Trader trader = Trader.connect(
                        List.of(listen(gateway)),
                        keys.issue(new Identity(Scope.TRADE, "1", 1)),
                        Tls.NONE,
                        TraderOptions.DEFAULT.withFirstRequest(LAST_REQUEST),
                        new TraderListener() {})) {
            assertThat(trader.buy(1, 1, 1, TimeInForce.GTC).join().outcome()).isEqualTo(Outcome.TOO_OLD);
            assertThatThrownBy(trader.buy(1, 1, 1, TimeInForce.GTC)::join)
                    .hasMessageContaining("the outcome of request 101 is unknown");
        }
    }

    @Test
    @Timeout(60)
    void aListenerHearsThatItsExceptionHasEndedTheTrader() throws IOException {
        assertEndsBy(new IllegalStateException("my mistake"));
    }

    @Test
    @Timeout(60)
    void aListenersIoExceptionIsNotTakenForTheLinks() throws IOException {
        assertEndsBy(new IOException("my mistake"));
    }

    private void assertEndsBy(Exception mistake) throws IOException {
        var ended = new CompletableFuture<String>();
        TraderListener faulty = new TraderListener() {
            @Override
            public void onAnswer(Report answer) {
                Undeclared.raise(mistake);
            }

            @Override
            public void onEnded(CloseCause cause, String detail) {
                ended.complete(cause.label() + ": " + detail);
            }
        };
        try (EventLoop gateway = EventLoop.server("gateway", keys, Tls.NONE, event -> {}, failure -> {});
                Trader trader = Trader.connect(
                        List.of(listen(gateway)), keys.issue(new Identity(Scope.TRADE, "1", 1)), faulty)) {
            assertThatThrownBy(() -> trader.buy(1, 1, 1, TimeInForce.GTC).get(30, TimeUnit.SECONDS))
                    .hasMessageContaining("my mistake");
        }
        assertThat(ended.getNow("nothing")).contains("malformed: the trader has failed", "my mistake");
    }

    private static Address listen(EventLoop gateway) throws IOException {
        Address address = new Address("127.0.0.1", PortBlock.onePort());
        return gateway.call(() -> {
            gateway.network().listen(address, TraderMessage.MAX_FRAME_BYTES, new Forgetful());
            return address;
        });
    }

    /** A gateway for which every request's answer has been lost. */
    private static final class Forgetful implements Link.Listener {
        @Override
        public void onOpen(Link link) {}

        @Override
        public void onFrame(Link link, DirectBuffer frame) {
            Reader in = new Reader().wrap(frame);
            if (in.u8() != TraderMessage.REQUESTS) {
                if (TraderMessage.CODEC.decode(frame) instanceof TraderMessage.Logon) {
                    link.send(TraderMessage.CODEC.encode(new TraderMessage.LoggedOn(LAST_REQUEST, 0, 0)));
                }
                return;
            }
            Writer reports = new Writer().u8(TraderMessage.REPORTS).varint(0);
            while (in.remaining() > 0) {
                Report report = new Report();
                report.kind = Report.Kind.MISNUMBERED;
                Request request = new Request().read(in);
                report.account = request.account;
                report.request = request.number;
                report.outcome = Outcome.TOO_OLD;
                report.write(reports.beginMessage());
                reports.endMessage();
            }
            link.send(reports.view());
        }

        @Override
        public void onClose(Link link, String cause) {}
    }
}

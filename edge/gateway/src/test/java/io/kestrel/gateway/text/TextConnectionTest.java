package io.kestrel.gateway.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.ReportCursor;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.Tuning;
import io.kestrel.gateway.session.Sessions;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Admissions;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.TraderMessage;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.string.StringDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One connection of a gateway whose pool of unread bytes is full. */
class TextConnectionTest {
    private static final Keys KEYS = new Keys(Keys.newClusterSecret());

    @Test
    void roomThatAFlushMakesIsUsed() {
        withConnection(connection -> {
            connection.fill();
            connection.receive("order");

            assertThat(connection.taken).containsExactly("order");
        });
    }

    @Test
    void anExceptionInATurnEndsOnlyThatConnection() {
        withConnection(connection -> {
            connection.receive("fault");

            assertThat(connection.ends).containsExactly(CloseCause.UNAVAILABLE);
        });
    }

    @Test
    void aFrozenTraderIsClosedAsSilent() {
        withConnection(connection -> {
            connection.socket.frozen = true;
            connection.startPulse(20, () -> {});
            connection.fill();
            connection.receive("heartbeat");
            for (int tick = 0; tick < 10; tick++) {
                connection.runTimers();
            }

            assertThat(connection.ends).containsExactly(CloseCause.SILENT);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPausedTraderWithCancelOnDisconnectIsClosedOnlyIfItFreezes(boolean freezes) {
        withConnection(connection -> {
            connection.logOnAsking(true);
            AtomicInteger beats = new AtomicInteger();
            connection.startPulse(20, beats::incrementAndGet);
            connection.pauseReads(true);
            connection.receive("x".repeat(5_000));
            while (beats.get() < 10 && connection.ends.isEmpty()) {
                connection.runDueTimers();
                if (!freezes && connection.socket.config().isAutoRead() && beats.get() > connection.heartbeats) {
                    connection.heartbeats++;
                    connection.receive("heartbeat");
                }
            }

            assertThat(connection.ends).isEqualTo(freezes ? List.of(CloseCause.SILENT) : List.of());
        });
    }

    /** Behind more than the gateway can hold, a live trader's heartbeats arrive only because the rest is dropped. */
    @Test
    void aTraderThatFreezesBehindMoreThanIsReadAheadIsClosed() {
        withConnection(connection -> {
            connection.logOnAsking(true);
            AtomicInteger beats = new AtomicInteger();
            connection.startPulse(20, beats::incrementAndGet);
            connection.pauseReads(true);
            connection.receive("x".repeat((int) connection.unreadLimitBytes() * 3 / 4));
            while (beats.get() < 10 && connection.ends.isEmpty()) {
                connection.runDueTimers();
            }

            assertThat(connection.ends).containsExactly(CloseCause.SILENT);
        });
    }

    @Test
    void aTraderWhoIsNotReadIsClosedOnceItHasReadNothingForLong() {
        withConnection(connection -> {
            connection.socket.frozen = true;
            connection.fill();
            connection.receive("x".repeat(5_000));
            for (int watch = 1; watch < TextConnection.STALL_WATCHES; watch++) {
                connection.runTimers();
            }
            assertThat(connection.ends).isEmpty();
            connection.runTimers();

            assertThat(connection.ends).containsExactly(CloseCause.SLOW_READER);
        });
    }

    @Test
    void noCodecCanHaveMoreReadWhileTooMuchWaits() {
        withConnection(connection -> {
            connection.pauseReads(true);
            connection.receive("x".repeat(5_000));
            connection.socket.reads = 0;
            connection.socket.read();
            assertThat(connection.socket.reads).isZero();

            connection.pauseReads(false);
            connection.runTimers();
            assertThat(connection.socket.reads).isPositive();
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLogonThatIsNeverAnsweredIsClosed(boolean answered) {
        withConnection(connection -> {
            connection.logOnAsking(false);
            connection.pass(29);
            assertThat(connection.ends).isEmpty();
            if (answered) {
                connection.startPulse(5_000, () -> {});
            }
            connection.pass(2);

            assertThat(connection.ends).isEqualTo(answered ? List.of() : List.of(CloseCause.UNAVAILABLE));
        });
    }

    /** The test has the loop to itself, so only it gives turns and runs timers. */
    private static void withConnection(Consumer<Connection> test) {

        List<AssertionError> failures = new ArrayList<>();
        try (EventLoop loop = EventLoop.server("text", KEYS, Tls.NONE, event -> {}, failure -> {})) {
            loop.call(() -> {
                var config = ClusterConfig.of("test", 1, 1, Tuning.DEFAULT, List.of());
                var sessions = new Sessions(loop, config, KEYS.issue(new Identity(Scope.NODE, "gateway", 1)));
                var memory = new TextMemory(1, 1, new MemoryPool(0), new MemoryPool(0));
                Socket socket = new Socket();
                socket.freezeTime();
                socket.config().setWriteBufferWaterMark(TextServer.UNREAD_BYTES);
                Connection connection = new Connection(new TextServer(loop, sessions, memory), socket);
                socket.pipeline().addLast(new StringDecoder(UTF_8), connection);
                connection.receive("logon");
                try {
                    test.accept(connection);
                } catch (AssertionError e) {
                    failures.add(e);
                }
                return connection;
            });
        }
        assertThat(failures).isEmpty();
    }

    private static final class Socket extends EmbeddedChannel {
        boolean frozen;
        int reads;

        @Override
        protected void doBeginRead() {
            reads++;
        }

        @Override
        protected void doWrite(ChannelOutboundBuffer unwritten) throws Exception {
            if (!frozen) {
                super.doWrite(unwritten);
            }
        }
    }

    private static final class Connection extends TextConnection<String> {
        final Socket socket;
        int heartbeats;
        final List<String> taken = new ArrayList<>();
        final List<CloseCause> ends = new ArrayList<>();

        Connection(TextServer server, Socket socket) {
            super(server, socket);
            this.socket = socket;
        }

        void logOnAsking(boolean cancelOnDisconnect) {
            PortQuota quota = new PortQuota(1, 1, new Admissions(1_000));
            socket.attr(TextServer.PLACE).set(quota.enter("trader", () -> {}));
            logOn(
                    "trade:1:1:" + KEYS.issue(new Identity(Scope.TRADE, "1", 1)).secret(),
                    new TraderMessage.Logon(TraderMessage.VERSION, 1, true, false, 0, 0, cancelOnDisconnect, 5_000));
        }

        void fill() {
            write(Unpooled.wrappedBuffer(new byte[(int) MemoryPool.FLOOR_BYTES]));
        }

        void receive(String message) {
            socket.writeInbound(Unpooled.copiedBuffer(message, UTF_8));
            giveTurns();
        }

        void runTimers() {
            server.sessions().timers().poll(server.loop().nanoTime() + TimeUnit.MILLISECONDS.toNanos(20));
            giveTurns();
        }

        void runDueTimers() {
            server.sessions().timers().poll(server.loop().nanoTime());
            giveTurns();
        }

        /** For the socket's timers alone. */
        void pass(int seconds) {
            socket.advanceTimeBy(seconds, TimeUnit.SECONDS);
            socket.runScheduledPendingTasks();
        }

        private void giveTurns() {
            while (server.serveDue()) {}
        }

        @Override
        protected String decode(String text) {
            return text;
        }

        @Override
        protected void onFirst(String message) {}

        @Override
        protected void onMessage(String message) {
            if (message.equals("fault")) {
                throw new ArithmeticException(message);
            }
            taken.add(message);
        }

        @Override
        protected String symbolOf(String message) {
            return "";
        }

        @Override
        protected boolean isReady() {
            return true;
        }

        @Override
        protected void onClose(TraderMessage.Closed closed) {
            ends.add(closed.cause());
        }

        @Override
        public void onLoggedOn(TraderMessage.LoggedOn loggedOn, ReportCursor asked) {}

        @Override
        public void sendReport(long streamId, Reader report) {}

        @Override
        public void send(TraderMessage message) {}
    }
}

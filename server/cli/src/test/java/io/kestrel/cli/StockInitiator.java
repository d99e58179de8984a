package io.kestrel.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.Key;
import io.kestrel.platform.real.Keys;
import java.io.IOException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import quickfix.ApplicationAdapter;
import quickfix.CompositeLogFactory;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.LogFactory;
import quickfix.MemoryStoreFactory;
import quickfix.Message;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;
import quickfix.field.MsgType;
import quickfix.field.Text;
import quickfix.field.TransactTime;

/** An unmodified QuickFIX/J initiator, set up as docs/trading/fix.md says. It validates all that it gets against FIX 4.4. */
final class StockInitiator extends ApplicationAdapter implements AutoCloseable {
    final BlockingQueue<Message> received = new LinkedBlockingQueue<>();
    final BlockingQueue<String> logouts = new LinkedBlockingQueue<>();
    /** Session-level rejects, in either direction. */
    final List<String> rejects = new CopyOnWriteArrayList<>();

    private final SessionID id;
    private final SocketInitiator initiator;

    StockInitiator(Cluster cluster, Key key, String... moreSettings) throws ConfigError {
        id = new SessionID("FIX.4.4", "TRADER" + key.identity().subject(), "KESTREL");
        SessionSettings settings = new SessionSettings();
        List<String> lines = new ArrayList<>(List.of(
                "ConnectionType=initiator",
                "NonStopSession=Y",
                "HeartBtInt=5",
                "ReconnectInterval=1",
                "LogonTag=554=" + Keys.format(key),
                "LogonTag1=8014=0"));
        for (int i = 0; i < Math.min(2, cluster.config().gatewayAddresses().size()); i++) {
            NodeConfig gateway = cluster.config().node("gateway-" + (i + 1));
            lines.add("SocketConnectHost" + (i == 0 ? "" : i) + "="
                    + gateway.address().host());
            lines.add("SocketConnectPort" + (i == 0 ? "" : i) + "="
                    + gateway.ports().fix());
        }
        lines.addAll(List.of(moreSettings));
        lines.stream().map(line -> line.split("=", 2)).forEach(pair -> settings.setString(id, pair[0], pair[1]));
        initiator = new SocketInitiator(
                this,
                new MemoryStoreFactory(),
                settings,
                new CompositeLogFactory(new LogFactory[0]),
                new DefaultMessageFactory());
        initiator.start();
    }

    StockInitiator awaitLogon() throws IOException {
        assertThat(Await.until(TestCluster.PATIENCE, session()::isLoggedOn))
                .as("logged on")
                .isTrue();
        return this;
    }

    Session session() {
        return Session.lookupSession(id);
    }

    /** Sends a message of this type with fields such as {@code 11=a 55=I1}, now or after the next logon. */
    void send(String type, String fields) {
        Message message = new Message();
        message.getHeader().setString(MsgType.FIELD, type);
        parse(fields).forEach(message::setString);
        if (!type.equals(MsgType.ORDER_STATUS_REQUEST)) {
            message.setUtcTimeStamp(TransactTime.FIELD, LocalDateTime.now(ZoneOffset.UTC));
        }
        session().send(message);
    }

    Message next() throws InterruptedException {
        Message message = received.poll(TestCluster.PATIENCE.toSeconds(), TimeUnit.SECONDS);
        return requireNonNull(message, () -> "no message came; rejects: " + rejects + ", logouts: " + logouts);
    }

    /** Takes the next application message, which must have these fields. */
    Message expect(String fields) throws InterruptedException {
        Message message = next();
        parse(fields)
                .forEach((tag, value) -> assertThat(field(message, tag))
                        .as("tag %d of %s", tag, message)
                        .isEqualTo(value));
        return message;
    }

    static String field(Message message, int tag) {
        return message.getOptionalString(tag)
                .or(() -> message.getHeader().getOptionalString(tag))
                .orElse("");
    }

    @Override
    public void fromApp(Message message, SessionID session) {
        received.add(message);
    }

    @Override
    public void fromAdmin(Message message, SessionID session) {
        toAdmin(message, session);
        if (field(message, MsgType.FIELD).equals(MsgType.LOGOUT)) {
            logouts.add(field(message, Text.FIELD));
        }
    }

    @Override
    public void toAdmin(Message message, SessionID session) {
        if (field(message, MsgType.FIELD).equals(MsgType.REJECT)) {
            rejects.add(message.toString());
        }
    }

    @Override
    public void close() {
        initiator.stop(true);
    }

    static Map<Integer, String> parse(String fields) {
        return Arrays.stream(fields.split(" "))
                .filter(field -> !field.isEmpty())
                .map(field -> field.split("=", 2))
                .collect(Collectors.toMap(
                        pair -> Integer.parseInt(pair[0]), pair -> pair[1], (first, last) -> last, LinkedHashMap::new));
    }
}

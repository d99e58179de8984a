package io.kestrel.websocket;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Pulse;
import io.kestrel.client.ReportCursor;
import io.kestrel.gateway.session.Listed;
import io.kestrel.gateway.text.TextConnection;
import io.kestrel.gateway.text.TextServer;
import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TraderMessage;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns one WebSocket's messages into calls of its session, and back. */
final class WebSocketConnection extends TextConnection<Fields> {
    private final Report report = new Report();
    private final MarketData market;
    private final Set<Integer> subscribed = new HashSet<>();
    private @Nullable Pulse pulse;
    private @Nullable JsonReplies replies;
    private boolean upgraded;

    WebSocketConnection(TextServer server, MarketData market, Channel channel) {
        super(server, channel, Fields.class);
        this.market = market;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        upgraded |= event instanceof WebSocketServerProtocolHandler.HandshakeComplete;
    }

    @Override
    protected void onFirst(Fields message) {
        if (!message.type().equals("logon")) {
            throw new MalformedException("the first message must be a logon");
        }
        String key = message.text("key");
        TraderMessage.Logon logon = JsonRequests.logon(message, server.loop().random());
        message.requireNoMore();
        logOn(key, logon);
        if (!isClosed()) {
            pulse = new Pulse(
                    server.loop(),
                    server.sessions().timers(),
                    logon.heartbeatMs(),
                    this::beat,
                    cause -> end(CloseCause.SILENT, cause));
        }
    }

    /** Whatever the account has ordered so far was listed before this moment, so every report finds its symbol. */
    @Override
    public void onLoggedOn(TraderMessage.LoggedOn loggedOn, ReportCursor asked) {
        refreshListings(() -> {
            replies = new JsonReplies(session().listings());
            session().sendReportsAfter(asked);
            send(new JsonMessage("logged_on")
                    .put("account", session().account())
                    .put("last_request", loggedOn.lastRequest())
                    .put("last_report", loggedOn.lastReport())
                    .put("stream_id", loggedOn.streamId()));
        });
    }

    @Override
    protected boolean isReady() {
        return replies != null;
    }

    @Override
    protected String symbolOf(Fields message) {
        return message.peekSymbol();
    }

    @Override
    protected void onMessage(Fields message) {
        requireNonNull(pulse).heard();
        String type = message.type();
        Action action = JsonRequests.actionOf(type);
        if (action != null) {
            Request request = JsonRequests.request(
                    action, message, session().account(), session().listings());
            message.requireNoMore();
            session().submit(request);
        } else if (type.equals("subscribe") || type.equals("unsubscribe")) {
            String symbol = message.text("symbol");
            message.requireNoMore();
            setSubscribed(symbol, type.equals("subscribe"));
        } else if (!type.equals("heartbeat")) {
            OmsCall.Query query = JsonRequests.query(type, message, session().account());
            long id = message.number("id", 0, Long.MAX_VALUE, 0);
            message.requireNoMore();
            session()
                    .query(
                            query,
                            reply -> send(requireNonNull(replies).reply(reply).put("id", id)));
        }
    }

    @Override
    protected void afterTurn() {
        if (pulse != null) {

            pulse.setDeaf(isDeaf());
        }
    }

    @Override
    public void sendReport(long streamId, Reader bytes) {
        send(requireNonNull(replies).report(report.read(bytes), streamId));
    }

    @Override
    public void send(TraderMessage message) {
        if (message instanceof TraderMessage.ReportsLost lost) {
            send(new JsonMessage("reports_lost").put("after_report", lost.afterReport()));
        } else {
            send(requireNonNull(replies).snapshot((TraderMessage.Snapshot) message));
        }
    }

    @Override
    protected void onClose(TraderMessage.Closed closed) {
        subscribed.forEach(instrument -> market.unsubscribe(instrument, this));
        if (pulse != null) {
            pulse.stop();
        }
        if (upgraded) {
            send(new JsonMessage("closed")
                    .put("cause", closed.cause())
                    .put("retry", closed.cause().isRetryable())
                    .put("detail", closed.detail()));
        }
    }

    private void setSubscribed(String symbol, boolean wanted) {
        if (session().closeIfSwamped()) {
            return;
        }
        Listed listed = session().listings().of(symbol);
        if (listed.id() == 0) {
            send(new JsonMessage("failed").put("symbol", symbol).put("detail", "no instrument has this symbol"));
        } else if (wanted) {
            subscribed.add(listed.id());
            market.subscribe(listed, this);
        } else {
            subscribed.remove(listed.id());
            market.unsubscribe(listed.id(), this);
            send(new JsonMessage("unsubscribed").put("symbol", symbol));
        }
    }

    private void beat() {
        JsonMessage heartbeat = new JsonMessage("heartbeat");
        if (!session().closeIfSwamped()) {
            send(
                    replies == null
                            ? heartbeat
                            : heartbeat.put("stream_id", session().streamId()));
        }
    }

    void send(JsonMessage message) {
        send(message.toString());
    }

    void send(String text) {
        if (pulse != null) {
            pulse.sent();
        }
        write(new TextWebSocketFrame(text));
    }
}

package io.kestrel.websocket;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.ReportCursor;
import io.kestrel.gateway.session.BrokerPort;
import io.kestrel.gateway.session.MarketChange;
import io.kestrel.gateway.session.RangeSession;
import io.kestrel.gateway.text.MemoryPool;
import io.kestrel.gateway.text.TextConnection;
import io.kestrel.gateway.text.TextServer;
import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.FoldedNumbers;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.protocol.shared.SharedRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns one WebSocket's messages into calls of its session, and back. */
final class WebSocketConnection extends TextConnection<JsonFields>
        implements WebSocketServer.Controls, MarketData.Outlet, BrokerPort {
    /** Further messages wait, as they do while the trader is not read. */
    private static final int MOST_UNANSWERED = 256;

    private static final int MOST_UNDECIDED = 4 * MOST_UNANSWERED;
    private static final TraderMessage.Closed UNDECIDED = new TraderMessage.Closed(
            CloseCause.UNAVAILABLE, "some requests have no final answer; send them again on a new connection");

    private final Report report = new Report();
    private final JsonMessage reportText = new JsonMessage("");
    private final JsonFields fields = new JsonFields();
    private final MarketData market;
    private MarketData.@Nullable Subscriptions subscriptions;
    private @Nullable JsonReplies replies;

    /** Set with the replies, for a broker. */
    private @Nullable BrokerJson broker;
    /** The latest Ping that found no room for its Pong. RFC 6455 lets one Pong stand for those before it. */
    private byte @Nullable [] unansweredPing;
    /** That of the trader's Close frame, or zero before it. */
    private int closeStatus;

    /** That of the first frame that broke the protocol, or zero. */
    private int badFrameStatus;

    private boolean upgraded;
    private boolean folds;
    private boolean shares;

    /** A shared account's requests that have no answer yet. */
    private int unanswered;

    /** Those whose latest answer was not final. Once it is full it stays so, since it may then lack some. */
    private final Set<RequestId> undecided = new HashSet<>();

    WebSocketConnection(TextServer server, MarketData market, Channel channel) {
        super(server, channel);
        this.market = market;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        upgraded |= event instanceof WebSocketServerProtocolHandler.HandshakeComplete;
        if (OpenSockets.STOPPING.equals(event)) {
            endLater(CloseCause.UNAVAILABLE, OpenSockets.STOPPING);
        }
    }

    @Override
    public void onIdleFrame() {
        onIdleInput();
    }

    @Override
    public void onPing(byte[] payload) {
        onIdleInput();
        unansweredPing = payload;
        if (unreadBytes() < MemoryPool.FLOOR_BYTES) {
            pong();
        }
    }

    @Override
    public void onCloseFrame(int status) {
        closeStatus = Math.max(status, WebSocketCloseStatus.NORMAL_CLOSURE.code());
        endInput();
    }

    @Override
    public void onBadFrame(int status, String rule) {
        badFrameStatus = badFrameStatus == 0 ? status : badFrameStatus;
        endLater(CloseCause.MALFORMED, rule);
    }

    @Override
    protected void afterTurn() {
        if (unansweredPing != null && hasRoomToWrite()) {
            pong();
        }
    }

    private void pong() {
        if (!isClosed()) {
            write(new PongWebSocketFrame(Unpooled.wrappedBuffer(requireNonNull(unansweredPing))));
        }
        unansweredPing = null;
    }

    @Override
    protected JsonFields decode(String text) {
        return fields.become(text);
    }

    @Override
    protected void onFirst(JsonFields message) {
        if (!message.type().equals("logon")) {
            throw new MalformedException("the first message must be a logon");
        }
        String key = message.text("key");
        TraderMessage.Logon logon =
                BrokerJson.isBrokersKey(key) ? logOnBroker(key, message) : logOnTrader(key, message);
        if (!isClosed()) {
            startPulse(logon.heartbeatMs(), this::beat);
        }
    }

    private TraderMessage.Logon logOnBroker(String key, JsonFields message) {
        TraderMessage.BrokerLogon logon =
                BrokerJson.logon(message, server.loop().random());
        message.requireNoMore();
        logOn(key, logon, this);
        return logon.common();
    }

    private TraderMessage.Logon logOnTrader(String key, JsonFields message) {
        TraderMessage.Logon logon = JsonRequests.logon(message, server.loop().random());
        shares = message.flag("shared", false);
        message.requireNoMore();
        if (shares && logon.cancelOnDisconnect()) {
            throw new MalformedException("a shared logon has no \"cancel_on_disconnect\"; give orders \"expires_ms\"");
        }
        folds = Math.max(logon.lastReport(), logon.streamId()) < FoldedNumbers.LAP;
        logOn(key, logon);
        return logon;
    }

    @Override
    public ReportCursor resolve(ReportCursor given, ReportCursor latest) {
        return new ReportCursor(
                FoldedNumbers.unfold(given.lastReport(), latest.lastReport()),
                FoldedNumbers.unfold(given.streamId(), latest.streamId()));
    }

    /** Whatever the account has ordered so far was listed before this moment, so every report finds its symbol. */
    @Override
    public void onLoggedOn(TraderMessage.LoggedOn loggedOn, ReportCursor asked) {
        refreshListings(() -> {
            replies = new JsonReplies(anySession().listings(), folds);
            session().sendReportsAfter(asked);
            send(replies.loggedOn(session().account(), loggedOn));
        });
    }

    @Override
    public void onLoggedOn(TraderMessage.BrokerLoggedOn loggedOn) {
        RangeSession session = (RangeSession) anySession();
        refreshListings(() -> {
            replies = new JsonReplies(session.listings(), true);
            broker = new BrokerJson(session, replies);
            send(BrokerJson.loggedOn(loggedOn));
            session.sendReports();
        });
    }

    @Override
    public boolean hasAnsweredLogon() {
        return replies != null;
    }

    @Override
    protected boolean isReady() {
        return replies != null && unanswered < MOST_UNANSWERED;
    }

    @Override
    protected boolean holdsRequests() {
        return unanswered > 0;
    }

    @Override
    public boolean sharesAccount() {
        return shares;
    }

    @Override
    protected String symbolOf(JsonFields message) {
        return message.peekSymbol();
    }

    @Override
    protected void onMessage(JsonFields message) {
        String type = message.type();
        Action action = JsonRequests.actionOf(type);
        if (action != null && shares) {
            submitShared(action, message);
        } else if (action != null) {
            Request request = JsonRequests.request(
                    action,
                    message,
                    broker == null ? session().account() : BrokerJson.account(message),
                    anySession().listings());
            message.requireNoMore();
            anySession().submitByOwnClock(request);
        } else if (type.equals("subscribe") || type.equals("unsubscribe")) {
            onSubscription(type, message);
        } else if (type.equals("heartbeat")) {
            long clockMs = JsonRequests.time(message, "clock_ms");
            message.requireNoMore();
            if (clockMs != 0) {
                anySession().onClock(clockMs, arrivedNs(), server.loop().nanoTime());
            }
            anySession().onWaste();
        } else {
            OmsCall.Query query = broker == null
                    ? JsonRequests.query(type, message, session().account())
                    : broker.query(type, message);
            long id = message.number("id", 0, Long.MAX_VALUE, 0);
            message.requireNoMore();
            anySession()
                    .query(
                            query,
                            reply -> send((reply instanceof OmsReply.Numbers page
                                            ? requireNonNull(broker).numbers(page)
                                            : requireNonNull(replies).reply(reply))
                                    .put("id", id)));
        }
    }

    @Override
    public void sendReport(long streamId, Reader bytes) {
        if (report.read(bytes).kind != Report.Kind.MARKET) {
            send(requireNonNull(replies).report(report, streamId, reportText));
            return;
        }
        MarketChange change = MarketChange.of(report);
        anySession()
                .listings()
                .refresh(() -> guard(() -> {
                    if (replies != null) {
                        send(replies.market(change));
                    }
                }));
    }

    @Override
    public void sendReport(int group, long streamId, Reader bytes) {
        send(requireNonNull(broker).report(report.read(bytes), streamId, reportText));
    }

    @Override
    public void send(TraderMessage message) {
        if (message instanceof TraderMessage.ReportsLost lost) {
            send(requireNonNull(replies).reportsLost(lost.afterReport()));
        } else if (message instanceof TraderMessage.BrokerReportsLost lost) {
            send(requireNonNull(broker).reportsLost(lost));
        } else if (message instanceof TraderMessage.AcceptedEarly early) {
            send(requireNonNull(replies).acceptedEarly(early));
        } else {
            send(requireNonNull(replies).snapshot((TraderMessage.Snapshot) message));
        }
    }

    @Override
    protected void onClose(TraderMessage.Closed cause) {
        if (subscriptions != null) {
            subscriptions.close();
        }
        boolean finished = closeStatus != 0 && hasFinished();
        if (finished && undecided.isEmpty()) {
            write(new CloseWebSocketFrame(closeStatus, ""));
        } else if (upgraded) {
            TraderMessage.Closed closed = finished ? UNDECIDED : cause;
            send(new JsonMessage("closed")
                    .put("cause", closed.cause())
                    .put("retry", closed.cause().isRetryable())
                    .put("detail", closed.detail()));
            int status = closeStatus != 0
                    ? WebSocketCloseStatus.INTERNAL_SERVER_ERROR.code()
                    : badFrameStatus != 0 ? badFrameStatus : WebSocketServer.statusOf(closed.cause());
            write(new CloseWebSocketFrame(status, closed.cause().label()));
        }
    }

    private void submitShared(Action action, JsonFields message) {
        RequestId id = SharedJson.id(message, SharedJson.ID);
        SharedRequest request = SharedJson.request(
                action, message, session().tradeKey(), id, session().listings()::of);
        unanswered++;
        session().submit(request, answer -> {
            unanswered--;
            if (undecided.size() < MOST_UNDECIDED && answer.isFinal()) {
                undecided.remove(id);
            } else if (undecided.size() < MOST_UNDECIDED) {
                undecided.add(id);
            }
            send(SharedJson.answer(id, answer));
            serveSoon();
        });
    }

    private void onSubscription(String type, JsonFields message) {
        if (!anySession().closeIfSwamped()) {
            subscriptions = subscriptions != null ? subscriptions : market.join(this);
            if (!subscriptions.take(type, message, anySession().listings()::of)) {
                anySession().onWaste();
            }
        }
    }

    private void beat() {
        if (!anySession().closeIfSwamped()) {
            send(
                    replies == null
                            ? new JsonMessage("heartbeat")
                            : broker != null
                                    ? broker.heartbeat()
                                    : replies.heartbeat(session().streamId()));
        }
    }

    @Override
    public void send(JsonMessage message) {
        message.writeFrame(output(message.frameBytes()));
    }

    @Override
    public void sendFrames(ByteBuf frames) {
        write(frames);
        flush();
    }
}

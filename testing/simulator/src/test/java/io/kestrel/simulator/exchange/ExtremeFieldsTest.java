package io.kestrel.simulator.exchange;

import static io.kestrel.protocol.TimeInForce.GTC;
import static io.kestrel.simulator.exchange.TradingFloor.FIRST_ACCOUNT;
import static io.kestrel.simulator.exchange.TradingFloor.WATCHED;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.BrokerCursor;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.protocol.Writer;
import io.kestrel.simulator.exchange.TradingFloor.Raw;
import io.kestrel.simulator.exchange.TradingFloor.Seat;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Each field of each binary message gets each extreme value, now and then beside a second. The session must go on or be closed with
 * a cause, and any exception in a gateway or a replica fails the simulation.
 */
class ExtremeFieldsTest {
    private static final long[] EXTREMES = {0, 127, Integer.MAX_VALUE, 1L << 31, Long.MAX_VALUE, Long.MIN_VALUE, -1};
    private static final int ACCOUNT = FIRST_ACCOUNT + 1;
    private static final long LAST_CALL = 77;

    private final TradingFloor floor = new TradingFloor();
    private final SplittableRandom random = new SplittableRandom(1);
    private Scope scope = Scope.TRADE;
    private long clients;
    private long lastRequest;
    private BrokerCursor cursor = BrokerCursor.START;

    @ParameterizedTest
    @EnumSource(names = {"TRADE", "WATCH", "BROKER"})
    void aSessionGoesOnOrIsToldWhyNot(Scope ofKey) {
        scope = ofKey;
        Seat bystander = floor.logOn(FIRST_ACCOUNT, WATCHED);
        logOn().link().close();

        spoilEachField(() -> TraderMessage.CODEC.encode(logon()), this::connect);
        for (Supplier<DirectBuffer> frame : laterFrames()) {
            spoilEachField(frame, this::logOn);
        }

        bystander.order(1, true, GTC);
        floor.await("the bystander is answered", () -> bystander.answers.size() == 1);
        assertThat(bystander.disconnects).isEmpty();
    }

    private void spoilEachField(Supplier<DirectBuffer> frame, Supplier<Raw> connection) {
        for (int field = 1; field < numbersOf(frame.get()).size(); field++) {
            for (long extreme : EXTREMES) {
                Raw raw = connection.get();
                List<Long> numbers = numbersOf(frame.get());
                numbers.set(field, extreme);
                if (random.nextInt(4) == 0) {
                    numbers.set(random.nextInt(1, numbers.size()), EXTREMES[random.nextInt(EXTREMES.length)]);
                }
                Writer spoilt = new Writer();
                numbers.forEach(spoilt::varint);
                raw.link().send(spoilt.view());
                requireAnswer(raw, numbers.toString());
            }
        }
    }

    private void requireAnswer(Raw raw, String sent) {
        floor.await(sent + " is answered", () -> !raw.messages.isEmpty());
        raw.send(new TraderMessage.Query(LAST_CALL, new OmsCall.GetAssets(0)));
        floor.await(
                sent + " is followed by a reply or a close",
                () -> raw.messages.stream()
                        .anyMatch(message -> message instanceof TraderMessage.Closed
                                || (message instanceof TraderMessage.Reply reply && reply.call() == LAST_CALL)));
        floor.world.runFor(5 * World.MILLIS);
        for (TraderMessage message : raw.messages) {
            if (message instanceof TraderMessage.Closed closed) {
                assertThat(closed.cause()).as("%s after %s", closed, sent).isNotEqualTo(CloseCause.UNAVAILABLE);
                assertThat(closed.detail()).isNotBlank();
            }
        }
        raw.link().close();
        floor.world.runFor(20 * World.MILLIS);
    }

    private List<Supplier<DirectBuffer>> laterFrames() {
        List<Supplier<DirectBuffer>> frames = new ArrayList<>();
        frames.add(() -> TraderMessage.CODEC.encode(new TraderMessage.Clock(2)));
        for (OmsCall.Query query : List.of(
                new OmsCall.GetInstruments(0),
                new OmsCall.GetAssets(0),
                new OmsCall.GetBalances(ACCOUNT, 0, ACCOUNT),
                new OmsCall.GetOpenOrders(ACCOUNT, 0),
                new OmsCall.GetOrder(ACCOUNT, 1),
                new OmsCall.GetNumbers(ACCOUNT, ACCOUNT))) {
            frames.add(() -> TraderMessage.CODEC.encode(new TraderMessage.Query(1, query)));
        }
        for (Action action : scope == Scope.WATCH ? new Action[] {Action.NEW} : Action.values()) {
            frames.add(() -> request(action));
        }
        return frames;
    }

    private DirectBuffer request(Action action) {
        Request request = TradingFloor.request(true, GTC);
        request.action = action;
        request.account = ACCOUNT;
        request.number = lastRequest + 1;
        request.target = Math.max(1, lastRequest);
        request.deadlineMs = Request.LATEST_MS;
        if (request.entersOrder()) {
            request.options = 1;
            request.expiryMs = Request.LATEST_MS;
            request.stopPrice = 1;
        }
        Writer frame = new Writer().u8(TraderMessage.REQUESTS);
        request.write(frame);
        return frame.view();
    }

    private TraderMessage logon() {
        long token = TraderMessage.Logon.token(++clients, 1);
        return scope == Scope.BROKER
                ? new TraderMessage.BrokerLogon(1, token, true, 60_000, 1, true, ACCOUNT, ACCOUNT, true, cursor)
                : new TraderMessage.Logon(1, token, true, true, 0, 0, false, 60_000, 1, true);
    }

    private Raw connect() {
        Key key = SimKeys.of(scope, scope == Scope.BROKER ? ACCOUNT + "-" + (ACCOUNT + 1) : "" + ACCOUNT);
        return floor.connect(key);
    }

    private Raw logOn() {
        Raw raw = connect();
        raw.send(logon());
        floor.await("the logon is answered", () -> !raw.messages.isEmpty());
        if (raw.messages.get(0) instanceof TraderMessage.BrokerLoggedOn loggedOn) {
            cursor = loggedOn.cursor();
            floor.exchange
                    .operator()
                    .callOms(
                            1,
                            new OmsCall.GetOpenOrders(ACCOUNT, 0),
                            OmsReply.OpenOrders.class,
                            page -> lastRequest = page.lastRequest());
            floor.await("the last number is read", floor.exchange.operator()::isIdle);
        } else {
            lastRequest = ((TraderMessage.LoggedOn) raw.messages.get(0)).lastRequest();
        }
        return raw;
    }

    /** Tags, flags and codes are below 128, so a frame without text reads as a row of varints. */
    private static List<Long> numbersOf(DirectBuffer frame) {
        List<Long> numbers = new ArrayList<>();
        for (Reader in = new Reader().wrap(frame); in.remaining() > 0; ) {
            numbers.add(in.varint());
        }
        return numbers;
    }
}

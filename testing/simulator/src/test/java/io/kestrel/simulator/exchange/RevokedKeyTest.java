package io.kestrel.simulator.exchange;

import static io.kestrel.simulator.exchange.TradingFloor.FIRST_ACCOUNT;
import static io.kestrel.simulator.exchange.TradingFloor.OTHER;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.BrokerCursor;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.TraderMessage;
import io.kestrel.protocol.Writer;
import io.kestrel.simulator.exchange.TradingFloor.Raw;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A revoked key gets nothing, and uses up nothing of its successor's. */
class RevokedKeyTest {
    private final TradingFloor floor = new TradingFloor();

    @ParameterizedTest
    @EnumSource(names = {"TRADE", "WATCH", "BROKER"})
    void aGatewayThatIsBehindInTheReportsTellsItNoBalance(Scope scope) {
        Raw raw = logOn(keyOf(scope, 1));
        assertThat(askForBalances(raw)).isInstanceOf(OmsReply.Balances.class);
        Group oms = floor.exchange.group("oms-1");
        oms.others(floor.exchange.awaitLeader(oms))
                .forEach(follower -> floor.world.network().delay(follower.host(), floor.gatewayHost, World.SECONDS));

        floor.change(1, new OmsChange.Revoke(keyOf(scope, 1).identity()));

        assertThat(askForBalances(raw)).isEqualTo(new OmsReply.Failed("the key has been revoked"));
    }

    @ParameterizedTest
    @EnumSource(names = {"TRADE", "WATCH", "BROKER"})
    void itsLogonsDoNotHoldUpItsSuccessors(Scope scope) {
        floor.change(1, new OmsChange.Revoke(keyOf(scope, 1).identity()));
        List<Raw> flood =
                Stream.generate(() -> floor.connect(keyOf(scope, 1))).limit(400).toList();
        for (int client = 0; client < flood.size(); client++) {
            flood.get(client).send(logon(scope, 100 + client));
        }
        floor.world.runFor(50 * World.MILLIS);

        for (int client = 1; client <= 5; client++) {
            Raw successor = floor.connect(keyOf(scope, 2));
            List<Raw> behind = Stream.generate(() -> floor.connect(keyOf(scope, 1)))
                    .limit(10)
                    .toList();
            successor.send(logon(scope, client));
            floor.world.runFor(World.MILLIS);
            behind.forEach(raw -> raw.send(logon(scope, 1_000)));
            floor.world.runFor(200 * World.MILLIS);

            assertThat(successor.messages).singleElement().isNotInstanceOf(TraderMessage.Closed.class);
        }
    }

    @Test
    void itsLogonDoesNotEndASuccessorThatHasTheSameToken() {
        floor.change(1, new OmsChange.Revoke(keyOf(Scope.TRADE, 1).identity()));
        Raw successor = logOn(keyOf(Scope.TRADE, 2));
        order(successor, 1);

        Raw revoked = floor.connect(keyOf(Scope.TRADE, 1), OTHER);
        revoked.send(logon(Scope.TRADE, 1));
        floor.world.runFor(7 * World.SECONDS);
        order(successor, 2);

        assertThat(revoked.messages).singleElement().extracting("cause").isEqualTo(CloseCause.REVOKED_KEY);
        assertThat(successor.messages).singleElement().isInstanceOf(TraderMessage.LoggedOn.class);
        assertThat(floor.orders(FIRST_ACCOUNT)).hasSize(2);
    }

    /** Its own login is still on its way when its gateway reads the answer to the successor's. */
    @Test
    void itDoesNotTakeTheAnswerToASuccessorsLogonForItsOwn() {
        floor.change(1, new OmsChange.Revoke(keyOf(Scope.TRADE, 1).identity()));
        floor.logOn(FIRST_ACCOUNT + 1, TradingFloor.WATCHED);
        logOn(keyOf(Scope.WATCH, 1));
        Raw revoked = floor.connect(keyOf(Scope.TRADE, 1));
        Raw successor = floor.connect(keyOf(Scope.TRADE, 2), OTHER);
        floor.world.network().delay(floor.gatewayHost, leader(), 200 * World.MILLIS);

        revoked.send(logon(Scope.TRADE, 1));
        floor.world.runFor(50 * World.MILLIS);
        successor.send(logon(Scope.TRADE, 1));
        floor.world.runFor(2 * World.SECONDS);

        assertThat(revoked.messages).singleElement().extracting("cause").isEqualTo(CloseCause.REVOKED_KEY);
        assertThat(successor.messages).singleElement().isInstanceOf(TraderMessage.LoggedOn.class);
    }

    private SimHost leader() {
        return floor.exchange.awaitLeader(floor.exchange.group("oms-1")).host();
    }

    private void order(Raw raw, long number) {
        Request order = TradingFloor.request(true, TimeInForce.GTC);
        order.account = FIRST_ACCOUNT;
        order.number = number;
        Writer frame = new Writer().u8(TraderMessage.REQUESTS);
        order.write(frame);
        raw.link().send(frame.view());
        floor.world.runFor(100 * World.MILLIS);
    }

    private OmsReply askForBalances(Raw raw) {
        raw.messages.clear();
        raw.send(new TraderMessage.Query(1, OmsCall.GetBalances.of(FIRST_ACCOUNT)));
        floor.await("it is answered", () -> !raw.messages.isEmpty());
        return ((TraderMessage.Reply) raw.messages.get(0)).reply();
    }

    private Raw logOn(Key key) {
        Raw raw = floor.connect(key);
        raw.send(logon(key.identity().scope(), 1));
        floor.await("the logon is answered", () -> !raw.messages.isEmpty());
        return raw;
    }

    private static TraderMessage logon(Scope scope, int client) {
        long token = TraderMessage.Logon.token(client, 1);
        return scope == Scope.BROKER
                ? new TraderMessage.BrokerLogon(
                        TraderMessage.VERSION, token, true, 60_000, 0, false, 0, 0, false, BrokerCursor.START, false)
                : new TraderMessage.Logon(TraderMessage.VERSION, token, true, false, 0, 0, false, 60_000);
    }

    private static Key keyOf(Scope scope, int serial) {
        String subject = FIRST_ACCOUNT + (scope == Scope.BROKER ? "-" + (FIRST_ACCOUNT + 9) : "");
        return new Key(new Identity(scope, subject, serial), "");
    }
}

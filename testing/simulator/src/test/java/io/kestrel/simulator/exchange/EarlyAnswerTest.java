package io.kestrel.simulator.exchange;

import static io.kestrel.protocol.TimeInForce.GTC;
import static io.kestrel.simulator.exchange.TradingFloor.WATCHED;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TraderListener;
import io.kestrel.client.TraderOptions;
import io.kestrel.client.TraderSession;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TraderMessage.AcceptedEarly;
import io.kestrel.simulator.exchange.TradingFloor.Seat;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

/** A trader who asks for it hears of an order as soon as matching has committed it. */
public class EarlyAnswerTest {
    private static final int ALICE = TradingFloor.FIRST_ACCOUNT;
    private static final long DELAY_NS = 4 * World.MILLIS;

    private final TradingFloor floor = new TradingFloor();
    private final List<AcceptedEarly> early = new ArrayList<>();
    private final List<AcceptedEarly> numbered = new ArrayList<>();
    private long earlyNs;
    private long answeredNs;

    private final TraderSession alice = floor.loop()
            .open(List.of(WATCHED), SimKeys.of(Scope.TRADE, "" + ALICE), TraderOptions.DEFAULT, new TraderListener() {
                @Override
                public boolean hearsEarly() {
                    return true;
                }

                @Override
                public void onAcceptedEarly(AcceptedEarly answer) {
                    early.add(answer);
                    earlyNs = floor.world.nowNs();
                }

                @Override
                public void onAnswer(Report answer) {
                    if (answer.outcome == Outcome.ACCEPTED) {
                        numbered.add(new AcceptedEarly(answer.request, answer.group, answer.sequence));
                    }
                    answeredNs = floor.world.nowNs();
                }
            });

    public EarlyAnswerTest() {
        floor.await("she is logged on", alice::isLoggedOn);
        settle();
    }

    @Test
    void itComesARoundTripOfOrderManagementBeforeTheReport() {
        for (SimReplica follower : floor.exchange.group("oms-1").others(leader())) {
            floor.world.network().delay(leader().host(), follower.host(), DELAY_NS);
            floor.world.network().delay(follower.host(), leader().host(), DELAY_NS);
        }

        send(TradingFloor.request(true, GTC));

        assertThat(early).hasSize(1).isEqualTo(numbered);
        assertThat(answeredNs - earlyNs).isGreaterThan(2 * DELAY_NS - World.MILLIS);
    }

    /** See {@link StepsTest}. */
    @Test
    void itTakesFourStepsBetweenZonesWhereTheReportTakesSix() {
        long stepNs = 12 * World.MILLIS;
        for (String name : List.of("oms-1", "matching-1")) {
            Group group = floor.exchange.group(name);
            for (SimReplica follower : group.others(floor.exchange.awaitLeader(group))) {
                for (SimHost other : floor.world.hosts()) {
                    floor.world.network().delay(other, follower.host(), stepNs);
                    floor.world.network().delay(follower.host(), other, stepNs);
                }
            }
        }
        for (int i = 0; i < 10; i++) {
            settle();
        }
        long sentNs = floor.world.nowNs();

        send(TradingFloor.request(true, GTC));

        assertThat((earlyNs - sentNs) / stepNs).isEqualTo(4);
        assertThat((answeredNs - sentNs) / stepNs).isEqualTo(6);
    }

    @Test
    public void itSaysWhatTheReportWillAmongOthersOrdersAndNothingOfARefusalOrAMassCancel() {
        Seat bob = floor.logOn(ALICE + 1, WATCHED);
        Request refused = TradingFloor.request(true, GTC);
        refused.instrument = 999;
        for (int round = 0; round < 20; round++) {
            bob.order(round, false, GTC);
            alice.send(refused);
            send(TradingFloor.request(true, GTC));
        }
        assertThat(early).hasSize(20).isEqualTo(numbered);

        Request everything = new Request();
        everything.action = Action.CANCEL_ALL;
        send(everything);
        assertThat(numbered).hasSize(21);
        assertThat(early).hasSize(20);
    }

    @Test
    void itGoesOnUnderEachNewLeader() {
        for (String group : List.of("oms-1", "matching-1")) {
            floor.exchange.awaitLeader(floor.exchange.group(group)).host().crash();
            settle();

            send(TradingFloor.request(true, GTC));

            assertThat(early).hasSize(1).isEqualTo(numbered);
        }
    }

    @Test
    void aGatewayIsSentNoneOnceTheTraderHasLeft() {
        alice.close();
        Seat again = floor.logOn(ALICE, WATCHED);
        SimHost leader = leader().host();
        List<NodeMessage> replies = new ArrayList<>();
        floor.exchange.wiretap().listen((link, message) -> {
            if (message instanceof NodeMessage.Reply reply
                    && reply.call() == 0
                    && link.local().equals(leader)) {
                replies.add(message);
            }
        });

        again.order(5, true, GTC);
        floor.await("all are answered", () -> again.session.unanswered() == 0);

        assertThat(replies).isEmpty();
    }

    /** Her request 4 is shut out, and her successor's is another order. */
    @Test
    public void aSessionThatHasYetToHearOfItsSuccessorIsNotToldOfThatOnesRequest() {
        floor.world.trace().onReceive((link, frame) -> {
            if (link.local().equals(floor.gatewayHost)
                    && !link.remote().equals(floor.desk)
                    && NodeMessage.CODEC.decode(frame) instanceof NodeMessage.Picked picked) {
                DirectBuffer ignored = NodeMessage.CODEC.encode(new NodeMessage.Picked(0, picked.excerpt()));
                ignored.getBytes(0, frame.byteArray(), 0, frame.capacity());
            }
        });
        Seat successor = floor.logOn(ALICE, TradingFloor.OTHER);

        alice.send(TradingFloor.request(true, GTC));
        successor.order(1, false, GTC);
        floor.await("the successor has its answer", () -> successor.session.unanswered() == 0);

        assertThat(alice.isLoggedOn()).isTrue();
        assertThat(early).isEmpty();
    }

    /** A leader finds its place among the receipts by the first that it applies. */
    private void settle() {
        for (int i = 0; i < 3; i++) {
            send(TradingFloor.request(true, GTC));
            floor.world.runFor(100 * World.MILLIS);
        }
        early.clear();
        numbered.clear();
    }

    private void send(Request request) {
        alice.send(request);
        floor.await("she has her answers", () -> alice.unanswered() == 0);
    }

    private SimReplica leader() {
        return floor.exchange.awaitLeader(floor.exchange.group("oms-1"));
    }
}

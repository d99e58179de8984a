package io.kestrel.simulator.exchange;

import static io.kestrel.simulator.exchange.TradingFloor.FIRST_ACCOUNT;
import static io.kestrel.simulator.exchange.TradingFloor.WATCHED;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.BrokerListener;
import io.kestrel.client.BrokerOptions;
import io.kestrel.client.BrokerSession;
import io.kestrel.client.TraderOptions;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Traders and brokers on the production client, before an order-management group that applies too slowly for them. */
class SheddingSessionsTest {
    private static final TraderOptions USUAL = TraderOptions.DEFAULT.withoutDeadline();

    private final TradingFloor floor = new TradingFloor();

    @Test
    void theHeavyAreShedUnlessTheyAskToWaitAndTheirCancelsAreCarriedOut() {
        TradingFloor.Seat light = floor.logOn(FIRST_ACCOUNT, USUAL, WATCHED);
        TradingFloor.Seat heavy = floor.logOn(FIRST_ACCOUNT + 1, USUAL, WATCHED);
        TradingFloor.Seat patient = floor.logOn(FIRST_ACCOUNT + 2, USUAL.withoutShedding(), WATCHED);
        Broker broker = new Broker(FIRST_ACCOUNT + 10, USUAL);
        Broker patientBroker = new Broker(FIRST_ACCOUNT + 20, USUAL.withoutShedding());
        heavy.order(1, true, TimeInForce.GTC);
        floor.world.runFor(5 * World.SECONDS);

        setApplyingSlowdown(2_000);
        for (int step = 0; step < 400; step++) {
            light.order(step % 10 == 0 ? 1 : 0, true, TimeInForce.IOC);
            List.of(heavy, patient).forEach(seat -> seat.order(60, true, TimeInForce.IOC));
            List.of(broker, patientBroker).forEach(each -> each.order(60));
            if (step == 350) {
                cancelFirstOrder(heavy);
            }
            floor.world.runFor(10 * World.MILLIS);
        }
        setApplyingSlowdown(1);
        floor.await(
                "all are answered",
                () -> List.of(light, heavy, patient).stream().allMatch(seat -> seat.session.unanswered() == 0)
                        && broker.session.unanswered() + patientBroker.session.unanswered() == 0);
        floor.exchange.awaitOutput();

        assertThat(List.of(heavy.answers, broker.answers))
                .allSatisfy(answers -> assertThat(answers).containsOnly(Outcome.ACCEPTED, Outcome.OVERLOADED));
        assertThat(List.of(light.answers, patient.answers, patientBroker.answers))
                .allSatisfy(answers -> assertThat(answers).containsOnly(Outcome.ACCEPTED));
        assertThat(floor.orders(FIRST_ACCOUNT + 1)).isEmpty();
    }

    private static void cancelFirstOrder(TradingFloor.Seat seat) {
        Request cancel = new Request();
        cancel.action = Action.CANCEL;
        cancel.instrument = 1;
        cancel.target = 1;
        assertThat(seat.session.send(cancel)).isPositive();
    }

    private void setApplyingSlowdown(int times) {
        floor.exchange.group("oms-1").hosts().forEach(host -> {
            host.setStepNs(World.MICROS);
            host.setComputingSlowdown(times);
        });
    }

    private final class Broker {
        final List<Outcome> answers = new ArrayList<>();
        final BrokerSession session;
        private final int firstAccount;

        Broker(int firstAccount, TraderOptions trading) {
            this.firstAccount = firstAccount;
            BrokerListener listener = new BrokerListener() {
                @Override
                public void onAnswer(Report answer) {
                    answers.add(answer.outcome);
                }
            };
            session = floor.loop()
                    .openBroker(
                            List.of(WATCHED),
                            SimKeys.of(Scope.BROKER, firstAccount + "-" + (firstAccount + 1)),
                            BrokerOptions.DEFAULT.withTrading(trading),
                            listener);
            floor.await("the broker is ready", session::isReady);
        }

        void order(int count) {
            for (int at = 0; at < count; at++) {
                Request order = TradingFloor.request(true, TimeInForce.IOC);
                order.account = firstAccount + at % 2;
                assertThat(session.send(order)).isPositive();
            }
        }
    }
}

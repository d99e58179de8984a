package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Sizes;
import io.kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The second group has the sixth rules. Matching has the fifth, and has yet to answer it. */
class OlderMatchingTest {
    private final Exchange exchange = Exchange.underRules(5, 2, 1, 2);
    private final TestOms second = exchange.groupOf(2);

    OlderMatchingTest() {
        second.startRules(6);
    }

    @Test
    void aBuyByCashIsNotLeftToItToReduce() {
        second.apply(new OmsChange.SetBand(1, 1_000, 100));
        second.apply(new OmsChange.SetSizes(1, new Sizes(0, 3, 0, 0)));
        TradingDesk trader = exchange.fundedDesk(2, 1_000, 0);
        Request buy = trader.order(1, true, 900, 900);
        buy.options = Request.MARKET;
        buy.tif = TimeInForce.IOC;

        trader.send(buy);
        exchange.drain();

        assertThat(trader.balance(0).frozen()).isZero();
        assertThat(trader.refusals()).containsExactly(Outcome.TOO_LARGE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRollCallIsNotSentThroughItAndSoNobodyIsHeard(boolean hasAnswered) {
        if (hasAnswered) {
            exchange.drain();
        }
        long sent = second.stream("orders-2-1").lastId();

        second.command(TestOms.ADMIN, new OmsCall.CallRoll(0));

        assertThat(second.stream("orders-2-1").lastId()).isEqualTo(sent);
        assertThat(second.venue().matching().get(0).unheard()).containsExactly(1);
    }
}

package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Generations;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import org.junit.jupiter.api.Test;

class LostResultsTest {
    @Test
    void aGroupThatWasRestoredUnderOlderRulesNotesItsLossWhenTheSixthStart() {
        var oms = new TestOms(1);
        oms.startRules(5);
        oms.machine.attach(stream -> stream.equals("results-2") ? Generations.start(2) : 0);

        oms.startRules(6);

        assertThat(oms.query(new OmsCall.GetVenue(), OmsReply.Venue.class).lostResults())
                .containsExactly(new OmsReply.LostResults(2, 0, Generations.start(2)));
    }

    /** It no longer knows where the backup ended. With no note, the API refuses the trades before that restore. */
    @Test
    void oneThatHasSettledAResultSinceGuessesNone() {
        Exchange exchange = Exchange.underRules(5, 1, 1, 1);
        TestOms oms = exchange.groupOf(1);
        TradingDesk trader = exchange.fundedDesk(1, 100, 0);
        trader.cancel(trader.buy(1, 1, 1));
        exchange.drain();
        exchange.leapResults(1, Generations.start(2));
        trader.cancel(trader.buy(1, 1, 1));
        exchange.drain();
        assertThat(trader.openOrders()).isEmpty();

        exchange.startRules(6);

        assertThat(oms.venue().lostResults()).isEmpty();
    }
}

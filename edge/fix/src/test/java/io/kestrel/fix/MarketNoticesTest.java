package io.kestrel.fix;

import static io.kestrel.protocol.TradingState.HALTED;
import static io.kestrel.protocol.TradingState.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.gateway.session.MarketChange;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.MarketRules;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Phase;
import io.kestrel.protocol.Pressure;
import io.kestrel.protocol.Terms;
import io.kestrel.protocol.TradingState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class MarketNoticesTest {
    private final ArrayDeque<Consumer<OmsReply>> questions = new ArrayDeque<>();
    private final List<String> told = new ArrayList<>();
    private final MarketNotices notices = new MarketNotices(
            (call, answer) -> questions.add(answer), change -> told.add(change.instrument() + " " + change.state()));

    @Test
    void aChangeIsNotUndoneByAnOlderAnswer() {
        notices.tellAll();
        notices.onChange(new MarketChange(1, HALTED, Phase.CONTINUOUS, 1));
        answerWithAnOpenInstrument(OPEN);

        assertThat(told).containsExactly("0 OPEN", "1 OPEN", "1 HALTED");
    }

    @Test
    void anInstrumentThatWasShownWithTheVenuesHaltIsShownAgainAfterIt() {
        notices.tellAll();
        answerWithAnOpenInstrument(HALTED);
        notices.onChange(new MarketChange(0, OPEN, Phase.CONTINUOUS, 1));
        answerWithAnOpenInstrument(OPEN);

        assertThat(told).startsWith("0 HALTED", "1 HALTED").endsWith("0 OPEN", "1 OPEN");
        assertThat(questions).isEmpty();
    }

    @Test
    void statesThatAreAskedForDuringAReadingAreToldAfterIt() {
        notices.tellAll();
        notices.tellAll();
        assertThat(questions).hasSize(1);
        answerWithAnOpenInstrument(OPEN);
        answerWithAnOpenInstrument(HALTED);

        assertThat(told).containsExactly("0 OPEN", "1 OPEN", "0 HALTED", "1 HALTED");
        assertThat(questions).isEmpty();
    }

    private void answerWithAnOpenInstrument(TradingState venue) {
        questions
                .remove()
                .accept(new OmsReply.Venue(
                        1, 6, 0, venue, List.of(), 1, 0, 0, 0, 0, 0, 0, 0, 1, List.of(), false, 0, 0, List.of(), 0));
        var listing = new OmsReply.Listing(
                new Instrument(1, "I1", "1", "1", 1),
                venue,
                Pressure.NONE,
                Terms.PLAIN,
                List.of(OPEN),
                MarketRules.NONE);
        questions.remove().accept(new OmsReply.Instruments(List.of(listing), false));
    }
}

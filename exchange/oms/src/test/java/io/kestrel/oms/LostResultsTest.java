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
}

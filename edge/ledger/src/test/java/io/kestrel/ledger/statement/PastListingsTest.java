package io.kestrel.ledger.statement;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Instrument;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PastListingsTest {
    private static final Instrument KEPT = new Instrument(1, "KEPT", "1", "1", 1, 1, 0);
    private static final Instrument LOST = new Instrument(3, "LOST", "1", "1", 1, 3, 0);
    private static final Instrument LATER = LOST.withSymbol("LATER");

    private final PastListings past = new PastListings();

    @Test
    void aNumberThatARestoreFreedMeansAnotherInstrumentEvenOnTheSameTerms() {
        past.add(1, 100, List.of(KEPT, LOST));
        past.add(3, 200, List.of(KEPT, LATER));

        assertThat(generationsOf(KEPT)).containsExactly(1, 2, 3, 4);
        assertThat(generationsOf(LATER)).containsExactly(3, 4);
        assertThat(past.find(2, 3)).contains(LOST);
        assertThat(IntStream.of(99, 199, 200).map(past::generationAt)).containsExactly(1, 1, 3);
    }

    @Test
    void anInstrumentThatHasGivenUpItsSymbolKeepsOnlyItsOwnPast() {
        Instrument retired = LATER.withSymbol("RETIRED.3");
        past.add(1, 100, List.of(LOST));
        past.add(2, 200, List.of(LATER));
        past.add(2, 250, List.of(retired));
        past.add(3, 300, List.of(retired));

        assertThat(generationsOf(retired)).containsExactly(2, 3, 4);
    }

    @Test
    void aListingThatTheRecordHasYetToReachHasNoPast() {
        past.add(1, 100, List.of(KEPT, LOST));
        past.add(4, 200, List.of(KEPT));

        assertThat(generationsOf(LATER)).containsExactly(4);
    }

    private List<Integer> generationsOf(Instrument today) {
        return IntStream.rangeClosed(1, 4)
                .filter(generation -> past.isSameIn(generation, today))
                .boxed()
                .toList();
    }
}

package io.kestrel.gateway.session.listing;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.MarketRules;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.OmsReply.SymbolMove;
import io.kestrel.protocol.Pressure;
import io.kestrel.protocol.Terms;
import io.kestrel.protocol.TradingState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ListingsTest {
    /** Of the instruments from 1 on. */
    private final List<String> symbols = new ArrayList<>();

    private int inSecondGroup;
    private long recovery;
    private final List<Integer> retired = new ArrayList<>();
    private final List<SymbolMove> moves = new ArrayList<>();
    private final List<Asset> definitions = new ArrayList<>(List.of(new Asset(1, "", "1")));
    private final Listings listings = new Listings((call, answer) ->
            answer.accept(call instanceof OmsCall.GetInstruments get ? pageOf(get.afterId() + 1) : venue()));

    @Test
    void aRefreshDropsAnInstrumentThatHasBeenDelisted() {
        symbols.addAll(List.of("A", "B"));
        listings.refresh(() -> {});
        retired.add(2);
        listings.refresh(() -> {});

        assertThat(listings.after(0)).map(Listed::symbol).containsExactly("A");
    }

    @Test
    void anInstrumentKeepsItsSymbolForReportsHoweverOftenThatHasMoved() {
        symbols.addAll(List.of("A", "RETIRED.2", "RETIRED.3", "B"));
        moves.addAll(List.of(new SymbolMove(2, 3), new SymbolMove(3, 1)));
        listings.refresh(() -> {});

        assertThat(List.of(1, 2, 3, 4)).map(id -> listings.of(id).tradedAs()).containsExactly("A", "A", "A", "B");
        assertThat(listings.of("A").id()).isEqualTo(1);
        assertThat(listings.of("RETIRED.2").id()).isEqualTo(2);
    }

    @Test
    void aRefreshLearnsTheNameOfAnAssetThatIsListedAlready() {
        symbols.add("A");
        listings.refresh(() -> {});
        definitions.add(new Asset(1, "BTC", "1"));
        listings.refresh(() -> {});

        assertThat(listings.asset(1).symbol()).isEqualTo("BTC");
    }

    @Test
    void everyLaterHolderOfASymbolKnowsThatItIsNotTheFirst() {
        symbols.addAll(List.of("RETIRED.1", "RETIRED.2", "RETIRED.3", "RETIRED.4", "A"));
        moves.addAll(List.of(new SymbolMove(1, 2), new SymbolMove(2, 3), new SymbolMove(3, 4), new SymbolMove(4, 5)));
        inSecondGroup = 3;
        listings.refresh(() -> {});

        assertThat(listings.after(0).filter(Listed::relisted)).map(Listed::id).containsExactly(2, 3, 4, 5);
    }

    @Test
    void whatARecoveryHasLostIsForgottenEvenIfTheCountsAreTheSame() {
        symbols.addAll(List.of("A", "LOST"));
        definitions.set(0, new Asset(1, "SOL", "0.1"));
        listings.refresh(() -> {});
        symbols.set(1, "NEW");
        definitions.set(0, new Asset(1, "", "1"));
        recovery++;
        listings.refresh(() -> {});

        assertThat(listings.of("LOST")).isEqualTo(Listed.UNKNOWN);
        assertThat(listings.of("NEW").id()).isEqualTo(2);
        assertThat(listings.asset(1)).isEqualTo(new Asset(1, "", "1"));
    }

    private OmsReply pageOf(int id) {
        var instrument = new Instrument(id, symbols.get(id - 1), "1", "1", id == inSecondGroup ? 2 : 1);
        return new OmsReply.Instruments(
                List.of(new OmsReply.Listing(
                        instrument,
                        TradingState.OPEN,
                        Pressure.NONE,
                        new Terms(1, 1, retired.contains(id)),
                        List.of(),
                        MarketRules.NONE)),
                id < symbols.size(),
                List.of(definitions.get(definitions.size() - 1)),
                moves.stream().filter(move -> move.to() == id).toList());
    }

    private OmsReply venue() {
        return new OmsReply.Venue(
                1,
                6,
                0,
                TradingState.OPEN,
                List.of(),
                symbols.size(),
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                1,
                List.of(),
                false,
                definitions.size(),
                retired.size(),
                List.of(),
                recovery);
    }
}

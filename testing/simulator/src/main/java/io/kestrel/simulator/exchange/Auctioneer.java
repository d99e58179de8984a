package io.kestrel.simulator.exchange;

import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Phase;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.stream.IntStream;

/** An operator who moves bands and holds auctions, while traders send market and stop orders too. */
public final class Auctioneer {
    private final Exchange exchange;

    public Auctioneer(Exchange exchange) {
        this.exchange = exchange;
        exchange.traders().useAllTerms(true);
        IntStream.rangeClosed(1, ExchangeSize.INSTRUMENTS)
                .forEach(instrument -> tell(new OmsChange.SetBand(instrument, 500, 100)));
    }

    public void changeOne() {
        World world = exchange.world();
        int instrument = 1 + world.random().nextInt(ExchangeSize.INSTRUMENTS);
        if (!exchange.operator().isIdle()) {
            return;
        }
        if (world.chance(0.1)) {
            tell(new OmsChange.ClearBook(instrument));
        } else if (world.chance(0.3)) {
            tell(new OmsChange.SetBand(
                    instrument,
                    100 * world.random().nextInt(6),
                    world.chance(0.5) ? 0 : world.random().nextInt(97, 104)));
        } else {
            tell(new OmsChange.SetPhase(
                    instrument, world.chance(0.4) ? Phase.CONTINUOUS : world.pick(List.of(Phase.values()))));
        }
    }

    public void openAll() {
        exchange.traders().useAllTerms(false);
        for (int instrument = 1; instrument <= ExchangeSize.INSTRUMENTS; instrument++) {
            tell(new OmsChange.SetPhase(instrument, Phase.CONTINUOUS));
            tell(new OmsChange.SetBand(instrument, 0, 0));
        }
        exchange.await("the auctions have ended", exchange.operator()::isIdle);
    }

    private void tell(OmsChange change) {
        exchange.operator().change(1, change);
    }
}

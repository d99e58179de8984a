package io.kestrel.matching;

import io.kestrel.protocol.Request;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Fees and the other rules of a venue, against the reference matcher. */
class VenueRulesTest {
    @Property(tries = 40, seed = "5", shrinking = ShrinkingMode.OFF)
    void ordersKeepTheirRatesHoweverManyPairsThereAre(@ForAll long seed) {
        Venue venue = new Venue();
        venue.timeMs = 1;
        RandomFlow flow = new RandomFlow(seed);
        SplittableRandom random = new SplittableRandom(seed);
        int spread = random.nextBoolean() ? 2 : 20;
        for (int block = 0; block < 60; block++) {
            List<Request> requests = flow.nextBlock();
            for (Request request : requests) {
                request.makerRate = request.entersOrder() ? random.nextInt(-spread, spread) : 0;
                request.takerRate = request.entersOrder() ? random.nextInt(spread) : 0;
            }
            venue.tradeDirected(requests, request -> random.nextBoolean(), request -> Optional.empty());
        }
        venue.loseGroup();
    }
}

package io.kestrel.matching;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.Phase;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.machine.Directive;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Seeded orders with every kind of term, at close prices, among changes of band, phase and state. */
final class VenueFlow {
    private static final List<TimeInForce> TIFS = List.of(TimeInForce.values());
    private static final List<Phase> PHASES =
            List.of(Phase.CONTINUOUS, Phase.CONTINUOUS, Phase.POST_ONLY, Phase.AUCTION);

    private final SplittableRandom random;
    private final List<Request> entered = new ArrayList<>();
    private final int accounts;
    private long number;
    private long timeMs = 1_000;

    VenueFlow(long seed) {
        random = new SplittableRandom(seed);
        accounts = random.nextBoolean() ? 3 : 30;
    }

    void play(Venue venue, int blocks) {
        for (int block = 0; block < blocks; block++) {
            venue.timeMs = timeMs += random.nextInt(3);
            if (random.nextInt(5) == 0) {
                venue.tick();
            }
            venue.tradeDirected(
                    Stream.generate(this::next).limit(1 + random.nextInt(60)).toList(),
                    request -> random.nextBoolean(),
                    request -> Optional.ofNullable(directive()));
        }
        venue.loseGroup();
    }

    private @Nullable Directive directive() {
        int instrument = 1 + random.nextInt(2);
        return switch (random.nextInt(400)) {
            case 0, 1, 2 ->
                new Directive.SetBand(instrument, 300 * random.nextInt(4), random.nextBoolean() ? 0 : price());
            case 3, 4, 5, 6, 7, 8 -> new Directive.SetPhase(instrument, PHASES.get(random.nextInt(PHASES.size())));
            case 9 -> new Directive.ClearBook(instrument);
            case 10 -> new Directive.SetState(random.nextInt(3), TradingState.HALTED, 0, 1, 0);
            case 11, 12, 13, 14, 15, 16, 17, 18 ->
                new Directive.SetState(random.nextInt(3), TradingState.OPEN, 0, 1, 0);
            default -> null;
        };
    }

    private Request next() {
        Request request = new Request();
        request.account = 1 + random.nextInt(accounts);
        request.instrument = 1 + random.nextInt(2);
        request.number = ++number;
        request.quantity = 1L + random.nextInt(20);
        request.price = price();
        int kind = random.nextInt(100);
        if (kind == 0) {
            request.action = Action.CANCEL_ALL;
        } else if (kind < 30 && !entered.isEmpty()) {
            Request target = entered.get(Math.max(0, entered.size() - 1 - random.nextInt(30)));
            request.action = kind < 8
                    ? Action.CANCEL
                    : kind < 12 ? Action.REDUCE : kind < 16 || target.isMarket() ? Action.REPLACE : Action.AMEND;
            request.account = target.account;
            request.instrument = target.instrument;
            request.target = target.number;
            request.price = request.action == Action.AMEND && random.nextBoolean() ? target.price : request.price;
            request.tif = request.action == Action.AMEND && number % 4 == 0 ? TimeInForce.POST : request.tif;
        }
        if (request.entersOrder()) {
            giveTerms(request);
            entered.add(request);
        }
        return request;
    }

    private void giveTerms(Request order) {
        order.buy = random.nextBoolean();
        order.price += order.buy ? -3 : 3;
        order.tif = random.nextBoolean() ? TimeInForce.GTC : TIFS.get(random.nextInt(TIFS.size()));
        order.makerRate = random.nextInt(-2, 3);
        order.takerRate = random.nextInt(3);
        order.options = random.nextInt(3);
        order.stopPrice = random.nextInt(5) == 0 ? price() : 0;
        order.expiryMs = random.nextInt(4) == 0 ? timeMs + random.nextInt(20) : 0;
        if (random.nextInt(8) == 0) {
            order.options |= Request.MARKET;
            order.tif = TimeInForce.IOC;
            order.price = order.buy ? 1 + random.nextInt(1_500) : 0;
        }
    }

    private long price() {
        return 100L + random.nextInt(-10, 11);
    }
}

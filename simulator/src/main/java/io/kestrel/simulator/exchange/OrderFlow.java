package io.kestrel.simulator.exchange;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.simulator.check.AccountRecord;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws requests of every kind at a few close prices, so that most of them meet an order or a race. */
final class OrderFlow {
    private static final long MID_PRICE = 100;
    private static final List<TimeInForce> TIFS = List.of(TimeInForce.values());

    private OrderFlow() {}

    static Request next(World world, AccountRecord account) {
        RandomGenerator random = world.random();
        Request request = new Request();
        int roll = account.lastRequest() == 0 ? 0 : random.nextInt(100);
        request.action = roll < 65
                ? Action.NEW
                : roll < 78
                        ? Action.CANCEL
                        : roll < 86 ? Action.REDUCE : roll < 97 ? Action.REPLACE : Action.CANCEL_ALL;
        request.instrument = 1 + random.nextInt(Shape.INSTRUMENTS);
        if (request.hasTarget()) {
            request.target = Math.max(1, account.lastRequest() - random.nextInt(6));
            request.instrument = account.request(request.target).instrument;
        }
        if (request.entersOrder()) {
            request.buy = random.nextBoolean();
            request.tif = world.chance(0.6) ? TimeInForce.GTC : world.pick(TIFS);
            request.price = MID_PRICE + random.nextInt(-3, 4) + (request.buy ? -1 : 1);
        }
        if (request.entersOrder() || request.action == Action.REDUCE) {
            request.quantity = world.chance(0.03) ? 100 : 1 + random.nextInt(10);
        }
        return request;
    }
}

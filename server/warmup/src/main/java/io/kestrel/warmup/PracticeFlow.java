package io.kestrel.warmup;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import java.util.SplittableRandom;

/** Requests of every kind, in about the proportions of real trading, since the compiler favours what it has seen most. */
final class PracticeFlow {
    static final int INSTRUMENTS = 8;
    private static final int MIDDLE_TICKS = 3_000;
    private static final int DEPTH_TICKS = 200;
    private static final int REACH_TICKS = 40;
    private static final int MAX_LOTS = 100;
    private static final int RECENT_REQUESTS = 8;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Request request = new Request();

    /** The request that an account will send under this number. It is valid until the next call. */
    Request next(int account, long number) {
        int roll = random.nextInt(1_000);
        request.action = number == 1 ? Action.NEW : actionFor(roll);
        // Neighbours are in different groups, if there are two, and trade with each other.
        request.instrument = account / 2 % INSTRUMENTS + 1;
        request.target = request.hasTarget() ? Math.max(1, number - 1 - random.nextInt(RECENT_REQUESTS)) : 0;
        request.quantity = 1L + random.nextInt(request.action == Action.REDUCE ? MAX_LOTS / 10 : MAX_LOTS);
        request.buy = random.nextBoolean();
        boolean takes = roll < 100;
        int ticksBehind = takes ? -1 - random.nextInt(REACH_TICKS) : 1 + random.nextInt(DEPTH_TICKS);
        request.price = request.buy ? MIDDLE_TICKS - ticksBehind : MIDDLE_TICKS + ticksBehind;
        request.tif = roll < 70 ? TimeInForce.IOC : roll < 80 ? TimeInForce.FOK : restingTif();
        return request;
    }

    private TimeInForce restingTif() {
        return random.nextInt(10) == 0 ? TimeInForce.POST : TimeInForce.GTC;
    }

    private static Action actionFor(int roll) {
        if (roll < 650) {
            return Action.NEW;
        } else if (roll < 900) {
            return Action.CANCEL;
        } else if (roll < 940) {
            return Action.REPLACE;
        } else if (roll < 975) {
            return Action.AMEND;
        }
        return roll < 998 ? Action.REDUCE : Action.CANCEL_ALL;
    }
}

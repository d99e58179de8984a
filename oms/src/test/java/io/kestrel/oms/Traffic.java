package io.kestrel.oms;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.agrona.collections.LongArrayList;

/**
 * Skewed steady trading for {@link OmsBenchmark}: accounts and instruments by Zipf's law, nearly half cancels, and one
 * request in sixteen crossing the spread.
 */
final class Traffic {
    static final int ACCOUNTS = 40_000;
    static final int INSTRUMENTS = 600;
    /** Each account trades this many instruments, which makes a million holdings. */
    static final int INSTRUMENTS_EACH = 25;

    private static final int RECENT_ORDERS = 50_000;
    private static final long MID_PRICE = 100_000;
    private static final int NUMBER_SHIFT = 26;
    private static final int ACCOUNT_SHIFT = 10;

    private final SplittableRandom random = new SplittableRandom(1);
    private final int[] instruments = new int[(ACCOUNTS + 1) * INSTRUMENTS_EACH];
    private final long[] lastRequest = new long[ACCOUNTS + 1];
    private final Request request = new Request();
    /** Orders that have not been cancelled: number, account and instrument in one word. */
    private final LongArrayList placed = new LongArrayList();

    Traffic() {
        Arrays.setAll(instruments, unused -> zipf(INSTRUMENTS));
    }

    int instrument(int account, int index) {
        return instruments[account * INSTRUMENTS_EACH + index];
    }

    /** A request that only deepens the books. */
    Request resting() {
        return order(false, 20 + random.nextInt(500));
    }

    Request steady() {
        int choice = random.nextInt(16);
        if (choice == 0) {
            return order(true, -3);
        }
        return choice <= 8 || placed.isEmpty() ? order(false, 1 + random.nextInt(20)) : cancel();
    }

    private Request order(boolean crosses, long ticksFromMid) {
        // Busy accounts are not neighbours.
        start(Action.NEW, (int) (zipf(ACCOUNTS) * 7_919L % ACCOUNTS) + 1);
        request.instrument = instrument(request.account, random.nextInt(INSTRUMENTS_EACH));
        request.buy = random.nextBoolean();
        request.tif = crosses ? TimeInForce.IOC : TimeInForce.GTC;
        request.price = MID_PRICE + (request.buy ? -ticksFromMid : ticksFromMid);
        request.quantity = 1L + random.nextInt(100);
        if (!crosses) {
            placed.addLong(
                    request.number << NUMBER_SHIFT | (long) request.account << ACCOUNT_SHIFT | request.instrument);
        }
        return request;
    }

    /** Four cancels in five are of recent orders, and the fifth is of any. */
    private Request cancel() {
        int reach = random.nextInt(5) == 0 ? placed.size() : Math.min(RECENT_ORDERS, placed.size());
        long order = placed.fastUnorderedRemove(placed.size() - 1 - random.nextInt(reach));
        start(Action.CANCEL, (int) (order >> ACCOUNT_SHIFT) & ((1 << (NUMBER_SHIFT - ACCOUNT_SHIFT)) - 1));
        request.instrument = (int) order & ((1 << ACCOUNT_SHIFT) - 1);
        request.target = order >> NUMBER_SHIFT;
        return request;
    }

    private void start(Action action, int account) {
        request.action = action;
        request.account = account;
        request.number = ++lastRequest[account];
    }

    private int zipf(int count) {
        return (int) Math.exp(random.nextDouble() * Math.log(count + 1.0));
    }
}

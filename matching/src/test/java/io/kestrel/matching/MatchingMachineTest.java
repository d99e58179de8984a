package io.kestrel.matching;

import static io.kestrel.protocol.TimeInForce.FOK;
import static io.kestrel.protocol.TimeInForce.GTC;
import static io.kestrel.protocol.TimeInForce.IOC;
import static io.kestrel.protocol.TimeInForce.POST;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Receipt;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.Writer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The rules by example. {@link Venue} holds the reference matcher to the same results. */
class MatchingMachineTest {
    private static final long MAX = Long.MAX_VALUE;

    private final Venue venue = new Venue();
    private final Map<Integer, Long> lastNumbers = new HashMap<>();

    @Test
    void fillsGoByPriceThenTimeAtTheRestingPrice() {
        venue.trade(sell(1, GTC, 101, 5), sell(2, GTC, 100, 5), sell(3, GTC, 100, 5), sell(4, GTC, 102, 5));

        assertThat(venue.trade(buy(5, IOC, 101, 17)))
                .containsExactly(
                        "#5 i1 FILL 5/1 x5 from 2/1 @100",
                        "#5 i1 FILL 5/1 x5 from 3/1 @100",
                        "#5 i1 FILL 5/1 x5 from 1/1 @101",
                        "#5 i1 CANCELLED 5/1 x2");
    }

    @Test
    void anOrderStopsAtItsOwnAccountAndTheRestingOneStays() {
        venue.trade(buy(1, GTC, 100, 5), buy(2, GTC, 100, 5), buy(3, GTC, 100, 5));

        assertThat(venue.trade(sell(2, POST, 100, 1), sell(2, FOK, 100, 6), sell(2, GTC, 100, 12), sell(4, FOK, 1, 5)))
                .containsExactly(
                        "#4 i1 CANCELLED 2/2 x1",
                        "#5 i1 CANCELLED 2/3 x6",
                        "#6 i1 FILL 2/4 x5 to 1/1 @100",
                        "#6 i1 CANCELLED 2/4 x7",
                        "#7 i1 FILL 4/1 x5 to 2/1 @100");
    }

    @Test
    void aReduceKeepsItsPlaceAndAReplaceLosesIt() {
        venue.trade(sell(1, GTC, 100, 5), sell(2, GTC, 100, 5), sell(3, GTC, 100, 5));

        assertThat(venue.trade(amend(Action.REPLACE, 1, 1, 1), amend(Action.REDUCE, 2, 1, 4), buy(4, IOC, 100, 1)))
                .containsExactly("#4 i1 CANCELLED 1/1 x5", "#5 i1 REDUCED 2/1 x4", "#6 i1 FILL 4/1 x1 from 2/1 @100");
        assertThat(venue.trade(amend(Action.REDUCE, 3, 1, 9), amend(Action.REPLACE, 3, 1, 1)))
                .containsExactly("#7 i1 CANCELLED 3/1 x5", "#8 i1 MISSED 3/3 x0");
    }

    @Test
    void cancelAllTakesOneInstrumentOldestFirst() {
        Request elsewhere = sell(1, GTC, 100, 1);
        elsewhere.instrument = 2;
        venue.trade(elsewhere, sell(1, GTC, 105, 2), buy(1, GTC, 90, 3), sell(2, GTC, 100, 4), sell(1, GTC, 101, 5));

        assertThat(venue.trade(amend(Action.CANCEL_ALL, 1, 0, 0), amend(Action.CANCEL, 1, 1, 0)))
                .containsExactly(
                        "#6 i1 CANCELLED 1/2 x2",
                        "#6 i1 CANCELLED 1/3 x3",
                        "#6 i1 CANCELLED 1/4 x5",
                        "#7 i1 MISSED 1/6 x0");
    }

    @Test
    void depthBeyond64BitsDoesNotOverflow() {
        venue.trade(
                Stream.generate(() -> sell(1, GTC, MAX, MAX / 100)).limit(1000).toList());

        assertThat(venue.trade(buy(2, FOK, MAX, MAX))).hasSize(101).endsWith("#1001 i1 FILL 2/1 x7 from 1/101 @" + MAX);
    }

    @Test
    void aDeepFillOrKillIsExactToTheLotAsTheBookChanges() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 30; round++) {
            int others = 300 + random.nextInt(3000);
            venue.trade(Stream.generate(() -> sell(1, GTC, random.nextInt(1, 20), 2))
                    .limit(others)
                    .toList());
            assertThat(venue.trade(buy(2, FOK, 20, 2L * others + 1))).hasSize(1);

            venue.trade(sell(1, GTC, random.nextInt(1, 20), 1), sell(2, GTC, 20, 9), sell(1, GTC, 20, 9));
            assertThat(venue.trade(buy(2, FOK, 20, 2L * others + 2))).hasSize(1);
            venue.trade(amend(Action.REDUCE, 1, lastNumbers.getOrDefault(1, 0L) - 2 - random.nextInt(others), 1));
            assertThat(venue.trade(buy(2, FOK, 20, 2L * others + 1), buy(2, FOK, 19, 2L * others + 1)))
                    .hasSize(2);

            assertThat(venue.trade(buy(2, FOK, 20, 2L * others))).hasSize(others + 1);
            assertThat(venue.trade(buy(3, FOK, 20, 18))).hasSize(2);
        }
    }

    @Test
    void everyBlockGetsAReceiptInOneSequence() {
        venue.machine.onBlock("orders-2-1", Venue.block(List.of(buy(1, GTC, 1, 1), buy(1, GTC, 1, 1))), 0);
        venue.machine.onBlock("orders-17-1", Venue.block(List.of(buy(2, GTC, 1, 1))), 0);

        assertThat(venue.drain("receipts-1-2", Receipt.CODEC::read)).containsExactly(new Receipt(2, 1, 2));
        assertThat(venue.drain("receipts-1-17", Receipt.CODEC::read)).containsExactly(new Receipt(17, 3, 1));
        assertThat(Stream.of("orders-17-1", "orders-1-11", "orders-x-1", "results-1")
                        .filter(venue.machine::receives))
                .containsExactly("orders-17-1");
    }

    @Test
    void garbageKeepsItsSequenceNumbersAndHarmsNoBook() {
        SplittableRandom random = new SplittableRandom(1);
        Writer garbage = new Writer();
        for (int message = 0; message < 50_000; message++) {
            garbage.beginMessage();
            random.ints(random.nextInt(12), 0, 8).forEach(pick -> garbage.u8(pick < 6 ? pick : random.nextInt(256)));
            garbage.endMessage();
        }

        venue.machine.onBlock("orders-1-1", Block.of(new Position(0, 0), 50_000, garbage.view()), 0);
        while (venue.machine.isPaused()) {
            venue.machine.resume();
        }

        assertThat(venue.drain("receipts-1-1", Receipt.CODEC::read)).containsExactly(new Receipt(1, 1, 50_000));
        assertThat(venue.drain("results-1", message -> new Result().read(message)))
                .filteredOn(result -> result.kind == Result.Kind.FILL)
                .isNotEmpty()
                .allMatch(fill -> fill.price > 0 && fill.quantity > 0);
    }

    @Test
    void theDigestTellsApartBooksThatDifferInOneValue() {
        Set<Long> digests = new HashSet<>();
        for (Request order : List.of(buy(1, GTC, 5, 5), buy(2, GTC, 5, 5), buy(1, GTC, 4, 5), buy(1, GTC, 5, 4))) {
            Venue replica = new Venue();
            order.number = 1;
            lastNumbers.remove(9);
            replica.trade(buy(9, GTC, 9, 9), order);
            digests.add(replica.machine.digest());
        }

        assertThat(digests).hasSize(4);
    }

    private Request buy(int account, TimeInForce tif, long price, long quantity) {
        Request request = sell(account, tif, price, quantity);
        request.buy = true;
        return request;
    }

    private Request sell(int account, TimeInForce tif, long price, long quantity) {
        Request request = new Request();
        request.account = account;
        request.number = lastNumbers.merge(account, 1L, Long::sum);
        request.instrument = 1;
        request.tif = tif;
        request.price = price;
        request.quantity = quantity;
        return request;
    }

    /** A replace enters a sell at 100. */
    private Request amend(Action action, int account, long target, long quantity) {
        Request request = sell(account, GTC, 100, quantity);
        request.action = action;
        request.target = target;
        return request;
    }
}

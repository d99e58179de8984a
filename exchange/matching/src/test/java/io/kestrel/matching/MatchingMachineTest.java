package io.kestrel.matching;

import static io.kestrel.protocol.TimeInForce.FOK;
import static io.kestrel.protocol.TimeInForce.GTC;
import static io.kestrel.protocol.TimeInForce.IOC;
import static io.kestrel.protocol.TimeInForce.POST;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.matching.book.RulesVersion;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.machine.Receipt;
import java.util.ArrayList;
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

        assertThat(venue.trade(change(Action.REPLACE, 1, 1, 1), change(Action.REDUCE, 2, 1, 4), buy(4, IOC, 100, 1)))
                .containsExactly("#4 i1 CANCELLED 1/1 x5", "#5 i1 REDUCED 2/1 x4", "#6 i1 FILL 4/1 x1 from 2/1 @100");
        assertThat(venue.trade(change(Action.REDUCE, 3, 1, 9), change(Action.REPLACE, 3, 1, 1)))
                .containsExactly("#7 i1 CANCELLED 3/1 x5", "#8 i1 MISSED 3/3 x0");
    }

    @Test
    void anAmendCountsFillsAndKeepsItsPlaceOnlyIfItAsksForNoMore() {
        venue.trade(sell(1, GTC, 100, 10), sell(2, GTC, 100, 10), buy(3, IOC, 100, 4));

        assertThat(venue.trade(amend(1, 1, GTC, 100, 9), buy(3, IOC, 100, 1)))
                .containsExactly("#4 i1 AMENDED 1/1 x1 leaves 5 @100", "#5 i1 FILL 3/2 x1 from 1/1 @100");
        assertThat(venue.trade(amend(1, 1, GTC, 100, 10), buy(3, IOC, 100, 1)))
                .containsExactly("#6 i1 AMENDED 1/1 x0 leaves 5 @100", "#7 i1 FILL 3/3 x1 from 2/1 @100");
        assertThat(venue.trade(amend(1, 1, GTC, 101, 5), amend(1, 1, GTC, 101, 20)))
                .containsExactly("#8 i1 CANCELLED 1/1 x5", "#9 i1 MISSED 1/5 x0");
    }

    @Test
    void anAmendThatCrossesTradesUnderTheOrdersOwnNumber() {
        venue.trade(sell(1, GTC, 105, 10), sell(1, GTC, 106, 10), buy(2, GTC, 100, 3));

        assertThat(venue.trade(amend(1, 2, POST, 100, 10), amend(1, 1, GTC, 99, 8), change(Action.CANCEL, 1, 1, 0)))
                .containsExactly(
                        "#4 i1 AMENDED 1/2 x0 leaves 10 @100",
                        "#4 i1 CANCELLED 1/2 x10",
                        "#5 i1 AMENDED 1/1 x2 leaves 8 @99",
                        "#5 i1 FILL 1/1 x3 to 2/1 @100",
                        "#6 i1 CANCELLED 1/1 x5");
    }

    @Test
    void resultsHaveTheirEntrysTimeFromTheSecondRules() {
        Venue old = new Venue(1);
        old.machine.onBlock("orders-1-1", Venue.block(List.of(buy(1, IOC, 1, 1))), 1000);
        old.machine.startRules(2, 1500);
        old.machine.onBlock("orders-1-1", Venue.block(List.of(buy(1, IOC, 1, 1))), 2000);

        assertThat(old.drain("results-1", message -> new Result().read(message).timeMs))
                .containsExactly(0L, 2000L);
    }

    /** Its own order, far back and older than thousands of others, is all that stops each. */
    @Test
    void aFillOrKillThatIsBlockedAgainVisitsFewOrders() {
        int lots = 20_000;
        venue.trade(Stream.generate(() -> sell(1, GTC, 98, 1)).limit(100).toList());
        venue.trade(
                Stream.generate(() -> sell(1, GTC, 100, 1)).limit(lots - 100).toList());
        venue.trade(sell(2, GTC, 100, 1), sell(1, GTC, 100, 1));
        venue.trade(Stream.generate(() -> buy(2, GTC, 1, 1)).limit(lots).toList());
        venue.trade(buy(2, FOK, 100, lots + 1));

        for (int round = 0; round < 20; round++) {
            // A nearer order of its own takes the place of the remembered one, and goes again.
            Request nearer = sell(2, GTC, 99, 1);
            venue.trade(nearer, buy(2, FOK, 100, 200), change(Action.CANCEL, 2, nearer.number, 0));
            venue.pauses = 0;
            assertThat(venue.trade(buy(2, FOK, 100, lots + 1))).hasSize(1);
            assertThat(venue.pauses).isLessThan(20);
        }
        assertThat(venue.trade(buy(2, FOK, 100, lots))).hasSize(lots);
    }

    @Test
    void fillOrKillsOfLargeOwnersAreExactAsTheirOrdersComeAndGo() {
        SplittableRandom random = new SplittableRandom(2);
        for (int round = 0; round < 400; round++) {
            int account = 2 + random.nextInt(3);
            venue.trade(Stream.generate(() -> sell(1, GTC, random.nextInt(100, 104), 1))
                    .limit(300)
                    .toList());
            venue.trade(sell(account, GTC, random.nextInt(101, 106), 1));
            long own = lastNumbers.getOrDefault(account, 0L);
            venue.trade(Stream.generate(() -> buy(account, GTC, 1, 1)).limit(20).toList());
            venue.trade(buy(account, FOK, 110, 1 + random.nextInt(1500)));
            if (random.nextInt(3) == 0) {
                venue.trade(amend(account, own, GTC, random.nextInt(101, 106), 2));
            } else if (random.nextInt(20) == 0) {
                venue.trade(change(Action.CANCEL_ALL, account, 0, 0));
            }
        }
    }

    /** Each order has a leaf to itself, and the cancels leave one of them under each branch of the lowest two levels. */
    @Test
    void aBookThatIsThinnedAgainAndAgainStaysWithinItsBytesAnOrder() {
        int kept = 0;
        long warmBytes = 0;
        for (int round = 0; round < 60; round++) {
            List<Request> orders = new ArrayList<>();
            for (long at = round * 6400L; orders.size() < 6400; at++) {
                orders.add(sell(1, GTC, (at + 1) << 32, 1));
            }
            venue.trade(orders);
            venue.trade(orders.stream()
                    .filter(order -> (order.price >> 32) % 64 != 0)
                    .map(order -> change(Action.CANCEL, 1, order.number, 0))
                    .toList());
            kept += 100;
            warmBytes = round == 0 ? venue.machine.stateBytes() : warmBytes;
        }

        assertThat(venue.machine.stateBytes() - warmBytes).isLessThan(kept * MatchingMachine.WORST_BYTES_PER_ORDER / 2);
        assertThat(venue.trade(buy(2, FOK, MAX, kept))).hasSize(kept);
    }

    @Test
    void cancelAllTakesOneInstrumentOldestFirst() {
        Request elsewhere = sell(1, GTC, 100, 1);
        elsewhere.instrument = 2;
        venue.trade(elsewhere, sell(1, GTC, 105, 2), buy(1, GTC, 90, 3), sell(2, GTC, 100, 4), sell(1, GTC, 101, 5));

        assertThat(venue.trade(change(Action.CANCEL_ALL, 1, 0, 0), change(Action.CANCEL, 1, 1, 0)))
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
            venue.trade(change(Action.REDUCE, 1, lastNumbers.getOrDefault(1, 0L) - 2 - random.nextInt(others), 1));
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

        assertThat(venue.drain("receipts-1-2", Receipt.CODEC::read))
                .containsExactly(new Receipt(2, 1, 2, 0, RulesVersion.KNOWN));
        assertThat(venue.drain("receipts-1-17", Receipt.CODEC::read))
                .containsExactly(new Receipt(17, 3, 1, 0, RulesVersion.KNOWN));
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

        assertThat(venue.drain("receipts-1-1", Receipt.CODEC::read))
                .filteredOn(receipt -> receipt.count() > 0)
                .containsExactly(new Receipt(1, 1, 50_000, 0, RulesVersion.KNOWN));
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

    private Request amend(int account, long target, TimeInForce tif, long price, long total) {
        Request request = change(Action.AMEND, account, target, total);
        request.tif = tif;
        request.price = price;
        return request;
    }

    /** A replace enters a sell at 100. */
    private Request change(Action action, int account, long target, long quantity) {
        Request request = sell(account, GTC, 100, quantity);
        request.action = action;
        request.target = target;
        return request;
    }
}

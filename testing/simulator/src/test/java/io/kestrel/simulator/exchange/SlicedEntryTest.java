package io.kestrel.simulator.exchange;

import static io.kestrel.protocol.TimeInForce.GTC;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.TraderOptions;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.BookCall;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.simulator.exchange.TradingFloor.Seat;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

public class SlicedEntryTest {
    /** Cancelling these takes longer than a query's way to the leader and round its followers. */
    private static final int ORDERS = 300_000;

    @Test
    void aQuerySeesAllOfAMassCancelThatWasCommittedBeforeIt() {
        TradingFloor floor = new TradingFloor();
        Seat seat = withManyOrders(floor);
        List<BookCall.Page> pages = new ArrayList<>();
        askForBids(floor, pages);
        floor.await("the operator knows the leader", () -> !pages.isEmpty());
        pages.clear();

        floor.exchange.wiretap().listen((link, message) -> {
            if (message instanceof NodeMessage.Append append
                    && append.stream().startsWith("receipts")
                    && append.block().count() > 0) {
                askForBids(floor, pages);
            }
        });
        cancelAll(seat);
        floor.await("the query is answered", () -> !pages.isEmpty());

        assertThat(pages.get(0)).isEqualTo(new BookCall.Page(0, List.of(), false));
    }

    @Test
    public void aLongCommandIsAcceptedAndPublishesBeforeItEnds() {
        TradingFloor floor = new TradingFloor();
        assertPublishesEarly(floor, withManyOrders(floor), SlicedEntryTest::cancelAll);
    }

    @Test
    void soDoesAFillOrKillOrderWhoseSumsOnlyTheFollowersHaveCached() {
        TradingFloor floor = new TradingFloor();
        assertPublishesEarly(floor, sellerBesideCachedSums(floor), seat -> sell(seat, ORDERS, TimeInForce.FOK));
    }

    @Test
    void soDoesASweepInTheSameBlockAsSuchAnOrderThatIsKilled() {
        TradingFloor floor = new TradingFloor();
        Seat seller = sellerBesideCachedSums(floor);

        assertPublishesEarly(floor, seller, seat -> {
            sell(seat, ORDERS + 1, TimeInForce.FOK);
            sell(seat, ORDERS, TimeInForce.IOC);
        });
    }

    private static void sell(Seat seat, int orders, TimeInForce tif) {
        Request sell = TradingFloor.request(false, tif);
        sell.quantity *= orders;
        assertThat(seat.session.send(sell)).isPositive();
    }

    private static Seat sellerBesideCachedSums(TradingFloor floor) {
        withManyOrders(floor);
        Group matching = floor.exchange.group("matching-1");
        var bids = BookCall.CODEC.encode(new BookCall.GetLevels(1, true, 0));
        for (SimReplica follower : matching.others(floor.exchange.awaitLeader(matching))) {
            floor.await(
                    "it has the sums",
                    () -> !BookCall.Page.CODEC
                            .decode(follower.machine().onQuery(bids))
                            .more());
        }
        return floor.logOn(TradingFloor.FIRST_ACCOUNT + 1, TradingFloor.WATCHED);
    }

    private static void assertPublishesEarly(TradingFloor floor, Seat seat, Consumer<Seat> send) {
        SimReplica leader = floor.exchange.awaitLeader(floor.exchange.group("matching-1"));
        floor.exchange.group("matching-1").hosts().forEach(host -> host.setStepNs(World.MILLIS / 2));
        Set<String> early = new HashSet<>();
        floor.exchange.wiretap().listen((link, message) -> {
            if (link.local().equals(leader.host())
                    && message instanceof NodeMessage.Append append
                    && append.block().count() > 0
                    && leader.machine().isPaused()) {
                early.add(append.stream());
            }
        });

        send.accept(seat);
        floor.await("it is answered", () -> seat.session.unanswered() == 0);
        assertThat(seat.answers).endsWith(Outcome.ACCEPTED);
        floor.await("it has ended", () -> !leader.machine().isPaused());

        assertThat(early).containsExactlyInAnyOrder("receipts-1-1", "results-1");
    }

    private static Seat withManyOrders(TradingFloor floor) {
        Seat seat = floor.logOn(
                TradingFloor.FIRST_ACCOUNT, TraderOptions.DEFAULT.withMaxUnanswered(ORDERS), TradingFloor.WATCHED);
        seat.order(ORDERS, true, GTC);
        floor.await("the orders rest", () -> seat.session.unanswered() == 0);
        return seat;
    }

    private static void cancelAll(Seat seat) {
        Request cancelAll = TradingFloor.request(true, GTC);
        cancelAll.action = Action.CANCEL_ALL;
        assertThat(seat.session.send(cancelAll)).isPositive();
    }

    private static void askForBids(TradingFloor floor, List<BookCall.Page> pages) {
        floor.exchange
                .operator()
                .call(
                        "matching-1",
                        true,
                        BookCall.CODEC.encode(new BookCall.GetLevels(1, true, 0)),
                        body -> pages.add(BookCall.Page.CODEC.decode(body)));
    }
}

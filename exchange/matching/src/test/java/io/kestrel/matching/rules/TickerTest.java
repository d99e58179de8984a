package io.kestrel.matching.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Book;
import io.kestrel.matching.RandomFlow;
import io.kestrel.matching.Venue;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.BookCall;
import io.kestrel.protocol.BookChange;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Phase;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.machine.Directive;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.lifecycle.BeforeTry;
import org.agrona.DirectBuffer;

class TickerTest {
    private Venue venue = new Venue();
    private final Deque<BookChange> unread = new ArrayDeque<>();
    private long readId;
    private int requests;

    @BeforeTry
    void open() {
        venue = new Venue();
        unread.clear();
        readId = 0;
    }

    /** The stream lags behind the pages, or runs ahead of them, by random amounts. */
    @Property(tries = 100, seed = "3", shrinking = ShrinkingMode.OFF)
    void aBookJoinedDuringTradingEqualsTheReference(@ForAll long seed) {
        RandomFlow flow = new RandomFlow(seed);
        SplittableRandom random = new SplittableRandom(seed);
        for (int block = random.nextInt(200); block > 0; block--) {
            venue.trade(flow.nextBlock());
        }
        Book book = new Book(flow.firstInstrument());
        watch(book.instrument(), 0);
        while (!book.isWhole()) {
            BookCall.GetLevels query = book.beginPage();
            trade(flow, book, random);
            long digest = venue.machine.digest();
            BookCall.Page page = BookCall.Page.CODEC.decode(venue.machine.onQuery(BookCall.CODEC.encode(query)));
            assertThat(venue.machine.digest()).isEqualTo(digest);
            trade(flow, book, random);
            read(book, page.streamId() - readId);
            book.endPage(page);
        }
        for (int round = 0; round < 10; round++) {
            read(book, unread.size());
            for (boolean buy : new boolean[] {true, false}) {
                assertThat(new HashMap<>(book.levels(buy))).isEqualTo(venue.reference.levels(book.instrument(), buy));
            }
            trade(flow, book, random);
        }
    }

    @Example
    void aBookThatAnAuctionHasMadeKeepsItsWatch() {
        watch(2, 0);
        watch(3, 0);
        venue.tradeDirected(
                List.of(bid(1), bid(2)),
                request -> false,
                request -> Optional.of(new Directive.SetPhase((int) request.number + 1, Phase.AUCTION)));
        for (int instrument : List.of(3, 2)) {
            Request order = bid(10L + instrument);
            order.instrument = instrument;
            venue.trade(order);
        }
        assertThat(changes()).map(change -> change.instrument).containsExactly(3, 2);
    }

    @Example
    void aPageOlderThanTheHeldChangesIsAskedForAgain() {
        Book book = new Book(1);
        watch(1, 0);
        BookCall.GetLevels query = book.beginPage();
        BookCall.Page stale = BookCall.Page.CODEC.decode(venue.machine.onQuery(BookCall.CODEC.encode(query)));
        venue.apply(
                venue.machine,
                LongStream.rangeClosed(1, 70_000).mapToObj(TickerTest::bid).toList());
        unread.addAll(messages());
        read(book, unread.size());
        book.endPage(stale);
        assertThat(book.beginPage()).isEqualTo(query);
        assertThat(book.size()).isZero();
    }

    @Example
    void aVeryCrowdedPriceIsAddedUpOverSeveralPages() {
        venue.apply(
                venue.machine,
                LongStream.rangeClosed(1, 100_000).mapToObj(TickerTest::bid).toList());
        Book book = new Book(1);
        int pages = 0;
        for (; !book.isWhole(); pages++) {
            book.endPage(BookCall.Page.CODEC.decode(venue.machine.onQuery(BookCall.CODEC.encode(book.beginPage()))));
        }

        assertThat(book.levels(true)).containsOnlyKeys(10L).containsValue(BigInteger.valueOf(100_000));
        assertThat(pages).isBetween(4, 20);
    }

    @Example
    void aFollowerWithOtherSumsCachedGivesTheLeadersVeryPages() {
        List<Request> bids =
                LongStream.rangeClosed(1, 100_000).mapToObj(TickerTest::bid).toList();
        bids.forEach(bid -> bid.price += bid.number % 2 == 0 ? 500 : bid.number % 1_000);
        venue.apply(venue.machine, bids);
        Book book = new Book(1);
        Set<Boolean> plainPagesAgree = new HashSet<>();
        while (!book.isWhole()) {
            DirectBuffer query = BookCall.CODEC.encode(book.beginPage());
            DirectBuffer page = venue.machine.onQuery(query);
            Venue follower = new Venue();
            follower.apply(follower.machine, bids);
            plainPagesAgree.add(follower.machine.onQuery(query).equals(page));

            assertThat(follower.machine.onQueryAgain(query, venue.machine.extentOf(query, page)))
                    .isEqualTo(page);
            follower.machine.discard();
            book.endPage(BookCall.Page.CODEC.decode(page));
        }
        assertThat(plainPagesAgree).contains(false);
    }

    @Example
    void aWatchThatIsNotRenewedEndsWithOneNotice() {
        watch(1, 1000);
        assertThat(secondsUntilLapse(1000)).isBetween(180, 182);
    }

    @Example
    void theStreamShowsWhereAWatchBeginsButNoRenewal() {
        watch(1, 1000);
        watch(1, 1000);
        venue.trade(bid(++requests));
        watch(1, 1000);
        assertThat(messages())
                .map(change -> change.kind)
                .containsExactly(BookChange.Kind.WATCHED, BookChange.Kind.ADDED);

        secondsUntilLapse(1000);
        watch(1, 400_000);
        assertThat(messages())
                .map(change -> change.kind + " " + change.instrument)
                .containsExactly("WATCHED 1");
    }

    @Example
    void aWatchOfTheFifthRulesWritesNothing() {
        venue = new Venue(5);
        watch(1, 1000);

        assertThat(messages()).isEmpty();
    }

    @Example
    void aWatchOfTheFirstRulesEndsAtItsDeadline() {
        venue = new Venue(1);
        watch(1, 1000);
        assertThat(secondsUntilLapse(1000 + BookCall.Watch.LEASE_MS)).isEqualTo(1);
    }

    @Example
    void aStepOfTimeLeavesAWatcherTimeToRenewAndNoWatchForGood() {
        long yearMs = 365L * 86_400_000;
        watch(1, yearMs);
        assertThat(secondsUntilLapse(2 * yearMs)).isBetween(61, 182);
        watch(1, 2 * yearMs);
        assertThat(secondsUntilLapse(yearMs)).isBetween(61, 182);
    }

    @Example
    void watchesOfInstrumentsWithoutOrdersTakeABitEachAndStillSeeTheFirstOrder() {
        long before = venue.machine.stateBytes();
        for (int instrument = 10; instrument <= Instrument.MAX_ID; instrument += 10) {
            watch(instrument, 0);
        }
        assertThat(venue.machine.stateBytes() - before).isLessThan(Instrument.MAX_ID / 7);

        for (List<Integer> block : List.of(List.of(1, 30, 2, 20, 30), List.of(1, 2, 20, 3, Instrument.MAX_ID))) {
            List<Request> bids = block.stream()
                    .map(instrument -> {
                        Request bid = bid(++requests);
                        bid.instrument = instrument;
                        return bid;
                    })
                    .toList();
            venue.apply(venue.machine, bids);
        }
        assertThat(changes()).map(change -> change.instrument).containsExactly(30, 20, 30, 20, Instrument.MAX_ID);
    }

    /** Adds an order each second for five minutes. */
    private int secondsUntilLapse(long fromMs) {
        for (int second = 0; second < 300; second++) {
            venue.machine.onBlock("orders-1-1", Venue.block(List.of(bid(++requests))), fromMs + second * 1000L);
        }
        List<BookChange.Kind> kinds =
                changes().stream().map(change -> change.kind).toList();
        assertThat(kinds).containsOnlyOnce(BookChange.Kind.LAPSED).endsWith(BookChange.Kind.LAPSED);
        return kinds.size() - 1;
    }

    @Example
    void aTradeHasItsFillsTimeAndId() {
        watch(1, 1000);
        venue.machine.startGeneration(3);
        Request sell = bid(1);
        sell.account = 2;
        sell.buy = false;
        sell.quantity = 2;
        venue.machine.onBlock("orders-1-1", Venue.block(List.of(bid(1), bid(2), sell)), 1234);

        assertThat(changes())
                .filteredOn(change -> change.kind == BookChange.Kind.TRADED)
                .map(change -> change.tradeId(1) + " at " + change.timeMs)
                .containsExactly("3-1-1 at 1234", "3-1-2 at 1234");
    }

    @Example
    void onlyAReadersWellFormedCallsAreTaken() {
        assertThat(vet(Scope.READ, false, new BookCall.Watch(1))).isEmpty();
        assertThat(vet(Scope.TRADE, false, new BookCall.Watch(1))).contains("read key");
        assertThat(vet(Scope.READ, true, new BookCall.Watch(1))).contains("is a command");
        assertThat(vet(Scope.READ, false, new BookCall.Watch(0))).contains("instruments go from 1");
        assertThat(vet(Scope.READ, true, new BookCall.GetLevels(1, true, -1))).contains("negative");
    }

    private String vet(Scope scope, boolean query, BookCall call) {
        return venue.machine.vet(new Identity(scope, "1", 1), query, BookCall.CODEC.encode(call));
    }

    private void watch(int instrument, long timeMs) {
        venue.machine.onCommand(BookCall.CODEC.encode(new BookCall.Watch(instrument)), timeMs);
    }

    private void trade(RandomFlow flow, Book book, SplittableRandom random) {
        long fills = venue.trade(flow.nextBlock()).stream()
                .filter(result -> result.contains(" i" + book.instrument() + " FILL "))
                .count();
        List<BookChange> changes = messages();
        assertThat(changes).allMatch(change -> change.instrument == book.instrument());
        assertThat(changes)
                .filteredOn(change -> change.kind == BookChange.Kind.TRADED)
                .hasSize((int) fills);
        unread.addAll(changes);
        read(book, random.nextInt(unread.size() + 1));
    }

    private List<BookChange> changes() {
        return messages().stream()
                .filter(change -> change.kind != BookChange.Kind.WATCHED)
                .toList();
    }

    private List<BookChange> messages() {
        return venue.drain("book-1", message -> new BookChange().read(message));
    }

    private void read(Book book, long count) {
        for (long left = count; left > 0; left--) {
            book.apply(++readId, unread.remove());
        }
    }

    private static Request bid(long number) {
        Request request = new Request();
        request.account = 1;
        request.instrument = 1;
        request.number = number;
        request.buy = true;
        request.price = 10;
        request.quantity = 1;
        return request;
    }
}

package io.kestrel.requests;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OrderEvent;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.TimeInForce;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What happens to an order without its account asking. A trigger comes with the receipts, and so in no order with the results. */
final class RecordedStopsTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void aPastBookHasAStopWhoseFillOvertookItsTrigger(int rules) {
        var venue = new TestVenue(1, rules);
        order(venue, 1, false, 105, 7, stop -> stop.stopPrice = 100);
        venue.held.add(Streams.receipts(1, 1));
        trigger(venue);
        long restingMs = venue.timeMs;
        order(venue, 2, true, 105, 7, request -> {});
        venue.held.clear();
        venue.drain();

        var book = new PastBook(TestVenue.INSTRUMENTS.get(0), restingMs);
        book.add(new TestCopy(venue, folder, 1).catchUp().record(), () -> {}, generation -> false);
        assertThat(book.levels(false)).isEqualTo(Map.of(105L, BigInteger.valueOf(7)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"receipts-1-1", "results-1"})
    void aTriggersRowHasTheTermsOnWhichTheStopEntered(String late) {
        var venue = new TestVenue(1, 6);
        order(venue, 1, true, 95, 10, stop -> stop.stopPrice = 100);
        venue.held.add(late);
        order(venue, 1, true, 97, 4, amend -> {
            amend.action = Action.AMEND;
            amend.target = 1;
        });
        trigger(venue);
        order(venue, 2, false, 97, 4, request -> {});
        venue.held.clear();
        venue.drain();

        assertThat(results(venue, OrderEvent.Kind.TRIGGERED))
                .singleElement()
                .returns(1L, Results.INSTRUMENT::of)
                .returns("buy", Results.SIDE::label)
                .returns(97L, Results.ORDER_PRICE::of)
                .returns(4L, Results.OPEN::of);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMarketBuysTriggerDoesNotShowItsCashAsAPrice(boolean onArrival) {
        var venue = new TestVenue(1, 6);
        venue.change(1, new OmsChange.SetBand(1, 500, 100));
        venue.drain();
        if (onArrival) {
            trigger(venue);
        }
        order(venue, 1, true, 5_000, 3, stop -> {
            stop.options |= Request.MARKET;
            stop.tif = TimeInForce.IOC;
            stop.stopPrice = 100;
        });
        trigger(venue);

        assertThat(results(venue, OrderEvent.Kind.TRIGGERED)).singleElement().returns(false, Results.ORDER_PRICE::isIn);
    }

    @Test
    void anExpiryNamesNoRequestAsItsCause() {
        var venue = new TestVenue(1, 6);
        order(venue, 1, true, 95, 10, request -> request.expiryMs = venue.timeMs + 50);
        venue.timeMs += 100;
        order(venue, 2, true, 90, 1, request -> {});

        assertThat(results(venue, OrderEvent.Kind.CANCELLED))
                .singleElement()
                .returns("expired", Results.REASON::label)
                .returns(false, Results.SEQUENCE::isIn);
    }

    private List<long[]> results(TestVenue venue, OrderEvent.Kind kind) {
        return new TestCopy(venue, folder, 1)
                .catchUp().rows(1, PartTable.RESULTS).stream()
                        .filter(row -> Results.kindOf(row) == kind)
                        .toList();
    }

    /** Two accounts of the second group trade at 100. */
    private static void trigger(TestVenue venue) {
        order(venue, 2, true, 100, 1, request -> {});
        order(venue, 4, false, 100, 1, request -> {});
    }

    private static void order(
            TestVenue venue, int account, boolean buy, long price, long quantity, Consumer<Request> terms) {
        Request request = new Request();
        request.account = account;
        request.instrument = 1;
        request.buy = buy;
        request.price = price;
        request.quantity = quantity;
        terms.accept(request);
        venue.send(request);
        venue.drain();
    }
}

package io.kestrel.requests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.FeeRates;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Recorded.Point;
import io.kestrel.protocol.Recorded.SizedBy;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import io.kestrel.protocol.shared.ClosedOrder;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.protocol.shared.RequestName;
import io.kestrel.protocol.shared.SharedRequest;
import io.kestrel.protocol.shared.TradeKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The record's answers about a shared account's orders, against those of order management. */
final class OrderSearchTest {
    private static final int ACCOUNT = 1;

    @TempDir
    Path folder;

    private final SplittableRandom random = new SplittableRandom(73);
    private final TestVenue venue = new TestVenue(73, 7);

    @BeforeEach
    void share() {
        venue.change(1, new OmsChange.SetShared(ACCOUNT, true, false));
        venue.change(1, new OmsChange.SetFees(0, List.of(new FeeRates(-30_000, 90_000))));
        venue.change(1, new OmsChange.SetBand(1, 1_000, 100));
        venue.drain();
    }

    @Test
    void itAgreesOnEveryRequestInSealedPartsAndTheOpenOne() {
        List<RequestName> sent = new ArrayList<>();
        for (int step = 0; step < 400; step++) {
            Request request = venue.randomRequest();
            RequestId target = sent.isEmpty()
                    ? RequestId.at(1, random)
                    : sent.get(sent.size() - 1 - random.nextInt(Math.min(4, sent.size())))
                            .id();
            sent.add(send(request, target));
            venue.trade(1);
        }
        cancelAll();
        RequestRecord record = new TestCopy(venue, folder, 1).catchUp().record();

        List<OrderSearch.Finding> found = new ArrayList<>();
        for (RequestName name : sent) {
            var known = (OmsReply.SharedOrder) venue.query(1, new OmsCall.GetSharedOrder(name));
            long number = known.answer().request();
            found.add(new OrderSearch(record, name, List.of()).find(Point.START));
            assertThat(found.get(found.size() - 1))
                    .isEqualTo(
                            !known.isOrder()
                                    ? new OrderSearch.NoOrder(known.answer().outcome())
                                    : known.closed().isEmpty()
                                            ? new OrderSearch.Refused(
                                                    number, known.answer().outcome())
                                            : new OrderSearch.Closed(
                                                    number, known.closed().get(0), known.fees()));
        }
        assertThat(found)
                .anyMatch(one -> one instanceof OrderSearch.Refused)
                .anyMatch(one -> one instanceof OrderSearch.Closed closed
                        && closed.fees().fee() > 0)
                .anyMatch(one -> one instanceof OrderSearch.Closed closed
                        && closed.fees().rebate() > 0);
    }

    @Test
    void anOrderThatWasOpenForLongIsFoundInSeveralCallsAndAGapIsNoAnswer() throws IOException {
        RequestName order = send(restingBuy(), RequestId.NONE);
        for (int part = 0; part < OrderSearch.MOST_SCANS + 5; part++) {
            send(restingBuy(), RequestId.NONE);
            venue.command(1, new OmsCall.SealRequests());
        }
        cancelAll();
        venue.command(1, new OmsCall.SealRequests());
        TestCopy copy = new TestCopy(venue, folder, 1).catchUp();
        var search = new OrderSearch(copy.record(), order, List.of());

        Point next = ((OrderSearch.OpenAt) search.find(Point.START)).next();
        assertThat(search.find(next)).isInstanceOf(OrderSearch.Closed.class);

        List<Path> results = copy.files(PartTable.RESULTS);
        Files.delete(results.get(results.size() - 1));
        assertThatThrownBy(() -> search.find(next)).hasMessageContaining("is missing");
        assertThatThrownBy(() -> new OrderSearch(copy.record(), order, List.of()).find(next))
                .isInstanceOf(NotRecordedException.class);
    }

    @Test
    void aMarketBuyWhoseQuantityEqualsItsCashIsNotFilledByLess() {
        Request sell = restingBuy();
        sell.account = ACCOUNT + 2;
        sell.buy = false;
        sell.price = 100;
        sell.quantity = 10;
        venue.send(sell);
        Request buy = restingBuy();
        buy.options = Request.MARKET;
        buy.tif = TimeInForce.IOC;
        buy.price = 250;
        buy.quantity = 250;
        RequestName named = send(buy, RequestId.NONE, true);
        RequestName byCash = send(buy, RequestId.NONE, false);
        venue.drain();
        RequestRecord record = new TestCopy(venue, folder, 1).catchUp().record();

        assertThat(List.of(named, byCash))
                .map(name -> ((OrderSearch.Closed) new OrderSearch(record, name, List.of()).find(Point.START)).order())
                .allMatch(order -> order.filled() == 2)
                .map(ClosedOrder::isFilled)
                .containsExactly(false, true);
        assertThat(new AccountRecord(record, ACCOUNT)
                        .closedOrders(AccountRecord.Cursor.from(venue.timeMs - 1_000), 10, List.of())
                        .orders())
                .map(order -> order.marketBuy().orElseThrow().sizedBy().orElseThrow())
                .containsExactly(SizedBy.LOTS, SizedBy.CASH);
    }

    private void cancelAll() {
        Request all = new Request();
        all.action = Action.CANCEL_ALL;
        send(all, RequestId.NONE);
        venue.drain();
    }

    private static Request restingBuy() {
        Request buy = new Request();
        buy.instrument = 1;
        buy.buy = true;
        buy.price = 95;
        buy.quantity = 1;
        return buy;
    }

    private RequestName send(Request terms, RequestId target) {
        return send(terms, target, false);
    }

    private RequestName send(Request terms, RequestId target, boolean namesLots) {
        var request = new SharedRequest(
                new TradeKey(ACCOUNT, 3, 0),
                RequestId.at(venue.timeMs, random),
                0,
                SharedRequest.DEFAULT_VALID_MS,
                terms.hasTarget() ? target : RequestId.NONE,
                SharedRequest.Terms.of(terms, namesLots));
        venue.ask(1, new OmsCall.SubmitShared(List.of(request)));
        return request.name();
    }
}

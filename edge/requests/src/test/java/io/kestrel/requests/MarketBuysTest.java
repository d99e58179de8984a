package io.kestrel.requests;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Recorded.SizedBy;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MarketBuysTest {
    private static final int BUYER = 1;
    private static final int SELLER = 3;

    private final TestVenue venue = new TestVenue(1, 6);

    /** The sixth rules recorded the same bytes whether or not it named as many lots as cash. */
    @ParameterizedTest
    @CsvSource({"6,", "7, CASH"})
    void aClosedBuyHasItsCashAndWhatItSpentHoweverLongItHasWaited(
            int rules, @Nullable SizedBy sizedBy, @TempDir Path folder) {
        venue.startRules(rules);
        venue.change(1, new OmsChange.SetBand(1, 1_000, 100));
        send(order(SELLER, 100, 2));
        send(order(SELLER, 105, 20));
        Request stop = marketBuy(450, 450);
        stop.stopPrice = 105;
        send(stop);
        for (int part = 0; part < 3; part++) {
            venue.timeMs += 1_000;
            venue.refuse(false, 2);
            venue.command(1, new OmsCall.SealRequests());
        }
        long fromMs = venue.timeMs += 1_000;
        send(marketBuy(0, 1));
        send(marketBuy(250, 5));

        RequestRecord record = new TestCopy(venue, folder, 1).catchUp().record();
        List<AccountRecord.Closed> closed = new AccountRecord(record, BUYER)
                .closedOrders(AccountRecord.Cursor.from(fromMs), 10, List.of())
                .orders();

        assertThat(closed)
                .map(order -> order.marketBuy().orElseThrow())
                .containsExactly(
                        new MarketBuys.Terms(0, Optional.of(SizedBy.LOTS), OptionalLong.of(100)),
                        new MarketBuys.Terms(250, Optional.of(SizedBy.LOTS), OptionalLong.of(205)),
                        new MarketBuys.Terms(450, Optional.ofNullable(sizedBy), OptionalLong.of(420)));
    }

    private static Request order(int account, long price, long lots) {
        Request order = new Request();
        order.account = account;
        order.instrument = 1;
        order.buy = account == BUYER;
        order.price = price;
        order.quantity = lots;
        return order;
    }

    private static Request marketBuy(long cash, long lots) {
        Request buy = order(BUYER, cash, lots);
        buy.options = Request.MARKET;
        buy.tif = TimeInForce.IOC;
        return buy;
    }

    private void send(Request request) {
        venue.send(request);
        venue.drain();
    }
}

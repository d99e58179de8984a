package io.kestrel.client;

import io.kestrel.protocol.Request;
import io.kestrel.protocol.SelfTrade;
import io.kestrel.protocol.TimeInForce;
import java.time.Instant;

/**
 * An order of any type, for {@link Trader#place}. Prices count ticks, and cash counts ticks times lots.
 *
 * @param price of a market buy, its cash
 * @param options see {@link Request#options}
 */
public record NewOrder(
        int instrument,
        boolean buy,
        long price,
        long lots,
        TimeInForce tif,
        int options,
        long expiryMs,
        long stopPrice) {
    public NewOrder {
        if (instrument < 0) {
            throw new IllegalArgumentException("there is no instrument " + instrument);
        }
    }

    public static NewOrder limit(int instrument, boolean buy, long price, long lots, TimeInForce tif) {
        return new NewOrder(instrument, buy, price, lots, tif, 0, 0, 0);
    }

    /** Takes what there is within the instrument's band. A buy holds all of the account's available quote until it ends. */
    public static NewOrder market(int instrument, boolean buy, long lots) {
        return new NewOrder(instrument, buy, 0, lots, TimeInForce.IOC, Request.MARKET, 0, 0);
    }

    /** Buys within the band until either the lots or the cash are used up. For cash alone, give as many lots as cash. */
    public static NewOrder marketBuy(int instrument, long lots, long cash) {
        if (cash < 1) {
            throw new IllegalArgumentException("cash must be at least 1, not " + cash);
        }
        return new NewOrder(instrument, true, cash, lots, TimeInForce.IOC, Request.MARKET, 0, 0);
    }

    /** It waits until the last trade has reached this price. */
    public NewOrder withStop(long ticks) {
        return new NewOrder(instrument, buy, price, lots, tif, options, expiryMs, ticks);
    }

    public NewOrder withExpiry(Instant end) {
        return new NewOrder(instrument, buy, price, lots, tif, options, Math.max(1, end.toEpochMilli()), stopPrice);
    }

    public NewOrder withSelfTrade(SelfTrade rule) {
        return new NewOrder(
                instrument,
                buy,
                price,
                lots,
                tif,
                (options & ~Request.SELF_TRADE) | rule.option(),
                expiryMs,
                stopPrice);
    }

    /** For {@link TraderSession#send}. */
    public Request request() {
        Request request = new Request();
        request.instrument = instrument;
        request.buy = buy;
        request.price = price;
        request.quantity = lots;
        request.tif = tif;
        request.options = options;
        request.expiryMs = expiryMs;
        request.stopPrice = stopPrice;
        return request;
    }
}

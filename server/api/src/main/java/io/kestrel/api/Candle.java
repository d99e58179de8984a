package io.kestrel.api;

import io.kestrel.protocol.Trade;
import java.math.BigInteger;

/**
 * Some trades of one instrument, in ticks and lots. Several groups publish them, so they may be added in any order.
 *
 * @param firstId the result that gave {@code open}, as {@code lastId} gave {@code close}
 * @param value the sum of ticks times lots
 */
record Candle(
        long firstId,
        long open,
        long high,
        long low,
        long lastId,
        long close,
        BigInteger lots,
        BigInteger value,
        long count) {
    static Candle of(Trade trade) {
        long price = trade.price;
        BigInteger lots = BigInteger.valueOf(trade.quantity);
        return new Candle(
                trade.resultId,
                price,
                price,
                price,
                trade.resultId,
                price,
                lots,
                lots.multiply(BigInteger.valueOf(price)),
                1);
    }

    Candle and(Candle other) {
        Candle first = firstId <= other.firstId ? this : other;
        Candle last = lastId >= other.lastId ? this : other;
        return new Candle(
                first.firstId,
                first.open,
                Math.max(high, other.high),
                Math.min(low, other.low),
                last.lastId,
                last.close,
                lots.add(other.lots),
                value.add(other.value),
                count + other.count);
    }
}

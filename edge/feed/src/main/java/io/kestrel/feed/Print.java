package io.kestrel.feed;

import io.kestrel.gateway.session.Listed;
import io.kestrel.protocol.BookChange;
import io.kestrel.protocol.TradeId;
import io.kestrel.websocket.JsonMessage;
import java.util.List;

/** A trade, as the public sees it. */
record Print(long streamId, boolean takerBuys, long price, long lots, long timeMs, int generation, long resultId) {
    static Print of(long streamId, BookChange trade) {
        return new Print(streamId, !trade.buy, trade.price, trade.lots, trade.timeMs, trade.generation, trade.resultId);
    }

    static JsonMessage putAll(List<Print> trades, Listed listed, JsonMessage message) {
        return message.put("trades", trades, trade -> trade.put(listed, message));
    }

    private void put(Listed listed, JsonMessage message) {
        message.putFolded("id", streamId)
                .put("side", takerBuys ? "buy" : "sell")
                .put("price", listed.price(price))
                .put("quantity", listed.quantity(lots));
        if (timeMs != 0) {
            message.putTime(timeMs)
                    .put("trade_id", new TradeId(generation, listed.matchingGroup(), resultId).toString());
        }
    }
}

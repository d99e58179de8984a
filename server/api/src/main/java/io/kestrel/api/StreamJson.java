package io.kestrel.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.kestrel.client.Message;
import io.kestrel.protocol.EveryField;
import io.kestrel.protocol.FeeRates;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.TradeId;
import java.io.IOException;
import java.io.StringWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Writes the messages of a results or trades stream. A number that may pass 2^53 is a string. */
final class StreamJson {
    private static final JsonFactory JSON = new JsonFactory();

    /** What an instrument's number meant in a generation. */
    @FunctionalInterface
    interface Listings {
        Instrument in(int generation, int number);
    }

    private record Listed(int generation, int number) {}

    private final Listings listings;
    private final Map<Listed, Instrument> known = new HashMap<>();
    private final JsonGenerator out;

    private StreamJson(Listings listings, JsonGenerator out) {
        this.listings = listings;
        this.out = out;
    }

    /** As text, since a tree of a page's messages would take ten times the memory. */
    static String arrayOf(String stream, List<Message> messages, Listings listings) throws IOException {
        var text = new StringWriter();
        boolean trades = Streams.kind(stream).equals("trades");
        int source = Streams.source(stream);
        try (JsonGenerator out = JSON.createGenerator(text)) {
            var json = new StreamJson(listings, out);
            out.writeStartArray();
            for (Message message : messages) {
                out.writeStartObject();
                json.whole("id", message.id());
                if (trades) {
                    json.trade(message.trade());
                } else {
                    json.result(source, message.id(), message.result());
                }
                out.writeEndObject();
            }
            out.writeEndArray();
        }
        return text.toString();
    }

    @EveryField(of = Trade.class, except = "generation")
    private void trade(Trade trade) throws IOException {
        Instrument instrument = instrument(trade.resultId, trade.instrument);
        out.writeStringField("trade_id", trade.id().toString());
        out.writeNumberField("group", trade.matchingGroup);
        whole("result_id", trade.resultId);
        out.writeStringField("price", Catalogue.price(instrument, trade.price));
        out.writeStringField("quantity", Catalogue.quantity(instrument, trade.quantity));
        out.writeNumberField("buyer", trade.buyer);
        out.writeNumberField("seller", trade.seller);
        // Those of 0.1.0 have none of these.
        if (trade.timeMs != 0) {
            out.writeNumberField("time", trade.timeMs);
            whole("buyer_order", trade.buyerRequest);
            whole("seller_order", trade.sellerRequest);
            taker(trade.takerBuys, trade.auction);
        }
        whole("maker_fee_units", trade.makerFee);
        whole("taker_fee_units", trade.takerFee);
    }

    @EveryField(
            of = Result.class,
            except = {"lag", "stop", "to"})
    private void result(int matchingGroup, long id, Result result) throws IOException {
        Instrument instrument = instrument(id, result.instrument);
        out.writeStringField("kind", result.kind.name().toLowerCase(Locale.ROOT));
        whole("sequence", result.sequence);
        if (result.timeMs != 0) {
            out.writeNumberField("time", result.timeMs);
        }
        out.writeNumberField("account", result.account);
        whole("request", result.request);
        if (result.kind != Result.Kind.MISSED) {
            out.writeStringField("quantity", Catalogue.quantity(instrument, result.quantity));
        }
        if (result.kind == Result.Kind.FILL) {
            out.writeStringField("price", Catalogue.price(instrument, result.price));
            out.writeStringField(
                    "trade_id", TradeId.of(matchingGroup, id, result).toString());
            taker(result.takerBuys, result.auction);
            out.writeNumberField("maker_account", result.makerAccount);
            whole("maker_request", result.makerRequest);
            out.writeStringField("maker_bps", FeeRates.bps((int) result.makerRate));
            out.writeStringField("taker_bps", FeeRates.bps((int) result.takerRate));
        } else if (result.kind == Result.Kind.AMENDED) {
            out.writeStringField("price", Catalogue.price(instrument, result.price));
            out.writeStringField("open", Catalogue.quantity(instrument, result.open));
        } else if (result.kind == Result.Kind.CANCELLED) {
            out.writeStringField("reason", result.reason.label());
        }
    }

    private Instrument instrument(long resultId, int number) throws IOException {
        Instrument instrument = known.computeIfAbsent(
                new Listed(Generations.of(resultId), number), listed -> listings.in(listed.generation, number));
        out.writeNumberField("instrument", number);
        out.writeStringField("symbol", instrument.symbol());
        return instrument;
    }

    private void taker(boolean buys, boolean auction) throws IOException {
        out.writeStringField("taker_side", buys ? "buy" : "sell");
        out.writeBooleanField("auction", auction);
    }

    private void whole(String name, long value) throws IOException {
        out.writeStringField(name, Long.toString(value));
    }
}

package io.kestrel.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.client.Message;
import io.kestrel.protocol.CancelReason;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.Writer;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamJsonTest {
    private static final ObjectMapper JSON = new ObjectMapper();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            FILL      | ,'quantity':'0.003','price':'2.50','trade_id':'1-2-9','taker_side':'buy','auction':false,\
            'maker_account':8,'maker_request':'6','maker_bps':'-2.5','taker_bps':'10'
            CANCELLED | ,'quantity':'0.003','reason':'expired'
            REDUCED   | ,'quantity':'0.003'
            AMENDED   | ,'quantity':'0.003','price':'2.50','open':'0.004'
            MISSED    | ``
            """)
    void aResultHasTheFieldsOfItsKind(Result.Kind kind, String own) throws IOException {
        var result = new Result();
        result.kind = kind;
        result.sequence = 11;
        result.timeMs = 12;
        result.instrument = 5;
        result.account = 7;
        result.request = 13;
        result.takerBuys = true;
        result.makerAccount = 8;
        result.makerRequest = 6;
        result.price = 10;
        result.quantity = 3;
        result.open = 4;
        result.makerRate = -250;
        result.takerRate = 1_000;
        result.reason = CancelReason.EXPIRED;

        expect(
                "results-2",
                result::write,
                "StreamResult",
                "{'id':'9','instrument':5,'symbol':'G1','kind':'%s','sequence':'11','time':12,'account':7,'request':'13'%s}"
                        .formatted(kind.name().toLowerCase(Locale.ROOT), own));
    }

    @Test
    void aTradeHasTheListingOfItsResultsGeneration() throws IOException {
        var trade = new Trade();
        trade.matchingGroup = 2;
        trade.resultId = Generations.founding(40).id() + 1;
        trade.generation = 41;
        trade.instrument = 5;
        trade.buyer = 1;
        trade.seller = 2;
        trade.price = Long.MAX_VALUE;
        trade.quantity = 3;
        trade.timeMs = 12;
        trade.buyerRequest = 4;
        trade.sellerRequest = 6;
        trade.makerFee = -7;
        trade.takerFee = 8;
        trade.auction = true;

        expect("trades-1", trade::write, "StreamTrade", """
                {'id':'9','instrument':5,'symbol':'G40','trade_id':'41-2-10977524091715585','group':2,
                 'result_id':'10977524091715585','price':'2305843009213693951.75','quantity':'0.003','buyer':1,'seller':2,
                 'time':12,'buyer_order':'4','seller_order':'6','taker_side':'sell','auction':true,
                 'maker_fee_units':'-7','taker_fee_units':'8'}""");
    }

    private static void expect(String stream, Consumer<Writer> message, String schema, String json) throws IOException {
        var out = new Writer();
        message.accept(out);
        JsonNode written = JSON.readTree(StreamJson.arrayOf(
                        stream,
                        List.of(new Message(9, 0, out.view())),
                        (generation, number) -> new Instrument(number, "G" + generation, "0.25", "0.001", 2)))
                .get(0);

        assertThat((Object) written).isEqualTo(JSON.readTree(json.replace('\'', '"')));
        JsonNode described = JSON.readTree(requireNonNull(Api.class.getResourceAsStream("openapi.json")))
                .at("/components/schemas/" + schema);
        assertThat(written.properties())
                .allMatch(field -> described.get("properties").has(field.getKey()));
        assertThat(described.get("required")).allMatch(name -> written.has(name.asText()));
    }
}

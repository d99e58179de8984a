package io.kestrel.operations;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.BookChange;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Receipt;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** Turns the messages of one stream into CSV rows. No field ever needs quoting. */
public final class StreamCsv {
    private static final String NUMBER = "-[1-9][0-9]{0,2}";

    private final Reader messages = new Reader();
    private final Reader message = new Reader();
    private final Result result = new Result();
    private final Trade trade = new Trade();
    private final Request request = new Request();
    private final Report report = new Report();
    private final BookChange change = new BookChange();
    private final StringBuilder out = new StringBuilder();
    private final Map<Enum<?>, String> labels = new HashMap<>();
    private final String columns;
    private final Consumer<StringBuilder> fields;

    public StreamCsv(String stream) {
        if (!stream.matches("(results|trades|reports|book|(orders|receipts)" + NUMBER + ")" + NUMBER)) {
            throw new IllegalArgumentException("'" + stream + "' is not the name of a stream, such as results-1, "
                    + "trades-1, orders-1-1, receipts-1-1, reports-1 or book-1");
        }
        switch (Streams.kind(stream)) {
            case "results" -> {
                columns = "sequence,kind,instrument,account,request,maker_account,maker_request,price,quantity";
                fields = this::result;
            }
            case "trades" -> {
                columns = "group,result_id,instrument,buyer,seller,price,quantity";
                fields = this::trade;
            }
            case "orders" -> {
                columns = "account,request,action,instrument,side,tif,price,quantity,target";
                fields = this::order;
            }
            case "receipts" -> {
                columns = "oms_group,first_sequence,count";
                fields = this::receipt;
            }
            case "book" -> {
                columns = "kind,instrument,side,price,quantity";
                fields = this::change;
            }
            default -> {
                columns = "report";
                fields = row -> row.append(report.read(message));
            }
        }
    }

    /** The first line, without its line end. */
    public String header() {
        return "id,prev_id," + columns;
    }

    /** The rows of a block's first {@code limit} messages, which follow {@code afterId}. Valid until the next call. */
    public CharSequence rows(long afterId, DirectBuffer blockMessages, long limit) {
        out.setLength(0);
        messages.wrap(blockMessages);
        for (long id = afterId + 1; id - afterId <= limit && messages.nextMessage(message); id++) {
            fields.accept(out.append(id).append(',').append(id - 1).append(','));
            out.append('\n');
        }
        return out;
    }

    private void result(StringBuilder row) {
        result.read(message);
        boolean fill = result.kind == Result.Kind.FILL;
        row.append(result.sequence).append(',').append(label(result.kind));
        field(row, result.instrument);
        field(row, result.account);
        field(row, result.request);
        field(row, result.makerAccount, fill);
        field(row, result.makerRequest, fill);
        field(row, result.price, fill);
        field(row, result.quantity, result.kind != Result.Kind.MISSED);
    }

    private void trade(StringBuilder row) {
        row.append(trade.read(message).matchingGroup);
        field(row, trade.resultId);
        field(row, trade.instrument);
        field(row, trade.buyer);
        field(row, trade.seller);
        field(row, trade.price);
        field(row, trade.quantity);
    }

    private void order(StringBuilder row) {
        boolean enters = request.read(message).entersOrder();
        row.append(request.account);
        field(row, request.number);
        row.append(',').append(label(request.action));
        field(row, request.instrument);
        row.append(enters ? (request.buy ? ",buy," : ",sell,") + label(request.tif) : ",,");
        field(row, request.price, enters);
        field(row, request.quantity, enters || request.action == Action.REDUCE);
        field(row, request.target, request.hasTarget());
    }

    private void receipt(StringBuilder row) {
        Receipt receipt = Receipt.CODEC.read(message);
        row.append(receipt.omsGroup());
        field(row, receipt.firstSequence());
        field(row, receipt.count());
    }

    private void change(StringBuilder row) {
        boolean level = change.read(message).kind != BookChange.Kind.LAPSED;
        row.append(label(change.kind));
        field(row, change.instrument);
        row.append(!level ? "," : change.buy ? ",buy" : ",sell");
        field(row, change.price, level);
        field(row, change.lots, level);
    }

    private static void field(StringBuilder row, long value) {
        field(row, value, true);
    }

    private static void field(StringBuilder row, long value, boolean present) {
        row.append(',');
        if (present) {
            row.append(value);
        }
    }

    private String label(Enum<?> constant) {
        return labels.computeIfAbsent(constant, unspelt -> unspelt.name().toLowerCase(Locale.ROOT));
    }
}

package io.kestrel.operations.csv;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.BookChange;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.EveryField;
import io.kestrel.protocol.NoOtherCase;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import io.kestrel.protocol.TradeId;
import io.kestrel.protocol.machine.Directive;
import io.kestrel.protocol.machine.Receipt;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Turns the messages of one stream into CSV rows. */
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
    private final int sourceGroup;

    /** Of the message that is being written. */
    private long id;

    public StreamCsv(String stream) {
        if (!stream.matches(
                "(results|trades|changes|reports|requests|book|(orders|receipts)" + NUMBER + ")" + NUMBER)) {
            throw new IllegalArgumentException("'" + stream + "' is not the name of a stream, such as results-1, "
                    + "trades-1, changes-1, orders-1-1, receipts-1-1, reports-1, requests-1 or book-1");
        }
        sourceGroup = Streams.source(stream);
        switch (Streams.kind(stream)) {
            case "results" -> {
                columns =
                        "sequence,kind,instrument,account,request,maker_account,maker_request,price,quantity,time_ms,trade_id,maker_rate,taker_rate,reason";
                fields = this::result;
            }
            case "trades" -> {
                columns =
                        "group,result_id,instrument,buyer,seller,price,quantity,time_ms,trade_id,taker_side,buyer_request,seller_request,maker_fee,taker_fee";
                fields = this::trade;
            }
            case "changes" -> {
                columns = ChangeCsv.COLUMNS;
                fields = row -> row.append(ChangeCsv.row(Change.CODEC.read(message)));
            }
            case "orders" -> {
                columns = "account,request,action,instrument,side,tif,price,quantity,target";
                fields = this::order;
            }
            case "receipts" -> {
                columns = "oms_group,first_sequence,count,time_ms";
                fields = this::receipt;
            }
            case "requests" -> {
                columns = "message";
                fields = this::hex;
            }
            case "book" -> {
                columns = "kind,instrument,side,price,quantity,time_ms,trade_id";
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
        for (id = afterId + 1; id - afterId <= limit && messages.nextMessage(message); id++) {
            fields.accept(out.append(id).append(',').append(id - 1).append(','));
            out.append('\n');
        }
        return out;
    }

    @EveryField(
            of = Result.class,
            except = {"lag", "stop", "to", "takerBuys"})
    private void result(StringBuilder row) {
        result.read(message);
        boolean fill = result.kind == Result.Kind.FILL;
        row.append(result.sequence).append(',').append(label(result.kind));
        field(row, result.instrument);
        field(row, result.account);
        field(row, result.request);
        field(row, result.makerAccount, fill);
        field(row, result.makerRequest, fill);
        boolean amended = result.kind == Result.Kind.AMENDED;
        field(row, result.price, fill || amended);
        field(row, amended ? result.open : result.quantity, result.kind != Result.Kind.MISSED);
        time(row, result.timeMs);
        tradeId(row, fill ? TradeId.of(sourceGroup, id, result) : null);
        field(row, result.makerRate, fill);
        field(row, result.takerRate, fill);
        row.append(',')
                .append(result.auction ? "auction" : result.kind == Result.Kind.CANCELLED ? result.reason.label() : "");
    }

    @EveryField(
            of = Trade.class,
            except = {"generation", "auction"})
    private void trade(StringBuilder row) {
        row.append(trade.read(message).matchingGroup);
        field(row, trade.resultId);
        field(row, trade.instrument);
        field(row, trade.buyer);
        field(row, trade.seller);
        field(row, trade.price);
        field(row, trade.quantity);
        time(row, trade.timeMs);
        boolean detailed = trade.timeMs != 0;
        tradeId(row, trade.id());
        row.append(!detailed ? "," : trade.takerBuys ? ",buy" : ",sell");
        field(row, trade.buyerRequest, detailed);
        field(row, trade.sellerRequest, detailed);
        field(row, trade.makerFee);
        field(row, trade.takerFee);
    }

    /** In the columns of a request. */
    private void directive(StringBuilder row, Directive directive) {
        if (directive instanceof Directive.Protect protect) {
            row.append(protect.account()).append(",0,protect,0,,,,,").append(protect.throughRequest());
        } else if (directive instanceof Directive.SetState set) {
            state(row, label(set.state()), set.instrument());
        } else if (directive instanceof Directive.SetBand band) {
            row.append("0,0,band,").append(band.instrument()).append(",,");
            field(row, band.reference(), band.reference() != 0);
            row.append(',').append(band.bps()).append(',');
        } else if (directive instanceof Directive.SetPhase phase) {
            state(row, label(phase.phase()), phase.instrument());
        } else if (directive instanceof Directive.ClearBook clear) {
            state(row, "clear_book", clear.instrument());
        } else if (directive instanceof Directive.BustVote vote) {
            state(row, "bust_" + label(vote.status().stage()), vote.bust().instrument());
            row.append(vote.bust().id().resultId());
        } else if (directive instanceof Directive.Relay relay) {
            state(row, "ask", relay.call().instrument());
        } else if (directive instanceof Directive.Restrict restrict) {
            state(row, restrict.onlyAsks() ? "ask" : label(restrict.state()), restrict.instrument());
        } else {
            throw new NoOtherCase(directive);
        }
    }

    private void state(StringBuilder row, String action, int instrument) {
        row.append("0,0,").append(action).append(',').append(instrument).append(",,,,,");
    }

    @EveryField(
            of = Request.class,
            except = {"totalBefore", "deadlineMs", "makerRate", "takerRate", "options", "expiryMs", "stopPrice"})
    private void order(StringBuilder row) {
        if (Directive.isOne(message)) {
            directive(row, Directive.CODEC.read(message));
            return;
        }
        boolean enters = request.read(message).entersOrder();
        row.append(request.account);
        field(row, request.number);
        row.append(',').append(label(request.action));
        field(row, request.instrument);
        row.append(!enters ? "," : request.buy ? ",buy" : ",sell");
        row.append(',').append(request.hasPrice() ? label(request.tif) : "");
        field(row, request.price, request.hasPrice());
        field(row, request.quantity, request.hasPrice() || request.action == Action.REDUCE);
        field(row, request.target, request.hasTarget());
    }

    /** Its readable form is the ledgers' record. */
    private void hex(StringBuilder row) {
        while (message.remaining() > 0) {
            HexFormat.of().toHexDigits(row, (byte) message.u8());
        }
    }

    private void receipt(StringBuilder row) {
        Receipt receipt = Receipt.read(message);
        row.append(receipt.omsGroup());
        field(row, receipt.firstSequence());
        field(row, receipt.count());
        time(row, receipt.timeMs());
    }

    @EveryField(
            of = BookChange.class,
            except = {"generation", "resultId"})
    private void change(StringBuilder row) {
        boolean level = change.read(message).kind != BookChange.Kind.LAPSED && change.kind != BookChange.Kind.WATCHED;
        row.append(label(change.kind));
        field(row, change.instrument);
        row.append(!level ? "," : change.buy ? ",buy" : ",sell");
        field(row, change.price, level);
        field(row, change.lots + change.bustedLots, level);
        time(row, change.timeMs);
        tradeId(row, change.timeMs == 0 ? null : change.tradeId(sourceGroup));
    }

    /** As a {@link Csv.Reference}, without the cost of looking at it. */
    private static void tradeId(StringBuilder row, @Nullable TradeId id) {
        row.append(',');
        if (id != null) {
            row.append(Csv.GUARD).append(id);
        }
    }

    /** Messages from 0.1.0 have none. */
    private static void time(StringBuilder row, long timeMs) {
        field(row, timeMs, timeMs != 0);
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

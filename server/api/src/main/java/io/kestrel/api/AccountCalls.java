package io.kestrel.api;

import static io.kestrel.api.ApiRoute.Access.ACCOUNT;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.client.OmsClient;
import io.kestrel.ledger.statement.AccountHistory;
import io.kestrel.ledger.statement.AccountHistory.Cursor;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.protocol.shared.RequestName;
import io.kestrel.requests.AccountRecord;
import io.kestrel.requests.Results;
import io.kestrel.websocket.SharedJson;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What an account's key may ask about its own account, and a read or admin key about any. */
final class AccountCalls {
    private static final int MOST_ITEMS = 1_000;

    private final Supplier<Backend> backend;

    private record Account(Backend backend, int number, OmsClient holder) {
        ObjectNode answer() {
            return JsonNodeFactory.instance.objectNode().put("account", number);
        }
    }

    AccountCalls(Supplier<Backend> backend) {
        this.backend = backend;
    }

    List<ApiRoute> routes() {
        ApiRoute order = route("/v1/order", AccountCalls::order, SharedJson.ID, "after");
        return List.of(
                order.in((caller, given) -> order.lane().of(caller, given) + awaitedForOrder(given)),
                route("/v1/fees", (account, fields) -> fees(account)),
                route("/v1/balances", (account, fields) -> balances(account)),
                route("/v1/orders", AccountCalls::orders, "after"),
                history("/v1/closed-orders", "the record of requests", AccountCalls::closedOrders),
                history("/v1/fills", "the ledgers and all groups", AccountCalls::fills),
                history("/v1/busts", "the ledgers", AccountCalls::busts),
                history("/v1/transfers", "the ledgers", AccountCalls::transfers));
    }

    private ApiRoute route(String path, BiFunction<Account, CallFields, JsonNode> call, String... fields) {
        return ApiRoute.get(
                        path,
                        ACCOUNT,
                        (caller, given) -> call.apply(admit(requireNonNull(caller), given), given),
                        Stream.concat(Stream.of("account"), Stream.of(fields)).toArray(String[]::new))
                .in((caller, given) -> laneOf(requireNonNull(caller).identity(), given));
    }

    /** The first group judges a key that is no account's. */
    private String laneOf(Identity caller, CallFields fields) {
        boolean own = caller.scope().isOfAccount();
        String account = own ? caller.subject() : fields.optional("account").orElse("");
        int group = account.matches("[0-9]{1,9}") ? backend.get().knownGroupOf(Integer.parseInt(account)) : 0;
        return (own ? "oms-" : "oms-1 and oms-") + group;
    }

    /** {@code awaited} names what it needs beside the account's group. */
    private ApiRoute history(String path, String awaited, BiFunction<Account, CallFields, JsonNode> call) {
        ApiRoute route = route(path, call, "from", "after", "limit");
        return route.in((caller, given) -> route.lane().of(caller, given) + " and " + awaited);
    }

    private Account admit(Key key, CallFields fields) {
        Identity caller = key.identity();
        Backend now = backend.get();
        if (!caller.scope().isOfAccount()) {
            now.requireUnrevoked(key, now.venue.groups().get(0));
            int number = (int) fields.number("account", 1, Integer.MAX_VALUE);
            return new Account(now, number, now.holderOf(number));
        }
        if (!fields.optional("account").orElse(caller.subject()).equals(caller.subject())) {
            throw new Refusal(403, "this key is for account " + caller.subject());
        }
        int number = Integer.parseInt(caller.subject());
        OmsClient holder = now.holderOf(number);
        now.requireUnrevoked(key, holder);
        if (caller.scope() == Scope.TRADE
                && holder.query(new OmsCall.GetWatch(number, 1), OmsReply.Watch.class)
                        .heldByBroker()) {
            throw new Refusal(403, Refusal.heldByBroker(number));
        }
        return new Account(now, number, holder);
    }

    private static JsonNode balances(Account account) {
        List<OmsReply.Balance> all = new ArrayList<>();
        account.holder.balances(OmsCall.GetBalances.of(account.number), all::add);
        Catalogue known = account.backend.catalogue.get();
        Catalogue catalogue = all.stream().allMatch(held -> known.assets().containsKey(held.asset()))
                ? known
                : account.backend.catalogue.fresh();
        ObjectNode out = account.answer();
        ArrayNode list = out.putArray("balances");
        for (OmsReply.Balance held : all) {
            Asset asset = catalogue.asset(held.asset());
            list.addObject()
                    .put("asset", Catalogue.nameOf(asset))
                    .put("available", asset.amount(held.available()))
                    .put("frozen", asset.amount(held.frozen()));
        }
        return out;
    }

    private static JsonNode orders(Account account, CallFields fields) {
        long after = fields.number("after", 0, Long.MAX_VALUE, 0);
        var page = account.holder.query(new OmsCall.GetOpenOrders(account.number, after), OmsReply.OpenOrders.class);
        Catalogue catalogue =
                account.backend.catalogueWith(page.orders().stream().map(OmsReply.Order::instrument));
        ObjectNode out = account.answer();
        ArrayNode list = out.putArray("orders");
        for (OmsReply.Order order : page.orders()) {
            Instrument instrument =
                    requireNonNull(catalogue.listings().get(order.instrument())).instrument();
            OrderJson.putOpen(order, instrument, list.addObject());
            after = order.request();
        }
        return out.put("next", Long.toString(after)).put("more", page.more());
    }

    private static JsonNode closedOrders(Account account, CallFields fields) {
        AccountRecord.Cursor from = startOf(fields, AccountRecord.Cursor::parse, AccountRecord.Cursor::from);
        int limit = limitOf(fields);
        AccountRecord.Page page = account.backend.readRecord(
                account.holder,
                from.fromMs(),
                (record, group) ->
                        new AccountRecord(record, account.number).closedOrders(from, limit, group.lostResults()));
        Catalogue catalogue =
                account.backend.catalogueWith(page.rows().stream().map(row -> (int) Results.INSTRUMENT.of(row)));
        ObjectNode out = account.answer();
        ArrayNode list = out.putArray("orders");
        for (AccountRecord.Closed closed : page.orders()) {
            long[] row = closed.row();
            Instrument instrument = account.backend.instrumentIn(
                    Generations.of(Results.RESULT_ID.of(row)), (int) Results.INSTRUMENT.of(row), catalogue);
            OrderJson.putClosed(closed, instrument, catalogue.tradedAs(instrument), list.addObject());
        }
        return out.put("next", page.next().toString()).put("more", page.more());
    }

    private static JsonNode order(Account account, CallFields fields) {
        RequestId id = RequestId.parse(fields.text(SharedJson.ID))
                .orElseThrow(() -> new Refusal(400, RequestId.ruleFor(SharedJson.ID)));
        return new OrderLookup(account.backend, account.holder, new RequestName(account.number, id), account.answer())
                .answer(fields.optional("after").map(OrderLookup::parseCursor).orElse(Recorded.Point.START));
    }

    /** Order management has the orders of the last minutes, so those wait for no ledger. */
    private static String awaitedForOrder(CallFields fields) {
        boolean recent = fields.optional(SharedJson.ID)
                .flatMap(RequestId::parse)
                .filter(id -> System.currentTimeMillis() - id.timeMs() < RequestId.MOST_AGE_MS)
                .isPresent();
        return recent ? "" : " and the record of requests";
    }

    private static JsonNode fees(Account account) {
        return OrderJson.putRates(account.holder.fees(account.number).rates(), account.answer());
    }

    private static <C> C startOf(CallFields fields, Function<String, C> after, LongFunction<C> from) {
        if (fields.optional("after").isPresent() && fields.optional("from").isPresent()) {
            throw new Refusal(400, "give 'from' or 'after', not both");
        }
        return fields.optional("after")
                .map(after)
                .orElseGet(() -> from.apply(fields.timeMs("from", System.currentTimeMillis() - MarketHistory.DAY_MS)));
    }

    private static int limitOf(CallFields fields) {
        return (int) fields.number("limit", 1, MOST_ITEMS, 100);
    }

    private static JsonNode fills(Account account, CallFields fields) {
        return page(account, fields, AccountHistory.Fill.class, "fills", AccountCalls::put);
    }

    private static JsonNode busts(Account account, CallFields fields) {
        return page(
                account,
                fields,
                AccountHistory.Busted.class,
                "busts",
                (bust, out) -> put(bust.fill(), out.put("busted_time", bust.timeMs())));
    }

    private static void put(AccountHistory.Fill fill, ObjectNode out) {
        out.put("trade_id", fill.id().toString())
                .put("time", fill.timeMs())
                .put("order", Long.toString(fill.order()))
                .put("symbol", fill.instrument().symbol())
                .put("side", fill.buy() ? "buy" : "sell")
                .put("maker", fill.maker())
                .put("price", Catalogue.price(fill.instrument(), fill.price()))
                .put("quantity", Catalogue.quantity(fill.instrument(), fill.lots()))
                .put("fee", fill.feeAsset().amount(fill.feeUnits()))
                .put("fee_asset", Catalogue.nameOf(fill.feeAsset()));
    }

    private static JsonNode transfers(Account account, CallFields fields) {
        return page(
                account,
                fields,
                AccountHistory.Transfer.class,
                "transfers",
                (moved, out) -> out.put("id", moved.key())
                        .put("time", moved.timeMs())
                        .put("asset", Catalogue.nameOf(moved.asset()))
                        .put("amount", moved.asset().amount(moved.units())));
    }

    private static <T extends AccountHistory.Item> JsonNode page(
            Account account, CallFields fields, Class<T> kind, String name, BiConsumer<T, ObjectNode> writer) {
        Cursor from = startOf(fields, Cursor::parse, Cursor::from);
        int limit = limitOf(fields);
        AccountHistory.Page<T> page = account.backend.page(account.number, account.holder, kind, from, limit);
        ObjectNode out = account.answer();
        ArrayNode list = out.putArray(name);
        page.items().forEach(item -> writer.accept(item, list.addObject()));
        return out.put("next", page.next().toString()).put("more", page.more());
    }
}

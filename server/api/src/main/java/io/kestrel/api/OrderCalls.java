package io.kestrel.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.kestrel.platform.Key;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Action;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.protocol.shared.SharedAnswer;
import io.kestrel.protocol.shared.SharedRequest;
import io.kestrel.protocol.shared.TradeKey;
import io.kestrel.websocket.JsonFields;
import io.kestrel.websocket.SharedJson;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;

/** A shared account's requests. They stay on the sockets' thread, and leave it only for what the node has yet to learn. */
final class OrderCalls {
    private final Supplier<Backend> backend;

    // What is known under one version of the cluster's file.
    private final Int2IntHashMap groupsOfAccounts = new Int2IntHashMap(0);
    private final Int2ObjectHashMap<PortSubmitter> submitters = new Int2ObjectHashMap<>();
    private Object knownUnder = this;

    OrderCalls(Supplier<Backend> backend) {
        this.backend = backend;
    }

    List<ApiRoute> routes() {
        return List.of(
                route(
                        "/v1/orders",
                        Action.NEW,
                        "symbol",
                        "side",
                        "price",
                        "quantity",
                        "tif",
                        "market",
                        "cash",
                        "stop_price",
                        "expires_ms",
                        "self_trade"),
                route("/v1/cancel", Action.CANCEL, "target"),
                route("/v1/amend", Action.AMEND, "target", "symbol", "price", "quantity", "tif"),
                route("/v1/cancel-all", Action.CANCEL_ALL, "symbol"),
                ApiRoute.get(
                                "/v1/time",
                                ApiRoute.Access.ANYONE,
                                (caller, fields) -> JsonNodeFactory.instance
                                        .objectNode()
                                        .put(
                                                "time",
                                                backend.get()
                                                        .orderLink(1)
                                                        .learnDate()
                                                        .dateMs()))
                        .in((caller, fields) -> "oms-1"));
    }

    private ApiRoute route(String path, Action action, String... fields) {
        return ApiRoute.trade(
                path,
                (caller, body, threads) -> {
                    try {
                        return take(
                                action, keyOf(caller), JsonFields.parse(body).requireSound(), threads);
                    } catch (MalformedException e) {
                        throw new Refusal(400, String.valueOf(e.getMessage()));
                    }
                },
                Stream.concat(Stream.of(SharedJson.ID, "valid_ms"), Stream.of(fields))
                        .toArray(String[]::new));
    }

    private static TradeKey keyOf(Key caller) {
        return new TradeKey(
                Integer.parseInt(caller.identity().subject()),
                caller.identity().serial(),
                caller.origin().secretNumberFor(Scope.TRADE));
    }

    private CompletableFuture<JsonNode> take(Action action, TradeKey key, JsonFields fields, ApiRoute.Threads threads) {
        Backend now = backend.get();
        if (!now.equals(knownUnder)) {
            knownUnder = now;
            groupsOfAccounts.clear();
            submitters.clear();
        }
        RequestId given = fields.has(SharedJson.ID) ? SharedJson.id(fields, SharedJson.ID) : RequestId.NONE;
        var call = new Call(now, action, key, given, fields, threads);
        int group = groupsOfAccounts.get(key.account());
        if (group != 0 && now.symbols.isSureOf(fields.peekSymbol()) && call.needsNoDateOf(group)) {
            now.symbols.refreshOn(threads.workers().apply("the instruments"));
            return call.submit(group);
        }
        // A mistake is named even while the venue is away.
        var unused = SharedJson.request(action, fields.copy(), key, given, now.symbols::of);
        long arrivedNs = System.nanoTime();
        return CompletableFuture.supplyAsync(
                        () -> call.learn(group, arrivedNs),
                        threads.workers().apply("oms-" + now.knownGroupOf(key.account())))
                .orTimeout(Backend.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .thenComposeAsync(call::submit, threads.port());
    }

    private final class Call {
        private final Backend now;
        private final Action action;
        private final TradeKey key;
        private final RequestId given;
        private final JsonFields fields;
        private final ApiRoute.Threads threads;

        Call(Backend now, Action action, TradeKey key, RequestId given, JsonFields fields, ApiRoute.Threads threads) {
            this.now = now;
            this.action = action;
            this.key = key;
            this.given = given;
            this.fields = fields;
            this.threads = threads;
        }

        boolean needsNoDateOf(int group) {
            return given.isValid() || now.orderLink(group).knowsDate();
        }

        /** On a worker. Returns the account's group. */
        int learn(int knownGroup, long arrivedNs) {
            int group = knownGroup != 0 ? knownGroup : now.groupOf(key.account());
            now.orderLink(group).requireRules();
            if (!now.symbols.isSureOf(fields.peekSymbol())) {
                now.symbols.catchUpWith(arrivedNs);
            }
            if (!given.isValid()) {
                now.orderLink(group).learnDate();
            }
            return group;
        }

        CompletableFuture<JsonNode> submit(int group) {
            if (!now.equals(knownUnder)) {
                throw new Refusal(503, "the cluster's file has just changed");
            }
            groupsOfAccounts.put(key.account(), group);
            OrderLink link = now.orderLink(group);
            RequestId id = given.isValid() ? given : link.newId();
            SharedRequest request = SharedJson.request(action, fields, key, id, now.symbols::of);
            var answered = new CompletableFuture<JsonNode>();
            submitters
                    .computeIfAbsent(group, unused -> new PortSubmitter(link, threads.port()))
                    .submit(request, answer -> complete(answered, request, answer));
            return answered;
        }
    }

    private static void complete(CompletableFuture<JsonNode> call, SharedRequest request, SharedAnswer answer) {
        if (answer.isAccepted()) {
            call.complete(JsonNodeFactory.instance
                    .objectNode()
                    .put(SharedJson.ID, request.id().toString())
                    .put(
                            request.terms().action() == Action.NEW ? "order" : "request",
                            Long.toString(answer.request())));
        } else {
            call.completeExceptionally(OrderRefusals.of(request, answer));
        }
    }
}

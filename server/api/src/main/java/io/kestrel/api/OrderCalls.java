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

/** A shared account's requests. One takes a worker only for what the node has yet to learn. */
final class OrderCalls {
    private final Supplier<Backend> backend;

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
                                        .put("time", backend.get().dateMs()))
                        .in((caller, fields) -> "order management"));
    }

    private ApiRoute route(String path, Action action, String... fields) {
        return ApiRoute.trade(
                path,
                (caller, body, threads) -> {
                    try {
                        return new Call(
                                        backend.get(),
                                        action,
                                        keyOf(caller),
                                        JsonFields.parse(body).requireSound(),
                                        threads)
                                .start();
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

    /** One call, under the version of the cluster's file that it began with. */
    private record Call(Backend backend, Action action, TradeKey key, JsonFields fields, ApiRoute.Threads threads) {
        CompletableFuture<JsonNode> start() {
            RequestId given = fields.has(SharedJson.ID) ? SharedJson.id(fields, SharedJson.ID) : RequestId.NONE;
            int group = backend.knownGroupOf(key.account());
            if (group != 0
                    && backend.orderLink(group).isReady(!given.isValid())
                    && backend.symbols.isSureOf(fields.peekSymbol())) {
                backend.symbols.refreshOn(threads.workers().apply("the instruments"));
                return submit(backend.orderLink(group), given);
            }
            // A mistake is named even while the venue is away.
            var unused = SharedJson.request(action, fields.copy(), key, given, backend.symbols::of);
            long arrivedNs = System.nanoTime();
            return CompletableFuture.supplyAsync(
                            () -> learn(given, arrivedNs), threads.workers().apply("oms-" + group))
                    .orTimeout(Backend.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .thenCompose(link -> submit(link, given));
        }

        /** On a worker. */
        private OrderLink learn(RequestId given, long arrivedNs) {
            OrderLink link = backend.orderLink(backend.groupOf(key.account()));
            link.requireRules();
            if (!backend.symbols.isSureOf(fields.peekSymbol())) {
                backend.symbols.catchUpWith(arrivedNs);
            }
            return given.isValid() ? link : link.learnDate();
        }

        private CompletableFuture<JsonNode> submit(OrderLink link, RequestId given) {
            RequestId id = given.isValid() ? given : link.newId();
            SharedRequest request = SharedJson.request(action, fields, key, id, backend.symbols::of);
            var answered = new CompletableFuture<SharedAnswer>();
            link.submitter.submit(request, answered::complete);
            return answered.thenApplyAsync(answer -> bodyOf(request, answer), threads.port());
        }
    }

    private static JsonNode bodyOf(SharedRequest request, SharedAnswer answer) {
        if (!answer.isAccepted()) {
            throw OrderRefusals.of(request, answer);
        }
        return JsonNodeFactory.instance
                .objectNode()
                .put(SharedJson.ID, request.id().toString())
                .put(request.terms().action() == Action.NEW ? "order" : "request", Long.toString(answer.request()));
    }
}

package io.kestrel.api;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.platform.Key;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One call of the API.
 *
 * @param fields those that it takes: in the query of a GET, and in the body of a POST
 */
record ApiRoute(String method, String path, Access access, Set<String> fields, Answerer handler, Lane lane) {
    enum Access {
        ANYONE,
        /** An account's key for its own, and a read or admin key for any. */
        ACCOUNT,
        /** Only an account's trade key. */
        TRADE,
        /** Only a read key, for the consumer of its name. The key has a share for each path and {@link Lane}, and threads of its own. */
        CONSUMER,
        ADMIN
    }

    sealed interface Answerer {}

    /** The connection's thread, and by their lanes' names, the workers for what may block. */
    record Threads(Executor port, Function<String, Executor> workers) {}

    /** It is called on the connection's thread, and must not block. The key is genuine, but may have been revoked. */
    @FunctionalInterface
    non-sealed interface OrderHandler extends Answerer {
        CompletableFuture<JsonNode> answer(Key caller, String body, Threads threads);
    }

    /** It may block. The caller is null if anyone may ask. Its key is genuine and of the right scope, but may have been revoked. */
    @FunctionalInterface
    non-sealed interface Handler extends Answerer {
        JsonNode answer(@Nullable Key caller, CallFields fields) throws IOException;
    }

    /** Names, without blocking, the groups that a call will wait for. Calls share their threads only with those of the same name. */
    @FunctionalInterface
    interface Lane {
        String COMMON = "";

        String of(@Nullable Key caller, CallFields fields);
    }

    ApiRoute in(Lane chosen) {
        return new ApiRoute(method, path, access, fields, handler, chosen);
    }

    static ApiRoute get(String path, Access access, Handler handler, String... fields) {
        return new ApiRoute("GET", path, access, Set.of(fields), handler, (caller, given) -> Lane.COMMON);
    }

    static ApiRoute trade(String path, OrderHandler handler, String... fields) {
        return new ApiRoute("POST", path, Access.TRADE, Set.of(fields), handler, (caller, given) -> Lane.COMMON);
    }

    static ApiRoute post(String path, Handler handler, String... fields) {
        return post(path, Access.ADMIN, handler, fields);
    }

    static ApiRoute post(String path, Access access, Handler handler, String... fields) {
        return new ApiRoute("POST", path, access, Set.of(fields), handler, (caller, given) -> Lane.COMMON);
    }
}

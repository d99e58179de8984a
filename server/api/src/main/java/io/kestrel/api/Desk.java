package io.kestrel.api;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.kestrel.client.KestrelException;
import io.kestrel.client.OmsClient;
import io.kestrel.monitoring.RequestHead;
import io.kestrel.monitoring.WebPage;
import io.kestrel.monitoring.WebServer;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.KeyCheck;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds a request's route, checks its key and its caller's share, and has a worker answer it. Call it on the sockets' one thread. */
final class Desk implements AutoCloseable {
    private static final int WORKERS = 12;
    private static final int MOST_WAITING = 256;
    private static final String BEARER = "Bearer ";

    private static final CompletableFuture<Key> NO_KEY =
            CompletableFuture.failedFuture(new MalformedException("send a key as a bearer token"));

    private final List<ApiRoute> routes;
    private final KeyCheck keys;
    private final CallerLimits limits;
    private final Consumer<String> log;

    /** Apart, so that callers with no key can hold up no account, no account the back office, and no lost group another's callers. */
    private final Map<Team, ThreadPoolExecutor> workers = new ConcurrentHashMap<>();

    private record Team(ApiRoute.Access access, String lane) {}

    Desk(List<ApiRoute> routes, KeyCheck keys, int callsASecond, Consumer<String> log) {
        this.routes = routes;
        this.keys = keys;
        this.log = log;
        limits = new CallerLimits(callsASecond);
    }

    /** Gives the response to {@code sender}, on {@code thread}, which is the one that calls this. */
    void take(FullHttpRequest request, String address, Executor thread, Consumer<FullHttpResponse> sender) {
        List<ApiRoute> there = routesAt(RequestHead.target(request).rawPath());
        Consumer<FullHttpResponse> done = response -> sender.accept(withHeadersOf(there, response));
        String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
        if (!authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            admit(request, address, NO_KEY, thread, done);
            return;
        }
        request.retain();
        CompletableFuture<Key> checked = keys.check(authorization.substring(BEARER.length()));
        var unused = checked.whenCompleteAsync(
                (genuine, refusal) -> {
                    try {
                        admit(request, address, checked, thread, done);
                    } finally {
                        request.release();
                    }
                },
                thread);
    }

    private void admit(
            FullHttpRequest request,
            String address,
            CompletableFuture<Key> checked,
            Executor thread,
            Consumer<FullHttpResponse> done) {
        Key key = null;
        Refusal objection = null;
        try {
            key = KeyCheck.outcome(checked);
        } catch (MalformedException e) {
            objection = new Refusal(KeyCheck.isTemporary(e) ? 503 : 401, String.valueOf(e.getMessage()));
        }
        Identity caller = key == null ? null : key.identity();
        CallerLimits.Share share = null;
        try {
            share = limits.admit(caller == null ? address : caller.toString(), System.nanoTime());
            var uri = RequestHead.target(request);
            ApiRoute route = routeOf(request.method().name(), uri.rawPath());
            requireScope(route.access(), caller, objection);
            queue(route, key, fieldsOf(route, request, uri), share, thread, done);
        } catch (RuntimeException e) {
            if (share != null) {
                share.onDone();
            }
            done.accept(failure(e));
        }
    }

    @Override
    public void close() {
        workers.values().forEach(ThreadPoolExecutor::shutdownNow);
    }

    static FullHttpResponse error(int status, String cause) {
        FullHttpResponse response = json(
                status,
                JsonNodeFactory.instance.objectNode().put("error", cause).toString());
        if (status == 401) {
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        } else if (status == 429 || status == 503) {
            response.headers().setInt(HttpHeaderNames.RETRY_AFTER, 1);
        }
        return response;
    }

    private List<ApiRoute> routesAt(String path) {
        return routes.stream().filter(route -> route.path().equals(path)).toList();
    }

    /** The port's codec leaves out the body of an answer to HEAD. */
    private ApiRoute routeOf(String method, String path) {
        List<ApiRoute> there = routesAt(path);
        return there.stream()
                .filter(route -> route.method().equals(method.equals("HEAD") ? "GET" : method))
                .findFirst()
                .orElseThrow(() -> there.isEmpty()
                        ? new Refusal(404, "no such path; see /v1/openapi.json")
                        : new Refusal(405, "this path takes " + methodsOf(there)));
    }

    private static String methodsOf(List<ApiRoute> there) {
        return there.stream()
                .map(route -> route.method().equals("GET") ? "GET, HEAD" : route.method())
                .sorted()
                .collect(Collectors.joining(", "));
    }

    /** A page of any origin may read whatever a path answers that needs no key, errors included. */
    private static FullHttpResponse withHeadersOf(List<ApiRoute> there, FullHttpResponse response) {
        if (response.status().code() == 405) {
            response.headers().set(HttpHeaderNames.ALLOW, methodsOf(there));
        }
        if (there.stream().allMatch(route -> route.access() == ApiRoute.Access.ANYONE)) {
            response.headers()
                    .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
                    .set(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, HttpHeaderNames.RETRY_AFTER);
        }
        return response;
    }

    private static void requireScope(ApiRoute.Access access, @Nullable Identity caller, @Nullable Refusal objection) {
        if (access == ApiRoute.Access.ANYONE) {
            return;
        }
        if (caller == null) {
            throw requireNonNull(objection);
        }
        // That one cannot be revoked.
        boolean admin = caller.scope() == Scope.ADMIN && caller.isOutside();
        if (!admin && access == ApiRoute.Access.ADMIN) {
            throw new Refusal(403, "this needs an admin key");
        }
        if (caller.scope() == Scope.BROKER) {
            throw new Refusal(403, "only gateways take a broker key");
        }
        if (!admin && caller.scope() != Scope.READ && !caller.scope().isOfAccount()) {
            throw new Refusal(403, "this needs an account's key, or a read or admin key");
        }
    }

    private static CallFields fieldsOf(ApiRoute route, FullHttpRequest request, QueryStringDecoder uri) {
        boolean posts = route.method().equals("POST");
        if (posts && !uri.rawQuery().isEmpty()) {
            throw new Refusal(400, "this call takes a JSON body, and no query");
        }
        CallFields fields = posts
                ? CallFields.ofJson(ByteBufUtil.getBytes(request.content()))
                : CallFields.ofQuery(uri.parameters());
        fields.requireOnly(route.fields());
        return fields;
    }

    private void queue(
            ApiRoute route,
            @Nullable Key caller,
            CallFields fields,
            CallerLimits.Share share,
            Executor thread,
            Consumer<FullHttpResponse> done) {
        var team = new Team(route.access(), route.lane().of(caller, fields));
        workers.computeIfAbsent(team, unused -> newWorkers()).execute(() -> {
            FullHttpResponse response = answer(route, caller, fields);
            thread.execute(() -> {
                share.onDone();
                done.accept(response);
            });
        });
    }

    private static ThreadPoolExecutor newWorkers() {
        var waiting = new ArrayBlockingQueue<Runnable>(MOST_WAITING);
        var threads = new DefaultThreadFactory("api", true);
        return new ThreadPoolExecutor(WORKERS, WORKERS, 0, TimeUnit.SECONDS, waiting, threads);
    }

    private FullHttpResponse answer(ApiRoute route, @Nullable Key caller, CallFields fields) {
        try {
            return json(200, route.handler().answer(caller, fields).toString());
        } catch (KestrelException e) {
            // The cause may name the cluster's hosts, or other accounts.
            boolean inside = caller != null
                    && route.access() != ApiRoute.Access.ANYONE
                    && !caller.identity().scope().isOfAccount();
            return inside ? failure(e) : error(503, "the venue cannot answer that just now");
        } catch (IOException | RuntimeException e) {
            return failure(e);
        }
    }

    private FullHttpResponse failure(Exception e) {
        String cause = String.valueOf(e.getMessage());
        if (e instanceof Refusal refusal) {
            return error(refusal.status, cause);
        } else if (e instanceof IllegalArgumentException) {
            return error(400, cause);
        } else if (e instanceof OmsClient.Refused) {
            return error(409, cause);
        } else if (e instanceof KestrelException) {
            return error(503, cause);
        } else if (e instanceof RejectedExecutionException) {
            return error(503, "too many calls are already waiting");
        }
        log.accept("a call has failed: " + e);
        return error(500, "the call has failed; the API's log says why");
    }

    private static FullHttpResponse json(int status, String body) {
        return WebServer.withUsualHeaders(
                WebPage.response(status, "application/json", (body + "\n").getBytes(StandardCharsets.UTF_8)));
    }
}

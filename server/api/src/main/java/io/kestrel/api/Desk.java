package io.kestrel.api;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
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
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds a request's route, checks its key and its caller's share, and has a worker answer it. Call it on the connection's thread. */
@SuppressWarnings("FutureReturnValueIgnored") // The port closes a connection that it cannot write to.
final class Desk implements AutoCloseable {
    private static final int WORKERS = 12;
    private static final int MOST_WAITING = 256;
    private static final String BEARER = "Bearer ";

    private static final CompletableFuture<Key> NO_KEY =
            CompletableFuture.failedFuture(new MalformedException("send a key as a bearer token"));

    /** By their paths. */
    private final Map<String, List<ApiRoute>> routes;

    private final KeyCheck keys;
    private final GenuineKeys tradeKeys;
    private final CallerLimits limits;
    private final Consumer<String> log;

    /** Apart, so that callers with no key can hold up no account, no account the back office, and no lost group another's callers. */
    private final Map<Team, ThreadPoolExecutor> workers = new ConcurrentHashMap<>();

    private record Team(ApiRoute.Access access, String lane) {}

    /** {@code there} are the routes of its path, and {@code route} is the one of its method. */
    private record Call(
            FullHttpRequest request,
            QueryStringDecoder uri,
            List<ApiRoute> there,
            Optional<ApiRoute> route,
            String address,
            Executor thread,
            Sender done) {}

    /** The future ends when the caller has taken the response, or has gone. */
    @FunctionalInterface
    interface Sender {
        Future<?> send(FullHttpResponse response);
    }

    /** Whose share a consumer's call counts against. */
    private record ConsumersLane(Identity key, String path, String lane) {}

    Desk(List<ApiRoute> routes, KeyCheck keys, int callsASecond, Consumer<String> log) {
        this.routes = routes.stream().collect(Collectors.groupingBy(ApiRoute::path));
        this.keys = keys;
        tradeKeys = new GenuineKeys(keys);
        this.log = log;
        limits = new CallerLimits(callsASecond);
    }

    /** Gives the response to {@code sender}, on {@code thread}, which is the one that calls this. */
    void take(FullHttpRequest request, String address, Executor thread, Sender sender) {
        QueryStringDecoder uri = RequestHead.target(request);
        List<ApiRoute> there = routesAt(uri.rawPath());
        Optional<ApiRoute> route = routeFor(CrossOrigin.methodOf(request), there);
        Sender done = response -> sender.send(withHeadersOf(there, route, response));
        if (CrossOrigin.isPreflight(request)) {
            // It has no key, and behind a proxy all pages would have one share.
            done.send(isForPages(there, route) ? CrossOrigin.permission() : error(403, "no page may make this call"));
            return;
        }
        var call = new Call(request, uri, there, route, address, thread, done);
        String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
        if (!authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            admit(call, NO_KEY);
            return;
        }
        String text = authorization.substring(BEARER.length());
        boolean trades = route.isPresent() && route.get().access() == ApiRoute.Access.TRADE;
        CompletableFuture<Key> checked = trades ? tradeKeys.check(text) : keys.check(text);
        request.retain();
        Runnable admission = () -> {
            try {
                if (trades) {
                    tradeKeys.keep(checked);
                }
                admit(call, checked);
            } finally {
                request.release();
            }
        };
        if (checked.isDone()) {
            admission.run();
        } else {
            var unused = checked.whenCompleteAsync((genuine, refusal) -> admission.run(), thread);
        }
    }

    private void admit(Call call, CompletableFuture<Key> checked) {
        Key key = null;
        Refusal objection = null;
        try {
            key = KeyCheck.outcome(checked);
        } catch (MalformedException e) {
            objection = new Refusal(KeyCheck.isTemporary(e) ? 503 : 401, String.valueOf(e.getMessage()));
        }
        Identity caller = key == null ? null : key.identity();
        CallerLimits.Open share = null;
        try {
            share = limits.admit(key == null ? call.address : payerOf(key, call), kindOf(call), System.nanoTime());
            ApiRoute route = call.route.orElseThrow(() -> call.there.isEmpty()
                    ? new Refusal(404, "no such path; see /v1/openapi.json")
                    : new Refusal(405, "this path takes " + methodsOf(call.there)));
            requireScope(route.access(), caller, objection);
            CallerLimits.Open taken = share;
            var unused = start(route, key, call)
                    .whenCompleteAsync(
                            (response, never) -> {
                                if (route.access() == ApiRoute.Access.CONSUMER) {
                                    // Its pages are too large to let a key leave one unread on every connection.
                                    call.done.send(response).addListener(written -> limits.onDone(taken));
                                } else {
                                    limits.onDone(taken);
                                    call.done.send(response);
                                }
                            },
                            call.thread);
        } catch (RuntimeException e) {
            if (share != null) {
                limits.onDone(share);
            }
            call.done.send(failure(e));
        }
    }

    private static CallerLimits.Kind kindOf(Call call) {
        return call.route
                .filter(route -> route.access() == ApiRoute.Access.TRADE)
                .map(route ->
                        route.path().startsWith("/v1/cancel") ? CallerLimits.Kind.CANCEL : CallerLimits.Kind.ORDER)
                .orElse(CallerLimits.Kind.OTHER);
    }

    /** A consumer waits on all its streams at once, so it has a share for each. */
    private static Object payerOf(Key key, Call call) {
        ApiRoute route = call.route.orElse(null);
        if (route == null
                || route.access() != ApiRoute.Access.CONSUMER
                || key.identity().scope() != Scope.READ) {
            return key.identity();
        }
        try {
            return new ConsumersLane(key.identity(), route.path(), route.lane().of(key, fieldsOf(route, call)));
        } catch (Refusal | IllegalArgumentException refusedAgainLater) {
            return key.identity();
        }
    }

    private static CallFields fieldsOf(ApiRoute route, Call call) {
        CallFields fields = route.method().equals("POST")
                ? CallFields.ofJson(ByteBufUtil.getBytes(call.request.content()))
                : CallFields.ofQuery(call.uri.parameters());
        fields.requireOnly(route.fields());
        return fields;
    }

    @Override
    public void close() {
        workers.values().forEach(ThreadPoolExecutor::shutdownNow);
    }

    static FullHttpResponse error(int status, String cause) {
        return error(new Refusal(status, cause));
    }

    private static FullHttpResponse error(Refusal refusal) {
        FullHttpResponse response = json(refusal.status, refusal.body.toString());
        if (refusal.status == 401) {
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        } else if (refusal.status == 429 || refusal.status == 503) {
            response.headers().setInt(HttpHeaderNames.RETRY_AFTER, 1);
        }
        return response;
    }

    private List<ApiRoute> routesAt(String path) {
        return routes.getOrDefault(path, List.of());
    }

    /** The port's codec leaves out the body of an answer to HEAD. */
    private static Optional<ApiRoute> routeFor(String method, List<ApiRoute> there) {
        return there.stream()
                .filter(route -> route.method().equals(method.equals("HEAD") ? "GET" : method))
                .findFirst();
    }

    private static String methodsOf(List<ApiRoute> there) {
        return there.stream()
                .map(route -> route.method().equals("GET") ? "GET, HEAD" : route.method())
                .sorted()
                .collect(Collectors.joining(", "));
    }

    private static FullHttpResponse withHeadersOf(
            List<ApiRoute> there, Optional<ApiRoute> route, FullHttpResponse response) {
        if (response.status().code() == 405) {
            response.headers().set(HttpHeaderNames.ALLOW, methodsOf(there));
        }
        return isForPages(there, route) ? CrossOrigin.allow(response) : response;
    }

    /** Every answer is, errors included, except the back office's. */
    private static boolean isForPages(List<ApiRoute> there, Optional<ApiRoute> route) {
        return route.map(List::of).orElse(there).stream().noneMatch(each -> each.access() == ApiRoute.Access.ADMIN);
    }

    private static void requireScope(ApiRoute.Access access, @Nullable Identity caller, @Nullable Refusal objection) {
        if (access == ApiRoute.Access.ANYONE) {
            return;
        }
        if (caller == null) {
            throw requireNonNull(objection);
        }
        if (access == ApiRoute.Access.TRADE && caller.scope() != Scope.TRADE) {
            throw new Refusal(403, "this needs the account's trade key");
        }
        if (access == ApiRoute.Access.CONSUMER && caller.scope() != Scope.READ) {
            throw new Refusal(403, "this needs a read key issued to the consumer's name");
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

    /** Throws what is wrong with the call itself. What it returns does not fail. */
    private CompletableFuture<FullHttpResponse> start(ApiRoute route, @Nullable Key caller, Call call) {
        if (route.method().equals("POST") && !call.uri.rawQuery().isEmpty()) {
            throw new Refusal(400, "this call takes a JSON body, and no query");
        }
        CompletableFuture<JsonNode> answer;
        if (route.handler() instanceof ApiRoute.OrderHandler orders) {
            var threads = new ApiRoute.Threads(call.thread, lane -> workersOf(route, lane));
            String body = CallFields.textOf(ByteBufUtil.getBytes(call.request.content()));
            answer = orders.answer(requireNonNull(caller), body, threads);
        } else {
            CallFields fields = fieldsOf(route, call);
            answer = new CompletableFuture<>();
            workersOf(route, route.lane().of(caller, fields)).execute(() -> {
                try {
                    answer.complete(((ApiRoute.Handler) route.handler()).answer(caller, fields));
                } catch (IOException | RuntimeException e) {
                    answer.completeExceptionally(e);
                }
            });
        }
        // An order's answer is short, and any other is written out by its worker.
        return answer.handle(
                (value, failure) -> failure == null ? json(200, value.toString()) : failure(route, caller, failure));
    }

    private Executor workersOf(ApiRoute route, String lane) {
        return workers.computeIfAbsent(new Team(route.access(), lane), team -> newWorkers(team.access));
    }

    /** Orders that come together all wait for the same news, and then take no time, so there is room for every connection's. */
    private static ThreadPoolExecutor newWorkers(ApiRoute.Access access) {
        var threads = new DefaultThreadFactory("api", true);
        if (access == ApiRoute.Access.CONSUMER) {
            // Each call may wait long for messages, and the shares bound how many there are.
            return new ThreadPoolExecutor(
                    0, MOST_WAITING, 1, TimeUnit.MINUTES, new SynchronousQueue<Runnable>(), threads);
        }
        var waiting = new ArrayBlockingQueue<Runnable>(
                access == ApiRoute.Access.TRADE ? ApiPort.MOST_CONNECTIONS : MOST_WAITING);
        return new ThreadPoolExecutor(WORKERS, WORKERS, 0, TimeUnit.SECONDS, waiting, threads);
    }

    private FullHttpResponse failure(ApiRoute route, @Nullable Key caller, Throwable thrown) {
        Throwable e = thrown instanceof CompletionException ? requireNonNull(thrown.getCause()) : thrown;
        // The cause may name the cluster's hosts, or other accounts.
        boolean inside = caller != null
                && route.access() != ApiRoute.Access.ANYONE
                && !caller.identity().scope().isOfAccount();
        return e instanceof TimeoutException || (e instanceof KestrelException && !inside)
                ? error(503, "the venue cannot answer that just now")
                : failure(e);
    }

    private FullHttpResponse failure(Throwable e) {
        String cause = String.valueOf(e.getMessage());
        if (e instanceof Refusal refusal) {
            return error(refusal);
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

package io.kestrel.api;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.config.NodeConfig;
import io.kestrel.monitoring.Https;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.Key;
import io.kestrel.platform.real.KeyCheck;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The API of one process. It reads with the node's own key, which replicas and ledgers hold to one key's share. */
public final class Api {
    private static final long FOLLOW_NS = 500_000_000;

    private final Cluster cluster;
    private final Key reader;
    private final int callsASecond;
    private final MarketFollower follower;
    private final ApiPort port;
    private volatile Backend backend;

    /** Listens at once. */
    public Api(Cluster cluster, NodeConfig node, Key reader, KeyCheck keys, Consumer<String> log) throws IOException {
        this.cluster = cluster;
        this.reader = reader;
        NodeConfig.Api settings = node.api().orElseThrow();
        callsASecond = settings.callsASecond();
        backend = new Backend(cluster.actingWith(reader), callsASecond);
        var history = new MarketHistory(node.dataDir());
        follower = new MarketFollower(history, () -> backend.undone());
        var desk = new Desk(routes(() -> backend, history, follower), keys, callsASecond, log);
        port = new ApiPort(
                node.listening(settings.port()),
                cluster.config().usesTls() ? Https.serving(cluster.secrets().certificates(), node) : null,
                desk);
    }

    static List<ApiRoute> routes(Supplier<Backend> backend, MarketHistory history, MarketFollower follower)
            throws IOException {
        JsonNode description;
        try (InputStream json = requireNonNull(Api.class.getResourceAsStream("openapi.json"))) {
            description = new ObjectMapper().readTree(json);
        }
        return Stream.of(
                        List.of(ApiRoute.get(
                                "/v1/openapi.json", ApiRoute.Access.ANYONE, (caller, fields) -> description)),
                        new MarketCalls(backend, history, follower).routes(),
                        new AccountCalls(backend).routes(),
                        new OrderCalls(backend).routes(),
                        new StreamCalls(backend).routes(),
                        new AdminCalls(backend).routes())
                .flatMap(List::stream)
                .toList();
    }

    /** Takes in a changed file. Calls that are under way fail, and can be repeated. */
    public void onGrowth() {
        Backend old = backend;
        try {
            backend = new Backend(cluster.actingWith(reader), callsASecond);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        old.close();
    }

    /** Takes in new trades, and rests if that was all of them. Call it over and over, on a thread that may block. */
    public void follow() {
        Backend now = backend;
        now.consumers.closeIdle();
        follower.learnDate(now.venue.groups().get(0)::date);
        if (!follower.step(now::provedRecord, now.venue.groups().size(), now::unreadGroups)) {
            LockSupport.parkNanos(FOLLOW_NS);
        }
    }

    /** Why it cannot answer about trades; empty if it can. */
    public String trouble() {
        return follower.trouble();
    }

    public void stopListening() {
        port.close();
    }
}

package io.kestrel.monitoring;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.operations.Cluster;
import io.kestrel.platform.Address;
import io.kestrel.platform.Identity;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.KeyCheck;
import io.kestrel.platform.real.Keys;
import io.kestrel.protocol.metrics.Readings;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.prometheus.metrics.expositionformats.ExpositionFormatWriter;
import io.prometheus.metrics.expositionformats.ExpositionFormats;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A process's {@code /metrics}, {@code /health} and {@code /ready}. In a cluster that uses TLS they are encrypted, and
 * the metrics need a key. The other two give one word to anyone.
 */
public final class Endpoints {
    public static final String REVOKED = "the key is revoked";

    private static final String BEARER = "Bearer ";
    private static final Set<Scope> READERS = Set.of(Scope.METRICS, Scope.READ, Scope.ADMIN);
    private static final Identity ANYONE = new Identity(Scope.METRICS, "", 0);

    /** Scrapes hold connections, which {@code /health} needs too. */
    private static final int SCRAPES_A_KEY = 8;

    private final NodeConfig node;
    private final Probes probes;
    private final @Nullable KeyCheck keys;
    private final Function<Identity, String> vetting;
    private final Map<Identity, Semaphore> scrapes = new ConcurrentHashMap<>();
    private @Nullable PrometheusRegistry registry;

    private Endpoints(NodeConfig node, Probes probes, @Nullable KeyCheck keys, Function<Identity, String> vetting) {
        this.node = node;
        this.probes = probes;
        this.keys = keys;
        this.vetting = vetting;
    }

    /** Serves the node's HTTP port, if it has one. {@code vetting} says why a genuine key is refused, or nothing, on any thread. */
    public static Optional<WebServer> open(
            Cluster cluster, NodeConfig node, Probes probes, KeyCheck keys, Function<Identity, String> vetting)
            throws IOException {
        if (node.ports().http() == 0) {
            return Optional.empty();
        }
        // The first reading loads classes on the loop, which is better done now than by a leader under load.
        var unused = probes.read();
        boolean guarded = cluster.config().usesTls();
        var pages = new Endpoints(node, probes, guarded ? keys : null, vetting);
        return Optional.of(new WebServer(
                node.listening(node.ports().http()),
                guarded ? Https.serving(cluster.secrets().certificates(), node) : null,
                Map.of("/metrics", pages::metrics, "/health", pages::health, "/ready", pages::ready)));
    }

    /** Where a node serves one of these pages. */
    public static String url(ClusterConfig config, NodeConfig node, String path) {
        return (config.usesTls() ? "https://" : "http://")
                + new Address(node.address().host(), node.ports().http())
                + path;
    }

    private FullHttpResponse health(HttpHeaders request) {
        return probes.read().isPresent() ? WebPage.line(200, "healthy") : WebPage.line(503, "stuck");
    }

    private FullHttpResponse ready(HttpHeaders request) {
        return probes.read().filter(Readings::isReady).isPresent()
                ? WebPage.line(200, "ready")
                : WebPage.line(503, "not ready");
    }

    private FullHttpResponse metrics(HttpHeaders request) throws IOException {
        Identity caller = ANYONE;
        if (keys != null) {
            try {
                caller = admit(keys, vetting, request.get(HttpHeaderNames.AUTHORIZATION));
            } catch (MalformedException e) {
                FullHttpResponse refusal = WebPage.line(401, String.valueOf(e.getMessage()));
                refusal.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
                return refusal;
            }
        }
        Semaphore share = scrapes.computeIfAbsent(caller, key -> new Semaphore(SCRAPES_A_KEY));
        if (!share.tryAcquire()) {
            return WebPage.line(429, "a key may have " + SCRAPES_A_KEY + " scrapes at once");
        }
        try {
            ExpositionFormatWriter format = ExpositionFormats.init().findWriter(request.get(HttpHeaderNames.ACCEPT));
            ByteArrayOutputStream body = new ByteArrayOutputStream();
            format.write(body, scrape());
            return WebPage.response(200, format.getContentType(), body.toByteArray());
        } finally {
            share.release();
        }
    }

    /** Whose key the bearer token is, or a {@link MalformedException} that says why it is refused. */
    static Identity admit(KeyCheck issuer, Function<Identity, String> vetting, @Nullable String authorization) {
        if (authorization == null || !authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            throw new MalformedException("send a metrics key as a bearer token");
        }
        String token = authorization.substring(BEARER.length());
        Identity caller;
        try {
            caller = issuer.verify(token);
        } catch (MalformedException refusal) {
            // If no replica can check the key, this process may know why.
            String cause = KeyCheck.isTemporary(refusal) ? vetting.apply(ANYONE) : "";
            throw cause.isEmpty() ? refusal : new MalformedException(cause);
        }
        String objection =
                READERS.contains(caller.scope()) ? vetting.apply(caller) : "this needs a metrics, read or admin key";
        if (objection.isEmpty()) {
            // The issuer knows only of the retirements that this node has seen itself.
            objection = vetting.apply(Keys.parse(token).origin());
        }
        if (!objection.isEmpty()) {
            throw new MalformedException(objection);
        }
        return caller;
    }

    /** The registry is made at the first scrape, so that a restart does not wait for the library to load. */
    private MetricSnapshots scrape() {
        PrometheusRegistry made;
        synchronized (this) {
            made = registry = registry != null ? registry : Exposition.registry(node, probes);
        }
        return made.scrape();
    }
}

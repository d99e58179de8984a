package io.kestrel.monitoring;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import io.kestrel.client.KestrelException;
import io.kestrel.platform.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** A few fixed pages that can only be read, on threads of their own. Without TLS it serves only loopback. */
public final class WebServer implements AutoCloseable {
    private static final Pattern LOOPBACK = Pattern.compile("(?i)(localhost|127(\\.[0-9]+){3}|\\[::1])(:[0-9]+)?");

    static {
        // The JDK's server takes its limits only from properties, and by default has none.
        System.setProperty("jdk.httpserver.maxConnections", "64");
        System.setProperty("sun.net.httpserver.maxReqTime", "5");
        System.setProperty("sun.net.httpserver.maxRspTime", "15");
        System.setProperty("sun.net.httpserver.maxReqHeaderSize", "16384");
        System.setProperty("sun.net.httpserver.nodelay", "true");
    }

    private final HttpServer server;
    private final Map<String, HttpHandler> pages;

    /** At most one thread a connection, so a slow caller delays no other. */
    private final ExecutorService threads = Executors.newCachedThreadPool(job -> {
        Thread thread = new Thread(job, "http");
        thread.setDaemon(true);
        return thread;
    });

    /** Serves each page at exactly its path. Port 0 takes any free one. */
    public WebServer(Address address, @Nullable SSLContext tls, Map<String, HttpHandler> pages) {
        this.pages = pages;
        InetSocketAddress local = new InetSocketAddress(address.host(), address.port());
        if (tls == null && (local.isUnresolved() || !local.getAddress().isLoopbackAddress())) {
            throw new IllegalArgumentException("serving HTTP on " + address + " needs TLS");
        }
        try {
            server = tls == null ? HttpServer.create(local, 0) : encrypted(local, tls);
        } catch (IOException e) {
            throw new KestrelException("cannot listen on " + address + ": " + e.getMessage(), e);
        }
        server.createContext("/", this::serve);
        server.setExecutor(threads);
        server.start();
    }

    public int port() {
        return server.getAddress().getPort();
    }

    public static void sendLine(HttpExchange exchange, int status, String line) throws IOException {
        send(exchange, status, "text/plain", (line + "\n").getBytes(StandardCharsets.UTF_8));
    }

    public static void send(HttpExchange exchange, int status, String type, byte[] body) throws IOException {
        boolean head = exchange.getRequestMethod().equals("HEAD");
        exchange.getResponseHeaders().set("Content-Type", type + "; charset=utf-8");
        exchange.sendResponseHeaders(status, head ? -1 : body.length);
        if (!head) {
            exchange.getResponseBody().write(body);
        }
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getResponseHeaders().set("Cache-Control", "no-store");
            exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
            exchange.getResponseHeaders().set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
            String host = exchange.getRequestHeaders().getFirst("Host");
            HttpHandler page = pages.get(exchange.getRequestURI().getRawPath());
            if (!(server instanceof HttpsServer)
                    && host != null
                    && !LOOPBACK.matcher(host).matches()) {
                // Any web site could otherwise point its own name here, and read through the operator's browser.
                sendLine(exchange, 403, "use localhost or a loopback address as the host's name");
            } else if (page == null) {
                sendLine(exchange, 404, "no such page");
            } else if (!exchange.getRequestMethod().matches("GET|HEAD")) {
                exchange.getResponseHeaders().set("Allow", "GET, HEAD");
                sendLine(exchange, 405, "this page can only be read");
            } else {
                page.handle(exchange);
            }
        }
    }

    private static HttpServer encrypted(InetSocketAddress local, SSLContext tls) throws IOException {
        HttpsServer server = HttpsServer.create(local, 0);
        server.setHttpsConfigurator(new HttpsConfigurator(tls) {
            @Override
            public void configure(HttpsParameters connection) {
                SSLParameters parameters = tls.getDefaultSSLParameters();
                parameters.setProtocols(new String[] {"TLSv1.3"});
                connection.setSSLParameters(parameters);
            }
        });
        return server;
    }
}

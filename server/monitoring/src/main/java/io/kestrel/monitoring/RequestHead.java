package io.kestrel.monitoring;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where an HTTP request is addressed to, by RFC 9112, section 3.2. */
public final class RequestHead {
    public static final String NO_SINGLE_HOST = "a request needs one Host header";
    public static final String NOT_LOOPBACK = "use localhost or a loopback address as the host's name";

    private static final Pattern LOOPBACK = Pattern.compile("(?i)(localhost|127(\\.[0-9]+){3}|\\[::1])(:[0-9]+)?");
    private static final Pattern ABSOLUTE = Pattern.compile("(?i)https?://([^/?#]*)/?(.*)");

    private RequestHead() {}

    /** Only HTTP/1.0 may have none. */
    public static boolean hasSingleHost(HttpRequest request) {
        List<String> hosts = request.headers().getAll(HttpHeaderNames.HOST);
        return hosts.size() == 1
                || (hosts.isEmpty() && request.protocolVersion().equals(HttpVersion.HTTP_1_0));
    }

    /** Without TLS, any web site could otherwise point its own name here, and read through the operator's browser. */
    public static boolean namesLoopback(HttpRequest request) {
        Matcher absolute = ABSOLUTE.matcher(request.uri());
        String host = absolute.matches() ? absolute.group(1) : request.headers().get(HttpHeaderNames.HOST);
        return host == null || LOOPBACK.matcher(host).matches();
    }

    /** The path and the query, which may be given as a whole URL. */
    public static QueryStringDecoder target(HttpRequest request) {
        Matcher absolute = ABSOLUTE.matcher(request.uri());
        return new QueryStringDecoder(absolute.matches() ? "/" + absolute.group(2) : request.uri());
    }
}

package io.kestrel.api;

import io.kestrel.monitoring.WebServer;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;

/**
 * Lets a page of any origin make a call and read its answer. That gives the page nothing that its script was not given, since a key
 * travels in a header and no cookie counts.
 */
final class CrossOrigin {
    /** The most that Chromium honours. */
    private static final int KEPT_SECONDS = 7_200;

    private CrossOrigin() {}

    static boolean isPreflight(HttpRequest request) {
        return request.method().equals(HttpMethod.OPTIONS)
                && request.headers().contains(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD);
    }

    /** That of the call itself, or of the one that it asks about. */
    static String methodOf(HttpRequest request) {
        return isPreflight(request)
                ? request.headers().get(HttpHeaderNames.ACCESS_CONTROL_REQUEST_METHOD)
                : request.method().name();
    }

    /** GET, HEAD and POST need no naming. */
    static FullHttpResponse permission() {
        var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.NO_CONTENT);
        response.headers()
                .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_HEADERS, "authorization, content-type")
                .setInt(HttpHeaderNames.ACCESS_CONTROL_MAX_AGE, KEPT_SECONDS);
        return WebServer.withUsualHeaders(response);
    }

    static FullHttpResponse allow(FullHttpResponse response) {
        response.headers()
                .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
                .set(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, HttpHeaderNames.RETRY_AFTER);
        return response;
    }
}

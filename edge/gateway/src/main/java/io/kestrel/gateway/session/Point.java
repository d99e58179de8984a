package io.kestrel.gateway.session;

/** A moment in an account's history, and its place in the reports stream. */
public record Point(long lastRequest, long lastReport, long streamId) {
    public static final Point START = new Point(0, 0, 0);
}

package io.kestrel.client;

/**
 * A trader's place in its reports.
 *
 * @param lastReport the account's last report that the trader has
 * @param streamId a point of the reports stream before its next report, which saves the gateway a search; zero is
 *     always safe
 */
public record ReportCursor(long lastReport, long streamId) {
    public static final ReportCursor START = new ReportCursor(0, 0);
}

package io.kestrel.protocol.metrics;

import java.util.Locale;

/** Every metric of a process. Times are measured in nanoseconds, and shown in seconds. */
public enum Metric {
    HEALTHY(Type.GAUGE, "", "1 if every loop answered in time"),
    READY(Type.GAUGE, "", "1 if the process is doing its job"),
    LOOP_WAIT_SECONDS(Type.GAUGE, "", "How long this scrape waited for the loops"),
    QUEUE_ITEMS(Type.GAUGE, "queue", "Items in a queue"),
    QUEUE_BYTES(Type.GAUGE, "queue", "Bytes in a queue"),
    CONNECTIONS(Type.GAUGE, "scope", "Open connections, by the scope of their key"),
    ALARM(Type.GAUGE, "alarm", "1 while a condition holds that needs an operator"),

    ROLE(Type.GAUGE, "role", "1 for the replica's role"),
    TERM(Type.GAUGE, "", "The replica's term"),
    MEMBERS(Type.GAUGE, "", "Members of the replica's group"),
    CAMPAIGNS(Type.COUNTER, "", "Times this process has sought votes, pre-votes included"),
    ELECTIONS_WON(Type.COUNTER, "", "Times this process has been elected"),
    LOG_INDEX(Type.GAUGE, "stage", "The last entry that is appended, synced, committed, applied or in a snapshot"),
    COMMIT_LAG_ENTRIES(Type.GAUGE, "", "Entries appended and not known to be committed"),
    APPLY_LAG_ENTRIES(Type.GAUGE, "", "Entries committed and not yet applied"),
    CLOCK_OFFSET_SECONDS(Type.GAUGE, "", "How far this member's wall clock is ahead of its group's time"),
    FOLLOWER_LAG_BYTES(Type.GAUGE, "follower", "How much of the leader's log a follower has not synced"),
    STANDBY_LAG_SECONDS(
            Type.GAUGE, "", "On an order-management leader, the age of what the standby site could be promoted with"),
    SYNC_SECONDS(Type.HISTOGRAM, "", "From handing entries to the disk until the loop hears that they are synced"),
    COMMIT_SECONDS(Type.HISTOGRAM, "", "On a leader, from the arrival of a stream's entry until it is committed"),
    APPLY_SECONDS(Type.HISTOGRAM, "", "On a leader, from the commit of a stream's entry until it is applied"),
    SYNC_AGE_SECONDS(Type.GAUGE, "", "How long the sync in progress has taken"),
    DISK_FREE_BYTES(Type.GAUGE, "", "Room on the data folder's disk"),
    PRESSURE(Type.GAUGE, "", "What the replica's disk, log and streams ask for: 0 nothing, 1 cancel-only, 2 refusal"),

    STREAM_PRODUCED_ID(Type.GAUGE, "stream", "The last ID in this replica's buffer"),
    STREAM_PUBLISHED_ID(Type.GAUGE, "stream", "The last ID that the receiver holds; leaders only"),
    STREAM_CONSUMED_ID(Type.GAUGE, "stream", "The last ID that every consumer has committed; leaders only"),
    STREAM_TRIMMED_ID(Type.GAUGE, "stream", "The last ID that is trimmed"),
    STREAM_RECEIVED_ID(Type.GAUGE, "stream", "The last ID that this replica has applied, or this ledger has posted"),
    STREAM_STUCK(Type.GAUGE, "stream", "1 while a leader cannot publish, or a ledger cannot post"),
    STREAM_HELD_BYTES(Type.GAUGE, "stream", "Untrimmed bytes"),
    STREAM_BUDGET_BYTES(Type.GAUGE, "", "What each stream may hold"),
    STREAM_PRESSURE(Type.GAUGE, "stream", "The pressure of a stream or its receiver, from 0 to 2"),
    STREAM_DISK_READS(Type.COUNTER, "stream", "Segments read back from disk"),
    STREAM_PEER_READS(Type.COUNTER, "stream", "Blocks fetched from peers"),
    STREAM_STALE_REFUSALS(Type.COUNTER, "stream", "Fences and appends that the group has refused by term"),

    OPEN_ORDERS(Type.GAUGE, "", "Open orders of the group's accounts"),
    TABLE_USED(Type.GAUGE, "table", "Rows in use in a table of order management"),
    TABLE_CAPACITY(Type.GAUGE, "table", "The rows that the table may have; small holders may take a quarter more"),
    VENUE_PRESSURE(Type.GAUGE, "matching_group", "The pressure in force, from 0 to 2; group 0 is every instrument"),
    STRAY_RESULTS(Type.COUNTER, "", "Results and receipts that contradict the group's orders"),
    SKIPPED_ITEMS(Type.COUNTER, "", "Malformed items in gateways' batches"),

    REQUESTS(Type.COUNTER, "", "Requests taken from traders, resends included"),
    SHED_RUNS(Type.COUNTER, "", "Runs of heavy traders' requests that were shed in an overload"),
    ANSWERS(Type.COUNTER, "outcome", "Answers to this gateway's traders"),
    REQUEST_SECONDS(Type.HISTOGRAM, "", "From reading a request until its answer is back, for one request in 16"),
    SESSIONS_CLOSED(Type.COUNTER, "cause", "Traders' sessions that have ended"),

    MARKET_SUBSCRIPTIONS(Type.GAUGE, "channel", "Subscriptions to market data"),
    MARKET_SENT_BYTES(Type.COUNTER, "", "Market data written to subscribers"),
    MARKET_GAPS(Type.COUNTER, "", "Subscriptions that have ended with a gap"),
    MARKET_LAG_SECONDS(Type.GAUGE, "stage", "How far market data is behind, in reading the books or in sending");

    /** Prometheus's kinds. */
    public enum Type {
        GAUGE,
        COUNTER,
        HISTOGRAM
    }

    private final Type type;
    private final String label;
    private final String help;

    Metric(Type type, String label, String help) {
        this.type = type;
        this.label = label;
        this.help = help;
    }

    /** The name, without the suffixes that Prometheus adds to counters and histograms. */
    public String family() {
        return "kestrel_" + name().toLowerCase(Locale.ROOT);
    }

    public Type type() {
        return type;
    }

    /** The name of the label that tells its series apart, or empty if it has one series. */
    public String label() {
        return label;
    }

    public String help() {
        return help;
    }
}

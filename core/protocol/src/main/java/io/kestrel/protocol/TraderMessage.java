package io.kestrel.protocol;

import io.kestrel.platform.MalformedException;
import java.util.List;

/**
 * What a trader and a gateway say to each other. The two frames that carry nearly all of the traffic are packed by
 * hand, and either is a heartbeat when it carries nothing.
 */
public sealed interface TraderMessage {
    int VERSION = 1;

    /** The first byte of a trader's frame of {@link Request}s, which follow each other without lengths. */
    int REQUESTS = 1;
    /**
     * The first byte of a gateway's frame of reports. Then comes the stream ID through which the trader now has all of
     * its reports, and then {@link Report}s, each with a length byte.
     */
    int REPORTS = 2;

    /** The same for a broker, with an order-management group's number before the ID, which is of that group's stream. */
    int GROUP_REPORTS = 12;

    /** The longest frame that a gateway takes. */
    int MAX_FRAME_BYTES = 16 << 10;

    /** Either side gives up on a peer that has been silent for this many heartbeat intervals. */
    int SILENT_HEARTBEATS = 3;

    Codec<TraderMessage> CODEC = Codec.of(TraderMessage.class);

    /**
     * A trader's first frame.
     *
     * @param token see {@link #token}
     * @param takeOver whether this may oust another client; false once this client has been logged on
     * @param resume whether to send the reports after {@code lastReport}, rather than only new ones
     * @param streamId the latest stream ID that the trader was given along with them, or zero
     * @param clockMs a reading of the steady clock that the trader's deadlines go by; zero if they go by the log's time
     * @param hearsMarkets whether to send each {@link Report.Kind#MARKET} that comes during the session
     * @param hearsEarly whether to send {@link AcceptedEarly}
     * @param neverShed whether its requests wait out an overload, cancels included, instead of being shed
     */
    @Tag(3)
    record Logon(
            int version,
            long token,
            boolean takeOver,
            boolean resume,
            long lastReport,
            long streamId,
            boolean cancelOnDisconnect,
            int heartbeatMs,
            @Since(5) long clockMs,
            @Since(5) boolean hearsMarkets,
            @Since(7) boolean hearsEarly,
            @Since(7) boolean neverShed)
            implements TraderMessage {
        public static final int MIN_HEARTBEAT_MS = 20;
        public static final int MAX_HEARTBEAT_MS = 300_000;

        public Logon(
                int version,
                long token,
                boolean takeOver,
                boolean resume,
                long lastReport,
                long streamId,
                boolean cancelOnDisconnect,
                int heartbeatMs) {
            this(version, token, takeOver, resume, lastReport, streamId, cancelOnDisconnect, heartbeatMs, 0, false);
        }

        public Logon(
                int version,
                long token,
                boolean takeOver,
                boolean resume,
                long lastReport,
                long streamId,
                boolean cancelOnDisconnect,
                int heartbeatMs,
                long clockMs,
                boolean hearsMarkets) {
            this(
                    version,
                    token,
                    takeOver,
                    resume,
                    lastReport,
                    streamId,
                    cancelOnDisconnect,
                    heartbeatMs,
                    clockMs,
                    hearsMarkets,
                    false,
                    false);
        }

        /** Names one connection: a client's random 40 bits, then its count of attempts, from 1. */
        public static long token(long client, long attempt) {
            return (client << Submission.ATTEMPT_BITS) | attempt;
        }

        public void requireSupported() {
            if (version != VERSION) {
                throw new MalformedException("this gateway speaks version " + VERSION + ", not " + version);
            }
            if (heartbeatMs < MIN_HEARTBEAT_MS || heartbeatMs > MAX_HEARTBEAT_MS) {
                throw new MalformedException("the heartbeat interval must be from " + MIN_HEARTBEAT_MS + " to "
                        + MAX_HEARTBEAT_MS + " ms, not " + heartbeatMs);
            }
        }
    }

    /**
     * The account's last request and report numbers at the moment that its older connections were fenced.
     *
     * @param streamId where the trader's reports will be resumed from
     * @param takesDeadlines whether the gateway can read a deadline and a {@link Clock}
     */
    @Tag(4)
    record LoggedOn(
            long lastRequest,
            long lastReport,
            long streamId,
            @Since(5) boolean takesDeadlines) implements TraderMessage {
        public LoggedOn(long lastRequest, long lastReport, long streamId) {
            this(lastRequest, lastReport, streamId, true);
        }
    }

    /** A trader may ask for instruments, and for its own balances and orders. */
    @Tag(5)
    record Query(long call, OmsCall.Query query) implements TraderMessage {}

    @Tag(6)
    record Reply(long call, OmsReply reply) implements TraderMessage {}

    /** The reports after this number are no longer kept. {@link Snapshot}s follow in their place. */
    @Tag(7)
    record ReportsLost(long afterReport) implements TraderMessage {}

    /**
     * Part of the account's state. Once there is no {@code more}, reports go on after {@code lastReport}; applied to
     * the orders of all parts, they give the present state. {@code assets} are those of this part's balances.
     */
    @Tag(8)
    record Snapshot(
            long lastRequest,
            long lastReport,
            long streamId,
            List<OmsReply.Order> orders,
            List<OmsReply.Balance> balances,
            boolean more,
            @Since(2) List<Asset> assets)
            implements TraderMessage {}

    /** A gateway's last frame. */
    @Tag(9)
    record Closed(CloseCause cause, String detail) implements TraderMessage {}

    /** Asks a gateway for a sign of life. One that has stopped reading this trader gives one unasked, four times a second. */
    @Tag(10)
    record Probe() implements TraderMessage {}

    /** A later reading of the logon's clock, so that drift does not loosen the trader's deadlines. */
    @Tag(11)
    record Clock(long clockMs) implements TraderMessage {}

    /**
     * A broker's first frame, in place of a {@link Logon}.
     *
     * @param firstAccount with {@code lastAccount}, the part of the key's range that this connection trades for; zeros for all of it
     * @param resume whether to send the reports after the cursor, rather than only new ones
     */
    @Tag(13)
    record BrokerLogon(
            int version,
            long token,
            boolean takeOver,
            int heartbeatMs,
            long clockMs,
            boolean hearsMarkets,
            int firstAccount,
            int lastAccount,
            boolean resume,
            BrokerCursor cursor,
            @Since(7) boolean neverShed)
            implements TraderMessage {
        public BrokerLogon(
                int version,
                long token,
                boolean takeOver,
                int heartbeatMs,
                long clockMs,
                boolean hearsMarkets,
                int firstAccount,
                int lastAccount,
                boolean resume,
                BrokerCursor cursor) {
            this(
                    version,
                    token,
                    takeOver,
                    heartbeatMs,
                    clockMs,
                    hearsMarkets,
                    firstAccount,
                    lastAccount,
                    resume,
                    cursor,
                    false);
        }

        /** What it shares with a trader's. */
        public Logon common() {
            return new Logon(
                    version,
                    token,
                    takeOver,
                    resume,
                    0,
                    0,
                    false,
                    heartbeatMs,
                    clockMs,
                    hearsMarkets,
                    false,
                    neverShed);
        }
    }

    /** Every other session for these accounts is fenced, and reports go on after the cursor. */
    @Tag(14)
    record BrokerLoggedOn(int firstAccount, int lastAccount, BrokerCursor cursor) implements TraderMessage {}

    /** A broker's reports of one group, from its cursor through this mark, are no longer kept. */
    @Tag(15)
    record BrokerReportsLost(BrokerCursor.Mark through) implements TraderMessage {}

    /** Matching has committed a request. This may be missed, repeated or late, and the numbered report says the same. */
    @Tag(16)
    record AcceptedEarly(long request, int group, long sequence) implements TraderMessage {}
}

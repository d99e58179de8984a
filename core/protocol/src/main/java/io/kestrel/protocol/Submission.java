package io.kestrel.protocol;

import io.kestrel.platform.MalformedException;
import org.agrona.DirectBuffer;

/**
 * One item of a {@link NodeMessage.Submit} batch. The static methods append an item, with its length byte, to a batch;
 * an instance reads them. Submitting an item again is harmless, so after a change of leader a gateway sends every
 * unconfirmed batch again, in order.
 */
@SuppressWarnings("EnumOrdinal") // The order of the constants is the wire format.
public final class Submission {
    /** No account reaches this request number. From it up, a gateway numbers the probes that it sends behind resends. */
    public static final long FIRST_PROBE = 1L << 62;

    /** A gateway with sessions sends a {@link #lease} at least this often. */
    public static final long LEASE_RENEWAL_MS = 500;
    /** A gateway that has been silent for this much log time is taken for dead. */
    public static final long LEASE_MS = 5_000;

    public static final int ATTEMPT_BITS = 24;
    /**
     * The account's orders are cancelled if the session ends other than by a later login. If that login does not ask for
     * this, the orders that it finds are cancelled when its session ends.
     */
    public static final int CANCEL_ON_DISCONNECT = 1;
    /** The login may fence another client. */
    public static final int TAKE_OVER = 2;

    /** In place of a last report: nothing is known of what the account's trader holds. */
    public static final long NOT_RESUMING = Long.MAX_VALUE;

    /** Why a login is refused, or a session ended, whose key is from a retired secret. */
    public static final Outcome RETIRED_SECRET = Outcome.EXPIRED;

    /** Likewise, because its account is shared. */
    public static final Outcome SHARED_ACCOUNT = Outcome.INVALID_OPTIONS;

    /** What an item is. */
    public enum Kind {
        REQUEST,
        LOGIN,
        DISCONNECT,
        LEASE,
        /** Only under the fifth rules. */
        BROKER_LOGIN,
        /** Only under the seventh rules. */
        SHED
    }

    private static final Kind[] KINDS = Kind.values();
    private static final long BROKER_SESSIONS = 1 << 30;

    public Kind kind = Kind.REQUEST;
    public final Request request = new Request();

    public int account;
    public long session;
    public long token;
    public int keySerial;
    public long gateway;
    public int options;
    public long lastReport;
    /** Zero if the gateway named none. */
    public long nextReportId;

    /** How far the client has followed the reports stream. Zero if that is not known. */
    public long streamId;

    /** How long before this was written the client may have sent its logon. Only gateways of 0.4.0 gave it. */
    public long ageMs;

    /** Of a login: see {@link io.kestrel.platform.Identity#secretNumberFor}. Zero from gateways of 0.5.0. */
    public long secret;

    /** Of a broker's login, whose {@link #account} is the first of its session's range. */
    public int lastAccount;

    // The range of a broker's key.
    public int keyFirst;
    public int keyLast;

    /** How many bytes of requests follow an item that sheds them. */
    public int shedBytes;

    /** A request of a session, which is at least 1. It does nothing unless that is the account's live session. */
    public static void request(Writer batch, long session, Request request) {
        request.write(batch.beginMessage().varint(session));
        Addendum.write(request, batch);
        batch.endMessage();
    }

    /**
     * Starts a session and fences the account's older one. Answered with {@link Report.Kind#LOGGED_IN} or
     * {@link Report.Kind#LOGIN_REFUSED}. A login is refused as {@link Outcome#FENCED} if the account's latest one was a
     * later attempt of the same client, or was another client's and this one lacks {@link #TAKE_OVER}. The first
     * after a restore or a forced admission needs that too.
     *
     * @param token the client's random ID, above its count of attempts in the low {@link #ATTEMPT_BITS}
     * @param gateway random, and new each time that the gateway's process starts
     * @param options any of {@link #CANCEL_ON_DISCONNECT} and {@link #TAKE_OVER}
     */
    public static void login(Writer batch, int account, long token, int keySerial, long gateway, int options) {
        login(batch, account, token, keySerial, gateway, options, NOT_RESUMING);
    }

    /** The same, from a client that holds the account's reports through {@code lastReport}. */
    public static void login(
            Writer batch, int account, long token, int keySerial, long gateway, int options, long lastReport) {
        login(batch, account, token, keySerial, gateway, options, lastReport, 0, 0);
    }

    /**
     * The same, from a gateway that had seen the reports stream up to {@code nextReportId}, exclusive, when the client's connection
     * opened. A take-over is refused as {@link Outcome#TOO_OLD} if the account has had a login since then. The client has
     * followed that stream to {@code streamId}, which only the fourth rules use.
     */
    public static void login(
            Writer batch,
            int account,
            long token,
            int keySerial,
            long gateway,
            int options,
            long lastReport,
            long nextReportId,
            long streamId) {
        login(batch, account, token, keySerial, gateway, options, lastReport, nextReportId, streamId, 0);
    }

    /** The same, with the key's {@link #secret}, which only the sixth rules use. */
    public static void login(
            Writer batch,
            int account,
            long token,
            int keySerial,
            long gateway,
            int options,
            long lastReport,
            long nextReportId,
            long streamId,
            long secret) {
        begin(batch, Kind.LOGIN)
                .varint(account)
                .varint(token)
                .varint(keySerial)
                .varint(gateway)
                .u8(options)
                .varint(lastReport)
                .varint(nextReportId)
                .varint(streamId)
                .varint(0)
                .varint(secret);
        batch.endMessage();
    }

    /** Ends the session that this token started, if it is still live. It may be sent before the login is answered. */
    public static void disconnect(Writer batch, int account, long token) {
        begin(batch, Kind.DISCONNECT).varint(account).varint(token);
        batch.endMessage();
    }

    /** The same, unless the session is another gateway's. Only the eighth rules look at that. */
    public static void disconnect(Writer batch, int account, long token, long gateway) {
        begin(batch, Kind.DISCONNECT).varint(account).varint(token).varint(gateway);
        batch.endMessage();
    }

    /** Says that the gateway lives. */
    public static void lease(Writer batch, long gateway) {
        begin(batch, Kind.LEASE).varint(gateway);
        batch.endMessage();
    }

    /**
     * Sheds the requests in the next so many bytes of the same batch. Each uses up its number as usual, but an order, or an amend that
     * counts as one, is refused as {@link Outcome#OVERLOADED}, and a cancel or reduce without an open target as {@link Outcome#NOT_OPEN}.
     */
    public static void shed(Writer batch, int bytes) {
        begin(batch, Kind.SHED).varint(bytes);
        batch.endMessage();
    }

    /** The {@link #shedBytes} of the whole item whose length byte is at an offset, or zero for another kind. */
    public static int shedBytesAt(DirectBuffer items, int at) {
        int length = items.getByte(at) & 0xFF;
        return length > 2 && items.getByte(at + 1) == 0 && items.getByte(at + 2) == Kind.SHED.ordinal()
                ? new Reader().wrap(items, at + 3, length - 2).count()
                : 0;
    }

    /** How many of a batch's bytes are shed, as far as its items can be read. */
    public static int shedBytesIn(DirectBuffer batch) {
        int shed = 0;
        try {
            for (int at = 0, end; at < batch.capacity(); at = end) {
                end = at + 1 + (batch.getByte(at) & 0xFF);
                int run = end > batch.capacity() ? 0 : Math.min(batch.capacity() - end, shedBytesAt(batch, at));
                shed += run;
                end += run;
            }
        } catch (MalformedException e) {
            // Order management counts it, and sheds nothing for it.
        }
        return shed;
    }

    /**
     * Starts a broker's session for some of its key's accounts, and fences every session that has any of them. It is answered as a
     * {@link #login} is, but for {@link AccountRange#BROKERS}, with the handle as the token and the first ticket as the session.
     *
     * @param handle random, and new for each connection. It is read as {@link #gateway}
     */
    public static void brokerLogin(
            Writer batch,
            AccountRange accounts,
            AccountRange key,
            int keySerial,
            long token,
            long handle,
            int options,
            long nextReportId) {
        brokerLogin(batch, accounts, key, keySerial, token, handle, options, nextReportId, 0);
    }

    /** The same, with the key's {@link #secret}. */
    public static void brokerLogin(
            Writer batch,
            AccountRange accounts,
            AccountRange key,
            int keySerial,
            long token,
            long handle,
            int options,
            long nextReportId,
            long secret) {
        begin(batch, Kind.BROKER_LOGIN).varint(accounts.first()).varint(accounts.last());
        batch.varint(key.first()).varint(key.last()).varint(keySerial);
        batch.varint(token).varint(handle).u8(options).varint(nextReportId).varint(secret);
        batch.endMessage();
    }

    /**
     * A broker's {@link #request} has a ticket in place of a session. Its high half names the broker's session, beyond any
     * account's, and its low half counts. Only the next ticket is served, so a batch that is submitted again draws no answers.
     */
    public static long firstTicket(long brokerLogins) {
        return (BROKER_SESSIONS + brokerLogins % BROKER_SESSIONS) << Integer.SIZE;
    }

    public static long ticketAfter(long ticket) {
        return (ticket >>> Integer.SIZE << Integer.SIZE) | Integer.toUnsignedLong((int) ticket + 1);
    }

    /** Requests are nearly all of the traffic, so the other kinds share the session number that is never given. */
    private static Writer begin(Writer batch, Kind kind) {
        return batch.beginMessage().varint(0).u8(kind.ordinal());
    }

    /** Reads one item, without its length byte. Only the fields of its kind are set. */
    public Submission read(Reader in) {
        session = in.varint();
        kind = session != 0 ? Kind.REQUEST : in.choice(KINDS);
        switch (kind) {
            case REQUEST -> account = request.read(in).account;
            case LOGIN -> {
                account = in.count();
                token = in.varint();
                keySerial = in.count();
                gateway = in.varint();
                options = in.u8();
                lastReport = in.varint();
                nextReportId = in.remaining() > 0 ? in.varint() : 0;
                streamId = in.remaining() > 0 ? in.varint() : 0;
                ageMs = in.remaining() > 0 ? in.varint() : 0;
                secret = in.remaining() > 0 ? in.varint() : 0;
            }
            case DISCONNECT -> {
                account = in.count();
                token = in.varint();
                gateway = in.remaining() > 0 ? in.varint() : 0;
            }
            case LEASE -> gateway = in.varint();
            case SHED -> shedBytes = in.count();
            case BROKER_LOGIN -> {
                account = in.count();
                lastAccount = in.count();
                keyFirst = in.count();
                keyLast = in.count();
                keySerial = in.count();
                token = in.varint();
                gateway = in.varint();
                options = in.u8();
                nextReportId = in.varint();
                secret = in.remaining() > 0 ? in.varint() : 0;
            }
        }
        return this;
    }
}

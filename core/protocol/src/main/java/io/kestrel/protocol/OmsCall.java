package io.kestrel.protocol;

import io.kestrel.platform.Identity;
import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.shared.RequestName;
import io.kestrel.protocol.shared.SharedRequest;
import io.kestrel.protocol.shared.TradeKey;
import java.util.List;
import java.util.Optional;
import org.agrona.DirectBuffer;

/** An order-management group's commands and queries. Any of them may be answered with {@link OmsReply.Failed}. */
public sealed interface OmsCall {
    Codec<OmsCall> CODEC = Codec.of(OmsCall.class);

    /**
     * An operator's change, answered with {@link OmsReply.Done}. It needs an admin key, and {@code by} must be that
     * key's identity, which goes into the audit trail.
     *
     * @param payer for a transfer without movements, which clears a key: the group that is to pay under that key
     * @param clearedBy for a transfer with movements: the groups that have cleared its key, which must be all the others
     * @param nextAuditNumber {@link OmsReply.Venue#nextAuditNumber} as it was read before the first copy was sent. The change
     *     then takes effect at most once, and not after another to the same setting. Zero is not checked, nor is a transfer
     */
    @Tag(1)
    record Admin(
            Identity by,
            OmsChange change,
            @Since(3) int payer,
            @Since(3) List<Integer> clearedBy,
            @Since(4) long nextAuditNumber)
            implements OmsCall {
        public Admin(Identity by, OmsChange change) {
            this(by, change, 0, List.of());
        }

        public Admin(Identity by, OmsChange change, int payer, List<Integer> clearedBy) {
            this(by, change, payer, clearedBy, 0);
        }

        /** The change, to be made on the settings that its sender has just read. */
        public Admin(Identity by, OmsChange change, OmsReply.Venue seen) {
            this(by, change, 0, List.of(), seen.nextAuditNumber());
        }
    }

    /**
     * Follows a resume that was sent to this group alone. Each other group answers through matching, behind any halt that waits in it,
     * and is {@link OmsReply.Matching#unheard} until then. It needs an admin key.
     */
    @Tag(111)
    record CallRoll(int instrument) implements OmsCall {
        /** The version of the rules that it needs. */
        public static final int RULES = 6;
    }

    /**
     * Ends an {@link OmsChange.SetTrading#admissionFirst}: asks matching for the state by which the group now admits requests,
     * unless that is open. It needs an admin key.
     *
     * @param command as in {@link Directive.SetState}
     */
    @Tag(110)
    record RestrictBooks(int instrument, long command) implements OmsCall {
        /** The version of the rules that it needs. */
        public static final int RULES = 5;
    }

    /**
     * From a node. Matching group 0 stands for this group's own streams, and so for every instrument.
     *
     * @param ofReceiver what that matching group or the bus last said, which holds until a leader hears from it again
     */
    @Tag(2)
    record SetPressure(
            int matchingGroup, Pressure level, @Since(8) Pressure ofReceiver) implements OmsCall {
        public SetPressure(int matchingGroup, Pressure level) {
            this(matchingGroup, level, level);
        }
    }

    /** From a node, under the sixth rules: has a matching group send a receipt, which shows its time. */
    @Tag(61)
    record AskTime(int matchingGroup) implements OmsCall {}

    /** The leader's own: whether the date is a guess, under which no day is closed. */
    @Tag(230)
    record MarkDate(boolean guess) implements OmsCall {}

    /** The leader answers with {@link OmsReply.Date}, and logs nothing. One of 0.7.0 would close the link. */
    @Tag(231)
    record GetDate() implements OmsCall {
        /** The version of the rules from which every leader knows it. */
        public static final int RULES = 8;
    }

    /** From a follower of 0.6.0 that has seen the clocks come back. It is ignored, and never enters the log. */
    @Tag(62)
    record TellReturns(String member, long closingMs, List<Long> leftTimesMs, long returnedTimeMs) implements OmsCall {}

    /** From a gateway, under the sixth rules: every group with any of this broker key's accounts has its claim. */
    @Tag(172)
    record CompleteClaim(int keyFirst, int keyLast, int keySerial) implements OmsCall {}

    /** Under the sixth rules: another group has this broker key's claim, and this one is about to get some of its accounts. */
    @Tag(178)
    record CopyClaim(Identity key) implements OmsCall {}

    /** Answered with {@link OmsReply.Claim}. */
    @Tag(173)
    record GetClaim(int keyFirst, int keyLast, int keySerial) implements Query {}

    /**
     * From a node: brings the log's time to the machine, so that a dead gateway's lease runs out.
     *
     * @param gateway a gateway whose batches are held up, and whose lease this renews; or zero
     * @param departures its sessions that have ended meanwhile. Those with cancel-on-disconnect end here, ahead of the batches
     * @param logins copies of its {@link Submission#login}s that are held up. Those that replace such a session do so here, ahead of the batches
     */
    @Tag(3)
    record Tick(
            @Since(4) long gateway,
            @Since(4) List<Departure> departures,
            @Since(8) List<DirectBuffer> logins) implements OmsCall {
        public static final int MAX_DEPARTURES = 100;
        public static final long EVERY_MS = 250;

        /** Rules 6: from a leader that cannot commit, and so cannot expect any gateway to renew. It excuses {@link #EVERY_MS}. */
        public static final long EVERY_GATEWAY = -1;

        public Tick(long gateway, List<Departure> departures) {
            this(gateway, departures, List.of());
        }

        public Tick() {
            this(0, List.of());
        }
    }

    /** See {@link Submission#disconnect}. */
    record Departure(int account, long token) {}

    /**
     * From a gateway: stores all of the notes or none, if the session of this token is live.
     *
     * @param save rises with each of the session's saves. One that is not above the last does nothing. From rules 4 on, zero is refused
     */
    @Tag(4)
    record StoreNotes(
            int account,
            long token,
            List<Note> notes,
            @Since(4) long save) implements OmsCall {
        public StoreNotes(int account, long token, List<Note> notes) {
            this(account, token, notes, 0);
        }
    }

    /** From a gateway: the saves of many sessions, each judged by itself. Answered with {@link OmsReply.SavesStored}. */
    @Tag(170)
    record StoreSaves(List<Save> saves) implements OmsCall {
        /** The version of the rules that it needs. */
        public static final int RULES = 5;
    }

    /** From a gateway, under the fifth rules: the account has a watcher, so from now on its answers describe their orders. It resumes after {@code lastReport}, or gives 0. */
    @Tag(171)
    record DescribeOrders(int account, long lastReport) implements OmsCall {}

    /** Means what a {@link StoreNotes} does. */
    record Save(int account, long token, List<Note> notes, long number) {}

    /**
     * From a node: the memory that the capacities are to fit. A zero stands for what is not known.
     *
     * @param stateBytes what this group's smallest member can give to its state
     * @param matchingOrders this group's part of the orders that the smallest matching node has room for
     * @param omsGroups how many order-management groups the cluster's file has; zero before the third rules
     * @param busGroups the same for the built-in bus; zero before the fourth rules
     */
    @Tag(40)
    record SetMemory(
            long stateBytes,
            long matchingOrders,
            int matchingGroups,
            @Since(3) int omsGroups,
            @Since(4) int busGroups) implements OmsCall {
        public SetMemory(long stateBytes, long matchingOrders, int matchingGroups, int omsGroups) {
            this(stateBytes, matchingOrders, matchingGroups, omsGroups, 0);
        }

        public SetMemory(long stateBytes, long matchingOrders, int matchingGroups) {
            this(stateBytes, matchingOrders, matchingGroups, 0);
        }
    }

    /**
     * From any reader: writes a {@link Change.Closed}, if the group's time is near the reader's. Answered with {@link
     * OmsReply.DaysClosed}.
     */
    @Tag(60)
    record CloseDays(long readerTimeMs, @Since(6) Change.Basis basis) implements OmsCall {
        public CloseDays(long readerTimeMs) {
            this(readerTimeMs, Change.Basis.READER);
        }
    }

    /**
     * From a bus group's leader: replaces its list, if that has the version {@code replaces}. In a list with a version, no
     * registration's cursor goes back.
     */
    @Tag(80)
    record KeepConsumers(
            int busGroup, ConsumerList list, @Since(5) long replaces) implements OmsCall {}

    /** From a ledger: enough of them have synced the requests stream this far, so it may be trimmed. */
    @Tag(200)
    record ReleaseRequests(Recorded.Point through) implements OmsCall {}

    /** Ends the current part of the requests stream. It needs an admin key. */
    @Tag(201)
    record SealRequests() implements OmsCall {}

    /** Answered with {@link OmsReply.RequestRecord}. */
    @Tag(202)
    record GetRequestRecord() implements Query {
        /** The version of the rules from which requests are recorded. */
        public static final int RULES = 5;
    }

    /** Before a forced admission of matching, whose survivor's receipts end at {@code held}. Answered with {@link OmsReply.ReceiptsAfter}. */
    @Tag(211)
    record GetReceiptsAfter(int matchingGroup, Position held) implements Query {}

    /**
     * From a gateway or an API. It may be sent any number of times, and with no requests, to learn the date. Answered with {@link
     * OmsReply.SharedAnswers}.
     *
     * @param tickMs with {@code term}: the leader fills them in, as for a gateway's batch
     */
    @Tag(240)
    record SubmitShared(List<SharedRequest> requests, long tickMs, long term) implements OmsCall {
        /** So many fit the frame that an API may send. */
        public static final int MAX_REQUESTS = 96;

        public SubmitShared(List<SharedRequest> requests) {
            this(requests, 0, 0);
        }
    }

    /** Answered with {@link OmsReply.SharedAnswers}, which then has no dates. */
    @Tag(241)
    record GetSharedAnswers(List<RequestName> requests) implements Query {
        /** So many fit a query. */
        public static final int MAX_REQUESTS = 160;
    }

    /** Answered with {@link OmsReply.SharedOrder}. */
    @Tag(242)
    record GetSharedOrder(RequestName name) implements Query {}

    /** Whether a trade key may share its account, and where its reports would start. Answered with {@link OmsReply.Watch}. */
    @Tag(243)
    record GetSharing(TradeKey key) implements Query {}

    /**
     * A trader's encoded query, which fails if its key has been revoked or retired. A gateway hears of that only from the reports, and may
     * be far behind in them. Nodes know it once {@link Feature#JUDGING_KEYS_OF_QUERIES} has started.
     */
    @Tag(180)
    record AskAs(Identity key, long secret, DirectBuffer query) implements Query {
        /** Empty unless the bytes are a query of another kind. */
        public Optional<Query> asked() {
            try {
                return CODEC.decode(query) instanceof Query asked && !(asked instanceof AskAs)
                        ? Optional.of(asked)
                        : Optional.empty();
            } catch (MalformedException e) {
                return Optional.empty();
            }
        }
    }

    /** Answered with {@link OmsReply.Claims}. */
    @Tag(210)
    record GetClaims() implements Query {}

    /** Answered with {@link OmsReply.LastClosing}. */
    @Tag(212)
    record GetLastClosing() implements Query {}

    /** Answered with {@link OmsReply.Consumers}. */
    @Tag(81)
    record GetConsumers(int busGroup) implements Query {}

    /** Changes nothing, and needs a read, admin or node key. Pages start after a key: 0 for the first page. */
    sealed interface Query extends OmsCall {}

    /** Answered with {@link OmsReply.Capacities}. */
    @Tag(41)
    record GetCapacities() implements Query {}

    /** Answered with {@link OmsReply.Venue}. */
    @Tag(16)
    record GetVenue() implements Query {}

    /** Answered with {@link OmsReply.Instruments}. */
    @Tag(17)
    record GetInstruments(int afterId) implements Query {}

    /**
     * The holdings after (account, asset), in that order, through {@code lastAccount}. Asset -1 starts at the account's
     * first. Answered with {@link OmsReply.Balances}.
     */
    @Tag(18)
    record GetBalances(int account, int afterAsset, int lastAccount) implements Query {
        public static GetBalances all() {
            return new GetBalances(1, -1, Integer.MAX_VALUE);
        }

        public static GetBalances of(int account) {
            return new GetBalances(account, -1, account);
        }

        public GetBalances after(OmsReply.Balances page) {
            return new GetBalances(page.resumeAccount(), page.resumeAfterAsset(), lastAccount);
        }
    }

    /** The default rates for account 0. Answered with {@link OmsReply.Fees}. */
    @Tag(140)
    record GetFees(int account) implements Query {}

    /** Where a watch key's reports would start. Answered with {@link OmsReply.Watch}. */
    @Tag(141)
    record GetWatch(int account, int keySerial, @Since(6) long secret) implements Query {
        public GetWatch(int account, int keySerial) {
            this(account, keySerial, 0);
        }
    }

    /** Answered with a page of {@link OmsReply.Numbers}. */
    @Tag(27)
    record GetNumbers(int account, int lastAccount) implements Query {}

    /** Answered with {@link OmsReply.BustStatus}. Only the buyer's group remembers a refusal. */
    @Tag(142)
    record GetBust(TradeId id) implements Query {}

    /** From this instrument on, where 0 is the venue. Answered with {@link OmsReply.SettingsPage}, once the sixth rules have started. */
    @Tag(160)
    record GetSettings(int fromInstrument) implements Query {}

    /** Answered with {@link OmsReply.OpenOrders}. */
    @Tag(19)
    record GetOpenOrders(int account, long afterRequest) implements Query {}

    /** Answered with {@link OmsReply.OrderState}. */
    @Tag(20)
    record GetOrder(int account, long request) implements Query {}

    /** Answered with {@link OmsReply.Waiting}. Start with zeros, and go on with that reply's {@code next}. */
    @Tag(28)
    record GetWaiting(int account, int matchingGroup, long afterPlace) implements Query {}

    /** Answered with {@link OmsReply.Totals}. Start with zeros, and go on with that reply's {@code next}. */
    @Tag(21)
    record GetTotals(int section, int row) implements Query {}

    /** Answered with {@link OmsReply.Revocations}. {@code skip} is how many the caller has already. */
    @Tag(22)
    record GetRevocations(int skip) implements Query {}

    /** Answered with {@link OmsReply.AuditTrail}. */
    @Tag(23)
    record GetAuditTrail(long afterNumber) implements Query {}

    /** Answered with {@link OmsReply.Accounts}. */
    @Tag(24)
    record GetAccounts(int afterAccount) implements Query {}

    /** Answered with {@link OmsReply.Notes}. A read key is not enough. */
    @Tag(25)
    record GetNotes(int account, long afterKey) implements Query {}

    /** The assets from this ID on. Answered with {@link OmsReply.Assets}. */
    @Tag(26)
    record GetAssets(int fromId) implements Query {}
}

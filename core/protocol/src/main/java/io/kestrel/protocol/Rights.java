package io.kestrel.protocol;

import static io.kestrel.platform.Scope.ADMIN;
import static io.kestrel.platform.Scope.API;
import static io.kestrel.platform.Scope.FEED;
import static io.kestrel.platform.Scope.GATEWAY;
import static io.kestrel.platform.Scope.LEDGER;
import static io.kestrel.platform.Scope.NODE;
import static io.kestrel.platform.Scope.PUBLISH;
import static io.kestrel.platform.Scope.READ;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The table of which scopes may send what to the cluster's processes. A message that it lacks does not compile. What also depends on a
 * key's subject, such as whose cursor it moves, is checked where it is used.
 */
public final class Rights {
    /** How a replica's refusal of {@link NodeMessage.IssueKey} begins, during a rotation. */
    public static final String OTHER_SECRET = "issuing needs an admin key from the secret in use";

    private static final Pattern REPORT_STREAMS = Pattern.compile("reports-[0-9]+");
    private static final Pattern BOOK_STREAMS = Pattern.compile("book-[0-9]+");
    private static final Pattern RECORDED_STREAMS = Pattern.compile("(results|trades|changes|requests)-[0-9]+");

    private static final Rights NOBODY = new Rights(Set.of());
    /** Those that hold the secret: replicas, and gateways and ledgers that are still as 0.4.0 installed them. */
    public static final Rights NODES = NOBODY.and(NODE);

    public static final Rights ADMINS = NOBODY.and(ADMIN);
    private static final Rights GATEWAYS = NODES.and(GATEWAY);
    private static final Rights READERS = NODES.and(READ, ADMIN);
    /** Market data from a matching group, and the status of a gateway, a feed or an API. */
    public static final Rights BOOKS = READERS.and(GATEWAY, FEED, API);
    /** Every call to a ledger. */
    public static final Rights RECORD = READERS.and(LEDGER, API);

    /** Whoever may have a link to a replica or a ledger. */
    public static final Rights CALLERS = READERS.and(PUBLISH, GATEWAY, LEDGER, FEED, API);

    private static final Rights PUBLISHERS = NODES.and(PUBLISH);
    private static final Rights STREAM_READERS = NODES.and(GATEWAY, LEDGER, FEED);
    private static final Rights ACCOUNT_READERS = READERS.and(GATEWAY, API);

    private final Set<Scope> scopes;

    private Rights(Set<Scope> scopes) {
        this.scopes = scopes;
    }

    /** A call's body has rights of its own. */
    public static Rights toSend(NodeMessage message) {
        if (message instanceof NodeMessage.Submit
                || message instanceof NodeMessage.SubscribeAccounts
                || message instanceof NodeMessage.ChangeAccounts) {
            return GATEWAYS;
        }
        if (message instanceof NodeMessage.Append || message instanceof NodeMessage.Fence) {
            return PUBLISHERS;
        }
        if (message instanceof NodeMessage.Credit
                || message instanceof NodeMessage.Call
                || message instanceof NodeMessage.Watch
                || message instanceof NodeMessage.Unsubscribe
                || message instanceof NodeMessage.GetStatus
                || message instanceof NodeMessage.GetRules
                || message instanceof NodeMessage.GetMemory) {
            return CALLERS;
        }
        if (message instanceof NodeMessage.GetEnd) {
            return STREAM_READERS;
        }
        if (message instanceof NodeMessage.Subscribe subscribe) {
            return toRead(subscribe.stream());
        }
        if (message instanceof NodeMessage.ReadSnapshot) {
            return NODES.and(ADMIN);
        }
        if (message instanceof NodeMessage.GetRoll
                || message instanceof NodeMessage.KeepRoll
                || message instanceof NodeMessage.SubscribeFor
                || message instanceof NodeMessage.ReadLog) {
            return NODES;
        }
        if (message instanceof NodeMessage.Vouch) {
            return NOBODY.and(GATEWAY, LEDGER, FEED, API);
        }
        if (message instanceof NodeMessage.ReplaceRegistry || message instanceof NodeMessage.GetExtent) {
            return NODES.and(ADMIN, LEDGER);
        }
        if (message instanceof NodeMessage.TransferLeadership
                || message instanceof NodeMessage.ChangeMembers
                || message instanceof NodeMessage.Invite
                || message instanceof NodeMessage.TakeSnapshot
                || message instanceof NodeMessage.HoldSnapshots
                || message instanceof NodeMessage.SetTime
                || message instanceof NodeMessage.ForceAdmission
                || message instanceof NodeMessage.ElectUnconfirmed
                || message instanceof NodeMessage.GoOnFrom
                || message instanceof NodeMessage.KeepRevoked
                || message instanceof NodeMessage.Revoke
                || message instanceof NodeMessage.IssueKey
                || message instanceof NodeMessage.GetCredentials
                || message instanceof NodeMessage.StartReading
                || message instanceof NodeMessage.HoldInput
                || message instanceof NodeMessage.Rehearse
                || message instanceof NodeMessage.Skip
                || message instanceof NodeMessage.GetEntryTimes) {
            return ADMINS;
        }
        // Answers.
        if (message instanceof NodeMessage.Leadership
                || message instanceof NodeMessage.Status
                || message instanceof NodeMessage.Tail
                || message instanceof NodeMessage.Refused
                || message instanceof NodeMessage.Messages
                || message instanceof NodeMessage.Picked
                || message instanceof NodeMessage.Relayed
                || message instanceof NodeMessage.Held
                || message instanceof NodeMessage.AccountsChanged
                || message instanceof NodeMessage.End
                || message instanceof NodeMessage.Unavailable
                || message instanceof NodeMessage.Reply
                || message instanceof NodeMessage.Rejected
                || message instanceof NodeMessage.Submitted
                || message instanceof NodeMessage.TickIsBehind
                || message instanceof NodeMessage.Vouched) {
            return NOBODY;
        }
        throw new NoOtherCase(message);
    }

    public static Rights toSend(OmsCall call) {
        if (call instanceof OmsCall.Admin
                || call instanceof OmsCall.RestrictBooks
                || call instanceof OmsCall.CallRoll
                || call instanceof OmsCall.CopyClaim
                || call instanceof OmsCall.SealRequests) {
            return ADMINS;
        }
        if (call instanceof OmsCall.Tick
                || call instanceof OmsCall.DescribeOrders
                || call instanceof OmsCall.CompleteClaim
                || call instanceof OmsCall.GetClaim
                || call instanceof OmsCall.AskAs
                || call instanceof OmsCall.StoreNotes
                || call instanceof OmsCall.StoreSaves) {
            return GATEWAYS;
        }
        if (call instanceof OmsCall.SetPressure
                || call instanceof OmsCall.AskTime
                || call instanceof OmsCall.TellReturns
                || call instanceof OmsCall.SetMemory
                || call instanceof OmsCall.KeepConsumers) {
            return NODES;
        }
        if (call instanceof OmsCall.SubmitShared) {
            return GATEWAYS.and(API);
        }
        if (call instanceof OmsCall.MarkDate) {
            return NOBODY;
        }
        if (call instanceof OmsCall.GetNotes) {
            return GATEWAYS.and(ADMIN);
        }
        if (call instanceof OmsCall.GetVenue
                || call instanceof OmsCall.GetInstruments
                || call instanceof OmsCall.GetAssets
                || call instanceof OmsCall.GetCapacities
                || call instanceof OmsCall.GetRevocations) {
            return BOOKS.and(LEDGER);
        }
        if (call instanceof OmsCall.GetBalances
                || call instanceof OmsCall.GetOpenOrders
                || call instanceof OmsCall.GetOrder
                || call instanceof OmsCall.GetWaiting
                || call instanceof OmsCall.GetFees
                || call instanceof OmsCall.GetWatch
                || call instanceof OmsCall.GetSharing
                || call instanceof OmsCall.GetSharedAnswers
                || call instanceof OmsCall.GetSharedOrder
                || call instanceof OmsCall.GetNumbers
                || call instanceof OmsCall.GetAccounts) {
            return ACCOUNT_READERS;
        }
        if (call instanceof OmsCall.ReleaseRequests) {
            return NODES.and(LEDGER);
        }
        if (call instanceof OmsCall.CloseDays
                || call instanceof OmsCall.GetDate
                || call instanceof OmsCall.GetRequestRecord) {
            return RECORD;
        }
        if (call instanceof OmsCall.GetBust) {
            return READERS.and(API);
        }
        if (call instanceof OmsCall.GetConsumers
                || call instanceof OmsCall.GetSettings
                || call instanceof OmsCall.GetTotals
                || call instanceof OmsCall.GetClaims
                || call instanceof OmsCall.GetLastClosing
                || call instanceof OmsCall.GetReceiptsAfter
                || call instanceof OmsCall.GetAuditTrail) {
            return READERS;
        }
        throw new NoOtherCase(call);
    }

    public static Rights toSend(BusCall call) {
        if (call instanceof BusCall.Describe) {
            return RECORD.and(PUBLISH);
        }
        if (call instanceof BusCall.Commit || call instanceof BusCall.Register || call instanceof BusCall.Retire) {
            return READERS.and(LEDGER);
        }
        if (call instanceof BusCall.Recall || call instanceof BusCall.Adopt) {
            return NOBODY;
        }
        throw new NoOtherCase(call);
    }

    private static Rights toRead(String stream) {
        if (REPORT_STREAMS.matcher(stream).matches()) {
            return READERS.and(GATEWAY);
        }
        if (BOOK_STREAMS.matcher(stream).matches()) {
            return BOOKS;
        }
        return RECORDED_STREAMS.matcher(stream).matches() ? READERS.and(LEDGER) : READERS;
    }

    public boolean include(Scope scope) {
        return scopes.contains(scope);
    }

    /** Why the caller is refused, or empty. */
    public String objectionTo(Identity caller) {
        if (include(caller.scope())) {
            return "";
        }
        return include(ADMIN)
                ? include(READ) ? "this needs a read or admin key" : "this needs an admin key"
                : "a key of the scope " + caller.scope().label() + " may not send this";
    }

    private Rights and(Scope first, Scope... more) {
        Set<Scope> all = EnumSet.of(first, more);
        all.addAll(scopes);
        return new Rights(all);
    }
}

package io.kestrel.oms.sessions;

import io.kestrel.oms.output.MatchingLink;
import io.kestrel.oms.output.Reporter;
import io.kestrel.oms.tables.Accounts;
import io.kestrel.oms.tables.FixSessionStore;
import io.kestrel.oms.tables.Occupancy;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.ResendWindows;
import io.kestrel.oms.tables.Revocations;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.platform.Identity;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.Eras;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.FoldedNumbers;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Report.Kind;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.shared.TradeKey;
import io.kestrel.state.LongArray;
import io.kestrel.state.Pool;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** Logins, which fence each other, and the ends of sessions. An account has at most one live session. */
public final class Logins {
    /** About how many accounts and orders one entry of the log goes through for a dead gateway. */
    static final int EXPIRY_WORK = 50_000;

    /** Ends a session from before the sixth rules, which may be of a retired secret. Its client logs on again, and so shows which. */
    static final Outcome UNKNOWN_SECRET = Outcome.GATEWAY_LOST;

    public final BrokerLogins brokers;

    private final OmsState state;
    private final Accounts accounts;
    private final ResendWindows windows;
    private final Revocations revocations;
    private final FixSessionStore fixSessions;
    private final MatchingLink matching;
    private final Reporter reporter;
    private final Leases leases;
    /** By slot: the ID of the report that started the account's latest session. */
    private final LongArray loginReportIds;

    /** By slot: that session's start in the log's time. */
    private final LongArray loginTimesMs;

    /** By slot: {@link #owedBeforeRestore(int, Submission)} of the latest client, when it came. */
    private final LongArray owedBeforeRestore;

    /** By slot: the {@link Submission#secret} of the latest session's key. */
    private final LongArray secrets;

    public Logins(OmsState state, MatchingLink matching, Reporter reporter, Consumer<OmsReply.AuditEntry> changes) {
        this.state = state;
        accounts = state.accounts;
        windows = state.windows;
        revocations = state.revocations;
        fixSessions = state.fixSessions;
        this.matching = matching;
        this.reporter = reporter;
        leases = new Leases(state.memory, this::onGatewayLost);
        loginReportIds = state.sinceRules4.array(0);
        loginTimesMs = state.sinceRules4.array(0);
        owedBeforeRestore = state.sinceRules4.array(0);
        secrets = state.sinceRules6.array(0);
        brokers = new BrokerLogins(state, reporter, changes, this);
    }

    /** See {@link MatchingLink#cancelWork}. */
    public long cancelWork() {
        return matching.cancelWork();
    }

    public Leases leases() {
        return leases;
    }

    /** Takes an item that is no request. */
    public void onItem(Submission item) {
        if (item.kind == Submission.Kind.LOGIN) {
            onLogin(item);
        } else if (item.kind == Submission.Kind.DISCONNECT) {
            onDisconnect(item.account, item.token, item.gateway);
        } else if (item.kind == Submission.Kind.LEASE) {
            leases.renew(item.gateway);
        } else if (state.venue.hasRules5()) {
            brokers.onLogin(item);
        } else {
            state.venue.count(VenueTable.SKIPPED_ITEMS);
        }
    }

    /** Takes what a gateway has sent past its batches. A session that has nothing to cancel keeps its place in those. */
    public void onTick(OmsCall.Tick tick) {
        if (tick.gateway() == OmsCall.Tick.EVERY_GATEWAY && state.venue.hasRules6()) {
            leases.extendAll(OmsCall.Tick.EVERY_MS);
        } else if (tick.gateway() != 0) {
            leases.renew(tick.gateway());
        }
        for (OmsCall.Departure departure : tick.departures()) {
            if (accounts.has(accounts.slot(departure.account()), Accounts.CANCEL_ON_DISCONNECT)) {
                onDisconnect(departure.account(), departure.token(), tick.gateway());
            }
        }
        if (state.venue.has(Feature.RETURNING_PAST_BATCHES)) {
            tick.logins().forEach(this::onHeldLogin);
        }
    }

    /** Only the login of a trader who returns to protected orders cannot wait, since the lease of its last gateway may run out. */
    private void onHeldLogin(DirectBuffer item) {
        Submission login = new Submission();
        try {
            Reader body = new Reader();
            if (!new Reader().wrap(item).nextMessage(body) || login.read(body).kind != Submission.Kind.LOGIN) {
                return;
            }
        } catch (MalformedException e) {
            state.venue.count(VenueTable.SKIPPED_ITEMS);
            return;
        }
        if (accounts.has(accounts.slot(login.account), Accounts.CANCEL_ON_DISCONNECT)
                && judge(login) == Outcome.ACCEPTED) {
            onLogin(login);
        }
    }

    public void onWatcher(int accountId, long heldReport) {
        if (state.venue.hasRules5() && accounts.isPlaced(accountId) && hasRoomFor(accounts.slot(accountId))) {
            int slot = accounts.open(accountId);
            accounts.setFlag(slot, Accounts.DESCRIBES_ORDERS, true);
            // A forced admission may have lost the watcher's first logon too.
            accounts.leapIfDoubted(
                    slot, FoldedNumbers.unfold(heldReport, accounts.detail(slot, Accounts.LAST_SURE_REPORT)));
        }
    }

    private void onLogin(Submission login) {
        Outcome outcome = judge(login);
        if (outcome != Outcome.ACCEPTED) {
            reporter.refuseLogin(login, outcome, outcome == Outcome.FENCED && brokers.hold(login.account));
            return;
        }
        int slot = accounts.open(login.account);
        boolean sameClient = isSameClient(login.token, accounts.detail(slot, Accounts.TOKEN));
        if (!isLive(slot, login.token)) {
            start(slot, login);
        }
        // A trader on WebSocket holds a folded number.
        long heldReport = state.venue.hasRules2()
                ? FoldedNumbers.unfold(login.lastReport, accounts.detail(slot, Accounts.LAST_SURE_REPORT))
                : login.lastReport;
        if (state.venue.hasRules4()) {
            accounts.settleDoubt(slot, heldReport, sameClient);
        } else {
            accounts.settleDoubt(slot, heldReport);
        }
        reporter.loggedIn(slot);
    }

    /** Whether a key has been revoked or retired. */
    public Outcome judge(TradeKey key) {
        if (revocations.contains(key.identity())) {
            return Outcome.REVOKED_KEY;
        }
        return state.venue.hasRules6() && revocations.isRetired(Scope.TRADE, key.secret())
                ? Submission.RETIRED_SECRET
                : Outcome.ACCEPTED;
    }

    private Outcome judge(Submission login) {
        if (!accounts.isPlaced(login.account)) {
            return Outcome.UNKNOWN_ACCOUNT;
        }
        Outcome key = judge(new TradeKey(login.account, login.keySerial, login.secret));
        if (key != Outcome.ACCEPTED) {
            return key;
        }
        if (brokers.hold(login.account)) {
            return Outcome.FENCED;
        }
        int slot = accounts.slot(login.account);
        if (state.shared.isShared(slot)) {
            return Submission.SHARED_ACCOUNT;
        }
        // A token names one connection, and only that connection's gateway may repeat its login.
        if (state.venue.hasRules2()
                && isLive(slot, login.token)
                && (accounts.detail(slot, Accounts.GATEWAY) != login.gateway
                        || accounts.detail(slot, Accounts.KEY_SERIAL) != login.keySerial)) {
            return Outcome.FENCED;
        }
        if (!hasRoomFor(slot)) {
            return Outcome.OVERLOADED;
        }
        long logins = accounts.detail(slot, Accounts.LOGINS);
        long ousted = accounts.detail(slot, Accounts.OUSTED_TOKEN);
        boolean wasOusted = ousted != 0 && isSameClient(login.token, ousted);
        boolean takesOver = (login.options & Submission.TAKE_OVER) != 0;
        boolean guesses = !state.venue.hasRules5();
        boolean ownerless = !guesses && accounts.mayHaveLostLogin(slot);
        if (ownerless && !takesOver) {
            return Outcome.FENCED;
        }
        if (logins == 0 || (guesses && mayBeLatest(slot, login, wasOusted)) || isLive(slot, login.token)) {
            return Outcome.ACCEPTED;
        }
        long latest = accounts.detail(slot, Accounts.TOKEN);
        // A broker leaves no token, which is not that of client 0.
        if (isSameClient(login.token, latest) && (latest != 0 || guesses)) {
            return login.token > latest ? Outcome.ACCEPTED : Outcome.FENCED;
        }
        if (guesses && !wasOusted && hadTakenOverBeforeRestore(slot, login)) {
            return Outcome.ACCEPTED;
        }
        // A gateway may repeat the very login that has since been ousted, with its right to take over.
        if (!takesOver || (wasOusted && login.token <= ousted)) {
            return Outcome.FENCED;
        }
        return !ownerless && isOvertaken(slot, login) ? Outcome.TOO_OLD : Outcome.ACCEPTED;
    }

    /** Whether the account has had a login since this one's connection opened. The age is in logins from 0.4.0's gateways. */
    private boolean isOvertaken(int slot, Submission login) {
        if (loginReportId(slot) == 0) {
            return false;
        }
        long sinceMs = leases.logTimeMs() - loginTimesMs.get(slot);
        return (login.nextReportId != 0 && loginReportId(slot) >= login.nextReportId)
                || (sinceMs > 0 && sinceMs < login.ageMs);
    }

    /** A restore may have lost the latest login, but an ousted client has ended, and made none. */
    private boolean mayBeLatest(int slot, Submission login, boolean wasOusted) {
        return accounts.has(slot, Accounts.RESTORED)
                && !(state.venue.hasRules4() && (wasOusted || leftBeforeLatestLogin(slot, login)));
    }

    /** A session gets no stream ID beyond the login that ends it. */
    private boolean leftBeforeLatestLogin(int slot, Submission login) {
        long latestId = loginReportId(slot);
        return login.streamId != 0 && FoldedNumbers.unfold(login.streamId, latestId) < latestId;
    }

    /** Of two clients that a restore has left to themselves, the one that had got more reports had ousted the other. */
    private boolean hadTakenOverBeforeRestore(int slot, Submission login) {
        long latests = slot < owedBeforeRestore.length() ? owedBeforeRestore.get(slot) : 0;
        return latests != 0 && owedBeforeRestore(slot, login) > latests;
    }

    /** The next report that a client was owed. Zero if it takes over, does not resume, or has had reports since. */
    private long owedBeforeRestore(int slot, Submission login) {
        long lastReport = accounts.get(slot, Accounts.LAST_REPORT);
        long held = FoldedNumbers.unfold(login.lastReport, lastReport);
        return (login.options & Submission.TAKE_OVER) == 0 && Eras.hasLeapt(held, lastReport) ? held + 1 : 0;
    }

    /** Zero if the latest login came before the fourth rules. */
    private long loginReportId(int slot) {
        return slot < loginReportIds.length() ? loginReportIds.get(slot) : 0;
    }

    private boolean hasRoomFor(int slot) {
        if (slot == Pool.NONE && !new Occupancy(state).makeRoom(Capacity.ACCOUNTS, 1)) {
            return false;
        }
        return accounts.getInt(slot, Accounts.WINDOW) != Pool.NONE
                || (!windows.isFull() && new Occupancy(state).makeRoom(Capacity.RESEND_WINDOWS, 1));
    }

    /** The slot of a broker's account, which now has a resend window, or {@link Pool#NONE} if it cannot have both. */
    int openForRequests(int accountId) {
        if (!accounts.isPlaced(accountId) || !hasRoomFor(accounts.slot(accountId))) {
            return Pool.NONE;
        }
        int slot = accounts.open(accountId);
        windows.open(slot);
        return slot;
    }

    /** Hands the numbers of an account that has a slot to order management, or back to a trader. Returns false if there is no room. */
    public boolean setShared(int slot, boolean shared) {
        if (shared && !hasRoomFor(slot)) {
            return false;
        }
        if (shared) {
            windows.open(slot);
            accounts.setFlag(slot, Accounts.DESCRIBES_ORDERS, true);
            oust(slot, Submission.SHARED_ACCOUNT);
        } else {
            alertSharers(slot);
        }
        state.shared.setShared(slot, shared);
        return true;
    }

    /** The connections of a shared account have no login to end. This makes each ask whether it may go on. */
    private void alertSharers(int slot) {
        if (state.shared.isShared(slot)) {
            reporter.shutOut(Kind.SESSION_ENDED, accounts.getInt(slot, Accounts.ID), 0, Outcome.REVOKED_KEY);
        }
    }

    void giveWayToBroker(int slot) {
        alertSharers(slot);
        oust(slot, Outcome.FENCED);
    }

    /** Ousts the account's latest trader, if it has had one, as another client's login would. */
    private void oust(int slot, Outcome cause) {
        long latest = accounts.detail(slot, Accounts.TOKEN);
        if (latest == 0) {
            return;
        }
        if (accounts.get(slot, Accounts.SESSION) != 0) {
            expel(slot, cause);
        }
        fixSessions.onLogin(slot);
        accounts.setDetail(slot, Accounts.OUSTED_TOKEN, latest);
        accounts.setDetail(slot, Accounts.TOKEN, 0);
        matching.protection.onLogin(slot, false);
    }

    private void start(int slot, Submission login) {
        fixSessions.onLogin(slot);
        if (state.venue.hasRules4()) {
            loginReportIds.grow(slot + 1);
            loginReportIds.set(slot, reporter.lastId() + 1);
            loginTimesMs.grow(slot + 1);
            loginTimesMs.set(slot, leases.logTimeMs());
            if (accounts.has(slot, Accounts.RESTORED)
                    || !isSameClient(login.token, accounts.detail(slot, Accounts.TOKEN))) {
                owedBeforeRestore.grow(slot + 1);
                owedBeforeRestore.set(slot, owedBeforeRestore(slot, login));
            }
        }
        if (state.venue.hasRules6() && login.secret != secretOf(slot)) {
            secrets.grow(slot + 1);
            secrets.set(slot, login.secret);
        }
        long session = accounts.detail(slot, Accounts.LOGINS) + 1;
        long latest = accounts.detail(slot, Accounts.TOKEN);
        if (!isSameClient(login.token, latest)) {
            accounts.setDetail(slot, Accounts.OUSTED_TOKEN, latest);
        }
        boolean asks = (login.options & Submission.CANCEL_ON_DISCONNECT) != 0;
        long inherited = asks ? 0 : protectedThrough(slot);
        if (inherited != accounts.extra(slot, Accounts.PROTECTED_THROUGH)) {
            accounts.setExtra(slot, Accounts.PROTECTED_THROUGH, inherited);
        }
        boolean cancels = asks || inherited != 0;
        accounts.set(slot, Accounts.SESSION, session);
        accounts.setDetail(slot, Accounts.LOGINS, session);
        accounts.setDetail(slot, Accounts.TOKEN, login.token);
        accounts.setDetail(slot, Accounts.KEY_SERIAL, login.keySerial);
        if (state.venue.hasRules5()) {
            accounts.repeatKeySerial(slot, login.keySerial);
        }
        accounts.setDetail(slot, Accounts.GATEWAY, login.gateway);

        accounts.setFlag(slot, Accounts.CANCEL_ON_DISCONNECT, cancels);
        matching.protection.onLogin(slot, asks);
        accounts.setFlag(slot, Accounts.RESTORED, false);
        windows.open(slot);
        if (cancels) {
            leases.grant(login.gateway);
        }
    }

    /** The last request whose order must still be cancelled when the account is left without a session, or zero. */
    private long protectedThrough(int slot) {
        if (!accounts.has(slot, Accounts.CANCEL_ON_DISCONNECT) || !state.venue.hasRules2()) {
            return 0;
        }
        long inherited = accounts.extra(slot, Accounts.PROTECTED_THROUGH);
        long through = inherited != 0 ? inherited : accounts.get(slot, Accounts.LAST_REQUEST);
        int oldest = state.orders.firstAfter(slot, 0);
        return oldest != Pool.NONE && state.orders.request(state.orders.view(oldest)) <= through ? through : 0;
    }

    /** A connection whose login was refused may have had the token of a live session. {@code gateway} is zero if it was not named. */
    private void onDisconnect(int accountId, long token, long gateway) {
        int slot = accounts.slot(accountId);
        boolean isAnothers = gateway != 0
                && gateway != accounts.detail(slot, Accounts.GATEWAY)
                && state.venue.has(Feature.RETURNING_PAST_BATCHES);
        if (isLive(slot, token) && !isAnothers) {
            end(slot);
        }
    }

    public void onKeyRevoked(int accountId, int keySerial) {
        int slot = accounts.slot(accountId);
        alertSharers(slot);
        if (accounts.get(slot, Accounts.SESSION) != 0 && accounts.detail(slot, Accounts.KEY_SERIAL) == keySerial) {
            expel(slot, Outcome.REVOKED_KEY);
        }
    }

    /** Ends the sessions of a retired secret, if that is what the revoked identity stands for. Their gateways may not hear of it in time. */
    public void onRetired(Identity origin) {
        long ofTraders = origin.secretNumberFor(Scope.TRADE);
        boolean ofWatchers = origin.secretNumberFor(Scope.WATCH) != 0;
        for (int slot = 1; (ofTraders != 0 || ofWatchers) && slot <= accounts.lastSlot(); slot++) {
            if (ofTraders != 0) {
                alertSharers(slot);
            }
            if (ofWatchers && accounts.has(slot, Accounts.DESCRIBES_ORDERS)) {
                // Its watchers then ask about their keys.
                reporter.shutOut(Kind.SESSION_ENDED, accounts.getInt(slot, Accounts.ID), 0, Outcome.REVOKED_KEY);
            } else if (!ofWatchers
                    && (secretOf(slot) == ofTraders || secretOf(slot) == 0)
                    && accounts.get(slot, Accounts.SESSION) != 0) {
                expel(slot, secretOf(slot) == 0 ? UNKNOWN_SECRET : Submission.RETIRED_SECRET);
            }
        }
        brokers.onRetired(origin.secretNumberFor(Scope.BROKER));
    }

    private long secretOf(int slot) {
        return slot < secrets.length() ? secrets.get(slot) : 0;
    }

    private int onGatewayLost(long gateway, int afterSlot) {
        int slot = afterSlot;
        for (long work = 0; slot < accounts.lastSlot() && work < EXPIRY_WORK; work++) {
            slot++;
            if (accounts.has(slot, Accounts.CANCEL_ON_DISCONNECT)
                    && accounts.detail(slot, Accounts.GATEWAY) == gateway) {
                work += accounts.getInt(slot, Accounts.OPEN_ORDERS);
                expel(slot, Outcome.GATEWAY_LOST);
            }
        }
        return slot < accounts.lastSlot() ? slot : 0;
    }

    public void expel(int slot, Outcome cause) {
        int accountId = accounts.getInt(slot, Accounts.ID);
        reporter.shutOut(Kind.SESSION_ENDED, accountId, accounts.detail(slot, Accounts.TOKEN), cause);
        end(slot);
    }

    private void end(int slot) {
        accounts.set(slot, Accounts.SESSION, 0);
        if (accounts.has(slot, Accounts.CANCEL_ON_DISCONNECT)) {
            accounts.setFlag(slot, Accounts.CANCEL_ON_DISCONNECT, false);
            long inherited = accounts.extra(slot, Accounts.PROTECTED_THROUGH);
            matching.cancelOrdersThrough(slot, inherited != 0 ? inherited : accounts.get(slot, Accounts.LAST_REQUEST));
        }
    }

    private boolean isLive(int slot, long token) {
        return accounts.get(slot, Accounts.SESSION) != 0 && accounts.detail(slot, Accounts.TOKEN) == token;
    }

    static boolean isSameClient(long token, long other) {
        return token >>> Submission.ATTEMPT_BITS == other >>> Submission.ATTEMPT_BITS;
    }
}

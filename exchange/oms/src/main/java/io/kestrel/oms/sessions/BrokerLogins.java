package io.kestrel.oms.sessions;

import io.kestrel.oms.memory.ShortTable;
import io.kestrel.oms.output.Reporter;
import io.kestrel.oms.runs.Incoming;
import io.kestrel.oms.tables.Accounts;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.Revocations;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Submission;
import io.kestrel.state.LongArray;
import io.kestrel.state.Pool;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Consumer;

/**
 * Brokers' sessions, each for a range of accounts. They keep the accounts' own numbers and resend windows, and have no row for an
 * account, so a login costs the same for a million as for one.
 *
 * <p>A broker counts each account's requests by itself, so nobody else may use a number, even while it is away. Therefore a key
 * claims its range from its first login until it is revoked, and a session ends only when it is fenced.
 */
public final class BrokerLogins {
    static final int MAX_KEYS = 1_024;
    static final int MAX_SESSIONS_A_KEY = 16;

    // Claims and sessions start with the key.
    private static final int KEY_FIRST = 0;
    private static final int KEY_LAST = 1;
    private static final int KEY_SERIAL = 2;
    private static final int KEY_WORDS = 3;

    /** A session's login. For a claim, the latest login that left accounts of a fenced session without one. */
    private static final int REPORT_ID = 3;

    /** In place of that, under the sixth rules: a recovery has kept the claim, and it has yet to be published. */
    private static final long KEPT = -1;

    private static final int CLAIM_WORDS = 4;
    private static final int FIRST = 4;
    private static final int LAST = 5;
    private static final int NEXT_TICKET = 6;
    private static final int TOKEN = 7;
    private static final int HANDLE = 8;
    private static final int SESSION_WORDS = 9;

    private static final int SECRETS_HANDLE = 0;
    private static final int SECRET = 1;

    private final OmsState state;
    private final Consumer<OmsReply.AuditEntry> changes;
    private final Accounts accounts;
    private final Revocations revocations;
    private final Reporter reporter;
    private final Logins traders;
    private final ShortTable claims;

    /** The keys that have their claim in the other groups too. */
    private final ShortTable completeClaims;

    /** In the order of their ranges, which do not overlap. */
    private final ShortTable sessions;

    /** The {@link Submission#secret} of each session that has named one. */
    private final ShortTable secrets;

    private final LongArray logins;

    BrokerLogins(OmsState state, Reporter reporter, Consumer<OmsReply.AuditEntry> changes, Logins traders) {
        this.state = state;
        this.changes = changes;
        accounts = state.accounts;
        revocations = state.revocations;
        this.reporter = reporter;
        this.traders = traders;
        claims = new ShortTable(state.sinceRules5, CLAIM_WORDS);
        sessions = new ShortTable(state.sinceRules5, SESSION_WORDS);
        logins = state.sinceRules5.array(1);
        completeClaims = new ShortTable(state.sinceRules6, KEY_WORDS);
        secrets = new ShortTable(state.sinceRules6, 2);
    }

    /** A revoked key's reports are still there. */
    public boolean hasHadAny() {
        return logins.get(0) > 0;
    }

    /** Whether only brokers may trade for the account. */
    public boolean hold(int accountId) {
        for (int claim = 0; claim < claims.size(); claim++) {
            // A restore brings revocations back without applying them.
            if (claims.get(claim, KEY_FIRST) <= accountId
                    && accountId <= claims.get(claim, KEY_LAST)
                    && !revocations.contains(keyOf(claims, claim))) {
                return true;
            }
        }
        return false;
    }

    /** Uses up the request's ticket if that is next, and gives it its account's slot. Returns whether to go on with it. */
    public boolean admit(Incoming request) {
        int row = firstReaching(request.account);
        if (!startsBy(row, request.account) || sessions.get(row, NEXT_TICKET) != request.session) {
            return false;
        }
        sessions.set(row, NEXT_TICKET, Submission.ticketAfter(request.session));
        request.brokerFirst = (int) sessions.get(row, KEY_FIRST);
        request.brokerLast = (int) sessions.get(row, KEY_LAST);
        request.brokerSerial = (int) sessions.get(row, KEY_SERIAL);
        request.slot = traders.openForRequests(request.account);
        if (request.slot == Pool.NONE) {
            reporter.noRoom(request.account, request.number);
        }
        return request.slot != Pool.NONE;
    }

    void onLogin(Submission login) {
        int row = firstReaching(login.account);
        if (startsBy(row, login.account) && sessions.get(row, HANDLE) == login.gateway) {
            // A copy, whose gateway has the answer to the original.
            return;
        }
        Outcome outcome = judge(login, row);
        if (outcome == Outcome.ACCEPTED) {
            claim(login);
            start(login, row);
        } else {
            reporter.shutOut(Report.Kind.LOGIN_REFUSED, AccountRange.BROKERS, login.gateway, outcome);
        }
    }

    public void onKeyRevoked(Identity key) {
        for (int row = sessions.size() - 1; row >= 0; row--) {
            if (keyOf(sessions, row).equals(key)) {
                end(row, Outcome.REVOKED_KEY);
            }
        }
        rowOf(claims, key).ifPresent(claims::remove);
        rowOf(completeClaims, key).ifPresent(completeClaims::remove);
    }

    /** The claims stay, for the same keys of the next secret. */
    void onRetired(long secret) {
        for (int row = sessions.size() - 1; secret != 0 && row >= 0; row--) {
            if (secretsRowOf(row).stream().anyMatch(at -> secrets.get(at, SECRET) == secret)) {
                end(row, Submission.RETIRED_SECRET);
            } else if (secretsRowOf(row).isEmpty()) {
                end(row, Logins.UNKNOWN_SECRET);
            }
        }
    }

    /** From now on the key's logons need only the groups of their own accounts. */
    public void completeClaim(Identity key) {
        if (state.venue.hasRules6() && rowOf(claims, key).isPresent() && !isClaimComplete(key)) {
            AccountRange range = AccountRange.ofSubject(key.subject()).orElseThrow();
            insert(completeClaims, completeClaims.size(), range.first(), range.last(), key.serial());
        }
    }

    public boolean isClaimComplete(Identity key) {
        return rowOf(completeClaims, key).isPresent();
    }

    private static OptionalInt rowOf(ShortTable table, Identity key) {
        return table.rows().filter(row -> keyOf(table, row).equals(key)).findFirst();
    }

    /** Requests may have been lost, so each broker must take over anew, and learn its accounts' numbers again. */
    public void onForcedAdmission() {
        while (sessions.size() > 0) {
            end(sessions.size() - 1, Outcome.FENCED);
        }
    }

    /** Likewise, but no connection outlives a restore. */
    public void onRestore() {
        while (sessions.size() > 0) {
            remove(sessions.size() - 1);
        }
    }

    /** Takes back a claim that a recovery would forget, whatever the limit. Nothing may be reported yet: see {@link #publishKeptClaims}. */
    public void keepClaim(Identity key) {
        if (state.venue.hasRules5()
                && !revocations.contains(key)
                && claims.rows().noneMatch(claim -> keyOf(claims, claim).equals(key))) {
            AccountRange range = AccountRange.ofSubject(key.subject()).orElseThrow();
            insert(claims, claims.size(), range.first(), range.last(), key.serial());
            if (state.venue.hasRules6()) {
                claims.set(claims.size() - 1, REPORT_ID, KEPT);
            }
        }
    }

    /** Ends the traders' sessions that the backup has in the accounts of a kept claim. */
    public void afterRestore() {
        if (state.venue.hasRules6()) {
            claims.rows()
                    .filter(claim -> !revocations.contains(keyOf(claims, claim)))
                    .forEach(this::oustTraders);
        }
    }

    /** Shuts their traders out, and tells the ledgers, where the next recovery may have to look. */
    public void publishKeptClaims(long timeMs) {
        claims.rows().filter(claim -> claims.get(claim, REPORT_ID) == KEPT).forEach(claim -> {
            claims.set(claim, REPORT_ID, 0);
            oustTraders(claim);
            publish(keyOf(claims, claim), timeMs);
        });
    }

    /** The keys whose claims are in force. */
    public List<Identity> claimants() {
        return claims.rows()
                .mapToObj(claim -> keyOf(claims, claim))
                .filter(key -> !revocations.contains(key))
                .toList();
    }

    private Outcome judge(Submission login, int row) {
        if (revocations.contains(keyOf(login.keyFirst, login.keyLast, login.keySerial))) {
            return Outcome.REVOKED_KEY;
        }
        if (state.venue.hasRules6() && revocations.isRetired(Scope.BROKER, login.secret)) {
            return Submission.RETIRED_SECRET;
        }
        int claim = claimOf(login);
        if (isSameClient(row, login)) {
            if (login.token <= sessions.get(row, TOKEN)) {
                return Outcome.FENCED;
            }
        } else if ((login.options & Submission.TAKE_OVER) == 0) {
            return Outcome.FENCED;
        } else if ((claim >= 0 && claims.get(claim, REPORT_ID) >= login.nextReportId)
                || sessions.rows()
                        .anyMatch(at -> overlaps(at, login) && sessions.get(at, REPORT_ID) >= login.nextReportId)) {
            return Outcome.TOO_OLD;
        }
        long others = sessions.rows()
                .filter(at -> hasKey(sessions, at, login) && !overlaps(at, login))
                .count();
        return others >= MAX_SESSIONS_A_KEY || (claim < 0 && claims.size() >= MAX_KEYS)
                ? Outcome.OVERLOADED
                : Outcome.ACCEPTED;
    }

    /** Going through the accounts takes milliseconds, but happens once for a key, so no broker can repeat it. */
    private void claim(Submission login) {
        if (claimOf(login) < 0) {
            insert(claims, claims.size(), login);
            oustTraders(claims.size() - 1);
            if (state.venue.hasRules6()) {
                publish(keyOf(claims, claims.size() - 1), traders.leases().logTimeMs());
            }
        }
    }

    /** Earlier rules published no claim, and the backup that was taken for the upgrade may lack some. */
    public void startRules6(long timeMs) {
        if (state.venue.isRestored()) {
            claims.rows()
                    .filter(claim -> !revocations.contains(keyOf(claims, claim)))
                    .forEach(claim -> claims.set(claim, REPORT_ID, KEPT));
        } else {
            claimants().forEach(key -> publish(key, timeMs));
        }
    }

    /** A claim takes rights away, so a recovery must see it as it sees a revocation. */
    private void publish(Identity key, long timeMs) {
        changes.accept(state.auditTrail.add(timeMs, key, BrokerClaim.actionOf(key), ""));
    }

    private void oustTraders(int claim) {
        long last = Math.min(claims.get(claim, KEY_LAST), accounts.highestUsedAccount());
        for (int accountId = (int) claims.get(claim, KEY_FIRST); accountId <= last; accountId++) {
            traders.giveWayToBroker(accounts.slot(accountId));
        }
    }

    private void start(Submission login, int row) {
        while (startsBy(row, login.lastAccount)) {
            if (sessions.get(row, FIRST) < login.account || sessions.get(row, LAST) > login.lastAccount) {
                noteUncovered(sessions.get(row, FIRST), sessions.get(row, LAST));
            }
            end(row, Outcome.FENCED);
        }
        long ticket = Submission.firstTicket(logins.add(0, 1));
        reporter.brokerLoggedIn(login.gateway, ticket, accounts.reportsStart());
        insert(sessions, row, login);
        sessions.set(row, REPORT_ID, reporter.lastId());
        sessions.set(row, FIRST, login.account);
        sessions.set(row, LAST, login.lastAccount);
        sessions.set(row, NEXT_TICKET, ticket);
        sessions.set(row, TOKEN, login.token);
        sessions.set(row, HANDLE, login.gateway);
        if (state.venue.hasRules6() && login.secret != 0) {
            secrets.insert(secrets.size());
            secrets.set(secrets.size() - 1, SECRETS_HANDLE, login.gateway);
            secrets.set(secrets.size() - 1, SECRET, login.secret);
        }
    }

    /** No session is left there to keep out a late copy of an older take-over, so the claims must. */
    private void noteUncovered(long first, long last) {
        claims.rows()
                .filter(claim -> claims.get(claim, KEY_FIRST) <= last && first <= claims.get(claim, KEY_LAST))
                .forEach(claim -> claims.set(claim, REPORT_ID, reporter.lastId() + 1));
    }

    private void end(int row, Outcome cause) {
        reporter.shutOut(Report.Kind.SESSION_ENDED, AccountRange.BROKERS, sessions.get(row, HANDLE), cause);
        remove(row);
    }

    private void remove(int row) {
        secretsRowOf(row).ifPresent(secrets::remove);
        sessions.remove(row);
    }

    private OptionalInt secretsRowOf(int row) {
        return secrets.rows()
                .filter(at -> secrets.get(at, SECRETS_HANDLE) == sessions.get(row, HANDLE))
                .findFirst();
    }

    /** The first session whose range does not end before the account, or the number of sessions. */
    private int firstReaching(int accountId) {
        int low = 0;
        for (int high = sessions.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (sessions.get(middle, LAST) < accountId) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private boolean startsBy(int row, int accountId) {
        return row < sessions.size() && sessions.get(row, FIRST) <= accountId;
    }

    private boolean overlaps(int row, Submission login) {
        return startsBy(row, login.lastAccount) && sessions.get(row, LAST) >= login.account;
    }

    private boolean isSameClient(int row, Submission login) {
        return row < sessions.size()
                && sessions.get(row, FIRST) == login.account
                && sessions.get(row, LAST) == login.lastAccount
                && Logins.isSameClient(login.token, sessions.get(row, TOKEN));
    }

    /** Negative if the key has none. */
    private int claimOf(Submission login) {
        return claims.rows()
                .filter(claim -> hasKey(claims, claim, login))
                .findFirst()
                .orElse(-1);
    }

    private static void insert(ShortTable table, int row, Submission login) {
        insert(table, row, login.keyFirst, login.keyLast, login.keySerial);
    }

    private static void insert(ShortTable table, int row, int keyFirst, int keyLast, int keySerial) {
        table.insert(row);
        table.set(row, KEY_FIRST, keyFirst);
        table.set(row, KEY_LAST, keyLast);
        table.set(row, KEY_SERIAL, keySerial);
    }

    private static boolean hasKey(ShortTable table, int row, Submission login) {
        return table.get(row, KEY_FIRST) == login.keyFirst
                && table.get(row, KEY_LAST) == login.keyLast
                && table.get(row, KEY_SERIAL) == login.keySerial;
    }

    private static Identity keyOf(ShortTable table, int row) {
        return keyOf((int) table.get(row, KEY_FIRST), (int) table.get(row, KEY_LAST), (int) table.get(row, KEY_SERIAL));
    }

    public static Identity keyOf(int first, int last, int serial) {
        return new Identity(Scope.BROKER, new AccountRange(first, last, 1).subject(), serial);
    }
}

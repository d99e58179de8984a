package io.kestrel.oms.orders;

import static io.kestrel.state.Fields.getLong;

import io.kestrel.oms.output.MatchingLink;
import io.kestrel.oms.output.RecordWriter;
import io.kestrel.oms.output.Reporter;
import io.kestrel.oms.runs.Incoming;
import io.kestrel.oms.sessions.BrokerLogins;
import io.kestrel.oms.tables.AccountCursor;
import io.kestrel.oms.tables.Accounts;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.ResendWindows;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Submission;

/** Lets each of an account's request numbers be used once, in order, and keeps what became of it for a resend. */
final class RequestNumbers {
    private static final long ID_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final Accounts accounts;
    private final ResendWindows windows;
    private final AccountCursor account;
    private final MatchingLink matching;
    private final Reporter reporter;
    private final BrokerLogins brokers;
    private final RecordWriter record;
    private final Spellings spellings;
    private final VenueTable venue;

    RequestNumbers(
            OmsState state,
            AccountCursor account,
            MatchingLink matching,
            Reporter reporter,
            BrokerLogins brokers,
            RecordWriter record) {
        accounts = state.accounts;
        windows = state.windows;
        this.account = account;
        this.matching = matching;
        this.reporter = reporter;
        this.brokers = brokers;
        this.record = record;
        spellings = new Spellings(state);
        venue = state.venue;
    }

    /**
     * Moves the cursor to a request's account, and uses up its number if that is the live session's next. One of the other
     * methods must then follow. Otherwise it returns false, having given whatever answer is due.
     */
    boolean use(Incoming request, byte[] batch) {
        account.moveTo(request.slot);
        long accountAddress = account.address();
        if (getLong(accountAddress, Accounts.SESSION) != request.session) {
            if (!brokers.admit(request)) {
                return false;
            }
            account.moveTo(request.slot);
            accountAddress = account.address();
        }
        if (request.number != getLong(accountAddress, Accounts.LAST_REQUEST) + 1) {
            onOtherNumber(accountAddress, request, batch);
            return false;
        }
        accounts.setLastRequest(accountAddress, request.number);
        return true;
    }

    void forward(Incoming request, byte[] batch, int group, long timeMs) {
        long place = matching.forward(group, request, batch, account.address(), timeMs);
        remember(request, batch, request.contentHash(), ResendWindows.foreseen(group, place));
        record.request(account.address(), request, batch, Outcome.ACCEPTED, group, place);
    }

    /** For a request that has gone to matching in parts. */
    void awaitParts(Incoming request, byte[] batch) {
        record.request(account.address(), request, batch, Outcome.ACCEPTED, 0, 0);
        remember(request, batch, request.contentHash(), ResendWindows.PENDING);
    }

    void refuse(Incoming request, byte[] batch, Outcome outcome, long timeMs) {
        record.request(account.address(), request, batch, outcome, 0, 0);
        rememberRefusal(request, batch, outcome);
        reporter.refused(account.address(), request, batch, outcome, timeMs);
    }

    void rememberRefusal(Incoming request, byte[] batch, Outcome outcome) {
        remember(request, batch, spellings.hashOfRefused(request, batch), ResendWindows.refused(outcome));
    }

    private void remember(Incoming request, byte[] batch, long termsHash, long answer) {
        windows.record(account.address(), request.number, termsHash + idHash(request, batch), answer);
    }

    /** What its client order ID adds to a request's hash. Under the sixth rules even the lack of one adds something. */
    private long idHash(Incoming request, byte[] batch) {
        if (!venue.hasRules6()) {
            return 0;
        }
        long hash = ID_MULTIPLIER;
        // Only a request with a price names an order by it.
        int end = request.hasPrice() != 0 ? request.memoStart(batch) : 0;
        for (int at = request.idStart(); at < end; at++) {
            hash = Long.rotateLeft((hash ^ batch[at]) * ID_MULTIPLIER, 29);
        }
        return hash;
    }

    private void misnumbered(Incoming request, byte[] batch, Outcome error) {
        record.request(account.address(), request, batch, error, 0, 0);
        reporter.misnumbered(account.address(), request.number, error);
    }

    private boolean hasSameContent(long accountAddress, Incoming request, byte[] batch) {
        long hash = windows.hash(accountAddress, request.number);
        // Earlier rules remembered only the terms.
        return hasTerms(hash - idHash(request, batch), request, batch) || hasTerms(hash, request, batch);
    }

    private boolean hasTerms(long hash, Incoming request, byte[] batch) {
        return hash == request.contentHash() || spellings.couldHaveHad(hash, request, batch);
    }

    private void onOtherNumber(long accountAddress, Incoming request, byte[] batch) {
        if (request.number >= Submission.FIRST_PROBE) {
            reporter.misnumbered(accountAddress, request.number, Outcome.SKIPS_AHEAD);
        } else if (request.number > getLong(accountAddress, Accounts.LAST_REQUEST)) {
            misnumbered(request, batch, Outcome.SKIPS_AHEAD);
        } else if (!ResendWindows.holds(accountAddress, request.number)) {
            misnumbered(request, batch, Outcome.TOO_OLD);
        } else if (!hasSameContent(accountAddress, request, batch)) {
            misnumbered(
                    request,
                    batch,
                    spellings.cannotBeRecounted(request, batch) ? Outcome.TOO_OLD : Outcome.OTHER_CONTENT);
        } else if (windows.answer(accountAddress, request.number) != ResendWindows.PENDING) {
            reporter.resent(accountAddress, request.number, windows.answer(accountAddress, request.number));
        }
    }
}

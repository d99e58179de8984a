package io.kestrel.oms.orders;

import static io.kestrel.state.Fields.getLong;

import io.kestrel.oms.output.RecordWriter;
import io.kestrel.oms.output.Reporter;
import io.kestrel.oms.prefetch.RequestRun;
import io.kestrel.oms.runs.Incoming;
import io.kestrel.oms.runs.Run;
import io.kestrel.oms.runs.Worklist;
import io.kestrel.oms.tables.AccountCursor;
import io.kestrel.oms.tables.Accounts;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.OrderPages;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.machine.RefusedRun;

/**
 * Refuses shed requests many at a time, since an overload can be served only if a refusal is far cheaper than an order. It takes the
 * plain case: the next numbers of one account's own session, whose answers describe no orders. See journal/shedding.md.
 */
@SuppressWarnings("EnumOrdinal") // As on the wire.
final class ShedRefusals {
    private static final Outcome[] OUTCOMES = Outcome.values();
    private static final byte FOR_THE_DESK = (byte) Outcome.ACCEPTED.ordinal();
    private static final byte OVERLOADED = (byte) Outcome.OVERLOADED.ordinal();
    private static final byte EXPIRED = (byte) Outcome.EXPIRED.ordinal();
    private static final byte NOT_OPEN = (byte) Outcome.NOT_OPEN.ordinal();

    private final OmsState state;
    private final AccountCursor account;
    private final RequestNumbers numbers;
    private final IdleRequests idle;
    private final Reporter reporter;
    private final RecordWriter record;
    private final RefusedRun output = new RefusedRun(Run.MESSAGES);
    private final byte[] outcomes = new byte[Run.MESSAGES];

    /** Cancels and reduces whose targets may be open. */
    private final Worklist doubtful = new Worklist();

    ShedRefusals(
            OmsState state,
            AccountCursor account,
            RequestNumbers numbers,
            IdleRequests idle,
            Reporter reporter,
            RecordWriter record) {
        this.state = state;
        this.account = account;
        this.numbers = numbers;
        this.idle = idle;
        this.reporter = reporter;
        this.record = record;
    }

    /** Decides which of a run's requests are only refused, or returns false if it is not plain. No shed request opens or closes an order. */
    boolean judge(RequestRun run, long timeMs) {
        Incoming first = run.requests[0];
        long address = state.accounts.view(first.slot);
        if (getLong(address, Accounts.SESSION) != first.session
                || Accounts.hasAny(address, Accounts.DESCRIBES_ORDERS)
                || !RefusedRun.takes(timeMs)
                || !sort(run, address)) {
            return false;
        }
        fetchTargets(run, first.slot);
        account.lookAt(first.slot);
        for (int at = 0; at < doubtful.size; at++) {
            Incoming request = run.requests[doubtful.owners[at]];
            request.likelyPage = doubtful.keys[at];
            outcomes[doubtful.owners[at]] = idle.wouldMiss(request) ? NOT_OPEN : FOR_THE_DESK;
        }
        output.describe(first.account, state.accounts.keySerial(first.slot, address), timeMs);
        return true;
    }

    /** Orders and cancels come in any order, so nothing here jumps on the action. */
    private boolean sort(RequestRun run, long address) {
        Incoming first = run.requests[0];
        long next = getLong(address, Accounts.LAST_REQUEST) + 1;
        long firstUnpaged = state.pages.firstPastAll(address);
        long tickMs = state.tick.batchMs();
        long unusual = 0;
        int size = 0;
        for (int at = 0; at < run.count; at++) {
            Incoming request = run.requests[at];
            unusual |= (request.number ^ (next + at))
                    | (request.session ^ first.session)
                    | (request.account ^ first.account)
                    | request.itemEnd;
            int takesLots = request.hasTarget() & ~request.hasPrice();
            outcomes[at] = (byte) (((request.isLateAt(tickMs) ? EXPIRED : OVERLOADED) & -request.entersOrder())
                    | (NOT_OPEN & -takesLots));
            doubtful.owners[size] = at;
            size += takesLots & (int) ((request.target - firstUnpaged) >>> 63);
        }
        doubtful.size = size;
        return unusual == 0;
    }

    private void fetchTargets(RequestRun run, int slot) {
        for (int at = 0; at < doubtful.size; at++) {
            doubtful.keys[at] = OrderPages.hash(slot, run.requests[doubtful.owners[at]].target);
        }
        doubtful.locate(state.pages.index(), run.lines);
        run.lines.fetch();
        doubtful.resolve(state.pages.index());
        state.pages.list(doubtful, run.lines);
        run.lines.fetch();
    }

    /** Refuses a judged run's requests from one on, and returns the first that the desk must decide, or their count. */
    int refuseFrom(int first, RequestRun run, byte[] batch) {
        if (outcomes[first] == FOR_THE_DESK) {
            return first;
        }
        account.moveTo(run.requests[first].slot);
        long report = getLong(account.address(), Accounts.LAST_REPORT);
        output.clear();
        int end = first;
        for (; end < run.count && outcomes[end] != FOR_THE_DESK; end++) {
            Incoming request = run.requests[end];
            output.add(++report, request.number, outcomes[end], batch, request.prefixStart, request.end);
        }
        // The rest of the run takes the others' places in the resend window.
        for (int at = Math.max(first, run.count - Report.RESEND_WINDOW); at < end; at++) {
            numbers.rememberRefusal(run.requests[at], batch, OUTCOMES[outcomes[at]]);
        }
        state.accounts.setLastRequest(account.address(), run.requests[end - 1].number);
        record.refused(output, end - first);
        reporter.refused(account.address(), output, end - first);
        return end;
    }
}

package io.kestrel.oms.orders;

import io.kestrel.oms.output.RecordWriter;
import io.kestrel.oms.prefetch.RequestLookahead;
import io.kestrel.oms.prefetch.RequestRun;
import io.kestrel.oms.prefetch.Runs;
import io.kestrel.oms.tables.Accounts;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.ResendWindows;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.Writer;
import io.kestrel.protocol.machine.PaddedCopy;
import io.kestrel.protocol.shared.RequestId;
import io.kestrel.protocol.shared.SharedRequest;

/**
 * Owns a shared account's numbers in place of a trader. For one request at a time it is the account's session, so that the request goes
 * the way of any other, and no numbered request pays for the difference.
 */
final class SharedNumbers {
    /** No gateway's batch is applied while it is live, so it need not differ from the account's earlier sessions. */
    private static final long SESSION = 1;

    private final OmsState state;
    private final Accounts accounts;
    private final RequestDesk desk;
    private final RecordWriter record;
    private final Runs<RequestRun> runs;
    private final Writer item = new Writer();
    private final PaddedCopy batch = new PaddedCopy();

    SharedNumbers(OmsState state, RequestDesk desk, RecordWriter record) {
        this.state = state;
        accounts = state.accounts;
        this.desk = desk;
        this.record = record;
        runs = new Runs<>(new RequestRun(state.venue, () -> 0), new RequestLookahead(state)::run);
    }

    /** Gives the request the account's next number, and has it decided unless {@code screened} is a refusal already. */
    Outcome use(int slot, SharedRequest shared, Request request, Outcome screened, long timeMs) {
        request.account = shared.key().account();
        request.number = accounts.get(slot, Accounts.LAST_REQUEST) + 1;
        // An amend that had one would rename its order.
        request.clientOrderId = request.entersOrder() ? shared.id().toString() : "";
        Submission.request(item.clear(), SESSION, request);
        batch.copy(item.view());
        RequestRun run = runs.at(batch, 0);

        accounts.setKeySerial(slot, shared.key().serial());
        accounts.set(slot, Accounts.SESSION, SESSION);
        record.nameRequests(shared.id());
        if (screened == Outcome.ACCEPTED) {
            desk.onRequests(run.requests, 1, batch.bytes(), timeMs);
            state.holdings.raiseVersion();
        } else {
            desk.refuse(run.requests[0], batch.bytes(), screened, timeMs);
        }
        record.nameRequests(RequestId.NONE);
        accounts.set(slot, Accounts.SESSION, 0);
        return ResendWindows.outcome(state.windows.answer(accounts.view(slot), request.number));
    }
}

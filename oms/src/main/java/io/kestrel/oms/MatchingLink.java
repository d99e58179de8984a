package io.kestrel.oms;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Receipt;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Streams;
import io.kestrel.state.LongArray;
import io.kestrel.state.Pool;
import io.kestrel.state.Prefetcher;
import io.kestrel.stream.Outbox;
import io.kestrel.stream.Outboxes;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** Writes requests to the matching groups' orders streams, and answers them when their receipts come back. */
final class MatchingLink {
    /** Beyond this many, asking every book is cheaper than reading an account's orders for their instruments. */
    private static final int FEW_ORDERS = 5_000;

    private final int omsGroup;
    private final OmsState state;
    private final Outboxes outboxes;
    private final Reporter reporter;
    private final @Nullable Outbox[] orders = new Outbox[Instrument.MAX_MATCHING_GROUP + 1];
    /** By matching group, the last sequence of the receipts applied. */
    private final LongArray receiptedThrough;

    private final Request cancelAll = new Request();
    private final Reader messages = new Reader();
    private final Reader message = new Reader();

    private final Prefetcher lines = new Prefetcher(Worklist.MESSAGES);

    MatchingLink(int omsGroup, OmsState state, Outboxes outboxes, Reporter reporter) {
        this.omsGroup = omsGroup;
        this.state = state;
        this.outboxes = outboxes;
        this.reporter = reporter;

        receiptedThrough = state.memory.array(Instrument.MAX_MATCHING_GROUP + 1);
        cancelAll.action = Action.CANCEL_ALL;
    }

    /** Makes sure that there is an orders stream for each matching group that has an instrument. */
    void openStreams() {
        for (int group : state.venue.matchingGroups()) {
            orders[group] = outboxes.named(Streams.orders(omsGroup, group));
            state.sent.open(group);
        }
    }

    /** Sends a trader's request on in the bytes that it came in. Returns its place among all sent to the group. */
    long forward(int group, Incoming request, byte[] batch) {
        Outbox outbox = requireNonNull(orders[group]);
        outbox.begin().bytes(batch, request.start, request.end - request.start);
        outbox.end();
        return state.sent.add(group, request.slot, request.number);
    }

    private void sendCancelAll(int instrument) {
        int group = state.venue.matchingGroup(instrument);
        Outbox outbox = requireNonNull(orders[group]);
        cancelAll.instrument = instrument;
        cancelAll.write(outbox.begin());
        outbox.end();
        state.sent.add(group, Pool.NONE, 0);
    }

    /**
     * Cancels all of an account's orders, those still on their way too, whatever the venue's state. The requests have
     * number 0, which no trader can use, and get no answer.
     */
    void cancelOrders(int slot) {
        cancelAll.account = state.accounts.getInt(slot, Accounts.ID);
        if (state.accounts.getInt(slot, Accounts.OPEN_ORDERS) > Math.max(FEW_ORDERS, state.venue.instrumentCount())) {
            cancelOnEveryInstrument();
            return;
        }
        IntHashSet instruments = new IntHashSet();
        for (int order = state.orders.firstAfter(slot, 0); order != Pool.NONE; order = state.orders.next(order)) {
            int instrument = OpenOrders.instrument(state.orders.view(order));
            if (instruments.add(instrument)) {
                sendCancelAll(instrument);
            }
        }
    }

    private void cancelOnEveryInstrument() {
        for (int instrument = 1; instrument <= state.venue.highestInstrument(); instrument++) {
            if (state.venue.matchingGroup(instrument) != 0) {
                sendCancelAll(instrument);
            }
        }
    }

    boolean hasSentTo(int group) {
        return receiptedThrough(group) > 0 || state.sent.waiting(group) > 0;
    }

    long receiptedThrough(int group) {
        return receiptedThrough.get(group);
    }

    long awaitingReceipt() {
        long waiting = 0;
        for (int group = 1; group <= Instrument.MAX_MATCHING_GROUP; group++) {
            waiting += state.sent.waiting(group);
        }
        return waiting;
    }

    void onReceipts(int group, Block block) {
        messages.wrap(block.messages());
        while (messages.nextMessage(message)) {
            Receipt receipt = Receipt.CODEC.read(message);
            receiptedThrough.set(group, receipt.firstSequence() + receipt.count() - 1);
            answer(group, receipt);
        }
    }

    private void answer(int group, Receipt receipt) {
        SentRequests sent = state.sent;
        if (receipt.omsGroup() != omsGroup || receipt.count() > sent.waiting(group)) {
            state.venue.count(Venue.STRAY_RESULTS);
            return;
        }
        for (int done = 0; done < receipt.count(); ) {
            long sequence = receipt.firstSequence() + done;
            boolean asForeseen = sequence == sent.lastAnswered(group) + 1;
            int length = sent.waitingRun(group, Math.min(Worklist.MESSAGES, receipt.count() - done));
            long run = sent.answer(group, length, sequence);
            fetchAccounts(run, length);
            if (!asForeseen) {
                correctWindows(run, length, group, sequence);
            }
            report(run, length, group, sequence);
            done += length;
        }
    }

    private void fetchAccounts(long run, int length) {
        for (int at = 0; at < length; at++) {
            lines.add(state.accounts.view(SentRequests.slot(run, at)));
        }
        lines.fetch();
    }

    private void correctWindows(long run, int length, int group, long firstSequence) {
        for (int at = 0; at < length; at++) {
            lines.add(state.windows.lineOf(
                    state.accounts.view(SentRequests.slot(run, at)), SentRequests.number(run, at)));
        }
        lines.fetch();
        for (int at = 0; at < length; at++) {
            long account = state.accounts.view(SentRequests.slot(run, at));
            long answer = ResendWindows.accepted(group, firstSequence + at);
            state.windows.correct(account, SentRequests.number(run, at), answer);
        }
    }

    private void report(long run, int length, int group, long firstSequence) {
        for (int at = 0; at < length; at++) {
            long number = SentRequests.number(run, at);
            if (number != 0) {
                reporter.accepted(state.accounts.edit(SentRequests.slot(run, at)), number, group, firstSequence + at);
            }
        }
    }
}

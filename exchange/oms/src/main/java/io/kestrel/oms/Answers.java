package io.kestrel.oms;

import io.kestrel.state.Pool;
import io.kestrel.state.Prefetcher;

/** Answers the requests that a receipt is for. An item has its entry's {@link SentRequests#flags}, its number and its sequence. */
final class Answers implements Work {
    private final OmsState state;
    private final Accounts accounts;
    private final ResendWindows windows;
    private final Reporter reporter;
    private final Prefetcher lines = new Prefetcher(Run.MESSAGES);

    private Items items = new Items(0);
    private int first;
    private int group;
    private long timeMs;
    private boolean foreseen;

    Answers(OmsState state, Reporter reporter) {
        this.state = state;
        accounts = state.accounts;
        windows = state.windows;
        this.reporter = reporter;
    }

    @Override
    public void begin(Deal deal) {
        begin(deal.matchingGroup, deal.timeMs, false);
    }

    /** The windows need no change if they have {@linkplain ResendWindows#foreseen foreseen} these answers. */
    void begin(int matchingGroup, long receiptTimeMs, boolean asForeseen) {
        group = matchingGroup;
        timeMs = receiptTimeMs;
        foreseen = asForeseen;
    }

    @Override
    public void prepare(Items run, int from, int count) {
        items = run;
        first = from;
        for (int item = from; item < from + count; item++) {
            lines.add(accounts.view(run.slot(item)));
        }
        lines.fetch();
        for (int item = from; !foreseen && item < from + count; item++) {
            lines.add(windows.lineOf(accounts.view(run.slot(item)), run.first(item)));
        }
        lines.fetch();
    }

    @Override
    public boolean isLocal(int at) {
        int item = first + at;
        return !SentRequests.isPart(items.detail(item)) && (items.first(item) != 0 || items.slot(item) == Pool.NONE);
    }

    @Override
    public void apply(int at) {
        int item = first + at;
        int slot = items.slot(item);
        long number = items.first(item);
        long sequence = items.second(item);
        if (SentRequests.isPart(items.detail(item))) {
            // A request that went out in parts is accepted with the last of them to be acknowledged.
            if (state.sent.answerPart(group, items.detail(item), slot, number)) {
                accept(slot, number, sequence, false);
            }
        } else if (number != 0) {
            accept(slot, number, sequence, foreseen);
        } else if (slot != Pool.NONE) {
            // Of this group's own requests, only the marker has a slot.
            state.uncounted.onMarkerAnswered(group, sequence);
        }
    }

    private void accept(int slot, long number, long sequence, boolean isInWindow) {
        long accountAddress = accounts.edit(slot);
        if (!isInWindow) {
            windows.correct(accountAddress, number, ResendWindows.accepted(group, sequence));
        }
        reporter.accepted(accountAddress, number, group, sequence, timeMs);
    }
}

package io.kestrel.oms;

import io.kestrel.protocol.Excerpt;
import io.kestrel.protocol.FlatResult;
import io.kestrel.protocol.NodeMessage;
import org.jspecify.annotations.Nullable;

/** Takes an excerpt of results apart, and has {@link Settlement} apply each order that they name, on one thread or several. */
final class ResultIntake {
    /** About, with its length. */
    private static final int RESULT_BYTES = 20;

    private final OmsState state;
    private final Receipts receipts;
    private final ChangeWriter changes;
    private final Partitions partitions;
    private final ResultReader results;
    private final SentRequests.Causes causes;

    ResultIntake(int omsGroup, OmsState state, Receipts receipts, ChangeWriter changes, Partitions partitions) {
        this.state = state;
        this.receipts = receipts;
        this.changes = changes;
        this.partitions = partitions;
        results = new ResultReader(omsGroup, state);
        causes = state.sent.new Causes();
    }

    void foresee(Excerpt excerpt) {
        if (!partitions.areWorthDealing(excerpt.messages().capacity() / RESULT_BYTES)) {
            results.foresee(excerpt);
        }
    }

    /** The ID through which a matching group's results have been settled. */
    long settledThrough(int group) {
        return results.lastId(group);
    }

    /** Results wait for the receipts before them, so that an answer always precedes its executions. */
    NodeMessage.@Nullable Refusal onResults(int group, Excerpt excerpt, long timeMs) {
        long lastSequence = results.open(group, excerpt);
        if (lastSequence == ResultReader.BROKEN) {
            return NodeMessage.Refusal.INCOMPLETE;
        }
        if (lastSequence > receipts.through(group)) {
            return NodeMessage.Refusal.NOT_WANTED;
        }
        if (results.hasMore()) {
            changes.beforeResults(group, timeMs);
            state.levelFreeLists(results.bytesLeft());
            causes.begin(group);
        }
        while (results.hasMore()) {
            if (partitions.begin(results.bytesLeft() / RESULT_BYTES)) {
                deal(group);
            } else {
                applyRun(group);
            }
        }
        state.sent.advanceTo(group, lastSequence);
        state.uncounted.onSettled(group, lastSequence);
        results.advance(group, excerpt);
        state.holdings.raiseVersion();
        return null;
    }

    private void applyRun(int group) {
        ResultRun run = results.nextRun();
        results.identify(run);
        for (int at = 0; at < run.count && state.venue.hasRules5(); at++) {
            FlatResult result = run.results[at];
            run.causes[at] = ResultRun.hasCause(result.kind, result.indirect) ? causes.of(result.sequence) : 0;
        }
        Settlement settlement = partitions.clerk.settlement();
        for (int named = 0; named < run.named; named++) {
            settlement.apply(run, named, group);
        }
    }

    private void deal(int group) {
        while (results.hasMore() && partitions.hasRoomFor(2)) {
            ResultReader.Glance result = results.glance();
            long cause = result.hasCause ? causes.of(result.sequence) : 0;
            partitions.add(
                    state.accounts.slot(result.account), ResultRun.detail(result.start, false), result.id, cause);
            if (result.isFill) {
                partitions.add(
                        state.accounts.slot(result.makerAccount), ResultRun.detail(result.start, true), result.id, 0);
            }
        }
        partitions.deal.entry.show(results.messages());
        partitions.deal.matchingGroup = group;
        partitions.apply(Clerk::settlement);
    }
}

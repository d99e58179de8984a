package io.kestrel.oms;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.NoOtherCase;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.PaddedCopy;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Receipt;
import io.kestrel.state.LongArray;

/** Answers requests when the matching groups' receipts for them come back. */
final class Receipts {
    /** After an outage one small block may answer millions, so it is applied this many at a time. */
    static final int SLICE_REQUESTS = 16_384;

    /** It sets how many writes a receipt makes, so the digest depends on it. */
    private static final int RUN_REQUESTS = 128;

    private final int omsGroup;
    private final OmsState state;
    private final Reporter reporter;
    private final MatchingLink matching;
    /** By matching group, the last sequence of the receipts applied. */
    private final LongArray receiptedThrough;

    private final Partitions partitions;
    private final Items run = new Items(RUN_REQUESTS);
    private final PaddedCopy block = new PaddedCopy();
    private final Reader message = new Reader();
    private Reader messages = new Reader();

    private long entryTimeMs;

    // Of the receipt that is being applied.
    private int matchingGroup;
    private long nextSequence;
    private int unanswered;
    private long timeMs;

    Receipts(
            int omsGroup,
            OmsState state,
            LongArray receiptedThrough,
            Reporter reporter,
            MatchingLink matching,
            Partitions partitions) {
        this.partitions = partitions;
        this.matching = matching;
        this.omsGroup = omsGroup;
        this.state = state;
        this.reporter = reporter;
        this.receiptedThrough = receiptedThrough;
    }

    boolean hasSentTo(int group) {
        return (through(group) > 0 || state.sent.waiting(group) > 0) && !matching.states.hasOnlyAsked(group);
    }

    /** The last sequence that a matching group has acknowledged. */
    long through(int group) {
        return receiptedThrough.get(group);
    }

    long awaited() {
        long waiting = 0;
        for (int group = 1; group <= Instrument.MAX_MATCHING_GROUP; group++) {
            waiting += state.sent.waiting(group);
        }
        return waiting;
    }

    void onBlock(int group, Block receipts, long loggedMs) {
        entryTimeMs = loggedMs;
        matchingGroup = group;
        block.copy(receipts.messages());
        messages = block.reader(0, block.length());
        resume();
    }

    boolean isPaused() {
        return unanswered > 0 || messages.remaining() > 0;
    }

    void resume() {
        for (int done = 0; done < SLICE_REQUESTS && isPaused(); ) {
            if (unanswered > 0) {
                done += answer(SLICE_REQUESTS - done);
            } else if (messages.nextMessage(message)) {
                begin(Receipt.read(message));
            }
        }
    }

    private void begin(Receipt receipt) {
        receiptedThrough.set(matchingGroup, receipt.firstSequence() + receipt.count() - 1);
        if (receipt.omsGroup() != omsGroup || receipt.count() > state.sent.waiting(matchingGroup)) {
            state.venue.count(Venue.STRAY_RESULTS);
        } else {
            nextSequence = receipt.firstSequence();
            unanswered = receipt.count();
            timeMs = receipt.timeMs();
            matching.onReceipt(matchingGroup, receipt, entryTimeMs);
            if (receipt.rules() == 0) {
                matching.states.onPassedOver(matchingGroup, receipt.count());
            } else if (receipt.count() == 0 && state.venue.hasRules5()) {
                onNotice(Notice.CODEC.read(message));
            }
        }
    }

    private void onNotice(Notice notice) {
        if (notice instanceof Notice.State told) {
            matching.states.onNotice(matchingGroup, told);
            if (told.instrument() == 0 || state.venue.matchingGroup(told.instrument()) != 0) {
                reporter.announce(told.instrument(), timeMs);
            }
        } else if (notice instanceof Notice.Started) {
            matching.handOver(matchingGroup);
        } else if (!(notice instanceof Notice.Pulled)) {
            throw new NoOtherCase(notice);
        }
    }

    /** Answers a run, or deals runs out until it has {@code enough}. Returns how many requests that was. */
    private int answer(int enough) {
        if (!partitions.begin(unanswered)) {
            return answerRun();
        }
        while (unanswered > 0 && partitions.size() < enough && partitions.hasRoomFor(RUN_REQUESTS)) {
            takeRun();
            for (int at = 0; at < run.size; at++) {
                partitions.add(run.slot(at), run.detail(at), run.first(at), run.second(at));
            }
        }
        partitions.deal.matchingGroup = matchingGroup;
        partitions.deal.timeMs = timeMs;
        partitions.apply(Clerk::answers);
        return partitions.size();
    }

    private int answerRun() {
        Answers answers = partitions.clerk.answers();
        boolean asForeseen = !state.venue.hasRules5() && nextSequence == state.sent.lastAnswered(matchingGroup) + 1;
        answers.begin(matchingGroup, timeMs, asForeseen);
        takeRun();
        answers.prepare(run, 0, run.size);
        for (int at = 0; at < run.size; at++) {
            answers.apply(at);
        }
        return run.size;
    }

    private void takeRun() {
        int length = state.sent.waitingRun(matchingGroup, Math.min(RUN_REQUESTS, unanswered));
        long sent = state.sent.answer(matchingGroup, length, nextSequence);
        run.size = 0;
        for (int at = 0; at < length; at++) {
            run.add(
                    SentRequests.slot(sent, at),
                    SentRequests.flags(sent, at),
                    SentRequests.number(sent, at),
                    nextSequence + at);
        }
        nextSequence += length;
        unanswered -= length;
    }
}

package io.kestrel.oms.funds;

import io.kestrel.oms.output.MatchingLink;
import io.kestrel.oms.output.RecordParts;
import io.kestrel.oms.output.Reporter;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.OrderCursor;
import io.kestrel.oms.tables.ResendWindows;
import io.kestrel.oms.tables.SentRequests;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.Checksum;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.NoOtherCase;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.OrderEvent;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Settings;
import io.kestrel.protocol.machine.Notice;
import io.kestrel.protocol.machine.PaddedCopy;
import io.kestrel.protocol.machine.Receipt;
import io.kestrel.protocol.machine.RollCall;
import io.kestrel.state.LongArray;
import io.kestrel.state.Pool;
import io.kestrel.state.Prefetcher;
import java.util.function.ObjLongConsumer;
import org.agrona.concurrent.UnsafeBuffer;

/** Answers requests when the matching groups' receipts for them come back. */
public final class Receipts {
    /** After an outage one small block may answer millions, so it is applied this many at a time. */
    public static final int SLICE_REQUESTS = 16_384;

    /** It sets how many writes a receipt makes, so the digest depends on it. */
    private static final int RUN_REQUESTS = 128;

    private final int omsGroup;
    private final OmsState state;
    private final Reporter reporter;
    private final RecordParts record;
    private final OrderCursor order;
    private final MatchingLink matching;
    private final ObjLongConsumer<Notice.BustStep> busts;
    private final ObjLongConsumer<Settings> settings;
    private final ObjLongConsumer<RollCall> resumes;
    /** By matching group, the last sequence of the receipts applied. */
    private final LongArray receiptedThrough;

    private final Prefetcher lines = new Prefetcher(RUN_REQUESTS);
    private final PaddedCopy block = new PaddedCopy();
    private final Reader message = new Reader();
    private Reader messages = new Reader();

    private long entryTimeMs;

    // The stream's checksum, taken through the block only as far as it is needed.
    private int checksum;
    private int summedBytes;

    // Of the receipt that is being applied.
    private int matchingGroup;
    private long id;
    private int startByte;
    private long nextSequence;
    private int unanswered;
    private long timeMs;

    public Receipts(
            int omsGroup,
            OmsState state,
            Reporter reporter,
            RecordParts record,
            MatchingLink matching,
            ObjLongConsumer<Notice.BustStep> busts,
            ObjLongConsumer<Settings> settings,
            ObjLongConsumer<RollCall> resumes) {
        this.resumes = resumes;
        this.settings = settings;
        this.busts = busts;
        this.matching = matching;
        this.omsGroup = omsGroup;
        this.state = state;
        this.reporter = reporter;
        this.record = record;
        order = new OrderCursor(state);
        receiptedThrough = state.memory.array(Instrument.MAX_MATCHING_GROUP + 1);
    }

    public boolean hasSentTo(int group) {
        return (through(group) > 0 || state.sent.waiting(group) > 0) && !matching.states.hasOnlyAsked(group);
    }

    /** The last sequence that a matching group has acknowledged. */
    public long through(int group) {
        return receiptedThrough.get(group);
    }

    /** {@code lastId} is that of the group's last receipt. */
    public OmsReply.ReceiptsAfter describeAfter(int group, Position held, long lastId) {
        return new OmsReply.ReceiptsAfter(
                lastId, matching.idleReceipts.follow(group, held, lastId), matching.answeredId(group), through(group));
    }

    /** For lost receipts, which answered no request. */
    public void passOver(int group, long throughSequence) {
        receiptedThrough.set(group, throughSequence);
    }

    public long awaited() {
        long waiting = 0;
        for (int group = 1; group <= Instrument.MAX_MATCHING_GROUP; group++) {
            waiting += state.sent.waiting(group);
        }
        return waiting;
    }

    public void onBlock(int group, Block receipts, long loggedMs) {
        entryTimeMs = loggedMs;
        matchingGroup = group;
        id = receipts.after().id();
        checksum = receipts.after().checksum();
        summedBytes = 0;
        block.copy(receipts.messages());
        messages = block.reader(0, block.length());
        resume();
    }

    public boolean isPaused() {
        return unanswered > 0 || messages.remaining() > 0;
    }

    public void resume() {
        record.onTime(entryTimeMs);
        for (int done = 0; done < SLICE_REQUESTS && isPaused(); ) {
            if (unanswered > 0) {
                done += answerRun();
            } else {
                startByte = block.length() - messages.remaining();
                if (messages.nextMessage(message)) {
                    id++;
                    begin(Receipt.read(message));
                }
            }
        }
    }

    private void begin(Receipt receipt) {
        receiptedThrough.set(matchingGroup, receipt.firstSequence() + receipt.count() - 1);
        if (receipt.omsGroup() != omsGroup || receipt.count() > state.sent.waiting(matchingGroup)) {
            state.venue.count(VenueTable.STRAY_RESULTS);
        } else {
            nextSequence = receipt.firstSequence();
            unanswered = receipt.count();
            timeMs = receipt.timeMs();
            matching.onReceipt(matchingGroup, receipt, entryTimeMs);
            if (receipt.rules() == 0) {
                matching.states.onPassedOver(matchingGroup, receipt.count());
            } else if (receipt.count() == 0 && state.venue.hasRules5()) {
                onNotice(Notice.CODEC.read(message));
            } else if (matching.idleReceipts.areQuestions(matchingGroup, receipt.count())) {
                noteIdle();
            }
        }
    }

    private void noteIdle() {
        if (state.venue.hasRules6()) {
            checksum = Checksum.extend(checksum, new UnsafeBuffer(block.bytes()), summedBytes, startByte - summedBytes);
            summedBytes = startByte;
            matching.idleReceipts.add(matchingGroup, id, checksum);
        }
    }

    private void onNotice(Notice notice) {
        if ((notice instanceof Notice.State plain && plain.calls().isEmpty())
                || notice instanceof Notice.Time
                || notice instanceof Notice.QuestionsLost) {
            noteIdle();
        }
        if (notice instanceof Notice.State told) {
            if (state.venue.hasRules6()) {
                told.settings().forEach(latest -> settings.accept(latest, entryTimeMs));
            }
            if (state.venue.has(Feature.BOUNDING_MARKET_BUYS)) {
                told.ceiling().forEach(price -> state.markets.setCeiling(told.instrument(), price));
            }
            matching.states.onNotice(matchingGroup, told);
            for (RollCall call : told.calls()) {
                if (state.venue.hasRules6() && matching.rolls.onRelayed(matchingGroup, call)) {
                    resumes.accept(call, entryTimeMs);
                }
            }
            if (told.instrument() == 0 || state.venue.matchingGroup(told.instrument()) != 0) {
                reporter.announce(told.instrument(), timeMs);
            }
        } else if (notice instanceof Notice.BustStep step) {
            busts.accept(step, entryTimeMs);
        } else if (notice instanceof Notice.Triggered stop) {
            onTriggered(stop);
        } else if (notice instanceof Notice.QuestionsLost) {
            matching.onQuestionsLost(matchingGroup);
        } else if (notice instanceof Notice.Started) {
            matching.handOver(matchingGroup);
        } else if (notice instanceof Notice.Time time) {
            if (time.overestimated()) {
                matching.doubtTimeOf(matchingGroup);
            }
        } else if (!(notice instanceof Notice.Pulled)) {
            throw new NoOtherCase(notice);
        }
    }

    private void onTriggered(Notice.Triggered stop) {
        int slot = state.accounts.slot(stop.account());
        if (stop.instrument() != 0 && state.venue.hasRules6()) {
            moveTo(slot, stop.request());
            record.writer.triggered(stop, matchingGroup, timeMs);
        } else {
            note(OrderEvent.Kind.TRIGGERED, slot, stop.request(), 0);
        }
        if (order.exists()) {
            order.onTriggered();
        }
    }

    private void note(OrderEvent.Kind kind, int slot, long request, long sequence) {
        moveTo(slot, request);
        record.writer.note(kind, order, request, matchingGroup, sequence, timeMs);
    }

    private void moveTo(int slot, long request) {
        order.account.lookAt(slot);
        order.moveToRequest(request, Pool.NONE);
    }

    /** A part is read alone, so the requests of earlier ones are named. */
    private void record(long run, int length, long firstPlace) {
        record.writer.receipt(matchingGroup, firstPlace, length, nextSequence, timeMs);
        for (int at = 0; at < length && firstPlace + at <= record.sentBeforeCut(matchingGroup); at++) {
            if (!SentRequests.isPart(run, at) && SentRequests.number(run, at) != 0) {
                note(
                        OrderEvent.Kind.ACCEPTED,
                        SentRequests.slot(run, at),
                        SentRequests.number(run, at),
                        nextSequence + at);
            }
        }
        record.announceCensus(matchingGroup, entryTimeMs);
    }

    private int answerRun() {
        SentRequests sent = state.sent;
        boolean asForeseen = nextSequence == sent.lastAnswered(matchingGroup) + 1;
        int length = sent.waitingRun(matchingGroup, Math.min(RUN_REQUESTS, unanswered));
        long run = sent.answer(matchingGroup, length, nextSequence);
        fetchAccounts(run, length);
        if (!asForeseen) {
            correctWindows(run, length, matchingGroup, nextSequence);
        }
        report(run, length, matchingGroup, nextSequence);
        record(run, length, sent.lastAnswered(matchingGroup) - length + 1);
        nextSequence += length;
        unanswered -= length;
        return length;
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
            long accountAddress = state.accounts.view(SentRequests.slot(run, at));
            long answer = ResendWindows.accepted(group, firstSequence + at);
            if (!SentRequests.isPart(run, at)) {
                state.windows.correct(accountAddress, SentRequests.number(run, at), answer);
            }
        }
    }

    private void report(long run, int length, int group, long firstSequence) {
        for (int at = 0; at < length; at++) {
            long number = SentRequests.number(run, at);
            if (SentRequests.isPart(run, at)) {
                state.sent.onPartAnswered(group, run, at);
                onPart(SentRequests.slot(run, at), number, group, firstSequence + at);
            } else if (number != 0) {
                reporter.accepted(
                        state.accounts.edit(SentRequests.slot(run, at)), number, group, firstSequence + at, timeMs);
            } else if (SentRequests.slot(run, at) != Pool.NONE) {
                // Of this group's own requests, only the marker has a slot.
                state.uncounted.onMarkerAnswered(group, firstSequence + at);
            }
        }
    }

    /** A request that went out in parts is accepted with the last of them to be acknowledged. */
    private void onPart(int slot, long number, int group, long sequence) {
        if (state.sent.answerPart(slot, number)) {
            long accountAddress = state.accounts.edit(slot);
            state.windows.correct(accountAddress, number, ResendWindows.accepted(group, sequence));
            reporter.accepted(accountAddress, number, group, sequence, timeMs);
            note(OrderEvent.Kind.ACCEPTED, slot, number, sequence);
        }
    }
}

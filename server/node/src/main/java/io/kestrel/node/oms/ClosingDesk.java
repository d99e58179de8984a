package io.kestrel.node.oms;

import io.kestrel.node.common.CommonParts;
import io.kestrel.oms.OmsMachine;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.replication.raft.GroupClock;
import java.util.Optional;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/**
 * Lets readers close days, unless the date is disputed or a guess: a closing can never be undone. A guess goes into the log,
 * since the next reboot would otherwise find it there and take it for the truth.
 */
final class ClosingDesk {
    private static final String GUESS = "its date was taken from its hosts' clocks after a long outage; "
            + "check those clocks, and run kestrel set-time";

    private final CommonParts node;
    private final GroupClock clock;
    private boolean proposing;

    ClosingDesk(CommonParts node) {
        this.node = node;
        clock = node.replica().clock();
    }

    void close(OmsMachine oms, OmsCall.CloseDays call, Consumer<DirectBuffer> reply) {
        // A follower of 0.6.0 asks by itself when it has seen the clocks come back.
        Optional<String> objection =
                call.basis() == Change.Basis.RETURN ? Optional.of("only a reader closes days") : doubt(oms);
        if (objection.isPresent()) {
            reply.accept(OmsReply.CODEC.encode(new OmsReply.Failed(objection.get())));
        } else {
            node.call(OmsCall.CODEC.encode(new OmsCall.CloseDays(call.readerTimeMs())), reply);
        }
    }

    /** A leader that has been deposed may have missed a {@code set-time}. */
    void tellDate(OmsMachine oms, Consumer<DirectBuffer> reply) {
        var date = new OmsReply.Date(clock.timeMs(), doubt(oms).orElse(""));
        node.proposer().confirm(() -> reply.accept(OmsReply.CODEC.encode(date)));
    }

    private Optional<String> doubt(OmsMachine oms) {
        return clock.dispute().or(() -> guess(oms)).or(clock::disputeAtMatching);
    }

    /** On the leader: what an operator must see to, if the date is a guess. */
    Optional<String> guess(OmsMachine oms) {
        return node.replica().isLeading() && (clock.isGuess() || oms.isDateAGuess())
                ? Optional.of(GUESS)
                : Optional.empty();
    }

    /** Call it on a leader before its first proposal, and then whenever the machine is at rest. */
    void logGuess(OmsMachine oms) {
        if (clock.isGuess() && !oms.isDateAGuess() && !proposing) {
            log(oms, true);
        }
    }

    void onTimeSet(OmsMachine oms) {
        log(oms, false);
    }

    void onLeadChanged() {
        proposing = false;
    }

    private void log(OmsMachine oms, boolean guess) {
        if (Feature.GUESSED_DATES.isIn(oms.rules().started())) {
            proposing = true;
            node.call(OmsCall.CODEC.encode(new OmsCall.MarkDate(guess)), reply -> proposing = false);
        }
    }
}

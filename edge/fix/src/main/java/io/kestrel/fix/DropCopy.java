package io.kestrel.fix;

import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.TraderMessage;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quickfix.field.ClOrdID;
import quickfix.field.ExecType;
import quickfix.field.OrdStatus;
import quickfix.field.OrdType;
import quickfix.field.Symbol;
import quickfix.field.Text;

/** The messages of a session that only watches. It has no tickets, so all that it says of an order comes from the report. */
final class DropCopy {
    /** Above every report's number. A firm that resumes from a number with this added gets all statuses again. */
    private static final long AMONG_STATUSES = 100_000_000_000_000_000L;

    private static final String NO_SYMBOL = "[N/A]";

    private final ExecutionReports executions;
    private final Replies replies;
    private final String statusIdStart;
    private long statuses;

    /** The latest order of a snapshot, until it is known whether another follows. */
    private OmsReply.@Nullable Order held;

    /** Nothing counts an account's drop copies, so a {@code random} number keeps the ExecIDs of their statuses apart. */
    DropCopy(ExecutionReports executions, long random) {
        this.executions = executions;
        this.replies = executions.replies();
        this.statusIdStart = replies.account() + "s" + Long.toUnsignedString(random, Character.MAX_RADIX) + ".";
    }

    static boolean isAmongStatuses(long execIdEnd) {
        return execIdEnd >= AMONG_STATUSES;
    }

    static long reportIn(long execIdEnd) {
        return isAmongStatuses(execIdEnd) ? execIdEnd - AMONG_STATUSES : execIdEnd;
    }

    @Nullable
    Reply apply(Report report) {
        Reply message =
                report.enteredInstrument != 0 || report.enteredUnlisted ? onEntry(report) : executions.apply(report);
        String id = report.clientOrderId();
        if (message != null && !id.isEmpty()) {
            message.setString(ClOrdID.FIELD, id);
        }
        return message;
    }

    /**
     * The last status's ExecID ends with the report that the session goes on after, so a firm can resume from it as from any other.
     * The others have {@link #AMONG_STATUSES} added.
     */
    void onSnapshot(TraderMessage.Snapshot part, Consumer<Supplier<Reply>> out) {
        for (OmsReply.Order order : part.orders()) {
            release(AMONG_STATUSES + part.lastReport(), out);
            held = order;
        }
        if (!part.more()) {
            release(part.lastReport(), out);
        }
    }

    private void release(long lastReport, Consumer<Supplier<Reply>> out) {
        OmsReply.Order order = held;
        if (order != null) {
            held = null;
            out.accept(() -> replies.statusOfForeign(order, statusIdStart + ++statuses + "-", lastReport));
        }
    }

    private Reply onEntry(Report report) {
        Ticket order = replies.foreign(report.enteredOrder());
        switch (report.kind) {
            case ACCEPTED -> {
                return replies.execution(order, ExecType.NEW, report);
            }
            case MISSED -> {
                order.end(OrdStatus.CANCELED);
                Reply ended = replies.execution(order, ExecType.CANCELED, report);
                ended.setString(Text.FIELD, "missed");
                return ended;
            }
            default -> {
                order.end(OrdStatus.REJECTED);
                return withoutUnknowns(executions.refusal(order, report), report);
            }
        }
    }

    /** A price that could not be counted in ticks is zero, like a market order's. */
    private static Reply withoutUnknowns(Reply refusal, Report report) {
        if (report.enteredUnlisted) {
            refusal.setString(Symbol.FIELD, NO_SYMBOL);
        }
        if (report.enteredUnlisted || (report.enteredPrice == 0 && report.outcome == Outcome.INVALID_PRICE)) {
            refusal.removeField(OrdType.FIELD);
        }
        return refusal;
    }
}

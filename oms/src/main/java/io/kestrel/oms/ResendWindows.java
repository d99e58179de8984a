package io.kestrel.oms;

import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Request;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;

/** For each account's latest {@link Report#RESEND_WINDOW} requests, a hash of the content and the answer. */
@SuppressWarnings("EnumOrdinal") // An outcome is stored as it is sent.
final class ResendWindows {
    /** The answer to a request that matching has not yet acknowledged: accepted, with no group or sequence. */
    static final long PENDING = 0;

    private static final Outcome[] OUTCOMES = Outcome.values();
    private static final int SEQUENCE_BITS = 56;
    private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final Accounts accounts;
    private final Pool windows;

    ResendWindows(Memory memory, Accounts accounts) {
        this.accounts = accounts;
        windows = new Pool(memory, 2 * Report.RESEND_WINDOW);
    }

    static long accepted(int matchingGroup, long sequence) {
        return (long) matchingGroup << SEQUENCE_BITS | sequence;
    }

    /** A refusal has no group, which tells it from an acceptance. */
    static long refused(Outcome outcome) {
        return outcome.ordinal();
    }

    static int group(long answer) {
        return (int) (answer >>> SEQUENCE_BITS);
    }

    static long sequence(long answer) {
        return group(answer) == 0 ? 0 : answer & ((1L << SEQUENCE_BITS) - 1);
    }

    static Outcome outcome(long answer) {
        return group(answer) == 0 ? OUTCOMES[(int) answer] : Outcome.ACCEPTED;
    }

    /** Gives the account a window, unless it has one. */
    void open(int slot) {
        if (window(slot) == Pool.NONE) {
            accounts.setInt(slot, Accounts.WINDOW, windows.allocate());
        }
    }

    /** Whether a number that is not above the account's last is in its window. */
    boolean holds(int slot, long number) {
        return number > 0 && number > accounts.get(slot, Accounts.LAST_REQUEST) - Report.RESEND_WINDOW;
    }

    void record(int slot, Request request, long answer) {
        windows.set(window(slot), contentField(request.number), hash(request));
        windows.set(window(slot), contentField(request.number) + 1, answer);
    }

    void answer(int slot, long number, long answer) {
        if (holds(slot, number)) {
            windows.set(window(slot), contentField(number) + 1, answer);
        }
    }

    long answer(int slot, long number) {
        return windows.get(window(slot), contentField(number) + 1);
    }

    boolean hasSameContent(int slot, Request request) {
        return windows.get(window(slot), contentField(request.number)) == hash(request);
    }

    private int window(int slot) {
        return accounts.getInt(slot, Accounts.WINDOW);
    }

    private static int contentField(long number) {
        return 2 * (int) (number & (Report.RESEND_WINDOW - 1));
    }

    /** Each step is reversible, so a change in any one field always shows. */
    private static long hash(Request request) {
        int choices = request.action.ordinal() << 3 | request.tif.ordinal() << 1 | (request.buy ? 1 : 0);
        long hash = stir((long) request.instrument << Integer.SIZE | choices);
        return stir(stir(hash + request.price) + request.quantity) + request.target;
    }

    private static long stir(long value) {
        long product = value * ODD_MULTIPLIER;
        return product ^ product >>> Integer.SIZE;
    }
}

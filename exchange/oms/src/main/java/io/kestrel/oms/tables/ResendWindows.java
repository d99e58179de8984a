package io.kestrel.oms.tables;

import static io.kestrel.state.Fields.getInt;
import static io.kestrel.state.Fields.getLong;

import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;

/**
 * For each account's latest {@link Report#RESEND_WINDOW} requests, a hash of the content and the answer. An accepted
 * request's answer is written before its receipt comes, foreseeing that its sequence will be its place among the
 * requests sent to its matching group. That holds while no other group sends there, and saves a cache miss a request.
 */
@SuppressWarnings("EnumOrdinal") // An outcome is stored as it is sent.
public final class ResendWindows {
    /** The answer to a request that matching has not yet acknowledged: accepted, with no group or sequence. */
    public static final long PENDING = 0;

    private static final Outcome[] OUTCOMES = Outcome.values();
    private static final int WINDOW_WORDS = 2 * Report.RESEND_WINDOW;
    private static final int MAX_WORDS = 1 << 30;
    private static final int GROUP_SHIFT = 56;
    /** A foreseen answer has its group a byte lower. */
    private static final int FORESEEN_SHIFT = 48;

    private final Accounts accounts;
    private final SentRequests sent;
    /** Pairs of words. Window 0 belongs to no account. */
    private final LongArray entries;

    ResendWindows(Memory memory, Accounts accounts, SentRequests sent) {
        this.accounts = accounts;
        this.sent = sent;
        entries = memory.array(WINDOW_WORDS);
    }

    public static long accepted(int matchingGroup, long sequence) {
        return (long) matchingGroup << GROUP_SHIFT | sequence;
    }

    public static long foreseen(int matchingGroup, long place) {
        return (long) matchingGroup << FORESEEN_SHIFT | place;
    }

    /** A refusal has no group, which tells it from an acceptance. */
    public static long refused(Outcome outcome) {
        return outcome.ordinal();
    }

    public static int group(long answer) {
        return (int) (answer >>> GROUP_SHIFT);
    }

    public static long sequence(long answer) {
        return group(answer) == 0 ? 0 : answer & ((1L << GROUP_SHIFT) - 1);
    }

    public static Outcome outcome(long answer) {
        return group(answer) == 0 ? OUTCOMES[(int) answer] : Outcome.ACCEPTED;
    }

    /** Whether no further account can be given a window, because their array cannot grow. */
    public boolean isFull() {
        return entries.length() > MAX_WORDS - WINDOW_WORDS;
    }

    int count() {
        return entries.length() / WINDOW_WORDS - 1;
    }

    /** Gives the account a window, unless it has one. */
    public void open(int slot) {
        if (accounts.getInt(slot, Accounts.WINDOW) == Pool.NONE) {
            accounts.setInt(slot, Accounts.WINDOW, entries.length());
            entries.grow(entries.length() + WINDOW_WORDS);
        }
    }

    /** Whether a number that is not above the account's last is in its window. */
    public static boolean holds(long accountAddress, long number) {
        return number > 0 && number > getLong(accountAddress, Accounts.LAST_REQUEST) - Report.RESEND_WINDOW;
    }

    public void record(long accountAddress, long number, long hash, long answer) {
        long entry = entries.edit(indexOf(accountAddress, number), 2);
        entries.putLong(entry, 0, hash);
        entries.putLong(entry, 1, answer);
        entries.addToDigest(hash + number);
    }

    /** Replaces a foreseen answer, unless the window has moved past it. */
    public void correct(long accountAddress, long number, long answer) {
        if (holds(accountAddress, number)) {
            entries.putLong(entries.edit(indexOf(accountAddress, number) + 1, 1), 0, answer);
        }
    }

    public long answer(long accountAddress, long number) {
        long answer = entries.get(indexOf(accountAddress, number) + 1);
        int group = (int) (answer >>> FORESEEN_SHIFT);
        if (group == 0 || group(answer) != 0) {
            return answer;
        }
        long place = answer - foreseen(group, 0);
        return place > sent.lastAnswered(group) ? PENDING : accepted(group, place);
    }

    public long lineOf(long accountAddress, long number) {
        return entries.lineOf(indexOf(accountAddress, number));
    }

    public long hash(long accountAddress, long number) {
        return entries.get(indexOf(accountAddress, number));
    }

    private static int indexOf(long accountAddress, long number) {
        return getInt(accountAddress, Accounts.WINDOW) + 2 * ((int) number & (Report.RESEND_WINDOW - 1));
    }
}

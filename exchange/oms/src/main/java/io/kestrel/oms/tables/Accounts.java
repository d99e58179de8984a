package io.kestrel.oms.tables;

import io.kestrel.oms.memory.UsedIds;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Eras;
import io.kestrel.protocol.Generations;
import io.kestrel.state.Fields;
import io.kestrel.state.IntArray;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import io.kestrel.state.Prefetcher;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The accounts that are placed in this group. One gets a slot when it is first used, so adding millions costs nothing.
 * What every request needs is packed apart from the rest, to fit a cache line.
 *
 * <p>An account goes by three names. Its {@code accountId} is the one in messages. Its {@code slot} is its row here, and
 * never changes. An {@code accountAddress} comes from {@link #view} or {@link #edit}, and lasts until another account is opened.
 */
public final class Accounts {
    public static final int MAX_RANGES = 10_000;

    // Fields for get and set.
    /** The live session's number, or zero. */
    public static final int SESSION = 0;

    public static final int LAST_REQUEST = 1;
    public static final int LAST_REPORT = 2;
    /** A bit for each matching group, modulo 64, that has had an order since the account had none. Zero if unknown. */
    private static final int ORDER_GROUPS = 7;

    private static final int HOT_FIELDS = 8;

    // Fields for getInt and setInt, which follow those in the same record.
    private static final int FLAGS = 6;
    public static final int CASH_HOLDING = 7;
    public static final int WINDOW = 8;
    static final int OLDEST_PAGE = 9;
    public static final int NEWEST_PAGE = 10;
    public static final int OPEN_ORDERS = 11;
    static final int NEWEST_HOLDING = 12;
    public static final int ID = 13;

    // Fields for detail and setDetail.
    public static final int LOGINS = 0;
    public static final int TOKEN = 1;
    public static final int OUSTED_TOKEN = 2;
    public static final int KEY_SERIAL = 3;
    public static final int GATEWAY = 4;
    public static final int RATE_LIMIT = 5;
    public static final int ORDER_LIMIT = 6;
    static final int RATE_SECOND = 7;
    static final int RATE_COUNT = 8;
    public static final int LAST_SURE_REPORT = 9;
    private static final int DETAIL_FIELDS = 10;

    // Fields for extra and setExtra, which only the second rules use.
    /** The account's orders through this request are all closed or being cancelled. */
    public static final int CANCELLED_THROUGH = 0;
    /** Its orders through this request came from an earlier session that had asked for cancel-on-disconnect. */
    public static final int PROTECTED_THROUGH = 1;

    public static final int HOLDINGS = 2;
    static final int PENDING_AMENDS = 3;
    public static final int IDLE_SECOND = 4;
    public static final int IDLE_COUNT = 5;
    private static final int EXTRA_FIELDS = 6;

    private static final int RANGE_WORDS = 3;
    private static final AccountRange NO_ACCOUNTS = new AccountRange(1, 0, 1);

    // Flags.
    public static final int STOPPED = 1;
    public static final int OWN_LIMITS = 2;

    public static final int CANCEL_ON_DISCONNECT = 4;
    /** Nobody has logged in since a restore or a forced admission, so the stored login may not be the latest. */
    public static final int RESTORED = 8;
    /** Nobody has logged in since a forced admission, so reports after the last sure one may have been given twice. */
    private static final int IN_DOUBT = 16;
    /** The first to log in held none of those reports, but another program may. Only under the fourth rules. */
    private static final int OTHERS_IN_DOUBT = 32;
    /** The latest session has asked for cancel-on-disconnect itself. Only under the fifth rules. */
    public static final int MARKS_ORDERS = 64;
    /** It has used a client order ID or been watched, so its reports say more. Only under the fifth rules. */
    public static final int DESCRIBES_ORDERS = 128;

    /** The flags' second byte repeats a small {@link #KEY_SERIAL}, so that a request need not fetch the details. Only under the fifth rules. */
    private static final int SMALL_SERIALS = 0xFF;

    /** The flags' high half is a row of {@link FeeSchedules}. */
    static final int MAX_FEE_SCHEDULE = 0xFFFF;

    public final UsedIds used = new UsedIds();

    private final IntArray slots;
    private final Pool hot;
    private final Pool details;
    private final LongArray extras;
    /** For each range, its first account, its last and its stride. */
    private final LongArray ranges;

    /** Where the report numbers of an account start when it is first used. */
    private final LongArray reportsStart;

    Accounts(Memory memory) {
        slots = new IntArray(memory, 1);
        hot = new Pool(memory, HOT_FIELDS);
        details = new Pool(memory, DETAIL_FIELDS);
        ranges = memory.array(0);
        reportsStart = memory.array(1);
        extras = memory.since(OmsState.LAYOUT_OF_RULES_2).array(0);
    }

    /** No report number is given out twice, so a trader who resumes from before a restore is told of the gap. */
    public void startGeneration(long generation) {
        reportsStart.set(0, Generations.start(generation));
        for (int slot = 1; slot <= lastSlot(); slot++) {
            set(slot, LAST_REPORT, reportsStart.get(0));
            setFlag(slot, RESTORED, true);
            setFlag(slot, IN_DOUBT | OTHERS_IN_DOUBT, false);
        }
    }

    /** A forced admission may have lost reports that traders hold. Each account's next login shows whether its trader does. */
    public void startEra(long era) {
        reportsStart.set(0, Eras.leap(reportsStart.get(0), era));
        for (int slot = 1; slot <= lastSlot(); slot++) {
            if (!has(slot, IN_DOUBT | OTHERS_IN_DOUBT)) {
                setDetail(slot, LAST_SURE_REPORT, get(slot, LAST_REPORT));
            }
            setFlag(slot, IN_DOUBT, true);
            setFlag(slot, RESTORED, true);
            if (has(slot, DESCRIBES_ORDERS)) {
                // It may have watchers, and none of them must be able to make the numbers leap under a live session.
                leapIfDoubted(slot, Long.MAX_VALUE);
            }
        }
    }

    /** Every trader is then told that reports were lost, however few it holds. */
    public void leapAllDoubted() {
        for (int slot = 1; slot <= lastSlot(); slot++) {
            leapIfDoubted(slot, Long.MAX_VALUE);
        }
    }

    /** For a reader that holds this report and has no login. Unless the numbers leap, the doubt stays for others. */
    public void leapIfDoubted(int slot, long heldReport) {
        if (has(slot, IN_DOUBT | OTHERS_IN_DOUBT) && heldReport > detail(slot, LAST_SURE_REPORT)) {
            set(slot, LAST_REPORT, reportsStart.get(0));
            setFlag(slot, IN_DOUBT | OTHERS_IN_DOUBT, false);
        }
    }

    /** Changes with each restore and forced admission. */
    public long reportsStart() {
        return reportsStart.get(0);
    }

    /** Whether a restore or a forced admission may have lost a login, and none has come since. The slot may be {@link Pool#NONE}. */
    public boolean mayHaveLostLogin(int slot) {
        return has(slot, RESTORED) || (detail(slot, LOGINS) == 0 && reportsStart.get(0) != 0);
    }

    /**
     * If a trader may hold reports that were lost, the numbers leap, so that whoever resumes from before is told of it.
     * The client that logged in last is known to hold none, but nothing shows where another got its reports.
     */
    public void settleDoubt(int slot, long heldReport, boolean sameClient) {
        boolean doubted = has(slot, IN_DOUBT) || (has(slot, OTHERS_IN_DOUBT) && !sameClient);
        if (doubted) {
            boolean leaps = heldReport > detail(slot, LAST_SURE_REPORT);
            if (leaps) {
                set(slot, LAST_REPORT, reportsStart.get(0));
            }
            setFlag(slot, IN_DOUBT, false);
            setFlag(slot, OTHERS_IN_DOUBT, !leaps);
        }
    }

    /** Before the fourth rules, only the first login is doubted. */
    public void settleDoubt(int slot, long heldReport) {
        if (has(slot, IN_DOUBT) && heldReport > detail(slot, LAST_SURE_REPORT)) {
            set(slot, LAST_REPORT, reportsStart.get(0));
        }
        setFlag(slot, IN_DOUBT, false);
    }

    public List<AccountRange> ranges() {
        return IntStream.range(0, ranges.length() / RANGE_WORDS)
                .mapToObj(this::range)
                .takeWhile(range -> !range.equals(NO_ACCOUNTS))
                .toList();
    }

    private AccountRange range(int index) {
        int at = index * RANGE_WORDS;
        return new AccountRange((int) ranges.get(at), (int) ranges.get(at + 1), (int) ranges.get(at + 2));
    }

    public void place(AccountRange range) {
        setRange(ranges.length() / RANGE_WORDS, range);
    }

    public void replaceRanges(List<AccountRange> all) {
        for (int index = Math.max(all.size(), ranges().size()) - 1; index >= 0; index--) {
            setRange(index, index < all.size() ? all.get(index) : NO_ACCOUNTS);
        }
    }

    private void setRange(int index, AccountRange range) {
        int at = index * RANGE_WORDS;
        ranges.grow(at + RANGE_WORDS);
        ranges.set(at, range.first());
        ranges.set(at + 1, range.last());
        ranges.set(at + 2, range.stride());
    }

    public boolean isPlaced(int accountId) {
        if (slot(accountId) != Pool.NONE) {
            return true;
        }
        for (int at = 0; at < ranges.length() / RANGE_WORDS; at++) {
            if (range(at).contains(accountId)) {
                return true;
            }
        }
        return false;
    }

    /** {@link Pool#NONE}, whose fields read as zero, unless the account is this group's and has been used. */
    public int slot(int accountId) {
        return slots.getOrZero(accountId);
    }

    /** The slot of a placed account. */
    public int open(int accountId) {
        int slot = slot(accountId);
        if (slot == Pool.NONE) {
            slot = hot.allocate();
            details.allocate();
            setInt(slot, ID, accountId);
            set(slot, LAST_REPORT, reportsStart.get(0));
            slots.grow(accountId + 1);
            slots.set(accountId, slot);
            slots.addToDigest(accountId);
            used.add(accountId);
        }
        return slot;
    }

    /** No higher account has a slot. */
    public int highestUsedAccount() {
        return slots.length() - 1;
    }

    public int lastSlot() {
        return hot.size();
    }

    public long get(int slot, int field) {
        return Fields.getLong(hot.view(slot), field);
    }

    public void set(int slot, int field, long value) {
        hot.set(slot, field, value);
    }

    /** Takes an address from {@link #edit}. */
    public long nextReport(long accountAddress) {
        return countReports(accountAddress, 1);
    }

    /** The same for several. Returns the last one's number. */
    public long countReports(long accountAddress, int count) {
        long number = Fields.getLong(accountAddress, LAST_REPORT) + count;
        hot.putLong(accountAddress, LAST_REPORT, number);
        return number;
    }

    /** Takes an address from {@link #edit}. */
    void countOrders(long accountAddress, int change) {
        hot.putInt(accountAddress, OPEN_ORDERS, Fields.getInt(accountAddress, OPEN_ORDERS) + change);
    }

    /** Call it before the order is counted, with an address from {@link #edit}. Only under the fourth rules. */
    void noteOrderIn(long accountAddress, int matchingGroup) {
        long groups = Fields.getLong(accountAddress, ORDER_GROUPS);
        if (Fields.getInt(accountAddress, OPEN_ORDERS) == 0) {
            hot.putLong(accountAddress, ORDER_GROUPS, 1L << matchingGroup);
        } else if (groups != 0) {
            hot.putLong(accountAddress, ORDER_GROUPS, groups | 1L << matchingGroup);
        }
    }

    public boolean mayHaveOrdersIn(int slot, int matchingGroup) {
        long groups = get(slot, ORDER_GROUPS);
        return groups == 0 || (groups & 1L << matchingGroup) != 0;
    }

    /** Takes an address from {@link #edit}. */
    public void setLastRequest(long accountAddress, long number) {
        hot.putLong(accountAddress, LAST_REQUEST, number);
    }

    /** Turns accounts into their slots, and lists their lines. The loop is so short that its own misses overlap. */
    public void findAndList(int[] accountIds, int count, Prefetcher lines) {
        for (int at = 0; at < count; at++) {
            accountIds[at] = slot(accountIds[at]);
        }
        lines.addAll(hot, accountIds, count);
    }

    public int getInt(int slot, int field) {
        return Fields.getInt(hot.view(slot), field);
    }

    void setInt(int slot, int field, int value) {
        hot.putInt(hot.edit(slot), field, value);
    }

    /** An account's address for reading with {@link Fields}, valid until another account is opened. */
    public long view(int slot) {
        return hot.view(slot);
    }

    /** The same for writing too. */
    public long edit(int slot) {
        return hot.edit(slot);
    }

    public long detail(int slot, int field) {
        return details.get(slot, field);
    }

    public void setDetail(int slot, int field, long value) {
        details.set(slot, field, value);
    }

    public long extra(int slot, int field) {
        int at = slot * EXTRA_FIELDS + field;
        return at < extras.length() ? extras.get(at) : 0;
    }

    /** Lists the line that counts an account's amends, if it has one. */
    public void listAmendCount(int slot, Prefetcher lines) {
        int at = slot * EXTRA_FIELDS + PENDING_AMENDS;
        if (at < extras.length()) {
            lines.add(extras.lineOf(at));
        }
    }

    public void setExtra(int slot, int field, long value) {
        extras.grow((slot + 1) * EXTRA_FIELDS);
        extras.set(slot * EXTRA_FIELDS + field, value);
    }

    void addExtra(int slot, int field, long change) {
        setExtra(slot, field, extra(slot, field) + change);
    }

    public boolean has(int slot, int flag) {
        return hasAny(view(slot), flag);
    }

    public static boolean hasAny(long accountAddress, int flags) {
        return (Fields.getInt(accountAddress, FLAGS) & flags) != 0;
    }

    public void setFlag(int slot, int flag, boolean on) {
        setInt(slot, FLAGS, (getInt(slot, FLAGS) & ~flag) | (on ? flag : 0));
        hot.addToDigest(slot + (long) getInt(slot, FLAGS));
    }

    /** Of the latest session's key. */
    public long keySerial(int slot, long accountAddress) {
        int small = Fields.getInt(accountAddress, FLAGS) >>> Byte.SIZE & SMALL_SERIALS;
        return small != 0 ? small : detail(slot, KEY_SERIAL);
    }

    /** For a request that comes with no login. */
    public void setKeySerial(int slot, int serial) {
        if (detail(slot, KEY_SERIAL) != serial) {
            setDetail(slot, KEY_SERIAL, serial);
            repeatKeySerial(slot, serial);
        }
    }

    public void repeatKeySerial(int slot, int serial) {
        int small = serial <= SMALL_SERIALS ? serial : 0;
        setInt(slot, FLAGS, (getInt(slot, FLAGS) & ~(SMALL_SERIALS << Byte.SIZE)) | small << Byte.SIZE);
    }

    static int feeSchedule(long accountAddress) {
        return Fields.getInt(accountAddress, FLAGS) >>> Short.SIZE;
    }

    void setFeeSchedule(int slot, int schedule) {
        setInt(slot, FLAGS, (getInt(slot, FLAGS) & ~(MAX_FEE_SCHEDULE << Short.SIZE)) | schedule << Short.SIZE);
    }
}

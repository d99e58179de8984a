package io.kestrel.oms;

import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Addressees;
import io.kestrel.protocol.FlatResult;
import io.kestrel.protocol.PaddedCopy;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Result;
import java.util.Arrays;

/**
 * Results of an excerpt. The orders that they name are counted from 0: each result's own, and after it a fill's maker.
 */
final class ResultRun extends Run {
    /** What does not decode is for account 0, which no group has. */
    final FlatResult[] results = new FlatResult[MESSAGES];

    /** How far each result's ID lies beyond that of this group's result before it. */
    final long[] idSteps = new long[MESSAGES];

    // By result. They are set just before it is applied.
    final long[] ids = new long[MESSAGES];
    final long[] causes = new long[MESSAGES];

    int named;

    // By named order. The slots are exact, because results open no accounts.
    final int[] resultOf = new int[2 * MESSAGES];
    final boolean[] isMaker = new boolean[2 * MESSAGES];
    final int[] slots = new int[2 * MESSAGES];
    final int[] likelyPages = new int[2 * MESSAGES];

    private final int omsGroup;
    private final Result unusual = new Result();

    ResultRun(int omsGroup) {
        super(ResultLookahead.MOST_LINES);
        this.omsGroup = omsGroup;
        Arrays.setAll(results, unused -> new FlatResult());
    }

    @Override
    void decode(PaddedCopy excerpt) {
        try {
            readResults(excerpt);
        } catch (MalformedException e) {
            // Only in one that is foreseen. It will be refused as incomplete.
            count = named = 0;
            end = excerpt.length();
        }
    }

    private void readResults(PaddedCopy excerpt) {
        int at = start;
        int size = 0;
        int orders = 0;
        for (; size < MESSAGES && at < excerpt.length(); size++) {

            at = read(excerpt, at, size);
            // A maker is written for every result, and kept only for a fill.
            resultOf[orders] = resultOf[orders + 1] = size;
            isMaker[orders] = false;
            isMaker[orders + 1] = true;
            orders += 2 - Worklist.isNonZero(results[size].kind - FlatResult.FILL);
        }
        count = size;
        named = orders;
        end = at;
    }

    /** Reads named orders that have been dealt out, each with its {@link #detail}, its result's ID and its cause. */
    void decode(PaddedCopy excerpt, Items items, int first, int size) {
        for (int at = 0; at < size; at++) {
            int detail = items.detail(first + at);
            read(excerpt, detail >>> 1, at);
            resultOf[at] = at;
            isMaker[at] = (detail & 1) != 0;
            ids[at] = items.first(first + at);
            causes[at] = items.second(first + at);
        }
        count = named = size;
    }

    static int detail(int resultStart, boolean maker) {
        return resultStart << 1 | (maker ? 1 : 0);
    }

    /** Whether a result's report names the request that has its sequence. */
    static boolean hasCause(int kind, boolean indirect) {
        return (kind == FlatResult.CANCELLED || kind == FlatResult.REDUCED) && !indirect;
    }

    FlatResult result(int order) {
        return results[resultOf[order]];
    }

    int account(int order) {
        return isMaker[order] && result(order).account != 0 ? result(order).makerAccount : result(order).account;
    }

    long request(int order) {
        return isMaker[order] ? result(order).makerRequest : result(order).request;
    }

    /** Of a fill. */
    boolean buys(int order) {
        return (result(order).takerBuys != 0) != isMaker[order];
    }

    /** Reads one result into a place of {@link #results} and {@link #idSteps}, and returns where it ends. */
    int read(PaddedCopy excerpt, int at, int into) {
        byte[] bytes = excerpt.bytes();
        int message = at + 1;
        int next = message + (bytes[at] & 0xFF);
        if (next == message || next > excerpt.length()) {
            throw new MalformedException("a result is empty or cut short");
        }
        int head = bytes[message];
        int fields = message + 1;
        idSteps[into] = 1;
        if (Addressees.areIn(head)) {
            Reader reader = excerpt.reader(message, next);
            unusual.to.read(reader);
            fields = reader.position();
            idSteps[into] = unusual.to.backFor(omsGroup);
        }
        if (!results[into].read(head, bytes, fields, next)) {
            readUnusual(excerpt.reader(message, next), results[into]);
        }
        return next;
    }

    private void readUnusual(Reader message, FlatResult into) {
        try {
            into.set(unusual.read(message));
        } catch (MalformedException e) {
            into.kind = FlatResult.MISSED;
            into.account = 0;
        }
    }
}

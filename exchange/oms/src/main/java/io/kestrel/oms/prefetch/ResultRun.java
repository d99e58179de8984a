package io.kestrel.oms.prefetch;

import io.kestrel.oms.runs.Run;
import io.kestrel.platform.MalformedException;
import io.kestrel.protocol.Addressees;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Result;
import io.kestrel.protocol.machine.FlatResult;
import io.kestrel.protocol.machine.PaddedCopy;
import java.util.Arrays;

/**
 * Results of an excerpt. The orders that they name are counted from 0: each result's own, and after it a fill's maker.
 */
public final class ResultRun extends Run {
    /** What does not decode is for account 0, which no group has. */
    final FlatResult[] results = new FlatResult[MESSAGES];

    /** How far each result's ID lies beyond that of this group's result before it. */
    final long[] idSteps = new long[MESSAGES];

    /** By named order. They are exact, because results open no accounts. */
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
    public void decode(PaddedCopy excerpt) {
        try {
            readResults(excerpt);
        } catch (MalformedException e) {
            // No input may make a machine throw.
            count = 0;
            end = excerpt.length();
        }
    }

    private void readResults(PaddedCopy excerpt) {
        byte[] bytes = excerpt.bytes();
        int length = excerpt.length();
        int at = start;
        int size = 0;
        for (; size < MESSAGES && at < length; size++) {
            int message = at + 1;
            at = message + (bytes[at] & 0xFF);
            if (at == message || at > length) {
                throw new MalformedException("a result is empty or cut short");
            }
            int head = bytes[message];
            int fields = message + 1;
            idSteps[size] = 1;
            if (Addressees.areIn(head)) {
                Reader reader = excerpt.reader(message, at);
                unusual.to.read(reader);
                fields = reader.position();
                idSteps[size] = unusual.to.backFor(omsGroup);
            }
            if (!results[size].read(head, bytes, fields, at)) {
                readUnusual(excerpt.reader(message, at), results[size]);
            }
        }
        count = size;
        end = at;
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

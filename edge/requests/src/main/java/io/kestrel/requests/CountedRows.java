package io.kestrel.requests;

/** Which of a matching group's rows a past book takes, in one life. A book that has a row but not an earlier one never existed. */
final class CountedRows {
    private long lastSequence;
    private long firstLaterSequence = Long.MAX_VALUE;
    private long lastResultId;
    private long firstLaterResultId = Long.MAX_VALUE;

    void onReceipt(long sequence, boolean counts) {
        if (counts) {
            lastSequence = Math.max(lastSequence, sequence);
        } else {
            firstLaterSequence = Math.min(firstLaterSequence, sequence);
        }
    }

    void onResult(long resultId, boolean counts) {
        if (counts) {
            lastResultId = Math.max(lastResultId, resultId);
        } else {
            firstLaterResultId = Math.min(firstLaterResultId, resultId);
        }
    }

    /** Whether those that count all come before those that do not. */
    boolean comeFirst() {
        return lastSequence <= firstLaterSequence && lastResultId <= firstLaterResultId;
    }

    void clear() {
        lastSequence = 0;
        firstLaterSequence = Long.MAX_VALUE;
        lastResultId = 0;
        firstLaterResultId = Long.MAX_VALUE;
    }
}

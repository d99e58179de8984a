package io.kestrel.stream.intake;

/**
 * Says whether the bus is too far behind matching to be waited for. That only picks a source, so a wrong answer costs only
 * time. It counts looks and not time, which allows for a pause of this process.
 */
final class BusLag {
    static final long LOOK_NS = 100_000_000;

    /** Where matching's results ended about one look ago, and two. */
    private long recentEndId;

    private long earlierEndId;
    private boolean late;

    /**
     * @param endId where matching last said that its results end
     * @param busId how far the bus has delivered them
     * @param hasRoom false if the reader is what holds the bus up
     */
    void look(long endId, long busId, boolean hasRoom) {
        if (late) {
            late = busId < recentEndId;
        } else if (hasRoom) {
            late = busId < earlierEndId;
        } else {
            recentEndId = 0;
        }
        earlierEndId = recentEndId;
        recentEndId = endId;
    }

    /** The bus has delivered a result that the reader lacked. */
    void onOvertaken() {
        late = false;
    }

    void forget() {
        recentEndId = 0;
        earlierEndId = 0;
        late = false;
    }

    boolean isLate() {
        return late;
    }
}

package io.kestrel.bus;

import java.util.ArrayDeque;
import java.util.Deque;

/** The moves of cursors since the bus's oldest mark, which may yet be undone. Nobody outside is told of them. */
final class UncommittedMoves {
    /** {@code mark} counts the marks before it. */
    private record Move(long mark, String stream, String consumer, long fromId) {}

    private final Deque<Move> moves = new ArrayDeque<>();
    private long marks;
    private long droppedMarks;

    void mark() {
        marks++;
    }

    void dropOldestMark() {
        droppedMarks++;
        while (!moves.isEmpty() && moves.getFirst().mark <= droppedMarks) {
            moves.removeFirst();
        }
    }

    /** A cursor is about to move forward. */
    void add(String stream, String consumer, long fromId) {
        if (marks > droppedMarks) {
            moves.addLast(new Move(marks, stream, consumer, fromId));
        }
    }

    /** Where a cursor was at the oldest mark. */
    long committedId(String stream, String consumer, long latestId) {
        for (Move move : moves) {
            if (move.stream.equals(stream) && move.consumer.equals(consumer)) {
                return move.fromId;
            }
        }
        return latestId;
    }

    /** The lowest place that any of a stream's cursors has left. */
    long lowestIdOn(String stream) {
        long lowest = Long.MAX_VALUE;
        for (Move move : moves) {
            lowest = move.stream.equals(stream) ? Math.min(lowest, move.fromId) : lowest;
        }
        return lowest;
    }
}

package io.kestrel.fix;

import io.kestrel.gateway.text.MemoryPool;
import io.kestrel.protocol.OmsReply;

/**
 * How much one session may remember. Its state is both in this gateway's heap and in order management's notes, so the
 * fuller of the two decides.
 */
final class SessionRoom {
    private final MemoryPool heap;
    private final MemoryPool.Share share;
    /** As of the last save. */
    private OmsReply.NotesStored notes = new OmsReply.NotesStored(Long.MAX_VALUE, 0);

    SessionRoom(MemoryPool heap) {
        this.heap = heap;
        this.share = heap.new Share();
    }

    void hold(long bytes) {
        share.hold(bytes);
    }

    void onStored(OmsReply.NotesStored stored) {
        notes = stored;
    }

    /** A session must be loaded whole before it can shrink, so loading may overdraw the pool by a quarter. */
    boolean canLoad(long bytes) {
        hold(bytes);
        return bytes <= MemoryPool.FLOOR_BYTES || heap.freeBytes() > -heap.capacityBytes() / 4;
    }

    /** For open orders and requests, and as much again for unconfirmed messages. The two share the floor. */
    long forOpenBytes() {
        return MemoryPool.allowance(Math.min(heap.freeBytes(), notes.freeBytes())) - MemoryPool.FLOOR_BYTES / 2;
    }

    /** History is given up first, so that it never takes the last quarter of either place. */
    long forHistoryBytes() {
        return Math.min(heap.freeBytes() - heap.capacityBytes() / 4, notes.freeBytes() - notes.capacityBytes() / 4)
                / 16;
    }
}

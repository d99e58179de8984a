package io.kestrel.gateway.text;

import io.kestrel.protocol.metrics.Metric;
import io.kestrel.protocol.metrics.Readings;

/**
 * How a gateway's heap is divided among its text connections.
 *
 * @param sessionsPerPort their floors in a pool come to a quarter of the heap
 * @param strangersPerPort connections that have shown no key, which must also leave the process its descriptors
 * @param sessionState what FIX sessions remember, and subscriptions to market data
 * @param unread what has been written and the traders have yet to read
 */
public record TextMemory(int sessionsPerPort, int strangersPerPort, MemoryPool sessionState, MemoryPool unread) {
    public static TextMemory of(long heapBytes, long openFiles) {
        int sessions = Math.toIntExact(heapBytes / 4 / MemoryPool.FLOOR_BYTES);
        return new TextMemory(
                sessions,
                (int) Math.min(sessions / 2, openFiles / 16),
                new MemoryPool(heapBytes / 3),
                new MemoryPool(heapBytes / 8));
    }

    public void measure(Readings out) {
        out.add(Metric.QUEUE_BYTES, "text_sessions", sessionState.capacityBytes() - sessionState.freeBytes());
        out.add(Metric.QUEUE_BYTES, "text_unread", unread.capacityBytes() - unread.freeBytes());
    }
}

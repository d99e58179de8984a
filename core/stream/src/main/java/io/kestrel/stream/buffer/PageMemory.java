package io.kestrel.stream.buffer;

/**
 * Divides half of a node's heap among the pages of its streams: those in rings, those that wait for the disk, and those that have
 * been read back. The disk has whatever does not fit.
 *
 * @param ringBytes the most that a stream's ring may take
 */
public record PageMemory(int pageBytes, long ringBytes, long heapBytes) {
    /** A page is a little larger than its size, and G1 gives a large array whole regions. */
    private static final int HEAP_BYTES_A_BYTE = 2;

    /** The open page, one in the ring, and a spare one. */
    private static final int LEAST_PAGES_A_STREAM = 3;

    private static final int LEAST_UNWRITTEN_PAGES = 2;
    private static final int LEAST_LOADED_PAGES = 4;
    private static final int MOST_WAITING_PAGES = 64;

    /** As many as a bus lets its {@code publish} keys write. */
    private static final int MOST_LEAN_STREAMS = 64;

    /** So little is no danger to any heap, however small the pages are. */
    private static final long HARMLESS_BYTES = 1 << 20;

    /** In pages. The first two are for each stream, and the others for all together. */
    record Shares(long ring, long spare, long unwritten, long loaded) {}

    public static long leastHeapBytes(int pageBytes, int streams) {
        return 2L * HEAP_BYTES_A_BYTE * pageBytes * leastPages(streams);
    }

    private static int leastPages(int streams) {
        return LEAST_PAGES_A_STREAM * streams + LEAST_UNWRITTEN_PAGES + LEAST_LOADED_PAGES;
    }

    /** Lean streams have only the least pages, and no shares. Those are so small that all of them fit a further eighth of the heap. */
    int leanPageBytes() {
        return (int) Math.min(pageBytes, heapBytes / 8 / HEAP_BYTES_A_BYTE / LEAST_PAGES_A_STREAM / MOST_LEAN_STREAMS);
    }

    Shares sharesOf(int streams) {
        long left = Math.max(0, heapBytes / 2 / HEAP_BYTES_A_BYTE / pageBytes - leastPages(streams));
        long unwritten = Math.min(MOST_WAITING_PAGES - LEAST_UNWRITTEN_PAGES, left / 4);
        long loaded = Math.min(MOST_WAITING_PAGES - LEAST_LOADED_PAGES, left / 8);
        long each = (left - unwritten - loaded) / Math.max(1, streams);
        long ring = Math.min(Math.max(1, ringBytes / pageBytes), 1 + each);
        return new Shares(
                ring,
                Math.min(ring, 2 + each - ring),
                Math.max(LEAST_UNWRITTEN_PAGES + unwritten, HARMLESS_BYTES / pageBytes),
                LEAST_LOADED_PAGES + loaded);
    }
}

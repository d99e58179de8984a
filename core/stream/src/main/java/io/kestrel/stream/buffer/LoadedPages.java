package io.kestrel.stream.buffer;

import io.kestrel.protocol.Block;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The pages that a node's cursors have read back from disk. Only the latest are kept, however many slow readers there are. */
final class LoadedPages {
    private final Deque<Load> kept = new ArrayDeque<>();
    private long mostPages;

    /** One reading of a page. It has no block until that has ended, or if the file is damaged. */
    static final class Load {
        final Page page;

        @Nullable
        Block block;

        /** Its block has made room for another, so the page must be read again. */
        boolean evicted;

        Load(Page page) {
            this.page = page;
        }

        boolean isOf(Page wanted) {
            return page.equals(wanted) && !evicted;
        }
    }

    void setMostPages(long pages) {
        mostPages = pages;
    }

    void onRead(Load load, Block block) {
        load.block = block;
        kept.addLast(load);
        while (kept.size() > mostPages) {
            Load oldest = kept.removeFirst();
            oldest.block = null;
            oldest.evicted = true;
        }
    }
}

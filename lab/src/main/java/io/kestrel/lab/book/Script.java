package io.kestrel.lab.book;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Writer;
import java.util.ArrayList;
import java.util.List;

/** Requests encoded ahead of time, in blocks as order management sends them. */
public final class Script {
    private static final int BLOCK_REQUESTS = 256;

    private final List<Block> blocks = new ArrayList<>();
    private final Writer pending = new Writer();
    private int pendingRequests;

    public void add(Request request) {
        request.write(pending.beginMessage());
        pending.endMessage();
        if (++pendingRequests == BLOCK_REQUESTS) {
            endBlock();
        }
    }

    List<Block> blocks() {
        if (pendingRequests > 0) {
            endBlock();
        }
        return blocks;
    }

    private void endBlock() {
        blocks.add(Block.of(new Position(0, 0), pendingRequests, Writer.copyOf(pending.view())));
        pending.clear();
        pendingRequests = 0;
    }
}

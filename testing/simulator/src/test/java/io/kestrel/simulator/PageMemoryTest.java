package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Position;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.World;
import io.kestrel.stream.buffer.Buffers;
import io.kestrel.stream.buffer.Cursor;
import io.kestrel.stream.buffer.MessageBuffer;
import io.kestrel.stream.buffer.PageMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** However large the rings may be, a node's pages leave half of its heap free. */
class PageMemoryTest {
    private static final int PAGE_BYTES = 256 << 10;
    private static final int MESSAGES_A_PAGE = PAGE_BYTES / 256;
    private static final int HEAP_BYTES = 32 << 20;

    /** A page may take twice its size. */
    private static final int MOST_PAGES = HEAP_BYTES / 2 / (2 * PAGE_BYTES);

    private static final int PAGES = 2 * MOST_PAGES;

    private final World world = new World(1);
    private final List<Buffers> started = new ArrayList<>();
    private final SimHost host = world.addHost(
            "a",
            (platform, disk, pad) ->
                    started.add(new Buffers(platform, disk, "test", new PageMemory(PAGE_BYTES, 1 << 30, HEAP_BYTES))));

    @Test
    void aStalledDiskStopsTheWritersBeforeTheirPagesFillTheHeap() {
        Buffers buffers = start();
        host.disk().setStuck(true);

        int pages = 0;
        while (!buffers.isAheadOfDisk() && pages < PAGES) {
            appendPage(buffers.named("orders-1-" + pages++ % 5));
        }

        assertThat(pages).isBetween(5, MOST_PAGES);
    }

    @Test
    void soDoesItForEveryStreamThatPublishersMayMake() {
        Buffers buffers = start();
        host.disk().setStuck(true);

        for (int stream = 0; stream < 64 && !buffers.isAheadOfDisk(); stream++) {
            appendPage(buffers.lean("news-" + stream));
        }

        assertThat(buffers.all().stream().mapToLong(MessageBuffer::heldBytes).sum())
                .isLessThanOrEqualTo((long) MOST_PAGES * PAGE_BYTES);
    }

    @Test
    void slowReadersKeepFewPagesAndStillReadEverything() {
        MessageBuffer buffer = start().named("trades-1");
        IntStream.range(0, PAGES).forEach(page -> appendPage(buffer));
        world.runFor(World.SECONDS);
        List<Cursor> readers = IntStream.range(0, PAGES)
                .mapToObj(page -> new Cursor(buffer, (long) page * MESSAGES_A_PAGE))
                .toList();

        readers.forEach(reader -> reader.next(Long.MAX_VALUE, 1));
        world.runFor(World.SECONDS);
        assertThat(readers)
                .filteredOn(reader -> reader.next(Long.MAX_VALUE, 1) != null)
                .hasSizeLessThanOrEqualTo(MOST_PAGES);

        for (int turn = 0; turn < 100 * PAGES; turn++) {
            readers.forEach(reader -> reader.next(Long.MAX_VALUE, PAGE_BYTES));
            world.runFor(World.MILLIS);
        }
        assertThat(readers).extracting(Cursor::position).containsOnly(buffer.last());
    }

    private Buffers start() {
        host.start();
        world.runFor(World.SECONDS);
        return started.get(0);
    }

    private static void appendPage(MessageBuffer buffer) {
        byte[] messages = new byte[PAGE_BYTES];
        for (int at = 0; at < PAGE_BYTES; at += 256) {
            messages[at] = (byte) 255;
        }
        Position after = buffer.last();
        Block block = Block.of(after, MESSAGES_A_PAGE, new UnsafeBuffer(messages));
        buffer.append(block);
        buffer.release(block.last());
    }
}

package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Position;
import io.kestrel.simulator.world.World;
import io.kestrel.stream.buffer.Buffers;
import io.kestrel.stream.buffer.Cursor;
import io.kestrel.stream.buffer.MessageBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReleasedOutputTest {
    /** With the smaller size, the second message ends the page. */
    @ParameterizedTest
    @ValueSource(ints = {4, 1 << 10})
    void aReaderThatIsBehindStopsInsideAPage(int pageBytes) {
        World world = new World(1);
        List<MessageBuffer> started = new ArrayList<>();
        world.addHost(
                        "a",
                        (platform, disk, pad) ->
                                started.add(new Buffers(platform, disk, "test", pageBytes, 1 << 20).named("trades-1")))
                .start();
        world.runFor(World.SECONDS);
        MessageBuffer buffer = started.get(0);
        Block first = Block.of(Position.START, 1, new UnsafeBuffer(new byte[] {1, 7}));
        Block second = Block.of(first.last(), 1, new UnsafeBuffer(new byte[] {1, 8}));
        buffer.append(first);
        buffer.append(second);
        Cursor cursor = new Cursor(buffer, 0);

        for (Block block : List.of(first, second)) {
            assertThat(cursor.next(Long.MAX_VALUE, 1 << 10)).isNull();
            buffer.release(block.last());
            assertThat(cursor.next(Long.MAX_VALUE, 1 << 10))
                    .extracting(Block::last)
                    .isEqualTo(block.last());
        }
    }
}

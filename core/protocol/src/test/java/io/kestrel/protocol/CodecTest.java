package io.kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.kestrel.platform.Address;
import io.kestrel.platform.MalformedException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class CodecTest {
    private static final Epoch EPOCH = new Epoch("cluster é", Long.MAX_VALUE, -1);

    @Test
    void nestedRecordsSurviveTheRoundTrip() {
        NodeMessage sent = new NodeMessage.Append(
                "results-1", 7, EPOCH, Block.of(new Position(41, -5), 2, new UnsafeBuffer(new byte[] {1, 9, 0})));

        assertThat(NodeMessage.CODEC.decode(NodeMessage.CODEC.encode(sent))).isEqualTo(sent);
    }

    @Test
    void everyShorterFrameIsMalformedButTheFirstVersionsWholeOne() {
        List<Member> members = List.of(new Member("a", new Address("host", 7400)));
        NodeMessage sent = new NodeMessage.Leadership(300, true, members, true);
        DirectBuffer whole = NodeMessage.CODEC.encode(sent);
        int firstVersionLength = NodeMessage.CODEC.encode(sent, 1).capacity();

        for (int length = 0; length < whole.capacity(); length++) {
            DirectBuffer cut = new UnsafeBuffer(whole, 0, length);
            if (length == firstVersionLength) {
                assertThat(NodeMessage.CODEC.decode(cut))
                        .isEqualTo(new NodeMessage.Leadership(300, true, members, false));
            } else {
                assertThatThrownBy(() -> NodeMessage.CODEC.decode(cut)).isInstanceOf(MalformedException.class);
            }
        }
    }

    @Property(seed = "1", tries = 20_000)
    void noiseDecodesToAMessageOrIsMalformed(
            @ForAll @IntRange(min = 30, max = 56) int tag, @ForAll @Size(max = 24) byte[] noise) {
        DirectBuffer frame = new Writer().u8(tag).bytes(new UnsafeBuffer(noise)).view();
        try {
            assertThat(NodeMessage.CODEC.encode(NodeMessage.CODEC.decode(frame)).getByte(0))
                    .isEqualTo((byte) tag);
        } catch (MalformedException e) {
            assertThat(e).message().isNotBlank();
        }
    }

    @Property(seed = "2")
    void aChecksumDoesNotDependOnWhereItWasCut(@ForAll byte[] first, @ForAll byte[] second) {
        CRC32C whole = new CRC32C();
        whole.update(first);
        whole.update(second);

        assertThat(Checksum.extend(Checksum.extend(0, new UnsafeBuffer(first)), new UnsafeBuffer(second)))
                .isEqualTo((int) whole.getValue());
    }

    @Property(seed = "3", tries = 200)
    void aChecksumIsTheSameOutsideTheHeap(
            @ForAll @IntRange(max = 100) int offset, @ForAll @IntRange(max = 40_000) int length) {
        byte[] bytes = new byte[50_000];
        new Random(length).nextBytes(bytes);
        CRC32C expected = new CRC32C();
        expected.update(bytes, 7 + offset, length);
        ByteBuffer outside = ByteBuffer.allocateDirect(bytes.length).put(bytes);

        assertThat(Checksum.extend(0, new UnsafeBuffer(outside, 7, 45_000), offset, length))
                .isEqualTo((int) expected.getValue());
    }

    @Test
    void writingAMessageAndItsChecksumAllocatesNothing() {
        DirectBuffer messages = new UnsafeBuffer(ByteBuffer.allocateDirect(1_000));
        NodeMessage sent = new NodeMessage.Append(
                "results-1",
                70_000,
                new Epoch("cluster", 1_000, 2_000),
                Block.of(new Position(41_000, -5), 1_000, messages));
        Writer out = NodeMessage.CODEC.write(sent, new Writer());
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        int rounds = 10_000;

        long before = threads.getCurrentThreadAllocatedBytes();
        for (int i = 0; i < rounds; i++) {
            NodeMessage.CODEC.write(sent, out.clear());
            Checksum.extend(i, messages);
        }

        assertThat((threads.getCurrentThreadAllocatedBytes() - before) / rounds).isLessThan(16);
    }

    @Test
    void aBlockIsIntactOnlyWithItsOwnCountAndChecksum() {
        DirectBuffer two = new UnsafeBuffer(new byte[] {1, 9, 2, 8, 8});
        Block block = Block.of(Position.START, 2, two);

        assertThat(block.isIntact()).isTrue();
        assertThat(Block.of(Position.START, 3, two).isIntact()).isFalse();
        assertThat(Block.of(Position.START, 2, new UnsafeBuffer(two, 0, 4)).isIntact())
                .isFalse();
        assertThat(new Block(new Position(0, 1), block.last(), two).isIntact()).isFalse();
    }
}

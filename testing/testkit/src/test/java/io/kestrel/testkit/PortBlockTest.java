package io.kestrel.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PortBlockTest {
    @Test
    void noPortIsGivenTwiceThoughNothingListens() {
        List<Integer> singles =
                Stream.generate(PortBlock::onePort).limit(PortBlock.PORTS + 1).toList();
        try (var one = PortBlock.reserve();
                var other = PortBlock.reserve()) {
            assertThat(Stream.of(singles, portsOf(one), portsOf(other)).flatMap(List::stream))
                    .doesNotHaveDuplicates();
        }
    }

    @Test
    void aBlockWhereSomethingStillListensIsPassedOver() throws IOException {
        var left = PortBlock.reserve();
        try (var stray = new ServerSocket(left.first() + 5, 1, InetAddress.getLoopbackAddress())) {
            left.close();
            try (var next = PortBlock.reserve()) {
                assertThat(portsOf(next)).doesNotContain(stray.getLocalPort());
            }
        }
    }

    private static List<Integer> portsOf(PortBlock block) {
        return IntStream.range(block.first(), block.first() + PortBlock.PORTS)
                .boxed()
                .toList();
    }
}

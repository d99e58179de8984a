package io.kestrel.node.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.Writer;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class GatewayTurnsTest {
    private final GatewayTurns<Integer> turns = new GatewayTurns<>();

    @Test
    void loopsAreServedAlikeWhateverTheSizeOfTheirBatches() {
        assertThat(turnsOf(List.of(batch(800, 0), batch(200, 0)), 1_000)).containsExactly(200, 800);
    }

    @Test
    void aLoopThatShedsGoesAheadButKeepsNobodyOut() {
        int[] taken = turnsOf(List.of(batch(800, 0), batch(0, 800)), 1_000);

        assertThat(taken[0]).isBetween(14, 17);
    }

    @Test
    void aBatchOfAnyBytesGetsItsTurnAndTakesNoOthers() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 10_000; round++) {
            byte[] bytes = new byte[random.nextInt(12)];
            for (int at = 0; at < bytes.length; at++) {
                bytes[at] = (byte) (random.nextBoolean() ? random.nextInt(7) : random.nextInt());
            }

            assertThat(Submission.shedBytesIn(new UnsafeBuffer(bytes))).isBetween(0, bytes.length);
        }
    }

    /** Each loop always has another batch like its first. */
    private int[] turnsOf(List<DirectBuffer> batches, int count) {
        int[] taken = new int[batches.size()];
        for (int loop = 0; loop < taken.length; loop++) {
            turns.add(loop, batches.get(loop));
        }
        for (int turn = 0; turn < count; turn++) {
            int loop = turns.next();
            taken[loop]++;
            turns.add(loop, batches.get(loop));
        }
        return taken;
    }

    private static DirectBuffer batch(int served, int shed) {
        Writer batch = requests(served);
        if (shed > 0) {
            Submission.shed(batch, requests(shed).length());
        }
        return batch.bytes(requests(shed).view()).view();
    }

    private static Writer requests(int count) {
        Writer items = new Writer();
        for (int at = 0; at < count; at++) {
            Submission.request(items, 1, new Request());
        }
        return items;
    }
}

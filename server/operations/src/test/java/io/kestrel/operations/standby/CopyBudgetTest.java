package io.kestrel.operations.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Await;
import io.kestrel.platform.real.disk.FileDisk;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.LogPiece;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.Outbox;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A keeper stops fetching only where that cannot keep it from going on. */
class CopyBudgetTest {
    private static final int FILE_BYTES = 16 << 20;
    private static final long BUDGET_BYTES = FILE_BYTES;
    private static final int FILES = 3;

    @TempDir
    private Path dir;

    private Copy copy;
    private Copy.Part oms;

    @BeforeEach
    void create() throws IOException {
        copy = new Copy(dir, List.of("oms-1", "matching-1"));
        oms = copy.part("oms-1");
    }

    @AfterEach
    void discard() {
        copy.discard();
    }

    @Test
    void aLongLogHoldsBackOnlyItsOwnGroupAndOnlyUntilItIsApplied() throws IOException {
        for (int index = 0; index < FILES; index++) {
            oms.log.append(List.of(new LogPiece(1, LogPiece.End.MORE, index, index + 1, 1, 0, filling())));
        }

        assertThat(copy.isBackedUp(oms, BUDGET_BYTES)).isTrue();
        assertThat(copy.isBackedUp(copy.part("matching-1"), BUDGET_BYTES)).isFalse();

        oms.appliedIndex = FILES;
        assertThat(copy.isBackedUp(oms, BUDGET_BYTES)).isFalse();
    }

    @Test
    void aStreamThatWaitedForTheLedgerIsDroppedWithoutAnyMoreLog() throws IOException {
        Outbox trades = oms.state.output("trades-1");
        for (int file = 0; file < FILES; file++) {
            trades.append(Block.of(trades.last(), 1, filling()));
            copy.load();
        }
        assertThat(copy.isBackedUp(oms, BUDGET_BYTES))
                .as("only the log can bring the trim")
                .isFalse();
        oms.state.apply(1, 0, LogCommand.CODEC.encode(new LogCommand.Trim("trades-1", trades.last())));
        copy.load();
        assertThat(copy.isBackedUp(oms, BUDGET_BYTES)).isTrue();
        assertThat(copy.canShrink(BUDGET_BYTES)).isFalse();

        copy.recordedIds.put("trades-1", trades.lastId());

        try (FileDisk disk = FileDisk.lock(dir)) {
            var checkpointer = new Checkpointer(copy, disk, Long.MAX_VALUE, BUDGET_BYTES);
            assertThat(Await.until(Duration.ofMinutes(1), () -> {
                        checkpointer.step();
                        return !copy.isBackedUp(oms, BUDGET_BYTES);
                    }))
                    .isTrue();
            checkpointer.stop();
        }
    }

    private static UnsafeBuffer filling() {
        return new UnsafeBuffer(new byte[FILE_BYTES]);
    }
}

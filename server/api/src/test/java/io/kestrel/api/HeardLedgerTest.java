package io.kestrel.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.KestrelException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HeardLedgerTest {
    private int calls;

    @Test
    void aLedgerThatHasRunOutOfTimeIsNotWaitedForUntilItIsHeardAgain() {
        HeardLedger ledger = failing(Duration.ZERO);
        readTwice(ledger);
        assertThat(calls).isEqualTo(1);

        ledger.lastIdAsync("trades-1").join();
        readTwice(ledger);
        assertThat(calls).isEqualTo(2);
    }

    @Test
    void aRefusalIsNotKept() {
        readTwice(failing(Duration.ofDays(1)));
        assertThat(calls).isEqualTo(2);
    }

    private HeardLedger failing(Duration slow) {
        return new HeardLedger(
                (stream, afterId) -> {
                    throw failure();
                },
                (group, question) -> {
                    throw failure();
                },
                stream -> CompletableFuture.completedFuture(0L),
                slow);
    }

    private KestrelException failure() {
        calls++;
        return new KestrelException("ledger-1 does not answer");
    }

    private static void readTwice(HeardLedger ledger) {
        for (int time = 0; time < 2; time++) {
            assertThatThrownBy(() -> ledger.read("trades-1", 0)).hasMessage("ledger-1 does not answer");
        }
    }
}

package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.shared.SharedRequest;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LossyRestoreTest {
    @ParameterizedTest
    @CsvSource({"60000,too_old", "0,halted"})
    void onSlowClocksALostRequestIsShutOutByTheLastTimeThatTheRestoreHasFound(long foundAheadMs, String code)
            throws IOException {
        Exchange exchange = new Exchange(1, 1, 1);
        TestOms oms = exchange.groupOf(1);
        oms.apply(new OmsChange.SetShared(1, true, false));
        long slowMs = oms.timeMs;
        oms.timeMs += 60_000;
        SharedTrader trader = new SharedTrader(oms, 1);
        SharedRequest lost = trader.cancelAll();
        oms.timeMs = slowMs;

        oms.restoreWithLoss(new LossyRestore(List.of(), List.of(), List.of(), false, slowMs + foundAheadMs));
        oms.recover(2, true);
        oms.timeMs += 60_000;

        assertThat(trader.send(lost).code()).isEqualTo(code);
    }
}

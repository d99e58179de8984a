package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.shared.SharedRequest;
import org.junit.jupiter.api.Test;

class FutureIdsTest {
    private final Exchange exchange = new Exchange(1, 1, 1);
    private final TestOms oms = exchange.groupOf(1);
    private final SharedTrader phone = new SharedTrader(oms, 1);

    @Test
    void anIdThatWasForgottenUnderAWrongDateMustStillBeLookedForInTheRecord() {
        oms.tickMs = 500;
        oms.apply(new OmsChange.SetShared(1, true, false));
        oms.timeMs += 3_600_000;
        SharedRequest used = phone.buy(10, 1);
        phone.send(used);
        exchange.drain();
        oms.timeMs += 200_000;
        oms.command(TestOms.NODE, new OmsCall.Tick());
        SharedRequest unused = phone.buy(10, 1);
        oms.timeMs -= 3_700_000;

        oms.apply(new OmsChange.SetShared(1, true, true));

        assertThat(phone.lookUp(used.id()))
                .returns(false, OmsReply.SharedOrder::mayBeForgotten)
                .returns(true, OmsReply.SharedOrder::mayBeFromTheFuture);
        assertThat(phone.lookUp(unused.id()).mayBeFromTheFuture()).isFalse();
    }
}

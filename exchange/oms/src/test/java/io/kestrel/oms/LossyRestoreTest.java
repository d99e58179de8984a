package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.TradingState;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class LossyRestoreTest {
    private static final Identity BEFORE = new Identity(Scope.READ, "risk", 1);
    private static final Identity SINCE = new Identity(Scope.TRADE, "1", 1);

    @Test
    void theGroupIsHaltedAndRefusesEveryRevokedKeyBeforeItsFirstEntry() throws IOException {
        TestOms oms = new TestOms(1);
        oms.apply(new OmsChange.Revoke(BEFORE));
        oms.restoreWithLoss(SINCE, BEFORE);

        assertThat(oms.query(new OmsCall.GetVenue(), OmsReply.Venue.class).state())
                .isEqualTo(TradingState.HALTED);
        assertThat(oms.machine.revocations(0)).containsExactly(BEFORE, SINCE);
    }
}

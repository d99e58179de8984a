package io.kestrel.lab.verify;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.protocol.OmsReply.AssetTotal;
import java.util.List;
import org.junit.jupiter.api.Test;

class FundsCheckTest {
    @Test
    void fundsMayMoveBetweenGroupsAndLieOnSeveralPages() {
        List<AssetTotal> buyers = List.of(new AssetTotal(0, 100, 30, 20, 5), new AssetTotal(0, 0, 10, 0, 15));

        assertThat(FundsCheck.reconcile(List.of(buyers, List.of(new AssetTotal(0, 100, 140, 0, 0)))))
                .contains("1 assets add up");
    }

    @Test
    void catchesFundsThatAppearOrStayFrozen() {
        assertThatThrownBy(() -> FundsCheck.reconcile(List.of(List.of(new AssetTotal(7, 100, 81, 20, 20)))))
                .hasMessageContaining("asset 7 differs by 1 between what accounts hold");
        assertThatThrownBy(() -> FundsCheck.reconcile(List.of(List.of(new AssetTotal(7, 100, 80, 20, 0)))))
                .hasMessageContaining("asset 7 differs by 20 between what oms-1 has frozen");
    }
}

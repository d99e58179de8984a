package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.OmsClient;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.OmsChange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransferIdsTest {
    @Test
    void anIdThatCanNeverBePaidIsRefusedForGoodWhicheverGroupSaysSo(@TempDir Path dir) throws IOException {
        try (TestCluster local = new TestCluster(dir).up("--replicas 1 --oms-groups 2");
                Cluster cluster = local.open()) {
            cluster.venue().transfer(deposit("paid", 1));

            SoftAssertions.assertSoftly(softly -> {
                for (String id : List.of("paid", "", "x".repeat(129))) {
                    softly.assertThatThrownBy(() -> cluster.venue().transfer(deposit(id, 2)))
                            .isInstanceOf(OmsClient.Refused.class);
                }
                softly.assertThatThrownBy(() -> cluster.venue().transfer(deposit("gift-\ud83d", 2)))
                        .isInstanceOf(IllegalArgumentException.class)
                        .hasMessageContaining("half of a character");
            });
            assertThatThrownBy(() -> cluster.venue().holderOf(2).change(deposit("gift-\ud83e", 2)))
                    .hasMessageContaining("half of a character");

            for (String id : List.of("gift-?", "gift-😀")) {
                assertThat(cluster.venue().transfer(deposit(id, 2)).repeated()).isFalse();
            }
        }
    }

    private static OmsChange.Transfer deposit(String id, int account) {
        return new OmsChange.Transfer(id, List.of(new OmsChange.Movement(account, 0, 1)));
    }
}

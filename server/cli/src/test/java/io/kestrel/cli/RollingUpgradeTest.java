package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.oms.OmsMachine;
import io.kestrel.operations.Await;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster moves to a later release one node at a time, while it trades. */
class RollingUpgradeTest {
    @Test
    void bothReleasesLeadAndFollowEachOtherAndNewRulesWaitForTheLastMember(@TempDir Path dir) throws IOException {
        NextRelease next = new NextRelease(dir.resolve("next"));
        String startRules = "rules oms-1 --start " + (OmsMachine.RULES_VERSION + 1);
        try (TestCluster local = new TestCluster(dir.resolve("cluster")).up("");
                SteadyTrading trading = new SteadyTrading(local)) {
            next.run(local, "restart oms-1-a matching-1-a bus-1-a gateway-1 ledger-1")
                    .lines();
            for (String group : List.of("oms-1", "matching-1", "bus-1")) {
                local.ok("handover " + group + " --to " + group + "-a");
            }
            next.run(local, startRules).failedWith(1, "upgrade it first");
            // An old member takes a new one's snapshot and log.
            local.ok("snapshot oms-1-a");
            local.ok("replace-disk --erase oms-1-b");

            next.run(local, "restart gateway-2 ledger-2 ledger-3 matching-1-b matching-1-c oms-1-b oms-1-c")
                    .lines();
            assertThat(Await.until(
                            TestCluster.PATIENCE,
                            () -> local.ok("rules oms-1").stream()
                                    .skip(1)
                                    .allMatch(row -> row.endsWith("," + (OmsMachine.RULES_VERSION + 1)))))
                    .isTrue();
            trading.verify();
            local.ok("verify");
        }
    }
}

package io.kestrel.cli;

import static io.kestrel.cli.Upgrades.awaitAgreement;
import static io.kestrel.cli.Upgrades.awaitNewestRules;
import static io.kestrel.cli.Upgrades.awaitPublished;
import static io.kestrel.cli.Upgrades.verify;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.kafka.LocalKafka;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * A cluster of a release that this one refuses is stopped in the middle of a load, and started on this release. The same traders
 * carry on, and every effect of their requests on either release is checked.
 */
final class StoppedUpgrade {
    /** This many requests give each group a snapshot, and have it drop its first log file. */
    private static final int FIRST_REQUESTS = 300_000;

    private StoppedUpgrade() {}

    static void onTheBuiltInBus(String version, Path dir) throws IOException {
        run(new PreviousRelease(version), dir, "", FIRST_REQUESTS, List.of("oms-1", "matching-1", "bus-1"));
    }

    static void onKafka(String version, Path dir, Path brokers) throws IOException {
        PreviousRelease old = new PreviousRelease(version);
        try (LocalKafka kafka = LocalKafka.on(brokers, 3)) {
            kafka.startAll(false, "");
            run(old, dir, " --kafka " + kafka.bootstrap(), 2_000, List.of("oms-1", "matching-1"));
        }
    }

    private static void run(PreviousRelease old, Path dir, String options, int firstRequests, List<String> groups)
            throws IOException {
        try (TestCluster local = new TestCluster(dir)) {
            Upgrades.create(old, local, options);
            String deposit = "deposit --account 20 --asset 0 --amount 700 --id first";
            String withdrawal = "withdraw --account 20 --asset 0 --amount 200 --id second";
            try (OpenEndedLoad load = new OpenEndedLoad(local, firstRequests)) {
                old.ok(local, deposit);
                // A second term leaves a second fence in every stream.
                for (String group : groups) {
                    old.ok(local, "handover " + group);
                }
                old.ok(local, withdrawal);
                load.awaitMoreAnswers(2_000);

                old.ok(local, "down");
                local.ok("up");

                assertThat(awaitAgreement(local, load).nodes()).noneMatch(node -> old.runsIn(node.pid()));
                awaitNewestRules(local, "oms-1");
                awaitNewestRules(local, "matching-1");
                local.ok(deposit);
                local.ok(withdrawal);
                local.ok("deposit --account 20 --asset 0 --amount 50 --id third");
                // A member that never saw the old folders leads from what its peers made of them.
                for (String group : groups) {
                    local.ok("replace-disk --erase " + group + "-a");
                    local.ok("handover " + group + " --to " + group + "-a");
                }
                awaitPublished(local, load);
                load.finishAndCheck();
            }
            assertThat(local.ok("balances --account 20").get(1)).startsWith("20,0,550,0");
            verify(local);
        }
    }
}

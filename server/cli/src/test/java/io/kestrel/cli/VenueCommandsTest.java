package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.OmsClient;
import io.kestrel.client.Trader;
import io.kestrel.client.TraderListener;
import io.kestrel.operations.Await;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.DurableFiles;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.Keys;
import io.kestrel.protocol.CloseCause;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The commands that go through order management's log, on one cluster with two such groups. Each test has its own accounts. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class VenueCommandsTest {
    private TestCluster local;
    private Cluster cluster;

    @BeforeAll
    void start(@TempDir Path dir) throws IOException {
        local = new TestCluster(dir);
        cluster = local.up("--oms-groups 2 --replicas 1").open();
    }

    @AfterAll
    void stop() throws IOException {
        local.close();
        cluster.close();
    }

    @Test
    void aTransferIsAppliedOnceAndNeverOverdraws() {
        assertThat(local.ok("deposit --account 2 --asset 0 --amount 100 --id wire-1"))
                .containsExactly("done");
        assertThat(local.ok("deposit --account 2 --asset 0 --amount 100 --id wire-1"))
                .containsExactly("already done");
        assertThat(local.run("withdraw --account 2 --asset 0 --amount 101 --id wire-2")
                        .exit())
                .isEqualTo(1);
        local.ok("withdraw --account 2 --asset 0 --amount 40 --id wire-3");
        local.run("deposit --account 999 --asset 0 --amount 1 --id wire-4").failedWith(2, "there is no account 999");
        local.run("deposit --account 2 --asset 0 --amount -1 --id wire-5").failedWith(2, "--amount must be above 0");

        assertThat(local.ok("balances --account 2"))
                .containsExactly(
                        "account,asset,available,frozen,symbol,decimals,available_amount,frozen_amount",
                        "2,0,60,0,,0,60,0");
    }

    @Test
    void aTransferIdIsPaidOnceInTheWholeVenue() {
        OmsChange straight = new OmsChange.Transfer("old", List.of(new OmsChange.Movement(18, 0, 1)));
        assertThatThrownBy(() -> cluster.venue().holderOf(18).change(straight))
                .hasMessageContaining("oms-1 has not cleared");
        assertThat(local.ok("deposit --account 18 --asset 0 --amount 1 --id old"))
                .containsExactly("done");
        local.ok("deposit --account 17 --asset 0 --amount 10 --id odd");
        local.ok("deposit --account 18 --asset 0 --amount 100 --id even");

        for (String again : List.of("17 --amount 1 --id old", "18 --amount 10 --id odd", "17 --amount 100 --id even")) {
            local.run("deposit --asset 0 --account " + again).failedWith(1, "used for a transfer with other content");
        }
        assertThat(local.ok("deposit --account 18 --asset 0 --amount 1 --id old"))
                .containsExactly("already done");
        assertThat(local.ok("balances")).contains("17,0,10,0,,0,10,0", "18,0,101,0,,0,101,0");
    }

    @Test
    void theFirstGroupLearnsOfTheSecond() throws IOException {
        OmsClient first = cluster.venue().holderOf(17);
        assertThat(Await.until(
                        TestCluster.PATIENCE,
                        () -> first.query(new OmsCall.GetCapacities(), OmsReply.Capacities.class)
                                        .memory()
                                        .omsGroups()
                                == 2))
                .isTrue();
        var transfer = new OmsChange.Transfer("alone", List.of(new OmsChange.Movement(17, 0, 1)));

        assertThatThrownBy(() -> first.change(transfer)).hasMessageContaining("oms-2 has not cleared");
        assertThatThrownBy(() -> first.transfer(transfer, List.of(first)))
                .hasMessageContaining("oms-2 has not cleared");
    }

    @Test
    void newAccountsTradeANewInstrumentAndSetupLeavesThemAlone() {
        assertThat(local.ok("add-accounts --from 19 --to 24 --oms-group 2")).containsExactly("added 4 accounts");
        local.ok("add-instrument --instrument 9 --symbol ACME --tick 0.01 --lot 100");
        local.ok("setup");

        assertThat(local.ok("accounts"))
                .anyMatch(row -> row.startsWith("19,1,"))
                .anyMatch(row -> row.startsWith("21,2,"))
                .hasSize(25);
        assertThat(local.ok("instruments"))
                .contains("9,ACME,0.01,100,1,open,open,none,9,0,1,1,false,continuous,0,0,0,0,0");
        try (TestTrader trader = funded(21)) {
            assertThat(trader.buy(9, 5, 2)).isEqualTo(Outcome.ACCEPTED);
        }
        assertThat(local.ok("orders --account 21"))
                .containsExactly(
                        "account,request,instrument,side,price,open,filled,type,stop_price,stop,cash",
                        "21,1,9,buy,5,2,0,limit,,,");
    }

    @Test
    void haltAndCancelOnlyRefuseUntilResumed() {
        try (TestTrader trader = funded(4)) {
            local.ok("halt --instrument 1");
            assertThat(trader.cancelAll(1)).isEqualTo(Outcome.HALTED);
            assertThat(trader.buy(2, 1, 1)).isEqualTo(Outcome.ACCEPTED);

            local.ok("cancel-only");
            assertThat(trader.buy(2, 1, 1)).isEqualTo(Outcome.CANCEL_ONLY);
            assertThat(trader.cancelAll(2)).isEqualTo(Outcome.ACCEPTED);

            local.ok("resume");
            local.ok("resume --instrument 1");
            assertThat(trader.buy(1, 1, 1)).isEqualTo(Outcome.ACCEPTED);
        }
    }

    @Test
    void limitsAndAStopApplyToOneAccount() {
        try (TestTrader trader = funded(5)) {
            local.ok("limits --account 5 --orders-per-second 0 --open-orders 1");
            assertThat(trader.buy(3, 1, 1)).isEqualTo(Outcome.ACCEPTED);
            assertThat(trader.buy(3, 1, 1)).isEqualTo(Outcome.TOO_MANY_ORDERS);

            local.ok("stop-account --account 5 --cancel-orders");
            assertThat(trader.buy(3, 1, 1)).isEqualTo(Outcome.ACCOUNT_STOPPED);

            local.ok("resume-account --account 5");
            assertThat(local.ok("orders --account 5")).hasSize(1);
            assertThat(trader.buy(3, 1, 1)).isEqualTo(Outcome.ACCEPTED);
        }
    }

    @Test
    void aRevokedTradeKeyEndsItsSessionAndTheNextOneWorks() {
        try (TestTrader trader = funded(6)) {
            assertThat(trader.buy(4, 1, 1)).isEqualTo(Outcome.ACCEPTED);
            local.ok("revoke trade 6 --none-elsewhere");
            assertThat(trader.awaitEnd()).isEqualTo(CloseCause.REVOKED_KEY);
        }
        try (TestTrader trader = new TestTrader(
                cluster, Keys.parse(local.ok("key trade 6 --serial 2").get(0)))) {
            assertThat(trader.buy(4, 1, 1)).isEqualTo(Outcome.ACCEPTED);
        }
    }

    @Test
    void revokeDoesNotSucceedWhileAKeyFromAnotherMachineMayWork() {
        local.run("revoke trade 19").failedWith(1, "revoked serial 1, but any other key");
        assertRevoked(new Identity(Scope.TRADE, "19", 1));

        assertThat(local.ok("revoke trade 19 --none-elsewhere")).containsExactly("the key is revoked: serial 1");
        local.ok("revoke trade 19 --serial 7");
        assertRevoked(new Identity(Scope.TRADE, "19", 7));
    }

    private void assertRevoked(Identity key) {
        assertThatThrownBy(() ->
                        Trader.connect(cluster.config().gatewayAddresses(), cluster.key(key), new TraderListener() {}))
                .hasMessageContaining("revoked_key");
    }

    @Test
    void revokeTakesEveryKeyOfItsSubjectAndSaysWhich() {
        Key printed = Keys.parse(local.ok("key trade 17 --serial 2").get(0));
        Key fromElsewhere = cluster.key(new Identity(Scope.TRADE, "17", 7));
        try (TestTrader trader = new TestTrader(cluster, fromElsewhere)) {
            trader.buy(4, 1, 1);

            assertThat(local.ok("revoke trade 17 --none-elsewhere"))
                    .containsExactly("the key is revoked: serials 1, 2, 7");
            assertThat(trader.awaitEnd()).isEqualTo(CloseCause.REVOKED_KEY);
        }
        assertThatThrownBy(() -> Trader.connect(cluster.config().gatewayAddresses(), printed, new TraderListener() {}))
                .hasMessageContaining("revoked_key");
        local.run("revoke trade 17 --none-elsewhere").failedWith(1, "nothing new was revoked");
    }

    @Test
    void noReadKeyIsIssuedUnderTheNameOfALedgerOrOfOrderManagement() {
        for (String name : List.of("ledger", "ledger-2", "oms-1")) {
            local.run("key read " + name).failedWith(2, "the cluster's own");
        }
    }

    @Test
    void anOperatorsKeyIsLimitedByItsScopeRecordedAndRevocable(@TempDir Path keys) throws IOException {
        Path reader = keys.resolve("reader");
        Path alice = keys.resolve("alice");
        DurableFiles.write(reader, local.ok("key read audit").get(0));
        DurableFiles.write(alice, local.ok("key admin alice").get(0));

        local.ok("instruments --key-file " + reader);
        assertThat(local.run("stop-account --account 7 --key-file " + reader).exit())
                .isEqualTo(1);
        local.ok("stop-account --account 7 --key-file " + alice);
        assertThat(local.ok("history")).anyMatch(row -> row.contains(",alice,1,"));

        local.ok("revoke admin alice --none-elsewhere");
        local.run("resume-account --account 7 --key-file " + alice).failedWith(1, "this key is revoked");
    }

    @Test
    void aWrongKeyFailsWithThatCause(@TempDir Path keys) throws IOException {
        Path wrong = keys.resolve("wrong");
        Key own = Keys.parse(local.ok("key admin bob").get(0));
        DurableFiles.write(wrong, Keys.format(new Keys(Keys.newClusterSecret()).issue(own.identity())));

        for (String command : List.of("instruments", "tail --stream results-1")) {
            Run run = local.run(command + " --key-file " + wrong);
            run.failedWith(1, "refused: ");
            assertThat(run.err()).doesNotContain("no leader answered");
        }
    }

    @Test
    void rulesStartOnlyAtAVersionThatEveryMemberKnows() {
        for (String group : List.of("oms-1", "matching-1")) {
            assertThat(local.ok("rules " + group)).contains("node,known,started", group + "-a,8,8");
            local.ok("rules --start 8 " + group);
            local.run("rules --start 9 " + group).failedWith(1, "knows the rules only up to version 8");
            local.run("rules --start 1 " + group).failedWith(2, "cannot go back");
        }
    }

    @Test
    void theClustersOwnConsumersCannotBeRetired() {
        local.run("retire-consumer --stream results-1 oms-2").failedWith(2, "would lose messages");
        local.run("retire-consumer --stream results-1 nobody").failedWith(2, "no consumer named nobody");
    }

    private TestTrader funded(int account) {
        local.ok("deposit --asset 0 --amount 1000 --account " + account + " --id funds-" + account);
        return new TestTrader(cluster, cluster.tradeKey(account));
    }
}

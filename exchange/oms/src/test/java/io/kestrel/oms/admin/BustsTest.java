package io.kestrel.oms.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.oms.Exchange;
import io.kestrel.oms.TestOms;
import io.kestrel.oms.TradingDesk;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Bust;
import io.kestrel.protocol.FeeRates;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Outcome;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Trade;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Odd accounts are in the first group, and even ones in the second. */
class BustsTest {
    private static final long LOTS = 10_000;
    private static final long COST = 30 * LOTS;

    private final Exchange exchange = new Exchange(2, 1, 4);
    private final TradingDesk buyer =
            new TradingDesk(oms(1), 1).deposit(0, COST).logIn(0);

    @ParameterizedTest
    @CsvSource({"2, 1000, true", "2, -1000, true", "2, -1000, false", "3, 1000, false", "3, -1000, true"})
    void everyBalanceIsAsBeforeTheTradeThoughBothAccountsAreStopped(int seller, int makerRate, boolean takerBuys) {
        Bust bust = trade(seller, makerRate, takerBuys);
        oms(1).apply(new OmsChange.StopAccount(1, true, false));
        exchange.groupOf(seller).apply(new OmsChange.StopAccount(seller, true, false));

        oms(1).apply(new OmsChange.BustTrade(bust));
        assertThat(ask(bust)).contains("is being busted");
        finish();

        assertThat(held())
                .containsExactly(new OmsReply.Balance(1, 0, COST, 0), new OmsReply.Balance(seller, 1, LOTS, 0));
        assertThat(ask(bust)).contains("busted already");
        assertThat(buyer.reports(Report.Kind.BUSTED)).singleElement().satisfies(report -> {
            assertThat(report.tradeId()).isEqualTo(bust.id());
            assertThat(List.of(report.order, report.price, report.quantity, report.fee))
                    .containsExactly(1L, 30L, LOTS, bust.buyer().fee());
        });
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 1", "1, 1000000001, 1", "2, 2, 0", "2, 1000000002, 0"})
    void aShortfallIsNamedAndLeavesNothingReservedAndCanBeMadeUp(int group, int account, int asset) {
        Bust bust = trade(2, 1_000, true);
        move(group, account, asset, -7);
        List<OmsReply.Balance> before = held();

        String answer = ask(bust);
        finish();

        assertThat(group == 1 ? answer : status(bust).text())
                .contains("account " + account + " is short of 7 units of asset " + asset);
        assertThat(held()).isEqualTo(before);
        move(group, account, asset, 7);
        ask(bust);
        finish();
        assertThat(status(bust)).isEqualTo(Bust.Status.DONE);
    }

    @Test
    void aTradeFromBeforeARestoreIsNotBustedWhateverTheCallerBelieves() {
        Bust bust = trade(2, 1_000, true);
        List<OmsReply.Balance> before = held();
        oms(1).machine.startGeneration(2);

        assertThat(ask(bust)).contains("from before a restore");

        finish();
        assertThat(held()).isEqualTo(before);
    }

    /** A survivor is admitted only with every vote that matching has had, and with every receipt that matching has trimmed. */
    @ParameterizedTest
    @CsvSource({"1, 0", "1, 1", "1, 2", "1, 3", "1, 4", "2, 0", "2, 1", "2, 2", "2, 3", "2, 4"})
    void aBustEndsOnceWhereverAForcedSurvivorsLogStops(int forced, int steps) {
        Bust bust = trade(2, 1_000, true);
        ask(bust);
        for (int step = 0; step < 4; step++) {
            for (TestOms oms : exchange.groups) {
                if (step >= steps && oms.group == forced) {
                    continue;
                }
                if (step % 2 == 0) {
                    exchange.match(oms, 1, Integer.MAX_VALUE);
                } else {
                    exchange.deliver(Streams.receipts(1, oms.group), oms, Integer.MAX_VALUE);
                }
            }
        }

        oms(forced).machine.startEra(1_800_000_000, oms(forced).timeMs);
        finish();

        assertThat(ask(bust)).contains("busted already");
        finish();
        assertThat(held()).containsExactly(new OmsReply.Balance(1, 0, COST, 0), new OmsReply.Balance(2, 1, LOTS, 0));
    }

    @Test
    void aRestoreRemembersTheBustsOfItsBackup() {
        Bust bust = trade(2, 1_000, true);
        ask(bust);
        finish();

        while (!oms(1).stepSnapshot(1 << 16)) {
            assertThat(status(bust)).isEqualTo(Bust.Status.DONE);
        }
        oms(1).machine.startGeneration(2);

        assertThat(status(bust)).isEqualTo(Bust.Status.DONE);
    }

    @Test
    void whatIsReservedCannotBeSpent() {
        ask(trade(2, 1_000, true));

        buyer.sell(1, 30, 1);

        assertThat(buyer.refusals()).containsExactly(Outcome.INSUFFICIENT_FUNDS);
        assertThat(move(1, 1, 1, -1)).isInstanceOf(OmsReply.Failed.class);
        assertThat(move(1, AccountRange.houseOf(1), 1, -1)).isInstanceOf(OmsReply.Failed.class);
    }

    @Test
    void aLateCopyOfARefusedBustDoesNothing() {
        Bust bust = trade(2, 0, true);
        move(2, 2, 0, -1);
        var call = new OmsCall.Admin(TestOms.ADMIN, new OmsChange.BustTrade(bust), oms(1).venue());
        oms(1).command(TestOms.ADMIN, call);
        finish();
        move(2, 2, 0, 1);

        oms(1).command(TestOms.ADMIN, call);
        finish();

        assertThat(status(bust).stage()).isEqualTo(Bust.Stage.SHORT);
    }

    @ParameterizedTest
    @CsvSource({"9, 2", "-1, 2", "1, 2", "2, 4", "2, -5", "2, 1000000002"})
    void aSellerThatIsNotWhereItIsSaidToBeLeavesNothingReserved(int group, int account) {
        Trade trade = trade(2, 0, true).trade();
        trade.seller = account;
        List<OmsReply.Balance> before = held();
        Bust bust = Bust.of(trade, 1, group);

        String answer = ask(bust);
        finish();

        assertThat(answer + status(bust).text()).contains("holds no such side");
        assertThat(held()).isEqualTo(before);
    }

    @Test
    void aTradeThatCannotHaveHappenedIsRefused() {
        Trade trade = trade(2, 0, true).trade();
        trade.resultId++;
        assertThat(ask(Bust.of(trade, 1, 2))).contains("yet to settle");
        trade.takerFee = LOTS + 1;
        assertThat(ask(Bust.of(trade, 1, 2))).contains("no trade can have had");
    }

    private Bust trade(int account, int makerRate, boolean takerBuys) {
        exchange.groups.forEach(oms -> oms.apply(new OmsChange.SetFees(0, List.of(new FeeRates(makerRate, 2_500)))));
        TradingDesk seller = new TradingDesk(exchange.groupOf(account), account)
                .deposit(1, LOTS)
                .logIn(0);
        for (boolean buys : List.of(!takerBuys, takerBuys)) {
            TradingDesk desk = buys ? buyer : seller;
            desk.send(desk.order(1, buys, 30, LOTS));
            exchange.drain();
        }
        return Bust.of(exchange.groupOf(takerBuys ? 1 : account).trades().get(0), 1, exchange.groupOf(account).group);
    }

    /** After each round of messages, exactly what is needed must be frozen. */
    private void finish() {
        for (int round = 0; round < 2; round++) {
            exchange.drain();
            exchange.groups.forEach(
                    oms -> assertThat(oms.totals()).allMatch(total -> total.frozen() == total.needed()));
        }
        assertThat(exchange.groups).allMatch(oms -> oms.venue().strayResults() == 0);
    }

    private String ask(Bust bust) {
        return oms(1).change(new OmsChange.BustTrade(bust)).toString();
    }

    private Bust.Status status(Bust bust) {
        return oms(1).query(new OmsCall.GetBust(bust.id()), OmsReply.BustStatus.class)
                .status();
    }

    private OmsReply move(int group, int account, int asset, long units) {
        return oms(group)
                .change(new OmsChange.Transfer(
                        account + " by " + units, List.of(new OmsChange.Movement(account, asset, units))));
    }

    private List<OmsReply.Balance> held() {
        return exchange.groups.stream()
                .flatMap(oms -> oms.balances(OmsCall.GetBalances.all()).stream())
                .filter(balance -> balance.available() != 0 || balance.frozen() != 0)
                .toList();
    }

    private TestOms oms(int group) {
        return exchange.groups.get(group - 1);
    }
}

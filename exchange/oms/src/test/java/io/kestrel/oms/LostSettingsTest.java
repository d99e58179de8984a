package io.kestrel.oms;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.FeeRates;
import io.kestrel.protocol.MarketRules;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Phase;
import io.kestrel.protocol.Settings;
import io.kestrel.protocol.Sizes;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.machine.MatchingCall;
import io.kestrel.testkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first group's settings, when its survivor lacks the last changes. */
class LostSettingsTest {
    private static final Sizes SIZES = new Sizes(2, 50, 0, 0);
    private static final FeeRates FEES = new FeeRates(-10, 30);

    private Exchange exchange = new Exchange(2, 2, 4);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRecoveryReplacesSettingsThatOnlyTheSecondGroupKept(boolean promoted) {
        exchange.matcher(1).onCommand(MatchingCall.CODEC.encode(new MatchingCall.Meet(2)), 1);
        exchange.drain();
        oms(2).apply(new OmsChange.CopySettings(List.of(
                new Settings.OfVenue(9, new FeeRates(500, 500), 0, 0, false, false),
                new Settings.OfMarket(1, 9, new MarketRules(SIZES, 0, Phase.CONTINUOUS, false)))));
        long history = oms(2).venue().nextAuditNumber();

        if (promoted) {
            oms(1).machine.startGeneration(2);
        }
        oms(1).machine.startEra(promoted ? 0 : 1_800_000_000, oms(1).timeMs);
        exchange.drain();

        KnownBug.expectFailure("admin-4", "5 bps", () -> assertThat(fees(2)).isEqualTo(fees(1)));
        // As setup does.
        oms(2).apply(new OmsChange.CopySettings(oms(1).query(new OmsCall.GetSettings(0), OmsReply.SettingsPage.class)
                .settings()));
        assertThat(fees(2)).isEqualTo(fees(1));
        assertThat(listings(2)).isEqualTo(listings(1));
        assertThat(oms(2).venue().nextAuditNumber()).isEqualTo(history + 1);
        oms(1).apply(new OmsChange.SetFees(0, List.of(FEES)));
        exchange.drain();
        assertThat(fees(2)).isEqualTo(FEES);
    }

    @Test
    void aSoleGroupsSurvivorCanDoWithoutItsLastSettings() {
        settingsLeaveMatchingAlone(1);
    }

    @Test
    void soCanASurvivorOfTheFirstOfTwoGroups() {
        KnownBug.expectFailure("admin-3", "messages for matching", () -> settingsLeaveMatchingAlone(2));
    }

    @Test
    void aSurvivorCanDoWithoutAHalt() {
        exchange.drain();
        assertNothingWentToMatching();

        oms(1).apply(new OmsChange.SetTrading(0, TradingState.HALTED));

        KnownBug.expectFailure("1.23", "messages for matching", this::assertNothingWentToMatching);
    }

    @Test
    void aSurvivorCanDoWithoutALogonThatCancelsOnDisconnect() {
        exchange = new Exchange(1, 2, 4);
        TradingDesk desk = exchange.fundedDesk(1, 1_000, 0);
        desk.buy(1, 10, 1);
        exchange.drain();
        assertNothingWentToMatching();

        desk.logIn(Submission.CANCEL_ON_DISCONNECT);

        KnownBug.expectFailure("1.23", "messages for matching", this::assertNothingWentToMatching);
    }

    private void settingsLeaveMatchingAlone(int omsGroups) {
        exchange = new Exchange(omsGroups, 2, 4);
        oms(1).command(TestOms.NODE, new OmsCall.SetMemory(1L << 30, 0, 2, omsGroups));
        exchange.drain();

        oms(1).apply(new OmsChange.SetFees(0, List.of(FEES)));
        oms(1).apply(new OmsChange.SetLimits(0, 7, 9));
        oms(1).apply(new OmsChange.SetSizes(1, SIZES));
        oms(1).apply(new OmsChange.ReportTransfers(true));

        assertNothingWentToMatching();
    }

    /** A survivor is refused if it lacks a message that matching has. */
    private void assertNothingWentToMatching() {
        assertThat(oms(1).venue().awaitingReceipt()).as("messages for matching").isZero();
    }

    private FeeRates fees(int group) {
        return oms(group).query(new OmsCall.GetFees(0), OmsReply.Fees.class).rates();
    }

    private List<OmsReply.Listing> listings(int group) {
        return oms(group)
                .query(new OmsCall.GetInstruments(0), OmsReply.Instruments.class)
                .listings();
    }

    private TestOms oms(int group) {
        return exchange.groups.get(group - 1);
    }
}

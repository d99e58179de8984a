package io.kestrel.cli.venue;

import io.kestrel.cli.common.ClusterCommand;
import io.kestrel.client.OmsClient;
import io.kestrel.operations.Cluster;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.Phase;
import io.kestrel.protocol.TradingState;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that restrict the venue, an instrument or an account. */
public final class TradingCommands {
    private TradingCommands() {}

    abstract static class SetState extends ClusterCommand {
        @Option(names = "--instrument", paramLabel = "I", description = "Default: the whole venue.")
        private @Nullable Integer instrument;

        void set(Cluster cluster, TradingState state) {
            if (instrument != null && instrument < 1) {
                throw new IllegalArgumentException("instruments count from 1; leave --instrument out for the venue");
            }
            if (instrument != null && state == TradingState.OPEN) {
                cluster.venue().open(instrument, Phase.CONTINUOUS);
            } else {
                cluster.venue().changeEverywhere(new OmsChange.SetTrading(instrument == null ? 0 : instrument, state));
            }
            System.out.println((instrument == null ? "the venue" : "instrument " + instrument) + " is "
                    + state.name().toLowerCase(Locale.ROOT).replace('_', '-'));
        }
    }

    @Command(name = "halt", description = "Refuse every request. Open orders stay.")
    public static final class Halt extends SetState {
        @Override
        public void run(Cluster cluster) {
            set(cluster, TradingState.HALTED);
        }
    }

    @Command(name = "cancel-only", description = "Take only cancels and reductions.")
    public static final class CancelOnly extends SetState {
        @Override
        public void run(Cluster cluster) {
            set(cluster, TradingState.CANCEL_ONLY);
        }
    }

    @Command(name = "resume", description = "Undo halt or cancel-only, and end an instrument's auction or post-only.")
    public static final class Resume extends SetState {
        @Override
        public void run(Cluster cluster) {
            set(cluster, TradingState.OPEN);
        }
    }

    @Command(name = "clear-alarm", description = "End the alarms for contradicted orders and retired instruments.")
    public static final class ClearAlarm extends ClusterCommand {
        @Override
        public void run(Cluster cluster) {
            for (OmsClient group : cluster.venue().groups()) {
                group.change(new OmsChange.ClearAlarm(group.venue().strayResults()));
            }
            System.out.println("the alarms are cleared");
        }
    }

    @Command(
            name = "stop-account",
            description = "Refuse an account's new orders and withdrawals. It can still cancel.")
    public static final class StopAccount extends ClusterCommand {
        @Option(names = "--account", paramLabel = "A", required = true)
        private int account;

        @Option(names = "--cancel-orders", description = "Cancel its open orders too.")
        private boolean cancelOrders;

        @Override
        public void run(Cluster cluster) {
            cluster.venue().holderOf(account).change(new OmsChange.StopAccount(account, true, cancelOrders));
            System.out.println("account " + account + " is stopped");
        }
    }

    @Command(name = "resume-account", description = "Undo stop-account.")
    public static final class ResumeAccount extends ClusterCommand {
        @Option(names = "--account", paramLabel = "A", required = true)
        private int account;

        @Override
        public void run(Cluster cluster) {
            cluster.venue().holderOf(account).change(new OmsChange.StopAccount(account, false, false));
            System.out.println("account " + account + " may trade");
        }
    }

    @Command(
            name = "account-mode",
            description = "Let an account trade from many connections and over HTTP, or from one numbered session.")
    public static final class AccountMode extends ClusterCommand {
        /** As they are typed. */
        private enum Mode {
            shared,
            numbered
        }

        @Option(names = "--account", paramLabel = "A", required = true)
        private int account;

        @Parameters(paramLabel = "MODE", description = "shared or numbered.")
        private Mode mode = Mode.numbered;

        @Option(
                names = "--forget-future-ids",
                description = "After set-time has set the date back: take IDs of today's date again.")
        private boolean forgetsFuture;

        @Override
        public void run(Cluster cluster) {
            cluster.venue()
                    .holderOf(account)
                    .change(new OmsChange.SetShared(account, mode == Mode.shared, forgetsFuture));
            System.out.println("account " + account + " is " + mode);
        }
    }

    @Command(
            name = "limits",
            description = "Set an account's limits, or those of all accounts that have none of their own.")
    public static final class Limits extends ClusterCommand {
        @Option(
                names = "--account",
                paramLabel = "A",
                description = "Default: all accounts without limits of their own.")
        private @Nullable Integer account;

        @Option(names = "--orders-per-second", paramLabel = "N", required = true, description = "0 is no limit.")
        private int ordersPerSecond;

        @Option(names = "--open-orders", paramLabel = "N", required = true, description = "0 is no limit.")
        private int openOrders;

        @Override
        public void run(Cluster cluster) {
            if (ordersPerSecond < 0 || openOrders < 0) {
                throw new IllegalArgumentException("a limit cannot be negative");
            }
            if (account == null) {
                cluster.venue().changeEverywhere(new OmsChange.SetLimits(0, ordersPerSecond, openOrders));
            } else {
                cluster.venue().holderOf(account).change(new OmsChange.SetLimits(account, ordersPerSecond, openOrders));
            }
            System.out.println("the limits are set");
        }
    }
}

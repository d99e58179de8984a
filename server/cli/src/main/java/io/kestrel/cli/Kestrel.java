package io.kestrel.cli;

import io.kestrel.cli.access.BundleCommand;
import io.kestrel.cli.access.CertifyCommand;
import io.kestrel.cli.access.KeyCommands;
import io.kestrel.cli.access.KeysCommand;
import io.kestrel.cli.access.RotateCommand;
import io.kestrel.cli.cluster.AddGroupCommand;
import io.kestrel.cli.cluster.AddServiceCommands;
import io.kestrel.cli.cluster.CreateCommand;
import io.kestrel.cli.cluster.DownCommand;
import io.kestrel.cli.cluster.FormatCommand;
import io.kestrel.cli.cluster.MaintenanceCommands;
import io.kestrel.cli.cluster.RecoveryCommands;
import io.kestrel.cli.cluster.RulesCommand;
import io.kestrel.cli.cluster.SetTimeCommand;
import io.kestrel.cli.cluster.SetupCommand;
import io.kestrel.cli.cluster.SiteCommands;
import io.kestrel.cli.cluster.StartCommand;
import io.kestrel.cli.cluster.StopCommand;
import io.kestrel.cli.cluster.UpCommand;
import io.kestrel.cli.data.BookCommand;
import io.kestrel.cli.data.ConsumerCommands;
import io.kestrel.cli.data.LedgerCommands;
import io.kestrel.cli.data.RequestCommands;
import io.kestrel.cli.data.SyncCommand;
import io.kestrel.cli.data.TailCommand;
import io.kestrel.cli.process.NodeCommand;
import io.kestrel.cli.status.ConsoleCommand;
import io.kestrel.cli.status.StatusCommand;
import io.kestrel.cli.status.TraceCommand;
import io.kestrel.cli.status.VerifyCommand;
import io.kestrel.cli.venue.AssetCommands;
import io.kestrel.cli.venue.BustCommand;
import io.kestrel.cli.venue.CapacityCommand;
import io.kestrel.cli.venue.FeesCommand;
import io.kestrel.cli.venue.FundsCommands;
import io.kestrel.cli.venue.ListingCommands;
import io.kestrel.cli.venue.MarketCommands;
import io.kestrel.cli.venue.TradingCommands;
import io.kestrel.client.KestrelException;
import io.kestrel.client.RangeUnavailableException;
import io.kestrel.config.LocalPath;
import io.kestrel.options.FurtherCommands;
import io.kestrel.requests.NotRecordedException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ScopeType;

/** The {@code kestrel} command. Its subcommands fail by throwing; the exception's type picks the exit code. */
@Command(
        name = "kestrel",
        description = "A replicated order-matching cluster.",
        mixinStandardHelpOptions = true,
        versionProvider = Kestrel.Version.class,
        scope = ScopeType.INHERIT,
        sortOptions = false,
        usageHelpAutoWidth = true)
public final class Kestrel {
    private static final int RANGE_UNAVAILABLE = 3;

    private static final List<Class<?>> COMMANDS = List.of(
            // Running a cluster
            UpCommand.class,
            DownCommand.class,
            StatusCommand.class,
            StartCommand.class,
            StopCommand.class,
            NodeCommand.class,
            SyncCommand.class,
            TailCommand.class,
            TraceCommand.class,
            VerifyCommand.class,
            ConsoleCommand.class,
            // Separate hosts
            CreateCommand.class,
            FormatCommand.class,
            AddGroupCommand.class,
            LedgerCommands.Add.class,
            AddServiceCommands.Feed.class,
            AddServiceCommands.Api.class,
            LedgerCommands.PrintSchema.class,
            CertifyCommand.class,
            BundleCommand.class,
            SetupCommand.class,
            ArchiveClassesCommand.class,
            // Funds
            FundsCommands.Deposit.class,
            FundsCommands.Withdraw.class,
            FundsCommands.Balances.class,
            FundsCommands.Orders.class,
            FeesCommand.class,
            BustCommand.class,
            FundsCommands.ReportTransfers.class,
            LedgerCommands.PrintStatement.class,
            RequestCommands.Print.class,
            RequestCommands.Seal.class,
            RequestCommands.AcceptMissing.class,
            // Listings
            AssetCommands.Assets.class,
            AssetCommands.AddAsset.class,
            ListingCommands.Instruments.class,
            ListingCommands.AddInstrument.class,
            MarketCommands.Delist.class,
            MarketCommands.ChangeTick.class,
            BookCommand.class,
            ListingCommands.Accounts.class,
            ListingCommands.AddAccounts.class,
            // Restrictions
            TradingCommands.Halt.class,
            TradingCommands.CancelOnly.class,
            TradingCommands.Resume.class,
            MarketCommands.Auction.class,
            MarketCommands.PostOnly.class,
            MarketCommands.Bands.class,
            MarketCommands.SetSizes.class,
            MarketCommands.CancelBook.class,
            TradingCommands.ClearAlarm.class,
            TradingCommands.AccountMode.class,
            TradingCommands.StopAccount.class,
            TradingCommands.ResumeAccount.class,
            TradingCommands.Limits.class,
            CapacityCommand.class,
            // Access
            KeyCommands.Issue.class,
            KeyCommands.Revoke.class,
            KeysCommand.class,
            RotateCommand.class,
            KeyCommands.History.class,
            ConsumerCommands.Register.class,
            ConsumerCommands.Skip.class,
            ConsumerCommands.Reset.class,
            ConsumerCommands.Retire.class,
            ConsumerCommands.Confirm.class,
            // Maintenance
            MaintenanceCommands.Handover.class,
            MaintenanceCommands.Restart.class,
            MaintenanceCommands.AwaitReady.class,
            MaintenanceCommands.Snapshot.class,
            MaintenanceCommands.ReplaceDisk.class,
            MaintenanceCommands.Members.class,
            RulesCommand.class,
            SetTimeCommand.class,
            // Backup and recovery
            RecoveryCommands.TakeBackup.class,
            RecoveryCommands.CheckBackup.class,
            RecoveryCommands.RestoreBackup.class,
            RecoveryCommands.RepairBus.class,
            RecoveryCommands.ForceAdmission.class,
            // A standby site
            SiteCommands.Add.class,
            SiteCommands.Switch.class,
            SiteCommands.Promote.class);

    private Kestrel() {}

    public static void main(String[] args) {
        // Java puts this character in place of bytes that its locale cannot decode, so different texts would be alike.
        if (String.join("", args).indexOf('\uFFFD') >= 0) {
            System.err.println("kestrel: an argument is not valid text; give it in UTF-8, with LC_ALL=C.UTF-8");
            System.exit(ExitCode.USAGE);
        }
        Optional<StatusCommand> status = StatusCommand.ofUsualForm(args);
        int exit = status.isPresent()
                ? runPlainly(status.get())
                : commandLine(args).execute(args);
        // System.out only notes a failed write. That lets work on a cluster finish, but it must not pass for success.
        if (System.out.checkError()) {
            System.err.println("kestrel: standard output could not be written; the command ran all the same");
            exit = exit == ExitCode.OK ? ExitCode.SOFTWARE : exit;
        }
        System.exit(exit);
    }

    private static int runPlainly(Callable<Integer> command) {
        try {
            return command.call();
        } catch (Exception e) {
            return report(e, new PrintWriter(System.err, true, Charset.defaultCharset()));
        }
    }

    /** Builds only the subcommand that was asked for, if there is one: building them all slows every start. */
    static CommandLine commandLine(String... args) {
        List<Class<?>> all = new ArrayList<>(COMMANDS);
        ServiceLoader.load(FurtherCommands.class).forEach(further -> all.addAll(further.commands()));
        all.add(CommandLine.HelpCommand.class);
        List<Class<?>> named = all.stream()
                .filter(type -> args.length > 0
                        && type.getAnnotation(Command.class).name().equals(args[0]))
                .toList();
        CommandLine line = new CommandLine(new Kestrel());
        (named.isEmpty() || args[0].equals("help") ? all : named).forEach(line::addSubcommand);
        return line.setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .registerConverter(Path.class, Kestrel::pathOf)
                .setExecutionExceptionHandler((failure, failed, parsed) -> report(failure, failed.getErr()));
    }

    private static Path pathOf(String text) {
        try {
            return LocalPath.parse(text);
        } catch (IllegalArgumentException e) {
            throw new CommandLine.TypeConversionException(e.getMessage());
        }
    }

    private static int report(Exception failure, PrintWriter err) {
        if (failure instanceof IllegalArgumentException) {
            err.println("kestrel: " + failure.getMessage());
            return ExitCode.USAGE;
        }
        if (failure instanceof KestrelException) {
            err.println("kestrel: " + failure.getMessage());
            return failure instanceof RangeUnavailableException || failure instanceof NotRecordedException
                    ? RANGE_UNAVAILABLE
                    : ExitCode.SOFTWARE;
        }
        if (failure instanceof IOException || failure instanceof UncheckedIOException) {
            err.println("kestrel: " + (failure instanceof IOException ? failure : failure.getCause()));
        } else {
            failure.printStackTrace(err);
        }
        return ExitCode.SOFTWARE;
    }

    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"kestrel " + Kestrel.class.getPackage().getImplementationVersion()};
        }
    }
}

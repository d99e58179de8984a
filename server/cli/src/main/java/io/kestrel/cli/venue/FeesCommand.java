package io.kestrel.cli.venue;

import io.kestrel.cli.common.ClusterCommand;
import io.kestrel.client.OmsClient;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.Venue;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.FeeRates;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsReply;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "fees",
        description = "Set the fees of new orders, by default or for one account. Without rates, print them.")
public final class FeesCommand extends ClusterCommand {
    @Option(names = "--account", paramLabel = "A", description = "Default: all accounts without rates of their own.")
    private @Nullable Integer account;

    @Option(
            names = "--maker-bps",
            paramLabel = "M",
            description = "Hundredths of a percent of a resting order's fills. A negative rate is a rebate.")
    private @Nullable BigDecimal makerBps;

    @Option(names = "--taker-bps", paramLabel = "T", description = "Hundredths of a percent of other fills.")
    private @Nullable BigDecimal takerBps;

    @Option(names = "--default", description = "In place of rates: the account pays the default again.")
    private boolean useDefault;

    @Override
    public void run(Cluster cluster) throws IOException {
        List<FeeRates> rates = rates();
        Venue venue = cluster.venue();
        OmsClient holder = account == null ? venue.groups().get(0) : venue.holderOf(account);
        if (!rates.isEmpty() || useDefault) {
            if (account == null) {
                venue.changeEverywhere(new OmsChange.SetFees(0, rates));
            } else {
                holder.change(new OmsChange.SetFees(account, rates));
            }
        }
        OmsReply.Fees fees = holder.fees(account == null ? 0 : account);
        System.out.println((account == null
                        ? "the default fees are "
                        : "account " + account + (fees.own() ? " pays " : " pays the default: "))
                + fees.rates());
        System.out.println("fees go to account "
                + IntStream.rangeClosed(1, venue.groups().size())
                        .filter(group ->
                                account == null || venue.groups().get(group - 1).equals(holder))
                        .mapToObj(group -> Integer.toString(AccountRange.houseOf(group)))
                        .collect(Collectors.joining(" and ")));
    }

    private List<FeeRates> rates() {
        if (useDefault && (account == null || makerBps != null || takerBps != null)) {
            throw new IllegalArgumentException("--default goes with --account, and with no rates");
        }
        if (makerBps == null && takerBps == null) {
            return List.of();
        }
        if (makerBps == null || takerBps == null) {
            throw new IllegalArgumentException("give both --maker-bps and --taker-bps");
        }
        FeeRates rates = new FeeRates(
                millionths("--maker-bps", makerBps, -FeeRates.MOST), millionths("--taker-bps", takerBps, 0));
        if (account == null && -rates.maker() > rates.taker()) {
            throw new IllegalArgumentException(
                    "a rebate comes out of the taker's fee, so the default one cannot be higher");
        }
        return List.of(rates);
    }

    private static int millionths(String option, BigDecimal bps, int least) {
        if (bps.compareTo(BigDecimal.valueOf(least, 2)) < 0
                || bps.compareTo(BigDecimal.valueOf(FeeRates.MOST, 2)) > 0
                || bps.stripTrailingZeros().scale() > 2) {
            throw new IllegalArgumentException(option + " must be from " + FeeRates.bps(least) + " to "
                    + FeeRates.bps(FeeRates.MOST) + ", with at most two decimals, not " + bps);
        }
        return bps.movePointRight(2).intValueExact();
    }
}

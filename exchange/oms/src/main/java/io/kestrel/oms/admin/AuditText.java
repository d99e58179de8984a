package io.kestrel.oms.admin;

import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.FeeRates;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.NoOtherCase;
import io.kestrel.protocol.OmsChange;
import io.kestrel.protocol.OmsChange.AddAccounts;
import io.kestrel.protocol.OmsChange.ListInstruments;
import io.kestrel.protocol.OmsChange.Revoke;
import io.kestrel.protocol.OmsChange.SetLimits;
import io.kestrel.protocol.OmsChange.SetRules;
import io.kestrel.protocol.OmsChange.SetSupplyCap;
import io.kestrel.protocol.OmsChange.SetTrading;
import io.kestrel.protocol.OmsChange.StopAccount;
import io.kestrel.protocol.OmsChange.Transfer;
import io.kestrel.protocol.Settings;
import io.kestrel.protocol.Sizes;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * One line that says what a change asked for. It is replicated state, so it is spelled out here: a record's own
 * {@code toString} may differ between Java versions.
 */
final class AuditText {
    private static final int MAX_CHARS = 400;
    private static final int ITEMS_SHOWN = 3;

    private AuditText() {}

    static String of(OmsChange change) {
        StringBuilder line = new StringBuilder();
        describe(change)
                .codePoints()
                .limit(MAX_CHARS)
                .forEach(c -> line.appendCodePoint(Character.isISOControl(c) ? '?' : c));
        return line.toString();
    }

    static String of(Instrument instrument) {
        String assets =
                instrument.hasDefaultAssets() ? "" : ", base " + instrument.base() + ", quote " + instrument.quote();
        return instrument.id() + " " + instrument.symbol() + " (tick " + instrument.tick() + ", lot " + instrument.lot()
                + ", matching group " + instrument.matchingGroup() + assets + ")";
    }

    static String of(Asset asset) {
        return "asset " + asset.id() + (asset.symbol().isEmpty() ? "" : " " + asset.symbol()) + " (unit " + asset.unit()
                + ")";
    }

    static String of(Settings settings) {
        return "version " + settings.version() + " of the settings of "
                + (settings.instrument() == 0 ? "the venue" : "instrument " + settings.instrument());
    }

    private static String describe(OmsChange change) {
        if (change instanceof Transfer transfer) {
            return "transfer " + transfer.key() + ": " + firstOf(transfer.movements(), Treasury::describe);
        } else if (change instanceof SetSupplyCap supply) {
            return "set the supply cap to " + supply.cap();
        } else if (change instanceof ListInstruments list) {
            return "list " + firstOf(list.instruments(), AuditText::of);
        } else if (change instanceof OmsChange.ListClosed closed) {
            return "list halted " + of(closed.instrument())
                    + closed.settings().stream()
                            .map(setting -> "; " + describe(setting))
                            .collect(Collectors.joining());
        } else if (change instanceof OmsChange.AddAsset add) {
            return (add.revalue() ? "name and revalue " : "name ") + of(add.asset());
        } else if (change instanceof OmsChange.CopyListings copy) {
            return "copy " + copy.assets().size() + " assets and "
                    + copy.listings().size() + " instruments from the first group";
        } else if (change instanceof OmsChange.CopySettings copy) {
            return "copy " + firstOf(copy.settings(), AuditText::of) + " from the first group";
        } else if (change instanceof OmsChange.Open open) {
            return "set instrument " + open.instrument() + " to open, in the phase " + label(open.phase());
        } else if (change instanceof OmsChange.Relist relist) {
            return "relist instrument " + relist.instrument() + " with tick " + relist.tick() + " and lot "
                    + relist.lot();
        } else if (change instanceof OmsChange.SeedLastPrices seed) {
            return "take the last prices of " + seed.prices().size() + " instruments from the record";
        } else if (change instanceof OmsChange.ClearAlarm clear) {
            return "clear the alarms, with " + clear.strayResults() + " contradictions";
        } else if (change instanceof AddAccounts add) {
            AccountRange range = add.accounts();
            return "add accounts " + range.first() + " to " + range.last() + " by " + range.stride();
        } else if (change instanceof SetTrading trading) {
            return "set " + (trading.instrument() == 0 ? "the venue" : "instrument " + trading.instrument()) + " to "
                    + label(trading.state());
        } else if (change instanceof StopAccount stop) {
            return (stop.stopped() ? "stop" : "resume") + " account " + stop.account()
                    + (stop.cancelOrders() ? " and cancel its orders" : "");
        } else if (change instanceof OmsChange.SetShared mode) {
            return "make account " + mode.account() + (mode.shared() ? " shared" : " numbered")
                    + (mode.forgetsFuture() ? ", and forget its IDs from the future" : "");
        } else if (change instanceof SetLimits limits) {
            return "limit " + (limits.account() == 0 ? "accounts" : "account " + limits.account()) + " to "
                    + limits.ordersPerSecond() + " orders a second and " + limits.openOrders() + " open orders";
        } else if (change instanceof OmsChange.SetFees fees) {
            return "set the " + (fees.account() == 0 ? "default fees" : "fees of account " + fees.account()) + " to "
                    + (fees.rates().isEmpty() ? "the default" : firstOf(fees.rates(), FeeRates::toString));
        } else if (change instanceof OmsChange.SetSizes set) {
            Sizes sizes = set.sizes();
            return "limit the orders of instrument " + set.instrument() + " to "
                    + range(sizes.minLots(), sizes.maxLots()) + " lots and " + range(sizes.minValue(), sizes.maxValue())
                    + " units of the quote";
        } else if (change instanceof OmsChange.SetBand band) {
            return "set the band of instrument " + band.instrument() + " to " + band.bps() + " bps"
                    + (band.reference() == 0 ? "" : " around " + band.reference() + " ticks");
        } else if (change instanceof OmsChange.SetPhase set) {
            return "set the phase of instrument " + set.instrument() + " to " + label(set.phase());
        } else if (change instanceof OmsChange.ClearBook clear) {
            return "cancel all orders of instrument " + clear.instrument();
        } else if (change instanceof OmsChange.Delist delist) {
            return "delist instrument " + delist.instrument();
        } else if (change instanceof OmsChange.BustTrade trade) {
            return "begin to bust trade " + trade.bust().id();
        } else if (change instanceof OmsChange.ReportTransfers report) {
            return (report.on() ? "start" : "stop") + " reporting transfers to traders";
        } else if (change instanceof OmsChange.SetCapacity set) {
            return "set the capacity of " + set.table().label() + " to " + (set.rows() == 0 ? "what fits" : set.rows())
                    + (set.ignoreMemory() ? ", whatever the memory" : "");
        } else if (change instanceof Revoke revoke) {
            return "revoke " + label(revoke.key().scope()) + " key "
                    + revoke.key().serial() + " of " + revoke.key().subject();
        } else if (change instanceof SetRules rules) {
            return "set the rules to version " + rules.version();
        }
        throw new NoOtherCase(change);
    }

    private static <T> String firstOf(List<T> items, Function<T, String> describe) {
        String shown = items.stream().limit(ITEMS_SHOWN).map(describe).collect(Collectors.joining(", "));
        return items.size() > ITEMS_SHOWN ? shown + " and " + (items.size() - ITEMS_SHOWN) + " more" : shown;
    }

    private static String range(long least, long most) {
        return most == 0 ? "at least " + least : least + " to " + most;
    }

    private static String label(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}

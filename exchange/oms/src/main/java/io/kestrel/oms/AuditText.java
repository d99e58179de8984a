package io.kestrel.oms;

import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Instrument;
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
        change.match(new Description())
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

    private static final class Description implements OmsChange.Cases<String> {
        @Override
        public String on(Transfer transfer) {
            return "transfer " + transfer.key() + ": " + firstOf(transfer.movements(), Treasury::describe);
        }

        @Override
        public String on(SetSupplyCap supply) {
            return "set the supply cap to " + supply.cap();
        }

        @Override
        public String on(ListInstruments list) {
            return "list " + firstOf(list.instruments(), AuditText::of);
        }

        @Override
        public String on(OmsChange.AddAsset add) {
            return (add.revalue() ? "name and revalue " : "name ") + of(add.asset());
        }

        @Override
        public String on(OmsChange.CopyListings copy) {
            return "copy " + copy.assets().size() + " assets and "
                    + copy.listings().size() + " instruments from the first group";
        }

        @Override
        public String on(OmsChange.ClearAlarm clear) {
            return "clear the alarms, with " + clear.strayResults() + " contradictions";
        }

        @Override
        public String on(AddAccounts add) {
            AccountRange range = add.accounts();
            return "add accounts " + range.first() + " to " + range.last() + " by " + range.stride();
        }

        @Override
        public String on(SetTrading trading) {
            return "set " + (trading.instrument() == 0 ? "the venue" : "instrument " + trading.instrument()) + " to "
                    + label(trading.state());
        }

        @Override
        public String on(StopAccount stop) {
            return (stop.stopped() ? "stop" : "resume") + " account " + stop.account()
                    + (stop.cancelOrders() ? " and cancel its orders" : "");
        }

        @Override
        public String on(SetLimits limits) {
            return "limit " + (limits.account() == 0 ? "accounts" : "account " + limits.account()) + " to "
                    + limits.ordersPerSecond() + " orders a second and " + limits.openOrders() + " open orders";
        }

        @Override
        public String on(OmsChange.SetCapacity set) {
            return "set the capacity of " + set.table().label() + " to " + (set.rows() == 0 ? "what fits" : set.rows())
                    + (set.ignoreMemory() ? ", whatever the memory" : "");
        }

        @Override
        public String on(Revoke revoke) {
            return "revoke " + label(revoke.key().scope()) + " key "
                    + revoke.key().serial() + " of " + revoke.key().subject();
        }

        @Override
        public String on(SetRules rules) {
            return "set the rules to version " + rules.version();
        }
    }

    private static <T> String firstOf(List<T> items, Function<T, String> describe) {
        String shown = items.stream().limit(ITEMS_SHOWN).map(describe).collect(Collectors.joining(", "));
        return items.size() > ITEMS_SHOWN ? shown + " and " + (items.size() - ITEMS_SHOWN) + " more" : shown;
    }

    private static String label(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}

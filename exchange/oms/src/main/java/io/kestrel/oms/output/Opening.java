package io.kestrel.oms.output;

import io.kestrel.oms.tables.Accounts;
import io.kestrel.oms.tables.Holdings;
import io.kestrel.oms.tables.OmsState;
import io.kestrel.protocol.AccountRange;
import io.kestrel.protocol.Asset;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.Instrument;
import java.math.BigInteger;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * States all that the group holds in its changes stream, a slice at a time. The machine is paused meanwhile, so the
 * opening shows one moment and no snapshot falls inside it.
 */
public final class Opening {
    public static final int SLICE_ROWS = 2_000;

    private enum Section {
        RESULTS,
        ASSETS,
        LISTINGS,
        REVOCATIONS,
        BALANCES,
        HOUSE
    }

    private static final Section[] SECTIONS = Section.values();

    private final int group;
    private final OmsState state;
    private final ChangeWriter changes;
    private final IntToLongFunction settledThrough;

    private List<Cutoff.Range> cutoff = List.of();
    private long timeMs;
    private int section = SECTIONS.length;
    private int row;
    private long balances;

    /** {@code settledThrough} gives the last result that has been applied of a matching group. */
    public Opening(int group, OmsState state, ChangeWriter changes, IntToLongFunction settledThrough) {
        this.group = group;
        this.state = state;
        this.changes = changes;
        this.settledThrough = settledThrough;
    }

    /** The next opening begins with it. */
    public void setCutoff(List<Cutoff.Range> ranges) {
        cutoff = ranges;
    }

    /** Empty once it has been written. */
    public List<Cutoff.Range> cutoff() {
        return cutoff;
    }

    public void start(Change.Cause cause, long entryTimeMs) {
        timeMs = entryTimeMs;
        section = 0;
        row = 0;
        balances = 0;
        changes.forgetMakerFills();
        write(new Change.OpeningStarted(cause, cutoff.size()));
        cutoff.forEach(range -> write(range.line()));
        cutoff = List.of();
        resume();
    }

    public boolean isPaused() {
        return section < SECTIONS.length;
    }

    public void resume() {
        for (int budget = SLICE_ROWS; budget > 0 && isPaused(); budget--) {
            if (row < rows(SECTIONS[section])) {
                write(event(SECTIONS[section], row++));
            } else {
                section++;
                row = 0;
            }
        }
        if (!isPaused()) {
            List<Change.Mark> marks = state.venue.hasRules3() ? List.of(new Change.MarksBegin()) : List.of();
            changes.write(timeMs, 0, new Change.OpeningEnded(balances), marks);
        }
    }

    private int rows(Section of) {
        return switch (of) {
            case RESULTS -> Instrument.MAX_MATCHING_GROUP + 1;
            case ASSETS -> state.assets.limit();
            case LISTINGS -> state.venue.highestInstrument() + 1;
            case REVOCATIONS -> state.revocations.keys().size();
            case BALANCES -> state.holdings.count();
            case HOUSE -> state.house.assetLimit();
        };
    }

    /** Null for a row that is not in use. */
    private Change.@Nullable Event event(Section of, int at) {
        return switch (of) {
            case RESULTS -> {
                long resultId = settledThrough.applyAsLong(at);
                yield resultId == 0 ? null : new Change.SettledThrough(at, resultId);
            }
            case ASSETS -> {
                Asset asset = state.assets.find(at);
                yield asset == null ? null : new Change.AssetDefined(asset);
            }
            case LISTINGS -> state.venue.matchingGroup(at) == 0 ? null : state.venue.listing(at);
            case REVOCATIONS -> ChangeWriter.revoked(state.revocations.keys().get(at));
            case BALANCES -> balance(at + 1);
            case HOUSE -> state.house.balance(at) == 0 ? null : houseBalance(at);
        };
    }

    /** Of a holding that is too large for one event, all parts but the last are written here. */
    private Change.Event balance(int holding) {
        Holdings holdings = state.holdings;
        long units = holdings.wrappedAvailable(holding) + holdings.frozen(holding);
        if ((units < 0 || holdings.hasOverflowed(holding)) && state.venue.hasRules5()) {
            BigInteger left = holdings.exactlyAvailable(holding).add(BigInteger.valueOf(holdings.frozen(holding)));
            for (; left.bitLength() >= Long.SIZE; left = left.subtract(BigInteger.valueOf(Long.MAX_VALUE))) {
                write(part(holding, Long.MAX_VALUE));
            }
            units = left.longValueExact();
        }
        return part(holding, units);
    }

    private Change.Event part(int holding, long units) {
        Holdings holdings = state.holdings;
        balances++;
        return new Change.OpeningBalance(
                state.accounts.getInt(holdings.slot(holding), Accounts.ID), holdings.asset(holding), units);
    }

    private Change.Event houseBalance(int asset) {
        balances++;
        return new Change.OpeningBalance(AccountRange.houseOf(group), asset, state.house.balance(asset));
    }

    private void write(Change.@Nullable Event event) {
        if (event != null) {
            changes.write(timeMs, 0, event);
        }
    }
}

package io.kestrel.ledger.statement;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.Change;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Pricing;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One period's instruments, as far as it has been replayed. */
final class PeriodListings implements Pricing {
    private final Period period;

    /** Those that have been listed again. */
    private final Int2ObjectHashMap<Change.Listed> changed = new Int2ObjectHashMap<>();

    /** A fill asks for its instrument a dozen times. */
    private Change.@Nullable Listed last;

    PeriodListings(Period period) {
        this.period = period;
    }

    void add(Change.Listed listed) {
        last = null;
        int instrument = listed.instrument().id();
        if (listed.equals(period.listings.get(instrument))) {
            changed.remove(instrument);
        } else {
            changed.put(instrument, listed);
        }
    }

    List<Change.Listed> changed() {
        return List.copyOf(changed.values());
    }

    boolean has(int instrument) {
        return find(instrument) != null;
    }

    Instrument definition(int instrument) {
        return listed(instrument).instrument();
    }

    @Override
    public int base(int instrument) {
        return definition(instrument).base();
    }

    @Override
    public int quote(int instrument) {
        return definition(instrument).quote();
    }

    @Override
    public long baseUnits(int instrument) {
        return listed(instrument).terms().baseUnits();
    }

    @Override
    public long quoteUnits(int instrument) {
        return listed(instrument).terms().quoteUnits();
    }

    private Change.Listed listed(int instrument) {
        return requireNonNull(find(instrument));
    }

    private Change.@Nullable Listed find(int instrument) {
        if (last == null || last.instrument().id() != instrument) {
            last = changed.getOrDefault(instrument, period.listings.get(instrument));
        }
        return last;
    }
}

package io.kestrel.ledger.statement;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.Change;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Pricing;
import org.agrona.collections.Int2ObjectHashMap;

/** One period's instruments, as far as it has been replayed. */
final class PeriodListings implements Pricing {
    private final Int2ObjectHashMap<Change.Listed> byId = new Int2ObjectHashMap<>();

    PeriodListings(Period period) {
        byId.putAll(period.listings);
    }

    void add(Change.Listed listed) {
        byId.put(listed.instrument().id(), listed);
    }

    boolean has(int instrument) {
        return byId.containsKey(instrument);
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
        return requireNonNull(byId.get(instrument));
    }
}

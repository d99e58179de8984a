package io.kestrel.oms.tables;

import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Settings;
import io.kestrel.state.LongArray;
import io.kestrel.state.Pool;
import io.kestrel.state.Table;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The versions of this group's {@link Settings}, whose values are in the tables that apply them. Only under the sixth rules. */
public final class SettingsTable {
    private static final int LACKS = 0;
    private static final int WANTS = 1;

    private final OmsState state;

    /** By instrument, or 0 for the venue. None is removed, so they are numbered from 1. */
    private final Table versions;

    private final LongArray lastPrices;

    SettingsTable(OmsState state) {
        this.state = state;
        versions = new Table(state.sinceRules6, 1);
        lastPrices = state.sinceRules6.array(2);
    }

    /** Zero for settings that the first group has not numbered, as far as this one knows. */
    public long version(int instrument) {
        return versions.get(versions.find(instrument, 0), 0);
    }

    public void setVersion(int instrument, long version) {
        versions.set(versions.findOrInsert(instrument, 0), 0, version);
    }

    public Settings of(int instrument) {
        VenueTable venue = state.venue;
        return instrument != 0
                ? new Settings.OfMarket(instrument, version(instrument), state.markets.of(instrument))
                : new Settings.OfVenue(
                        version(0),
                        state.fees.describe(Pool.NONE).rates(),
                        (int) venue.get(VenueTable.RATE_LIMIT),
                        (int) venue.get(VenueTable.ORDER_LIMIT),
                        venue.reportsTransfers(),
                        lacksLastPrices());
    }

    /** Those that have a version, by instrument. */
    public Stream<Settings> from(int instrument) {
        return IntStream.rangeClosed(1, versions.size())
                .map(row -> (int) versions.key1(row))
                .filter(each -> each >= instrument)
                .sorted()
                .mapToObj(this::of);
    }

    public OmsReply.SettingsPage page(int fromInstrument, int items) {
        List<Settings> page = from(fromInstrument).limit(items).toList();
        return new OmsReply.SettingsPage(page, page.size() == items, lastPrices.get(WANTS) != 0);
    }

    /** See {@link Settings.OfVenue#lacksLastPrices}. */
    public boolean lacksLastPrices() {
        return lastPrices.get(LACKS) != 0;
    }

    public void setLacksLastPrices(boolean lacks) {
        lastPrices.set(LACKS, lacks ? 1 : 0);
    }

    public void setWantsLastPrices(boolean wants) {
        lastPrices.set(WANTS, wants ? 1 : 0);
    }
}

package io.kestrel.oms.tables;

import io.kestrel.oms.memory.Fingerprint;
import io.kestrel.oms.memory.RecordList;
import io.kestrel.oms.memory.UsedIds;
import io.kestrel.protocol.Change;
import io.kestrel.protocol.Feature;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Pressure;
import io.kestrel.protocol.Pricing;
import io.kestrel.protocol.Terms;
import io.kestrel.protocol.TradingState;
import io.kestrel.state.LongArray;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import io.kestrel.state.Table;
import java.util.List;
import java.util.stream.IntStream;

/** The instruments, and the settings and counters that concern the whole group. */
@SuppressWarnings("EnumOrdinal") // States are stored as they are sent, and ordered from loose to strict.
public final class VenueTable implements Pricing {
    public static final int SUPPLY_CAP = 0;
    public static final int RULES_VERSION = 1;
    public static final int RATE_LIMIT = 2;
    public static final int ORDER_LIMIT = 3;
    public static final int SKIPPED_ITEMS = 4;
    public static final int STRAY_RESULTS = 5;
    public static final int ERA = 6;
    private static final int FIELDS = 7;

    private static final int RESTORED = 0;
    private static final int RETIRED_COUNT = 1;
    private static final int UNSEEN_RETIREMENTS = 2;

    private static final TradingState[] STATES = TradingState.values();
    private static final Pressure[] PRESSURES = Pressure.values();
    private static final int STATE_SHIFT = 8;
    private static final long BYTE = 0xFF;
    private static final long RETIRED = 1 << 16;

    // The words of an instrument's terms.
    private static final int BASE = 0;
    private static final int QUOTE = 1;
    private static final int BASE_UNITS = 2;
    private static final int QUOTE_UNITS = 3;
    private static final int TERM_WORDS = 4;

    public final UsedIds listed = new UsedIds();

    private final LongArray fields;
    /** By instrument: its index in the definitions (high half), whether it is retired, its state and its matching group. 0 is the venue. */
    private final LongArray listings;

    private final RecordList<Instrument> definitions;
    private final Table symbols;
    private final LongArray pressures;
    private final LongArray pressuresBeyondReceivers;
    private final LongArray instrumentsInGroup;

    /**
     * By instrument, how its assets and factors differ from plain ones. It ends with the last that is not plain, so the
     * others cost no look-up.
     */
    private final LongArray terms;

    /** The fields that came with the second rules. */
    private final LongArray later;

    private final LongArray reportsTransfers;

    /** A copy of {@link #RULES_VERSION}, which every order asks for several times. */
    private long rules;

    VenueTable(Memory memory) {
        fields = memory.array(FIELDS);
        listings = memory.array(1);
        definitions = new RecordList<>(memory, Instrument.class);
        symbols = new Table(memory, 0);
        pressures = memory.array(Instrument.MAX_MATCHING_GROUP + 1);
        instrumentsInGroup = memory.array(Instrument.MAX_MATCHING_GROUP + 1);
        terms = memory.since(OmsState.LAYOUT_OF_RULES_2).array(0);
        later = memory.since(OmsState.LAYOUT_OF_RULES_2).array(3);
        reportsTransfers = memory.since(OmsState.LAYOUT_OF_RULES_5).array(1);
        pressuresBeyondReceivers = memory.since(OmsState.LAYOUT_OF_RULES_8).array(Instrument.MAX_MATCHING_GROUP + 1);
    }

    public long get(int field) {
        return fields.get(field);
    }

    public void set(int field, long value) {
        fields.set(field, value);
        copyRules();
    }

    /** Call it after a restore. */
    void copyRules() {
        rules = get(RULES_VERSION);
    }

    public void count(int field) {
        fields.add(field, 1);
    }

    /** Every group starts under version 1. */
    public int rulesVersion() {
        return (int) Math.max(1, rules);
    }

    public boolean has(Feature feature) {
        return feature.isIn(rules);
    }

    public boolean hasRules2() {
        return rules >= 2;
    }

    public boolean hasRules3() {
        return rules >= 3;
    }

    public boolean hasRules4() {
        return rules >= 4;
    }

    public boolean hasRules5() {
        return rules >= 5;
    }

    public boolean hasRules6() {
        return rules >= 6;
    }

    /** A backup from under the first rules needs no note: the opening comes with the second. */
    public void noteRestored() {
        if (hasRules2()) {
            later.set(RESTORED, 1);
        }
    }

    /** While this holds, nothing may be written to the changes, since the restore's opening must begin them. */
    public boolean isRestored() {
        return later.get(RESTORED) != 0;
    }

    /** Whether the state has come from a backup since this was last asked. */
    public boolean takeRestored() {
        boolean was = isRestored();
        later.set(RESTORED, 0);
        return was;
    }

    @Override
    public int base(int instrument) {
        return instrument + (int) term(instrument, BASE);
    }

    @Override
    public int quote(int instrument) {
        return (int) term(instrument, QUOTE);
    }

    @Override
    public long baseUnits(int instrument) {
        return 1 + term(instrument, BASE_UNITS);
    }

    @Override
    public long quoteUnits(int instrument) {
        return 1 + term(instrument, QUOTE_UNITS);
    }

    private long term(int instrument, int word) {
        return terms.getOrZero(Integer.toUnsignedLong(instrument) * TERM_WORDS + word);
    }

    /** Zero for an instrument that is not listed. */
    public int matchingGroup(int instrument) {
        return instrument > 0 && instrument < listings.length() ? (int) (listings.get(instrument) & BYTE) : 0;
    }

    public List<Integer> matchingGroups() {
        return IntStream.rangeClosed(1, Instrument.MAX_MATCHING_GROUP)
                .filter(group -> instrumentsInGroup.get(group) > 0)
                .boxed()
                .toList();
    }

    /** That of a listed instrument, or all for 0. */
    public List<Integer> matchingGroupsOf(int instrument) {
        return instrument == 0 ? matchingGroups() : List.of(matchingGroup(instrument));
    }

    public Change.Listed listing(int id) {
        return new Change.Listed(
                definition(id).withAssets(base(id), quote(id)),
                new Terms(baseUnits(id), quoteUnits(id), isRetired(id)));
    }

    private Instrument definition(int id) {
        return definitions.get((int) (listings.get(id) >>> Integer.SIZE));
    }

    public boolean isRetired(int instrument) {
        return (listings.get(instrument) & RETIRED) != 0;
    }

    public IntStream retired() {
        return IntStream.rangeClosed(1, highestInstrument())
                .filter(this::isRetired)
                .limit(retiredCount());
    }

    public int retiredCount() {
        return (int) later.get(RETIRED_COUNT);
    }

    /** Retires an instrument with no alarm, since an operator has asked for it. A new group has copied it as retired, which has raised one. */
    public Change.Listed delist(int id, boolean again) {
        long unseen = Math.max(0, later.get(UNSEEN_RETIREMENTS) - ((isRetired(id) && !again) ? 1 : 0));
        list(listing(id).instrument(), new Terms(baseUnits(id), quoteUnits(id), true));
        later.set(UNSEEN_RETIREMENTS, unseen);
        return listing(id);
    }

    public boolean reportsTransfers() {
        return reportsTransfers.get(0) != 0;
    }

    public void setReportsTransfers(boolean on) {
        reportsTransfers.set(0, on ? 1 : 0);
    }

    public boolean hasUnseenRetirements() {
        return hasRules2() && later.get(UNSEEN_RETIREMENTS) > 0;
    }

    public void clearAlarms() {
        set(STRAY_RESULTS, 0);
        later.set(UNSEEN_RETIREMENTS, 0);
    }

    public int instrumentCount() {
        return symbols.size();
    }

    public int highestInstrument() {
        return listings.length() - 1;
    }

    public boolean hasSymbol(String symbol) {
        return Fingerprint.of(symbol).findIn(symbols) != Pool.NONE;
    }

    /** Adds an instrument, or changes whether it is retired or what it is called. */
    public void list(Instrument instrument, Terms given) {
        int id = instrument.id();
        if (matchingGroup(id) == 0) {
            listed.add(id);
            listings.grow(id + 1);
            define(instrument);
            instrumentsInGroup.add(instrument.matchingGroup(), 1);
            setTerm(id, BASE, instrument.base() - (long) id);
            setTerm(id, QUOTE, instrument.quote());
            setTerm(id, BASE_UNITS, given.baseUnits() - 1);
            setTerm(id, QUOTE_UNITS, given.quoteUnits() - 1);
        } else if (!definition(id).symbol().equals(instrument.symbol())) {
            symbols.remove(Fingerprint.of(definition(id).symbol()).findIn(symbols));
            define(instrument);
        }
        if (given.retired() != isRetired(id)) {
            listings.set(id, listings.get(id) ^ RETIRED);
            later.add(RETIRED_COUNT, given.retired() ? 1 : -1);
            later.add(UNSEEN_RETIREMENTS, given.retired() ? 1 : 0);
            setState(id, state(id) == TradingState.HALTED ? TradingState.HALTED : TradingState.CANCEL_ONLY);
        }
    }

    private void define(Instrument instrument) {
        long flags = (int) listings.get(instrument.id()) | instrument.matchingGroup();
        listings.set(instrument.id(), (long) definitions.add(instrument) << Integer.SIZE | flags);
        Fingerprint.of(instrument.symbol()).insertInto(symbols);
    }

    private void setTerm(int instrument, int word, long difference) {
        if (difference != 0) {
            terms.grow((instrument + 1) * TERM_WORDS);
            terms.set(instrument * TERM_WORDS + word, difference);
        }
    }

    /** Of a listed instrument, or of the venue for 0. */
    public TradingState state(int instrument) {
        return STATES[stateCode(instrument)];
    }

    public void setState(int instrument, TradingState state) {
        listings.set(
                instrument,
                (listings.get(instrument) & ~(BYTE << STATE_SHIFT)) | (long) state.ordinal() << STATE_SHIFT);
    }

    /** Whether nothing at all restricts a listed instrument: one test for the usual case. */
    public boolean isUnrestricted(int instrument, int matchingGroup) {
        long states = (listings.get(instrument) | listings.get(0)) & BYTE << STATE_SHIFT;
        return (states | pressures.get(matchingGroup) | pressures.get(0)) == 0;
    }

    /** The stricter of a listed instrument's state and the venue's. */
    public TradingState effectiveState(int instrument) {
        return STATES[Math.max(stateCode(instrument), stateCode(0))];
    }

    private int stateCode(int instrument) {
        return (int) (listings.get(instrument) >>> STATE_SHIFT & BYTE);
    }

    public Pressure pressure(int matchingGroup) {
        return PRESSURES[(int) pressures.get(matchingGroup)];
    }

    /** The part of that level which the receiver of the streams caused. All of it, if it was set under rules that did not say. */
    public Pressure receiverPressure(int matchingGroup) {
        return PRESSURES[(int) (pressures.get(matchingGroup) - pressuresBeyondReceivers.get(matchingGroup))];
    }

    public void setPressure(int matchingGroup, Pressure level, Pressure ofReceiver) {
        pressures.set(matchingGroup, level.ordinal());
        if (has(Feature.RECEIVERS_PRESSURE)) {
            pressuresBeyondReceivers.set(matchingGroup, Math.max(0, level.ordinal() - ofReceiver.ordinal()));
        }
    }

    /** The higher of a matching group's pressure and this group's own. */
    public Pressure effectivePressure(int matchingGroup) {
        return PRESSURES[(int) Math.max(pressures.get(matchingGroup), pressures.get(0))];
    }
}

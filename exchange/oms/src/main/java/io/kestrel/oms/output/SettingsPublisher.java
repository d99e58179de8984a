package io.kestrel.oms.output;

import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.SettingsTable;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.protocol.FeeRates;
import io.kestrel.protocol.Settings;
import java.util.List;

/** Numbers the first group's {@link Settings} and sends them to matching, which tells the other groups. */
public final class SettingsPublisher {
    private static final Settings UNSET = new Settings.OfVenue(0, new FeeRates(0, 0), 0, 0, false, false);

    private final boolean isFirstGroup;
    private final OmsState state;
    private final VenueTable venue;
    private final SettingsTable settings;
    private final TradingStates states;

    SettingsPublisher(int omsGroup, OmsState state, TradingStates states) {
        isFirstGroup = omsGroup == 1;
        this.state = state;
        this.states = states;
        venue = state.venue;
        settings = state.settings;
    }

    public boolean decides() {
        return isFirstGroup && venue.hasRules6();
    }

    /** Call it after each change to an instrument's settings, or to the venue's for 0. */
    public void onChanged(int instrument) {
        if (!decides()) {
            return;
        }
        renumber(instrument);
        // A group that is added later gets the settings from setup.
        if (!state.peers.isAlone()) {
            for (int group : venue.matchingGroupsOf(instrument)) {
                states.publish(group, settings.of(instrument));
            }
        }
    }

    /** Other groups may have changes that this one has lost, so all its settings become newer than theirs. */
    public void onRecovery() {
        if (decides()) {
            onChanged(0);
            venue.listed.after(0).forEach(this::onChanged);
        }
    }

    /** Like report numbers, versions go on beyond any that a lost log can have given out. */
    private void renumber(int instrument) {
        settings.setVersion(instrument, Math.max(settings.version(instrument), state.accounts.reportsStart()) + 1);
    }

    /** For a matching group that is new, or that passed over what it was sent under older rules. */
    void handOver(int group) {
        if (decides()) {
            settings.from(0)
                    .filter(kept -> kept.instrument() == 0 || venue.matchingGroup(kept.instrument()) == group)
                    .forEach(kept -> states.publish(group, kept));
        }
    }

    /**
     * Commands that were cut short under older rules may have left groups that differ, so the first group's settings go to all. The
     * others ask for what they have been told too early.
     */
    public void startRules6(int rulesBefore, boolean hasHadResults) {
        List<Integer> matchingGroups = venue.matchingGroups();
        settings.setLacksLastPrices(hasHadResults && rulesBefore < 5);
        // Under the fifth rules, nothing shows whether the venue began under older ones.
        settings.setWantsLastPrices(hasHadResults && isFirstGroup);
        if (!isFirstGroup) {
            matchingGroups.forEach(states::greet);
        } else if (!matchingGroups.isEmpty() || !settings.of(0).equals(UNSET)) {
            onChanged(0);
            state.markets
                    .instruments()
                    .filter(id -> venue.matchingGroup(id) != 0)
                    .forEach(this::onChanged);
        }
    }
}

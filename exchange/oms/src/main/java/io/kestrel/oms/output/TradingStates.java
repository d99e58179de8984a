package io.kestrel.oms.output;

import io.kestrel.oms.tables.OmsState;
import io.kestrel.oms.tables.SentRequests;
import io.kestrel.oms.tables.VenueTable;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Settings;
import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.machine.Directive;
import io.kestrel.protocol.machine.Notice;
import io.kestrel.protocol.machine.RollCall;
import io.kestrel.state.LongArray;
import io.kestrel.state.Table;
import java.util.List;

/**
 * Keeps the states by which {@link VenueTable} admits requests in step with the matching groups, which own them. A state that this
 * group asks for applies here at once, since its orders stand in line with the question. Matching's answer then replaces it.
 */
@SuppressWarnings("EnumOrdinal") // Stored as on the wire.
public final class TradingStates {
    private static final TradingState[] STATES = TradingState.values();

    private static final int STATE = 0;
    private static final int VERSION = 1;
    /** The place of this group's last directive about it. */
    private static final int ASKED = 2;

    private final VenueTable venue;
    private final SentRequests sent;
    private final MatchingLink matching;

    /** By instrument, or 0 for the venue, and matching group. */
    private final Table cache;

    // By matching group.
    private final LongArray lastAsked;
    private final LongArray lastDecided;
    private final LongArray timesAsked;
    private final LongArray highestVersions;

    /** Whether the venue's state is to be passed on once every matching group has answered. */
    private final LongArray passingOn;

    private final UnfinishedHalts unfinished;

    TradingStates(OmsState state, MatchingLink matching) {
        unfinished = new UnfinishedHalts(state.sinceRules6);
        venue = state.venue;
        sent = state.sent;
        this.matching = matching;
        cache = new Table(state.sinceRules5, 3);
        lastAsked = state.sinceRules5.array(Instrument.MAX_MATCHING_GROUP + 1);
        lastDecided = state.sinceRules5.array(Instrument.MAX_MATCHING_GROUP + 1);
        timesAsked = state.sinceRules5.array(Instrument.MAX_MATCHING_GROUP + 1);
        highestVersions = state.sinceRules5.array(Instrument.MAX_MATCHING_GROUP + 1);
        passingOn = state.sinceRules5.array(1);
    }

    /** Asks for the state that a listed instrument, or the venue for 0, has here. */
    public void ask(int instrument) {
        ask(instrument, Directive.SetState.ALONE);
    }

    private void ask(int instrument, long command) {
        if (!venue.hasRules5()) {
            return;
        }
        unfinished.remove(instrument);
        for (int group : venue.matchingGroupsOf(instrument)) {
            ask(instrument, venue.state(instrument), group, command);
        }
    }

    private void ask(int instrument, TradingState state, int group, long command) {
        long seen = versionIn(instrument, group);
        matching.direct(
                group, new Directive.SetState(instrument, state, seen, note(instrument, state, group), command));
    }

    /** It changes no state here, so a late copy of the call does no harm. */
    public void askIfRestricted(int instrument, long command) {
        if ((instrument == 0 || venue.matchingGroup(instrument) != 0) && venue.state(instrument) != TradingState.OPEN) {
            ask(instrument, command);
        }
    }

    /** For a restriction that has closed admission. If its command dies, {@link #onTick} takes it to matching. */
    public void askLater(int instrument, long timeMs) {
        unfinished.add(instrument, timeMs);
    }

    public boolean needsTicks() {
        return !unfinished.isEmpty();
    }

    /** Matching may have had such a restriction from another group, and so it undoes no resume that this one has missed. */
    public void onTick(long timeMs) {
        for (int instrument : unfinished.overdue(timeMs)) {
            finishNow(instrument);
        }
    }

    /** Takes a restriction to matching, if one waits for its command. */
    void finishNow(int instrument) {
        if (unfinished.remove(instrument)) {
            askIfRestricted(instrument, Directive.SetState.PASSED_ON);
        }
    }

    /** Gives a new listing the state that matching told this group beforehand, or else the one that came with it. */
    public void onListed(int instrument, TradingState given) {
        int row = cache.find(instrument, venue.matchingGroup(instrument));
        admitBy(instrument, cache.get(row, VERSION) == 0 ? given : STATES[(int) cache.get(row, STATE)]);
    }

    private void admitBy(int instrument, TradingState state) {
        venue.setState(
                instrument, state.stricter(venue.isRetired(instrument) ? TradingState.CANCEL_ONLY : TradingState.OPEN));
    }

    /** Whether a matching group has shown that it has the sixth rules. One that has never answered may be older. */
    public boolean hasShownRules6(int group) {
        return matching.hasRules5(group) && !matching.isBefore6(group);
    }

    void relay(int group, RollCall call) {
        timesAsked.add(group, 1);
        matching.direct(group, new Directive.Relay(call));
    }

    void publish(int group, Settings settings) {
        matching.direct(
                group,
                new Directive.Restrict(settings.instrument(), TradingState.OPEN, nextPlace(group), List.of(settings)));
    }

    /** Gives a matching group the restrictions that date from before it, or this group, had the fifth rules. */
    void handOver(int group) {
        if (passingOn.get(0) != 0 || !owners().isEmpty()) {
            passOnVenue();
        } else {
            handOverVenue(group);
        }
        venue.listed
                .after(0)
                .filter(instrument -> venue.matchingGroup(instrument) == group)
                .forEach(instrument -> restrict(instrument, group));
    }

    /** For a state that began here: under older rules, or in a restore. */
    public void handOverVenue(int group) {
        restrict(0, group);
    }

    /**
     * Gives the venue's state to the matching groups that have none yet. The copy here may be stale, so every group is asked
     * first, and what is passed on is their answer.
     */
    void passOnVenue() {
        if (venue.hasRules5() && venue.state(0) != TradingState.OPEN && passingOn.get(0) == 0) {
            passingOn.set(0, 1);
            for (int group : venue.matchingGroups()) {
                matching.direct(group, new Directive.Restrict(0, TradingState.OPEN, nextPlace(group)));
            }
        }
    }

    /** Has a group send a receipt, which shows its rules. Under the sixth, it also tells every state and setting. */
    void greet(int group) {
        matching.direct(group, new Directive.Restrict(0, TradingState.OPEN, nextPlace(group)));
    }

    /** Asks for all that a group may have told lost entries, which had sent it {@code unsent} more directives. */
    void onLostAnswers(int group, long unsent) {
        timesAsked.add(group, unsent);
        for (int row = 1; row <= cache.size(); row++) {
            int instrument = (int) cache.key1(row);
            if (cache.key2(row) == group && isAsking(instrument, group)) {
                long place = note(instrument, STATES[(int) cache.get(row, STATE)], group);
                matching.direct(group, new Directive.Restrict(instrument, TradingState.OPEN, place));
            }
        }
        greet(group);
    }

    private void passOnIfAnswered() {
        if (passingOn.get(0) == 0 || venue.matchingGroups().stream().anyMatch(this::isAwaited)) {
            return;
        }
        passingOn.set(0, 0);
        List<Integer> owners = owners();
        TradingState state = owners.stream()
                .map(this::venueIn)
                .reduce(TradingState::stricter)
                .orElse(venue.state(0));
        for (int group : venue.matchingGroups()) {
            if (!owners.contains(group) && state.stricter(venueIn(group)) != TradingState.OPEN) {
                ask(0, state, group, Directive.SetState.PASSED_ON);
            }
        }
    }

    /** The matching groups that are known to have a state for the venue. */
    private List<Integer> owners() {
        return venue.matchingGroups().stream()
                .filter(group -> versionIn(0, group) != 0)
                .toList();
    }

    private void restrict(int instrument, int group) {
        if (venue.hasRules5() && venue.state(instrument) != TradingState.OPEN && !isAsking(instrument, group)) {
            TradingState state = venue.state(instrument);
            matching.direct(group, new Directive.Restrict(instrument, state, note(instrument, state, group)));
        }
    }

    /** Returns the place that the next message to the group will have. */
    private long note(int instrument, TradingState state, int group) {
        long place = nextPlace(group);
        int row = cache.findOrInsert(instrument, group);
        cache.set(row, STATE, state.ordinal());
        cache.set(row, ASKED, place);
        return place;
    }

    private long nextPlace(int group) {
        long place = sentTo(group) + 1;
        lastAsked.set(group, place);
        timesAsked.add(group, 1);
        return place;
    }

    public void onNotice(int group, Notice.State notice) {
        adopt(group, notice);
        passOnIfAnswered();
    }

    private void adopt(int group, Notice.State notice) {
        int instrument = notice.instrument();
        lastDecided.set(group, Math.max(lastDecided.get(group), notice.answers()));
        highestVersions.set(group, Math.max(highestVersions.get(group), notice.version()));
        int row = cache.findOrInsert(instrument, group);
        boolean decidesWish = notice.answers() != 0 && notice.answers() == cache.get(row, ASKED);
        boolean isNews = decidesWish || notice.version() > cache.get(row, VERSION);
        cache.set(row, VERSION, notice.version());
        if (!isNews || isAsking(instrument, group)) {
            return;
        }
        cache.set(row, STATE, notice.state().ordinal());
        unfinished.remove(instrument);
        if (instrument == 0) {
            venue.setState(
                    0,
                    venue.matchingGroups().stream().map(this::venueIn).reduce(notice.state(), TradingState::stricter));
        } else if (venue.matchingGroup(instrument) == group) {
            admitBy(instrument, notice.state());
        }
    }

    /** A group under older rules has committed the next messages. It decides nothing, so what was asked stands here. */
    public void onPassedOver(int group, int count) {
        if (isAwaited(group)) {
            lastDecided.set(group, sent.lastAnswered(group) + count);
            passOnIfAnswered();
        }
    }

    /** Whether a group has been sent nothing that has results, although it may have written receipts or notices. */
    public boolean hasOnlyAsked(int group) {
        return venue.hasRules5() && timesAsked.get(group) == sentTo(group);
    }

    public OmsReply.Matching describe(int group) {
        long confirmed = isAwaited(group)
                ? Math.min(lastDecided.get(group), sent.lastAnswered(group))
                : sent.lastAnswered(group);
        TradingState state = venue.hasRules5() ? venueIn(group) : venue.state(0);
        return new OmsReply.Matching(
                group, sentTo(group), confirmed, state, highestVersions.get(group), matching.rolls.unheard(group));
    }

    private boolean isAwaited(int group) {
        return lastAsked.get(group) > lastDecided.get(group);
    }

    private long versionIn(int instrument, int group) {
        return cache.get(cache.find(instrument, group), VERSION);
    }

    private boolean isAsking(int instrument, int group) {
        return cache.get(cache.find(instrument, group), ASKED) > lastDecided.get(group);
    }

    private TradingState venueIn(int group) {
        return STATES[(int) cache.get(cache.find(0, group), STATE)];
    }

    long sentTo(int group) {
        return sent.lastAnswered(group) + sent.waiting(group);
    }
}

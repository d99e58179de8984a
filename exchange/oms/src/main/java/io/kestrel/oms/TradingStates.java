package io.kestrel.oms;

import io.kestrel.protocol.Directive;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.TradingState;
import io.kestrel.state.LongArray;
import io.kestrel.state.Table;
import java.util.List;

/**
 * Keeps the states by which {@link Venue} admits requests in step with the matching groups, which own them. A state that this
 * group asks for applies here at once, since its orders stand in line with the question. Matching's answer then replaces it.
 */
@SuppressWarnings("EnumOrdinal") // Stored as on the wire.
final class TradingStates {
    private static final TradingState[] STATES = TradingState.values();

    private static final int STATE = 0;
    private static final int VERSION = 1;
    /** The place of this group's last directive about it. */
    private static final int ASKED = 2;

    private final Venue venue;
    private final SentRequests sent;
    private final MatchingLink matching;

    /** By instrument, or 0 for the venue, and matching group. */
    private final Table cache;

    // By matching group.
    private final LongArray lastAsked;
    private final LongArray lastDecided;
    private final LongArray timesAsked;
    private final LongArray highestVersions;

    TradingStates(OmsState state, MatchingLink matching) {
        venue = state.venue;
        sent = state.sent;
        this.matching = matching;
        cache = new Table(state.sinceRules5, 3);
        lastAsked = state.sinceRules5.array(Instrument.MAX_MATCHING_GROUP + 1);
        lastDecided = state.sinceRules5.array(Instrument.MAX_MATCHING_GROUP + 1);
        timesAsked = state.sinceRules5.array(Instrument.MAX_MATCHING_GROUP + 1);
        highestVersions = state.sinceRules5.array(Instrument.MAX_MATCHING_GROUP + 1);
    }

    /** Asks for the state that a listed instrument, or the venue for 0, has here. */
    void ask(int instrument) {
        if (!venue.hasRules5()) {
            return;
        }
        for (int group : instrument == 0 ? venue.matchingGroups() : List.of(venue.matchingGroup(instrument))) {
            long seen = cache.get(cache.find(instrument, group), VERSION);
            matching.direct(
                    group, new Directive.SetState(instrument, venue.state(instrument), seen, note(instrument, group)));
        }
    }

    /** It changes no state here, so a late copy of the call does no harm. */
    void askIfRestricted(int instrument) {
        if ((instrument == 0 || venue.matchingGroup(instrument) != 0) && venue.state(instrument) != TradingState.OPEN) {
            ask(instrument);
        }
    }

    /** Gives a matching group the restrictions that date from before it, or this group, had the fifth rules. */
    void handOver(int group) {
        handOverVenue(group);
        venue.listed
                .after(0)
                .filter(instrument -> venue.matchingGroup(instrument) == group)
                .forEach(instrument -> restrict(instrument, group));
    }

    /** For a group that has its first instrument, and after a restore has halted the venue here. */
    void handOverVenue(int group) {
        restrict(0, group);
    }

    private void restrict(int instrument, int group) {
        if (venue.hasRules5() && venue.state(instrument) != TradingState.OPEN && !isAsking(instrument, group)) {
            matching.direct(
                    group, new Directive.Restrict(instrument, venue.state(instrument), note(instrument, group)));
        }
    }

    /** Returns the place that the next message to the group will have. */
    private long note(int instrument, int group) {
        long place = sentTo(group) + 1;
        int row = cache.findOrInsert(instrument, group);
        cache.set(row, STATE, venue.state(instrument).ordinal());
        cache.set(row, ASKED, place);
        lastAsked.set(group, place);
        timesAsked.add(group, 1);
        return place;
    }

    void onNotice(int group, Notice.State notice) {
        int instrument = notice.instrument();
        lastDecided.set(group, Math.max(lastDecided.get(group), notice.answers()));
        highestVersions.set(group, Math.max(highestVersions.get(group), notice.version()));
        int row = cache.findOrInsert(instrument, group);
        boolean isNews = notice.answers() != 0 || notice.version() > cache.get(row, VERSION);
        cache.set(row, VERSION, notice.version());
        if (!isNews || isAsking(instrument, group)) {
            return;
        }
        cache.set(row, STATE, notice.state().ordinal());
        if (instrument == 0) {
            venue.setState(
                    0,
                    venue.matchingGroups().stream().map(this::venueIn).reduce(notice.state(), TradingState::stricter));
        } else if (venue.matchingGroup(instrument) == group) {
            venue.setState(
                    instrument,
                    notice.state()
                            .stricter(venue.isRetired(instrument) ? TradingState.CANCEL_ONLY : TradingState.OPEN));
        }
    }

    /** A group under older rules has committed the next messages. It decides nothing, so what was asked stands here. */
    void onPassedOver(int group, int count) {
        if (lastAsked.get(group) > lastDecided.get(group)) {
            lastDecided.set(group, sent.lastAnswered(group) + count);
        }
    }

    /** Whether a group has been sent nothing that has results, although it may have written receipts or notices. */
    boolean hasOnlyAsked(int group) {
        return venue.hasRules5() && timesAsked.get(group) == sentTo(group);
    }

    OmsReply.Matching describe(int group) {
        long confirmed = lastAsked.get(group) > lastDecided.get(group)
                ? Math.min(lastDecided.get(group), sent.lastAnswered(group))
                : sent.lastAnswered(group);
        TradingState state = venue.hasRules5() ? venueIn(group) : venue.state(0);
        return new OmsReply.Matching(group, sentTo(group), confirmed, state, highestVersions.get(group));
    }

    private boolean isAsking(int instrument, int group) {
        return cache.get(cache.find(instrument, group), ASKED) > lastDecided.get(group);
    }

    private TradingState venueIn(int group) {
        return STATES[(int) cache.get(cache.find(0, group), STATE)];
    }

    private long sentTo(int group) {
        return sent.lastAnswered(group) + sent.waiting(group);
    }
}

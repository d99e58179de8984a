package io.kestrel.fix;

import io.kestrel.gateway.session.MarketChange;
import io.kestrel.gateway.session.listing.Listings;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Tells a session the present states, which FIX has no way to ask for, and then their changes. The last word is always true. */
final class MarketNotices {
    private final Listings.Source group;
    private final Consumer<MarketChange> toTrader;
    /** Changes that may be newer than the states that are being read. */
    private final List<MarketChange> held = new ArrayList<>();

    private boolean reading;
    /** Whether all must be told again once this reading ends. */
    private boolean again;
    /** Whether an instrument was shown with the venue's state, whose end brings no notice about that instrument. */
    private boolean overruled;

    MarketNotices(Listings.Source group, Consumer<MarketChange> toTrader) {
        this.group = group;
        this.toTrader = toTrader;
    }

    void tellAll() {
        again = reading;
        if (reading) {
            return;
        }
        reading = true;
        overruled = false;
        group.call(new OmsCall.GetVenue(), reply -> {
            toTrader.accept(new MarketChange(0, ((OmsReply.Venue) reply).state(), Phase.CONTINUOUS, 0));
            tellInstrumentsAfter(0);
        });
    }

    void onChange(MarketChange change) {
        if (reading) {
            held.add(change);
            return;
        }
        toTrader.accept(change);
        if (change.instrument() == 0 && overruled) {
            tellAll();
        }
    }

    private void tellInstrumentsAfter(int id) {
        group.call(new OmsCall.GetInstruments(id), reply -> {
            var page = (OmsReply.Instruments) reply;
            int lastId = id;
            for (OmsReply.Listing listing : page.listings()) {
                lastId = listing.instrument().id();
                overruled |= listing.state() != listing.ownState();
                toTrader.accept(new MarketChange(
                        lastId, listing.state(), listing.rules().phase(), 0));
            }
            if (page.more()) {
                tellInstrumentsAfter(lastId);
            } else {
                reading = false;
                List<MarketChange> changes = List.copyOf(held);
                held.clear();
                changes.forEach(this::onChange);
                if (again) {
                    tellAll();
                }
            }
        });
    }
}

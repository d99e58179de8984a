package io.kestrel.feed;

import io.kestrel.gateway.session.listing.Listed;
import io.kestrel.protocol.BookChange;
import io.kestrel.protocol.FoldedNumbers;
import io.kestrel.protocol.Generations;
import io.kestrel.websocket.JsonMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A book's trades. Each message says through which ID of the stream its reader has them all, which is where to resume. */
final class TradesView implements ChannelView {
    private static final long PATIENCE_NS = 10_000_000_000L;

    /** So that the reader of a quiet book does not have to resume from long ago. */
    private static final int TICKS_PER_MARK = 5;

    private final Listed listed;
    private final TradeTape tape;
    private final Supplier<OptionalLong> era;
    private final Consumer<byte[]> out;
    private final List<Print> trades = new ArrayList<>();
    private long knownEra;
    private long publishedId;
    private int quietTicks;

    TradesView(Listed listed, TradeTape tape, Supplier<OptionalLong> era, Consumer<byte[]> out) {
        this.listed = listed;
        this.tape = tape;
        this.era = era;
        this.out = out;
        publishedId = tape.lastId();
    }

    @Override
    public boolean onChange(long streamId, BookChange change) {
        if (Print.isOne(change)) {
            trades.add(Print.of(streamId, change));
            if (trades.size() == ITEMS_PER_MESSAGE) {
                publish();
            }
        }
        return !trades.isEmpty();
    }

    @Override
    public void publish() {
        if (!trades.isEmpty()) {
            mark();
        }
    }

    @Override
    public void onTick() {
        if (++quietTicks >= TICKS_PER_MARK && tape.lastId() > publishedId) {
            mark();
        }
    }

    @Override
    public @Nullable SubscriberPage page(PageStart from, long waitedNs) {
        OptionalLong now = era.get();
        if (now.isEmpty()) {
            return null;
        }
        // A process that has yet to hear of a new listing goes on giving IDs for the old one. Eras fit 32 bits.
        knownEra = now.getAsLong() + (listed.relisted() ? (long) listed.id() << Integer.SIZE : 0);
        publish();
        if (!(from instanceof PageStart.AfterTrade after)) {
            return SubscriberPage.Part.only(message(List.of(), tape.lastId()));
        }
        long afterId = FoldedNumbers.unfold(after.id(), tape.lastId());
        boolean late = waitedNs > PATIENCE_NS;
        if (after.era() != knownEra || Generations.of(afterId) != Generations.of(tape.lastId())) {
            return new SubscriberPage.Gap((listed.relisted() ? "the symbol has been listed anew, or " : "")
                    + "the venue has been recovered since that ID was given");
        } else if (afterId > tape.lastId()) {
            return late ? new SubscriberPage.Gap("the stream has not reached that ID") : null;
        } else if (afterId < tape.floorId()) {
            return new SubscriberPage.Gap("the trades after that ID are no longer kept");
        } else if (!tape.reachBackTo(afterId)) {
            return late ? new SubscriberPage.Gap("the trades after that ID could not be read in time") : null;
        } else if (tape.hasLapsed(listed.id(), afterId)) {
            return new SubscriberPage.Gap("nobody followed this symbol for a while after that ID");
        }
        return replay(tape.after(listed.id(), afterId, ITEMS_PER_MESSAGE));
    }

    private SubscriberPage replay(List<Print> missed) {
        if (missed.size() < ITEMS_PER_MESSAGE) {
            return SubscriberPage.Part.only(message(missed, tape.lastId()));
        }
        long throughId = missed.get(missed.size() - 1).streamId();
        return new SubscriberPage.Part(
                Frames.of(message(missed, throughId)), new PageStart.AfterTrade(throughId, knownEra), false);
    }

    private void mark() {
        quietTicks = 0;
        publishedId = tape.lastId();
        out.accept(Frames.of(message(trades, publishedId)));
        trades.clear();
    }

    private JsonMessage message(List<Print> prints, long throughId) {
        JsonMessage message =
                new JsonMessage("trades").put("symbol", listed.symbol()).putFolded("through", throughId);
        return Print.putAll(prints, listed, knownEra == 0 ? message : message.put("era", knownEra));
    }
}

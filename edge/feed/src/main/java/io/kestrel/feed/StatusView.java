package io.kestrel.feed;

import io.kestrel.client.Book;
import io.kestrel.gateway.session.listing.Listed;
import io.kestrel.protocol.Band;
import io.kestrel.protocol.BookCall;
import io.kestrel.protocol.BookChange;
import io.kestrel.protocol.Phase;
import io.kestrel.protocol.Uncrossing;
import io.kestrel.websocket.JsonMessage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** How a book trades, and in an auction what would trade if it ended. It asks matching once a second, and publishes what has changed. */
final class StatusView implements ChannelView {
    private record Status(BookCall.Standing standing, long price, long lots) {}

    private final Listed listed;
    private final Book book;
    private final Consumer<Runnable> ask;
    private final Consumer<byte[]> out;

    /** Null until matching has answered. Before that the book's standing is as old as its last page. */
    private @Nullable Status published;

    StatusView(Listed listed, Book book, Consumer<Runnable> ask, Consumer<byte[]> out) {
        this.listed = listed;
        this.book = book;
        this.ask = ask;
        this.out = out;
        onTick();
    }

    @Override
    public boolean onChange(long streamId, BookChange change) {
        return false;
    }

    @Override
    public void onTick() {
        ask.accept(this::publish);
    }

    @Override
    public void publish() {
        Status now = now();
        if (published != null && !now.equals(published)) {
            out.accept(Frames.of(message(now)));
        }
        published = now;
    }

    @Override
    public @Nullable SubscriberPage page(PageStart from, long waitedNs) {
        return published == null ? null : SubscriberPage.Part.only(message(published));
    }

    /** The reference moves with every trade, and says nothing without a band. */
    private Status now() {
        BookCall.Standing standing = book.standing();
        if (standing.phase() != Phase.AUCTION) {
            long reference = standing.bandBps() == 0 ? 0 : standing.reference();
            return new Status(
                    new BookCall.Standing(standing.state(), standing.phase(), standing.bandBps(), reference), 0, 0);
        }
        Uncrossing uncrossing = book.indicative();
        return new Status(standing, uncrossing.price(), uncrossing.lots());
    }

    private JsonMessage message(Status status) {
        BookCall.Standing standing = status.standing;
        JsonMessage message = new JsonMessage(Channel.STATUS.label())
                .put("symbol", listed.symbol())
                .put("state", standing.state())
                .put("phase", standing.phase());
        long high = Band.edge(standing.reference(), standing.bandBps(), true);
        if (high != 0) {
            message.put("band_low", listed.price(Band.edge(standing.reference(), standing.bandBps(), false)))
                    .put("band_high", listed.price(high));
        }
        if (status.lots != 0) {
            message.put("indicative_price", listed.price(status.price))
                    .put("indicative_quantity", listed.quantity(status.lots));
        }
        return message;
    }
}

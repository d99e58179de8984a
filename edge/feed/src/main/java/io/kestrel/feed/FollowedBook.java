package io.kestrel.feed;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Book;
import io.kestrel.client.BookFeed;
import io.kestrel.gateway.session.listing.Listed;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.BookChange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One book on the loop that reads them, with an {@link Edition} for each channel that is wanted. */
final class FollowedBook implements BookFeed.Listener {
    /** So that coming and going costs matching nothing, and a view need not add up its book again. */
    private static final long LINGER_NS = 30_000_000_000L;

    private final WatchedBooks market;
    private final Platform platform;
    private final GroupBooks group;
    private final Listed listed;
    private final List<Edition> editions = new ArrayList<>();
    private @Nullable Book book;

    FollowedBook(WatchedBooks market, Platform platform, GroupBooks group, Listed listed) {
        this.market = market;
        this.platform = platform;
        this.group = group;
        this.listed = listed;
    }

    boolean shows(Listed wanted) {
        return listed.isShownAs(wanted);
    }

    Edition editionOf(Channel channel) {
        for (Edition edition : editions) {
            if (edition.channel == channel) {
                return edition;
            }
        }
        Edition edition = new Edition(channel);
        editions.add(edition);
        edition.begin();
        return edition;
    }

    /** Runs about once a second. Returns whether the book has been dropped, as nobody wants it. */
    boolean tick(long nowNs) {
        editions.removeIf(edition -> edition.tick(nowNs));
        if (editions.isEmpty()) {
            group.drop(listed.id());
        }
        return editions.isEmpty();
    }

    @Override
    public void onSnapshot(Book whole) {
        book = whole;
        editions.forEach(Edition::begin);
    }

    @Override
    public void onChange(long streamId, BookChange change) {
        for (int i = 0; i < editions.size(); i++) {
            editions.get(i).onChange(streamId, change);
        }
    }

    @Override
    public void onGap(String cause) {
        group.drop(listed.id());
        market.forget(listed.id());
        for (Edition edition : editions) {
            edition.view = null;
            List.copyOf(edition.topics).forEach(topic -> market.end(topic, cause));
        }
    }

    /** One channel of the book, and each loop's topic for it. */
    final class Edition {
        final Channel channel;
        final List<Topic> topics = new ArrayList<>();

        /** Null until the book is whole. */
        private @Nullable ChannelView view;

        private long usedNs = platform.nanoTime();
        private boolean due;

        private Edition(Channel channel) {
            this.channel = channel;
        }

        void publish() {
            due = false;
            if (view != null) {
                view.publish();
            }
        }

        @Nullable
        SubscriberPage page(PageStart from, long waitedNs) {
            return view == null ? null : view.page(from, waitedNs);
        }

        private void begin() {
            if (book != null) {
                view = switch (channel) {
                    case BOOK, LEVELS -> new DepthView(channel, listed, book, platform::epochMillis, this::share);
                    case BEST -> new BestView(listed, book, this::share);
                    case TRADES -> new TradesView(listed, group.tape(), group::era, this::share);
                    case STATUS ->
                        new StatusView(listed, book, then -> group.askStanding(listed.id(), then), this::share);
                    case TICKER -> new TickerView(listed, book, platform::epochMillis, this::share);
                };
            }
        }

        private void onChange(long streamId, BookChange change) {
            if (requireNonNull(view).onChange(streamId, change) && !due) {
                due = true;
                market.publishSoon(this);
            }
        }

        private boolean tick(long nowNs) {
            if (view != null) {
                view.onTick();
            }
            usedNs = topics.isEmpty() ? usedNs : nowNs;
            return nowNs - usedNs > LINGER_NS;
        }

        private void share(byte[] frame) {
            topics.forEach(topic -> topic.postUpdate(frame));
        }
    }
}

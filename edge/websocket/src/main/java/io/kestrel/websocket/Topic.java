package io.kestrel.websocket;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.Book;
import io.kestrel.client.BookFeed;
import io.kestrel.gateway.session.Listed;
import io.kestrel.protocol.BookChange;
import io.kestrel.protocol.TradeId;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One book and its subscribers. Pages and updates both give a level's whole quantity as it is when they are sent, so
 * they may be mixed, and nothing is kept for a subscriber but its place in the snapshot.
 */
final class Topic implements BookFeed.Listener {
    private static final int ITEMS_PER_MESSAGE = 256;
    private static final long MAX_UNREAD_BYTES = 1 << 20;
    /** So that coming and going costs matching nothing. */
    private static final long LINGER_NS = 30_000_000_000L;

    private record Level(boolean buy, long price) {}

    private record Print(long streamId, boolean takerBuys, long price, long lots, long timeMs, TradeId id) {}

    private final MarketData market;
    private final Listed listed;
    private final BookFeed feed;
    private final Map<WebSocketConnection, Subscriber> subscribers = new LinkedHashMap<>();
    private final Set<Level> changed = new LinkedHashSet<>();
    private final List<Print> trades = new ArrayList<>();
    private @Nullable Book book;
    private long lastUpdate;
    private long usedNs;

    Topic(MarketData market, Listed listed, BookFeed feed, long nowNs) {
        this.market = market;
        this.listed = listed;
        this.feed = feed;
        usedNs = nowNs;
    }

    static JsonMessage gap(Listed listed, String cause) {
        return new JsonMessage("book_gap").put("symbol", listed.symbol()).put("detail", cause);
    }

    void add(WebSocketConnection connection) {
        remove(connection);
        Subscriber subscriber = new Subscriber(connection);
        subscribers.put(connection, subscriber);
        if (book != null) {
            market.awaitingPages().add(subscriber);
        }
    }

    void remove(WebSocketConnection connection) {
        market.awaitingPages().remove(subscribers.remove(connection));
    }

    boolean dropIfUnused(long nowNs) {
        if (!subscribers.isEmpty()) {
            usedNs = nowNs;
        } else if (nowNs - usedNs > LINGER_NS) {
            feed.drop(listed.id());
            return true;
        }
        return false;
    }

    @Override
    public void onSnapshot(Book whole) {
        book = whole;
        market.awaitingPages().addAll(subscribers.values());
    }

    @Override
    public void onChange(long streamId, BookChange change) {
        if (subscribers.isEmpty()) {
            return;
        }
        if (changed.isEmpty()) {
            market.publishSoon(this);
        }
        changed.add(new Level(change.buy, change.price));
        if (change.kind == BookChange.Kind.TRADED) {
            trades.add(new Print(
                    streamId,
                    !change.buy,
                    change.price,
                    change.lots,
                    change.timeMs,
                    change.tradeId(listed.matchingGroup())));
        }
        if (changed.size() + trades.size() >= ITEMS_PER_MESSAGE) {
            publish();
        }
    }

    @Override
    public void onGap(String cause) {
        market.forget(listed.id());
        List.copyOf(subscribers.keySet()).forEach(connection -> end(connection, cause));
    }

    /** Sends what has changed as the next update. */
    void publish() {
        if (changed.isEmpty()) {
            return;
        }
        lastUpdate++;
        JsonMessage update = withLevels("book_update", List.copyOf(changed));
        String text = update.put("trades", trades, trade -> put(trade, update)).toString();
        changed.clear();
        trades.clear();
        for (Subscriber subscriber : List.copyOf(subscribers.values())) {
            long limitBytes = subscriber.unreadLimitBytes();
            if (subscriber.connection.leavesUnread(limitBytes)) {
                end(subscriber.connection, "over " + limitBytes + " bytes are unread");
            } else if (subscriber.started) {
                subscriber.connection.send(text);
            }
        }
    }

    private void put(Print trade, JsonMessage update) {
        update.putFolded("id", trade.streamId)
                .put("side", trade.takerBuys ? "buy" : "sell")
                .put("price", listed.price(trade.price))
                .put("quantity", listed.quantity(trade.lots));
        if (trade.timeMs != 0) {
            update.putTime(trade.timeMs).put("trade_id", trade.id.toString());
        }
    }

    private void end(WebSocketConnection connection, String cause) {
        remove(connection);
        connection.send(gap(listed, cause));
    }

    private JsonMessage withLevels(String type, List<Level> levels) {
        JsonMessage message =
                new JsonMessage(type).put("symbol", listed.symbol()).put("update", lastUpdate);
        return message.put("levels", levels, level -> {
            BigInteger lots = requireNonNull(book).levels(level.buy).get(level.price);
            message.put("side", level.buy ? "buy" : "sell")
                    .put("price", listed.price(level.price))
                    .put("quantity", lots == null ? "0" : listed.quantity(lots));
        });
    }

    /** One connection's place in the snapshot. */
    final class Subscriber {
        private final WebSocketConnection connection;
        private boolean started;
        /** A price of zero stands before a side's best. */
        private Level after = new Level(true, 0);

        private Subscriber(WebSocketConnection connection) {
            this.connection = connection;
        }

        boolean hasRoomForPage() {
            return connection.queuedBytes() < unreadLimitBytes() / 4;
        }

        private long unreadLimitBytes() {
            return Math.min(MAX_UNREAD_BYTES, connection.unreadLimitBytes());
        }

        /** Sends the next levels, bids before asks, and returns whether there are more. */
        boolean sendPage() {
            List<Level> page = new ArrayList<>();
            fill(page, after);
            if (after.buy) {
                fill(page, new Level(false, 0));
            }
            boolean more = page.size() == ITEMS_PER_MESSAGE;
            connection.send(
                    withLevels("book_snapshot", page).put("first", !started).put("more", more));
            started = true;
            after = more ? page.get(page.size() - 1) : after;
            return more;
        }

        private void fill(List<Level> page, Level from) {
            NavigableMap<Long, BigInteger> side = requireNonNull(book).levels(from.buy);
            Iterator<Long> prices = (from.price == 0 ? side : side.tailMap(from.price, false))
                    .keySet()
                    .iterator();
            while (page.size() < ITEMS_PER_MESSAGE && prices.hasNext()) {
                page.add(new Level(from.buy, prices.next()));
            }
        }
    }
}

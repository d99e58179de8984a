package io.kestrel.client;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BookCall;
import io.kestrel.protocol.BookChange;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.Writer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps copies of some of one matching group's books, across its failovers. It asks for one page at a time, whatever
 * the number of books. Calls and callbacks are on the platform's loop.
 */
public final class BookFeed {
    /** Of all its books together, which take about 120 bytes of heap for each. */
    public static final int MAX_LEVELS = 1_000_000;

    private static final long RENEWAL_NS = TimeUnit.MILLISECONDS.toNanos(BookCall.Watch.LEASE_MS / 3);
    private static final long LEADERLESS_NS = 10_000_000_000L;
    private static final long MOST_LAG_NS = 10_000_000_000L;
    private static final long REVIEW_NS = 100_000_000;

    /** So that a listener which passes changes on can send one lot before it has the next. */
    private static final int CHANGES_PER_POLL = 2_048;

    /** Hears about one book. */
    public interface Listener {
        /** The book is whole. From now on it is kept up to date. */
        void onSnapshot(Book book);

        /** The book has just taken this change, which is valid only during the call. */
        default void onChange(long streamId, BookChange change) {}

        /** The book is no longer kept. Follow it again for a new snapshot. */
        void onGap(String cause);
    }

    /** Hears every change in the group's stream, whoever has watched its book. */
    public interface Tap {
        /** The change is valid only during the call. */
        void onChange(long streamId, BookChange change);
    }

    /** The leader had the stream through this ID by this time. */
    private record End(long id, long seenNs) {}

    private static final class Followed {
        final Book book;
        final Listener listener;
        long watchedNs;
        boolean asking;

        Followed(Book book, Listener listener) {
            this.book = book;
            this.listener = listener;
        }
    }

    private final Platform platform;
    private final int group;
    private final Caller caller;
    private final Subscription subscription;
    private final Map<Integer, Followed> books = new TreeMap<>();
    private final Deque<Followed> incomplete = new ArrayDeque<>();
    private final Deque<DirectBuffer> blocks = new ArrayDeque<>();
    private final Reader message = new Reader();
    private final BookChange change = new BookChange();

    private final Deque<End> unreached = new ArrayDeque<>();

    private @Nullable Tap tap;
    private @Nullable Followed loading;
    private long pageCall;
    /** An answer that is ahead of the stream. */
    private BookCall.@Nullable Page page;

    /** What is left of the block that is being applied. */
    private Reader messages = new Reader();

    private int changesLeft;
    private boolean reading;
    private long lastId;
    private long ledNs;
    private long reviewedNs;

    /** {@code members} are those of {@code matching-<group>}. */
    public BookFeed(Platform platform, int group, List<Member> members, Key key) {
        this(
                platform,
                group,
                new Caller(platform, members, key),
                new Subscription(platform, members, key, Streams.book(group)));
    }

    private BookFeed(Platform platform, int group, Caller caller, Subscription subscription) {
        this.platform = platform;
        this.group = group;
        this.caller = caller;
        this.subscription = subscription;
        reviewedNs = platform.nanoTime();
    }

    /** Asks the leader only for watches and each book's first levels. It needs a node's key. */
    public static BookFeed fromFollower(Platform platform, int group, List<Member> members, Key key) {
        return new BookFeed(
                platform,
                group,
                new Caller(platform, members, key),
                Subscription.fromFollower(platform, members, key, Streams.book(group)));
    }

    /** The tap is taken off when no book is followed any more, since the reading then ends. */
    public void tap(Tap listener) {
        tap = listener;
    }

    /** The place in the stream that the whole books show. */
    public long lastId() {
        return lastId;
    }

    /** A forced admission starts a new era, in which IDs may be given to other changes. Empty while no leader is heard. */
    public OptionalLong era() {
        return subscription.hasLeader() ? OptionalLong.of(subscription.era()) : OptionalLong.empty();
    }

    /** For how long the leader is known to have had a change that is not applied here. Only {@link #fromFollower} tells. */
    public long lagNs(long nowNs) {
        while (!unreached.isEmpty() && unreached.element().id <= lastId) {
            unreached.remove();
        }
        return unreached.isEmpty() ? 0 : nowNs - unreached.element().seenNs;
    }

    public void follow(int instrument, Listener listener) {
        if (books.isEmpty()) {
            ledNs = platform.nanoTime();
        }
        Followed followed = new Followed(new Book(instrument), listener);
        if (books.putIfAbsent(instrument, followed) != null) {
            throw new IllegalArgumentException("instrument " + instrument + " is already followed");
        }
        watch(followed, reply -> {
            if (!reading) {
                reading = true;
                lastId = reply.streamId();
                subscription.read(Chain.after(lastId), new Changes());
            }
            incomplete.add(followed);
            load();
        });
    }

    /** Brings a followed book's {@link Book#standing} up to date, and then runs {@code then}. */
    public void askStanding(int instrument, Runnable then) {
        Followed followed = books.get(instrument);
        if (followed != null && !followed.asking) {
            followed.asking = true;
            // No bid is below 1.
            call(followed, new BookCall.GetLevels(instrument, true, 1), reply -> {
                followed.asking = false;
                followed.book.setStanding(reply.standing());
                then.run();
            });
        }
    }

    /** Callbacks stop. The group goes on writing the book's changes until the watch runs out. */
    public void drop(int instrument) {
        Followed followed = books.remove(instrument);
        incomplete.remove(followed);
        if (followed != null && followed.equals(loading)) {
            caller.cancel(pageCall);
            loading = null;
            page = null;
        }
        if (books.isEmpty()) {
            reading = false;
            tap = null;
            unreached.clear();
            blocks.clear();
            messages = new Reader();
            subscription.release();
        }
    }

    /** Returns whether changes are waiting for the next call. */
    public boolean poll(long nowNs) {
        caller.poll(nowNs);
        subscription.poll(nowNs);
        changesLeft = CHANGES_PER_POLL;
        applyChanges();
        if (subscription.hasLeader()) {
            ledNs = nowNs;
        }
        if (!books.isEmpty() && nowNs - reviewedNs >= REVIEW_NS) {
            reviewedNs = nowNs;
            review(nowNs);
        }
        return messages.remaining() > 0 || !blocks.isEmpty();
    }

    private void applyChanges() {
        while (changesLeft > 0 && nextChange()) {
            changesLeft--;
            lastId++;
            Followed followed = books.get(change.read(message).instrument);
            if (tap != null) {
                tap.onChange(lastId, change);
            }
            if (followed != null && change.kind == BookChange.Kind.LAPSED) {
                end(followed, "the watch was not renewed in time");
            } else if (followed != null && change.kind != BookChange.Kind.WATCHED) {
                followed.book.apply(lastId, change);
                if (followed.book.isWhole()) {
                    followed.listener.onChange(lastId, change);
                }
            }
        }
        load();
    }

    private boolean nextChange() {
        if (messages.remaining() == 0 && !blocks.isEmpty()) {
            subscription.credit(blocks.element().capacity());
            messages.wrap(blocks.remove());
        }
        return messages.nextMessage(message);
    }

    private void review(long nowNs) {
        if (reading && subscription.leadersEndId() > lastId) {
            unreached.add(new End(subscription.leadersEndId(), nowNs));
        }
        if (nowNs - ledNs > LEADERLESS_NS) {
            // The cause reaches traders, who have no business with the nodes' addresses.
            platform.log("ending market data: " + subscription.describe());
            endAll("no leader of matching-" + group + " is in sight");
        } else if (lagNs(nowNs) > MOST_LAG_NS) {
            endAll("this process is 10 s behind matching-" + group);
        } else if (books.values().stream().mapToLong(one -> one.book.size()).sum() > MAX_LEVELS) {
            end(
                    Collections.max(books.values(), Comparator.comparingInt(one -> one.book.size())),
                    "the followed books have over " + MAX_LEVELS + " levels, and this is the deepest");
        }
        for (Followed followed : List.copyOf(books.values())) {
            if (nowNs - followed.watchedNs > RENEWAL_NS) {
                watch(followed, reply -> {});
            }
        }
    }

    private void watch(Followed followed, Consumer<BookCall.Page> then) {
        followed.watchedNs = platform.nanoTime();
        call(followed, new BookCall.Watch(followed.book.instrument()), then);
    }

    /** Books take turns, so that a deep one does not hold up the others. */
    private void load() {
        if (page != null && page.streamId() <= lastId) {
            Followed loaded = requireNonNull(loading);
            loaded.book.endPage(page);
            loading = null;
            page = null;
            if (loaded.book.isWhole()) {
                loaded.listener.onSnapshot(loaded.book);
            } else {
                incomplete.add(loaded);
            }
        }
        if (loading == null && !incomplete.isEmpty()) {
            Followed next = incomplete.remove();
            loading = next;
            pageCall = call(next, next.book.beginPage(), reply -> page = reply);
        }
    }

    private long call(Followed followed, BookCall call, Consumer<BookCall.Page> then) {
        return caller.call(call instanceof BookCall.GetLevels, BookCall.CODEC.encode(call), new Caller.Answer() {
            @Override
            public void onReply(DirectBuffer body) {
                if (isCurrent(followed)) {
                    then.accept(BookCall.Page.CODEC.decode(body));
                    load();
                }
            }

            @Override
            public void onRejected(String cause) {
                end(followed, cause);
            }
        });
    }

    private boolean isCurrent(Followed followed) {
        return followed.equals(books.get(followed.book.instrument()));
    }

    private void end(Followed followed, String cause) {
        if (isCurrent(followed)) {
            drop(followed.book.instrument());
            followed.listener.onGap(cause);
        }
    }

    /** All are dropped before any is told, so that one that is followed again starts a new reading. */
    private void endAll(String cause) {
        List<Followed> all = List.copyOf(books.values());
        all.forEach(followed -> drop(followed.book.instrument()));
        all.forEach(followed -> followed.listener.onGap(cause));
    }

    private final class Changes implements Subscription.Sink {
        @Override
        public void onBlock(Block block) {
            blocks.add(Writer.copyOf(block.messages()));
            applyChanges();
        }

        @Override
        public void onFailure(KestrelException cause) {
            endAll(String.valueOf(cause.getMessage()));
        }
    }
}

package io.kestrel.client;

import io.kestrel.protocol.BookChange;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A program's book listeners. Each that is not replaced ends with exactly one gap, whatever the others throw. */
final class BookFollowers {
    private record Slot(BookFeed feed, int instrument) {}

    private final Executor loop;
    private final Map<Slot, Follower> latest = new HashMap<>();
    private final Set<Follower> live = ConcurrentHashMap.newKeySet();
    private volatile @Nullable KestrelException ended;

    BookFollowers(Executor loop) {
        this.loop = loop;
    }

    /** From any thread. The feed is asked for only on the loop. */
    void follow(Supplier<BookFeed> feed, int instrument, BookFeed.Listener listener) {
        var follower = new Follower(listener, () -> feed.get().drop(instrument));
        live.add(follower);
        KestrelException cause = ended;
        if (cause != null && live.remove(follower)) {
            // Not a gap: a listener that follows again at each one would never stop.
            throw cause;
        }
        loop.execute(() -> {
            Follower earlier = latest.put(new Slot(feed.get(), instrument), follower);
            if (earlier != null) {
                live.remove(earlier);
                earlier.drop.run();
            }
            feed.get().follow(instrument, follower);
        });
    }

    /** On the loop, or once it has stopped, so that no listener is called by two threads. */
    void end(KestrelException cause) {
        // A listener may close the connections at its gap.
        if (ended != null) {
            return;
        }
        ended = cause;
        live.forEach(follower -> follower.onGap(String.valueOf(cause.getMessage())));
    }

    private void report(Throwable thrown) {
        if (!thrown.equals(ended)) {
            System.getLogger("io.kestrel").log(System.Logger.Level.ERROR, "a book's listener has failed", thrown);
        }
    }

    private final class Follower implements BookFeed.Listener {
        private final BookFeed.Listener listener;
        private final Runnable drop;

        Follower(BookFeed.Listener listener, Runnable drop) {
            this.listener = listener;
            this.drop = drop;
        }

        @Override
        public void onSnapshot(Book book) {
            tell(() -> listener.onSnapshot(book));
        }

        @Override
        public void onChange(long streamId, BookChange change) {
            tell(() -> listener.onChange(streamId, change));
        }

        @Override
        public void onGap(String cause) {
            try {
                if (live.remove(this)) {
                    listener.onGap(cause);
                }
            } catch (Throwable thrown) {
                report(thrown);
            }
        }

        private void tell(Runnable news) {
            try {
                if (live.contains(this)) {
                    news.run();
                }
            } catch (Exception thrown) {
                report(thrown);
                drop.run();
                onGap("the listener has failed: " + thrown);
            }
        }
    }
}

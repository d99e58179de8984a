package io.kestrel.feed;

import io.kestrel.client.BookFeed;
import io.kestrel.client.Subscription;
import io.kestrel.config.ClusterConfig;
import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.Streams;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What one process reads of one matching group: its books, and its recent trades once somebody subscribes to those. */
final class GroupBooks {
    /** The tapes of all groups get this part of the heap. */
    private static final int HEAP_PARTS = 8;

    private final Platform platform;
    private final BookFeed feed;
    private final Supplier<Subscription> history;
    private final int tapeCapacity;
    private @Nullable TapeBackfill backfill;
    private @Nullable TradeTape tape;
    private int books;
    private long ledNs;

    GroupBooks(Platform platform, ClusterConfig config, int group, Key key) {
        this.platform = platform;
        ledNs = platform.nanoTime();
        List<Member> members = config.members("matching-" + group);
        feed = BookFeed.fromFollower(platform, group, members, key);
        history = () -> Subscription.fromFollower(platform, members, key, Streams.book(group));
        tapeCapacity = Math.toIntExact(
                Runtime.getRuntime().maxMemory() / HEAP_PARTS / config.groups("matching") / TradeTape.TRADE_BYTES);
    }

    void follow(int instrument, BookFeed.Listener listener) {
        books++;
        feed.follow(instrument, listener);
    }

    /** Call it after a gap too. */
    void drop(int instrument) {
        feed.drop(instrument);
        if (--books == 0) {
            tape = null;
        }
    }

    /** Only while some book is whole, since the reading has started by then. */
    TradeTape tape() {
        if (tape == null) {
            tape = new TradeTape(feed.lastId(), tapeCapacity);
            feed.tap(tape);
            backfill = backfill != null ? backfill : new TapeBackfill(history.get(), platform.nanoTime());
        }
        return tape;
    }

    void askStanding(int instrument, Runnable then) {
        feed.askStanding(instrument, then);
    }

    OptionalLong era() {
        return feed.era();
    }

    /** Without a leader, nothing shows that the books are current. */
    long lagNs(long nowNs) {
        return Math.max(feed.lagNs(nowNs), nowNs - ledNs);
    }

    /** Returns whether changes are waiting. */
    boolean poll(long nowNs) {
        boolean more = feed.poll(nowNs);
        if (feed.era().isPresent()) {
            ledNs = nowNs;
        }
        if (backfill != null) {
            backfill.poll(tape, nowNs);
        }
        return more;
    }
}

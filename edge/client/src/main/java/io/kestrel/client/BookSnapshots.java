package io.kestrel.client;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads books once, through a feed that nobody else uses. Calls are on the feed's loop. */
final class BookSnapshots {
    private final BookFeed feed;

    /** For each book that is being read, the calls that came since. That reading may predate what they must see. */
    private final Map<Integer, List<CompletableFuture<Book>>> later = new HashMap<>();

    BookSnapshots(BookFeed feed) {
        this.feed = feed;
    }

    CompletableFuture<Book> take(int instrument) {
        var call = new CompletableFuture<Book>();
        List<CompletableFuture<Book>> waiting = later.get(instrument);
        if (waiting == null) {
            read(instrument, List.of(call));
        } else {
            waiting.add(call);
        }
        return call;
    }

    boolean poll(long nowNs) {
        return feed.poll(nowNs);
    }

    private void read(int instrument, List<CompletableFuture<Book>> calls) {
        later.put(instrument, new ArrayList<>());
        feed.follow(instrument, new BookFeed.Listener() {
            @Override
            public void onSnapshot(Book book) {
                feed.drop(instrument);
                calls.forEach(call -> call.complete(book));
                readForLaterCalls(instrument);
            }

            @Override
            public void onGap(String cause) {
                calls.forEach(call -> call.completeExceptionally(new KestrelException(cause)));
                readForLaterCalls(instrument);
            }
        });
    }

    private void readForLaterCalls(int instrument) {
        List<CompletableFuture<Book>> waiting = requireNonNull(later.remove(instrument));
        if (!waiting.isEmpty()) {
            read(instrument, waiting);
        }
    }
}

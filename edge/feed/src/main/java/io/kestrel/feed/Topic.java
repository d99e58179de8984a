package io.kestrel.feed;

import io.kestrel.gateway.session.listing.Listed;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One channel of one book, on one {@link Distributor}'s loop. It keeps the updates that some subscriber has yet to be sent,
 * and a subscriber has only its place among them. Only the methods that post are for the loop that reads the books.
 */
final class Topic {
    /** {@code offset} counts the bytes of all updates before it. */
    @SuppressWarnings("ArrayRecordComponent") // Frames are shared, and never changed.
    record Update(byte[] frame, long offset, long timeNs) {}

    final Listed listed;
    final Channel channel;

    private final Distributor distributor;
    private final Function<String, Listed> listings;
    private final List<Interest> interests = new ArrayList<>();
    private final List<Update> updates = new ArrayList<>();

    /** The number of the oldest update that is kept. */
    private long first;

    private long endOffset;

    /** How many subscribers have yet to be sent the latest update. */
    private int behind;

    private @Nullable String endCause;

    Topic(Distributor distributor, Listed listed, Channel channel, Function<String, Listed> listings) {
        this.listings = listings;
        this.distributor = distributor;
        this.listed = listed;
        this.channel = channel;
    }

    void postUpdate(byte[] frame) {
        distributor.post(frame.length, timeNs -> append(frame, timeNs));
    }

    void postPage(Interest asker, SubscriberPage page) {
        distributor.post(
                page instanceof SubscriberPage.Part part ? part.frame().length : 0,
                timeNs -> asker.subscriber.onPage(asker, page));
    }

    void postEnd(String cause) {
        distributor.post(0, timeNs -> finish(cause));
    }

    void finish(String cause) {
        endCause = cause;
        dropBefore(end());
        distributor.forget(this);
        interests.forEach(Interest::wake);
    }

    boolean hasLostItsSymbol() {
        return !listings.apply(listed.symbol()).isShownAs(listed);
    }

    String causeOfLoss() {
        return listings.apply(listed.symbol()).id() == 0
                ? "order management does not say that the symbol is listed"
                : "the symbol now belongs to another instrument";
    }

    /** Why there will be no more updates, or null. */
    @Nullable
    String endCause() {
        return endCause;
    }

    long first() {
        return first;
    }

    /** The number that the next update will have. */
    long end() {
        return first + updates.size();
    }

    Update get(long number) {
        return updates.get((int) (number - first));
    }

    /** Of the updates that are kept, from this one on. */
    long bytesFrom(long number) {
        long from = Math.max(number, first);
        return from >= end() ? 0 : endOffset - get(from).offset;
    }

    void add(Interest interest) {
        interest.index = interests.size();
        interests.add(interest);
    }

    void remove(Interest interest) {
        Interest last = interests.remove(interests.size() - 1);
        if (!last.equals(interest)) {
            last.index = interest.index;
            interests.set(last.index, last);
        }
        if (interest.isBehind()) {
            onCaughtUp();
        }
        if (interests.isEmpty()) {
            distributor.forget(this);
        }
    }

    void onCaughtUp() {
        if (--behind == 0) {
            dropBefore(end());
        }
    }

    /** Whoever needs the older half of the updates will get a gap. */
    void dropHalf() {
        dropBefore(first + (updates.size() + 1) / 2);
    }

    private void append(byte[] frame, long timeNs) {
        updates.add(new Update(frame, endOffset, timeNs));
        endOffset += frame.length;
        long needed = end();
        behind = 0;
        for (int i = 0; i < interests.size(); i++) {
            Interest interest = interests.get(i);
            if (interest.isBehind()) {
                needed = Math.min(needed, interest.next);
                behind++;
                interest.wake();
            }
        }
        distributor.countKept(frame.length);
        dropBefore(channel.onlyLatest ? Math.max(needed, end() - 1) : needed);
    }

    private void dropBefore(long number) {
        if (number > first) {
            distributor.countKept(bytesFrom(number) - bytesFrom(first));
            updates.subList(0, (int) (number - first)).clear();
            first = number;
        }
    }
}

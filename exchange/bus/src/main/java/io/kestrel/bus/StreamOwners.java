package io.kestrel.bus;

import java.util.HashMap;
import java.util.Map;

/**
 * Whose share each stream counts against: the publish key that has fenced it, or until then the consumer who registered
 * first. Streams are never removed, so a share is for good.
 */
final class StreamOwners {
    static final int SHARE = 16;

    /** Each takes a few segments of memory. */
    static final int MAX_PUBLISHED = 64;

    static final int MAX_AWAITED = 512;

    private static final String PUBLISHER = "publish:";
    private static final String READER = "read:";

    private final Map<String, String> byStream = new HashMap<>();

    /** As it is stored. Empty for the venue's streams, and those from before there were owners. */
    String of(String stream) {
        return byStream.getOrDefault(stream, "");
    }

    void restore(String stream, String owner) {
        if (!owner.isEmpty()) {
            byStream.put(stream, owner);
        }
    }

    /** There was room when it was first published. */
    void recall(String stream, String publisher) {
        restore(stream, publisher.isEmpty() ? "" : PUBLISHER + publisher);
    }

    void release(String stream) {
        byStream.remove(stream);
    }

    String publisherOf(String stream) {
        String owner = of(stream);
        return owner.startsWith(PUBLISHER) ? owner.substring(PUBLISHER.length()) : "";
    }

    boolean claimToPublish(String stream, String subject) {
        String holder = publisherOf(stream);
        return holder.isEmpty() ? claim(stream, PUBLISHER, subject, MAX_PUBLISHED) : holder.equals(subject);
    }

    /** Returns {@link #objectionToAwait}. */
    String claimToAwait(String stream, String consumer) {
        return claim(stream, READER, consumer, MAX_AWAITED) ? "" : objectionToAwait(stream, consumer);
    }

    /** Why a consumer may not register on a stream that nobody has yet published, or empty. */
    String objectionToAwait(String stream, String consumer) {
        return fits(READER, consumer, MAX_AWAITED)
                ? ""
                : "the bus has no stream " + stream + ", and a consumer may wait for at most " + SHARE
                        + " such streams, all consumers for " + MAX_AWAITED;
    }

    private boolean claim(String stream, String kind, String subject, int capacity) {
        boolean fits = fits(kind, subject, capacity);
        if (fits) {
            byStream.put(stream, kind + subject);
        }
        return fits;
    }

    private boolean fits(String kind, String subject, int capacity) {
        return byStream.values().stream().filter((kind + subject)::equals).count() < SHARE
                && byStream.values().stream()
                                .filter(any -> any.startsWith(kind))
                                .count()
                        < capacity;
    }
}

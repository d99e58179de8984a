package io.kestrel.kafka.broker;

import io.kestrel.protocol.Epoch;
import java.util.Comparator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One of a stream's topics. A stream moves on whenever the offsets of its topic might otherwise get later IDs than they had,
 * or a transaction blocks it.
 *
 * @param first the name of the stream's first topic
 * @param firstId where the stream had come to when it moved here, or 1. A sequel repeats some messages before that
 * @param life the {@link Epoch#life} of the sender that moved here, or 0 for a first topic or a repair's
 */
public record TopicName(String first, long firstId, long life) {
    /** The last is the one that carries the stream. */
    public static final Comparator<TopicName> ORDER =
            Comparator.comparingLong(TopicName::firstId).thenComparingLong(TopicName::life);

    private static final Pattern MOVED =
            Pattern.compile("(.*)\\.from-([1-9][0-9]{0,17})(?:\\.life-([1-9][0-9]{0,2})-([0-9]{1,12}))?");

    public static TopicName of(String topic) {
        Matcher moved = MOVED.matcher(topic);
        if (!moved.matches()) {
            return new TopicName(topic, 1, 0);
        }
        long life = moved.group(3) == null
                ? 0
                : Long.parseLong(moved.group(3)) * Epoch.FIRST_LIFE + Long.parseLong(moved.group(4));
        return new TopicName(moved.group(1), Long.parseLong(moved.group(2)), life);
    }

    /** Whether it goes on from the topic before it. A repair's does not. */
    public boolean isSequel() {
        return life != 0;
    }

    public long generation() {
        return life / Epoch.FIRST_LIFE;
    }

    /** Where only a higher ID makes a later name, it is too high. Readers then merely look in the forerunners first. */
    public TopicName sequel(long nextId, long nextLife) {
        return new TopicName(first, Math.max(nextLife > life ? firstId : firstId + 1, nextId), nextLife);
    }

    public TopicName repairedFrom(long nextId) {
        return new TopicName(first, isSequel() ? Math.max(firstId + 1, nextId) : nextId, 0);
    }

    @Override
    public String toString() {
        if (isSequel()) {
            return first + ".from-" + firstId + ".life-" + generation() + "-" + life % Epoch.FIRST_LIFE;
        }
        return firstId == 1 ? first : first + ".from-" + firstId;
    }
}

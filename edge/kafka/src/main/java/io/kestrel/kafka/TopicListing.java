package io.kestrel.kafka;

import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Which topic carries each stream. A repair does not go on in a topic that has lost messages, since their offsets would get later
 * IDs. It makes one that is named for its first ID, and a stream's topic is the one that starts latest. For any thread.
 */
final class TopicListing {
    private static final String FROM = ".from-";
    private static final Pattern MOVED = Pattern.compile("(.*)" + Pattern.quote(FROM) + "([1-9][0-9]{0,17})");
    private static final long RECENT_NS = TimeUnit.SECONDS.toNanos(1);

    private final Brokers brokers;
    private volatile @Nullable Listed listed;
    private volatile long askedNs;

    TopicListing(Brokers brokers) {
        this.brokers = brokers;
    }

    static String nameFrom(String firstTopic, long firstId) {
        return firstTopic + FROM + firstId;
    }

    /** The ID that a topic is named for, which is 1 for a stream's first. */
    static long firstIdOf(String topic) {
        Matcher moved = MOVED.matcher(topic);
        return moved.matches() ? Long.parseLong(moved.group(2)) : 1;
    }

    /** The name of the same stream's first topic. */
    static String firstTopicOf(String topic) {
        Matcher moved = MOVED.matcher(topic);
        return moved.matches() ? moved.group(1) : topic;
    }

    Listed now() {
        return Brokers.await(ask());
    }

    /** From the last second. */
    Listed recent() {
        Listed last = listed;
        return last != null && System.nanoTime() - last.askedNs < RECENT_NS ? last : now();
    }

    /** For one who asks all the time, and waits only the first. */
    Listed lastKnown() {
        Listed last = listed;
        if (last == null) {
            return now();
        }
        if (System.nanoTime() - askedNs >= RECENT_NS) {
            var unused = ask();
        }
        return last;
    }

    private KafkaFuture<Listed> ask() {
        long nowNs = System.nanoTime();
        askedNs = nowNs;
        return brokers.admin().listTopics().names().thenApply(topics -> keepLater(new Listed(topics, nowNs)));
    }

    private synchronized Listed keepLater(Listed answer) {
        Listed last = listed;
        Listed later = last == null || answer.askedNs - last.askedNs > 0 ? answer : last;
        listed = later;
        return later;
    }

    /** One answer. Brokers learn of a new topic one by one, and until then a stream only seems to have stopped in its old one. */
    final class Listed {
        private final Set<String> topics;
        private final long askedNs;
        private final Map<String, TopicPartition> byStream = new ConcurrentHashMap<>();
        private final Function<String, TopicPartition> finder = this::find;

        private Listed(Set<String> topics, long askedNs) {
            this.topics = topics;
            this.askedNs = askedNs;
        }

        boolean has(String topic) {
            return topics.contains(topic);
        }

        /** The stream's first topic if it has none. */
        TopicPartition partition(String stream) {
            return byStream.computeIfAbsent(stream, finder);
        }

        private TopicPartition find(String stream) {
            String first = brokers.settings().name(stream);
            return new TopicPartition(
                    topics.stream()
                            .filter(topic -> topic.startsWith(first)
                                    && firstTopicOf(topic).equals(first))
                            .max(Comparator.comparingLong(TopicListing::firstIdOf))
                            .orElse(first),
                    0);
        }
    }
}

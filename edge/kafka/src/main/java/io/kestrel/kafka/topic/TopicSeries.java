package io.kestrel.kafka.topic;

import io.kestrel.kafka.broker.TopicName;
import io.kestrel.protocol.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.TopicPartition;

/**
 * The topics that hold a stream, oldest first. There are several after a move to a sequel, until something has been deleted
 * from the newest. A sequel starts with whatever its sender had yet to trim, so it may overlap those before it.
 */
public record TopicSeries(Probe probe, List<TopicPartition> topics) {
    /** {@code listed} is a topic and those of which it is a {@linkplain TopicName#isSequel sequel}. */
    public static TopicSeries of(Probe probe, List<TopicPartition> listed) {
        int first = listed.size() - 1;
        while (first > 0 && probe.startOffset(listed.get(first)) == 0) {
            first--;
        }
        return new TopicSeries(probe, listed.subList(first, listed.size()));
    }

    public TopicPartition oldest() {
        return topics.get(0);
    }

    /** Whether, while it has no message, the stream cannot be taken to start at ID 1. */
    public boolean startsLate() {
        return probe.startOffset(oldest()) > 0 || TopicName.of(oldest().topic()).firstId() > 1;
    }

    /** What the first message follows. */
    public Position trimmed() {
        return topics.stream()
                .flatMap(topic -> probe.first(topic, probe.startOffset(topic), endOf(topic)).stream())
                .findFirst()
                .map(TopicRecord::after)
                .orElse(Position.START);
    }

    /** The last message, once every transaction in the newest topic has ended. */
    public Optional<Probe.Tail> last() {
        return last(this::endOf);
    }

    /** The last message before any open transaction. An emptied topic is not mistaken for a new one. */
    public Probe.Tail stableTail() {
        return last(probe::stableOffset).orElseGet(() -> probe.tail(oldest(), probe.stableOffset(oldest())));
    }

    /** The last message with a lower ID, before any open transaction. */
    public Optional<Probe.Tail> lastBefore(long id) {
        return last(topic -> probe.offsetOf(topic, id));
    }

    /** The first place where a topic does not go on from those before it. */
    public Optional<String> faultBetween() {
        List<String> faults = new ArrayList<>();
        for (int next = 1; next < topics.size() && faults.isEmpty(); next++) {
            Continuity chain = new TopicSeries(probe, topics.subList(0, next))
                    .last(probe::stableOffset)
                    .map(tail -> new Continuity(tail.position()))
                    .orElseGet(() -> Continuity.from(oldest(), probe.startOffset(oldest())));
            chain.onSequel();
            probe.scanOwn(topics.get(next), 0, probe.stableOffset(topics.get(next)), true, first -> {
                chain.add(first.record()).ifPresent(faults::add);
                return false;
            });
        }
        return faults.stream().findFirst();
    }

    /** The first message with a later ID. */
    public Optional<TopicRecord> firstAfter(long id) {
        return topics.stream().flatMap(topic -> firstAfter(topic, id).stream()).findFirst();
    }

    /** The topic that has that message, or will. */
    public TopicPartition holderAfter(long id) {
        return topics.subList(0, topics.size() - 1).stream()
                .filter(topic -> firstAfter(topic, id).isPresent())
                .findFirst()
                .orElse(topics.get(topics.size() - 1));
    }

    private Optional<TopicRecord> firstAfter(TopicPartition topic, long id) {
        long endOffset = probe.stableOffset(topic);
        return probe.first(topic, probe.offsetOf(topic, id + 1, endOffset), endOffset);
    }

    private Optional<Probe.Tail> last(ToLongFunction<TopicPartition> endOffset) {
        Optional<Probe.Tail> last = Optional.empty();
        for (int i = topics.size() - 1; i >= 0; i--) {
            Optional<Probe.Tail> own = probe.last(topics.get(i), endOffset.applyAsLong(topics.get(i)));
            last = idOf(own) > idOf(last) ? own : last;
            // Otherwise the sequel is still repeating its forerunners.
            if (idOf(last) >= TopicName.of(topics.get(i).topic()).firstId() - 1) {
                break;
            }
        }
        return last;
    }

    private static long idOf(Optional<Probe.Tail> tail) {
        return tail.map(last -> last.position().id()).orElse(-1L);
    }

    /** A forerunner may be blocked for good. */
    private long endOf(TopicPartition topic) {
        return topic.equals(topics.get(topics.size() - 1)) ? probe.end(topic).offset() : probe.stableOffset(topic);
    }
}

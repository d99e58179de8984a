package io.kestrel.kafka.topic;

import io.kestrel.kafka.broker.TopicName;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Follows every record of a topic, as a stock consumer gets them, and finds those that break the chain of IDs. */
public final class Continuity {
    private @Nullable Position last;
    private @Nullable Position runStart;
    private boolean startsASequel;

    /** Where the earlier topics end, while a sequel repeats their messages. */
    private @Nullable Position repeatedThrough;

    /** {@code last} is null if what came before has been deleted. */
    public Continuity(@Nullable Position last) {
        this.last = last;
    }

    /** For a reader who starts at the first offset that the topic still has. */
    public static Continuity from(TopicPartition partition, long startOffset) {
        return new Continuity(
                startOffset == 0 && TopicName.of(partition.topic()).firstId() == 1 ? Position.START : null);
    }

    /** The next record is the first of a sequel, which may start with messages that the topics before it have too. */
    void onSequel() {
        last = repeatedThrough == null ? last : repeatedThrough;
        repeatedThrough = null;
        startsASequel = true;
    }

    /** The highest message so far. */
    public Optional<Position> last() {
        return Optional.ofNullable(last);
    }

    /** What the first message follows, or the first after the last gap. */
    Optional<Position> runStart() {
        return Optional.ofNullable(runStart);
    }

    /** Says what is wrong with the record, if anything. A restore and a repair skip IDs on purpose. */
    public Optional<String> add(ConsumerRecord<ByteBuffer, ByteBuffer> record) {
        TopicRecord entry = TopicRecord.decode(record);
        if (entry == null) {
            return BatchHeaders.isClosing(record)
                    ? Optional.empty()
                    : fault(record, "has a record that Kestrel did not write");
        }
        if (startsASequel && last != null && entry.after().id() < last.id()) {
            repeatedThrough = last;
            last = entry.after();
        }
        startsASequel = false;
        Position before = last == null ? entry.after() : last;
        long afterId = entry.after().id();
        if (afterId < before.id()) {
            return fault(record, "repeats ID " + entry.last().id());
        }
        last = entry.last();
        if (runStart == null || afterId > before.id()) {
            runStart = entry.after();
        }
        Position earlierEnd = repeatedThrough;
        if (earlierEnd != null && entry.last().id() >= earlierEnd.id()) {
            repeatedThrough = null;
            if (!entry.last().equals(earlierEnd)) {
                return fault(record, "has other content than the topic before it for ID " + earlierEnd.id());
            }
        }
        if (afterId == before.id()) {
            return entry.after().equals(before)
                    ? Optional.empty()
                    : fault(record, "goes on from other content than it has for ID " + afterId);
        }
        if (isSkipTo(entry, record)) {
            return Optional.empty();
        }
        String lack = "lacks IDs " + (before.id() + 1) + " to " + afterId;
        TopicName topic = TopicName.of(record.topic());
        return topic.isSequel() && afterId < topic.firstId()
                ? Optional.of("the topic before " + topic + " has lost its tail, and " + lack)
                : fault(record, lack);
    }

    /** Whether the record, which holds that entry, is the next after {@code before} in a topic without faults. */
    static boolean follows(Position before, TopicRecord entry, ConsumerRecord<?, ?> record) {
        return entry.after().equals(before) || (entry.after().id() > before.id() && isSkipTo(entry, record));
    }

    private static boolean isSkipTo(TopicRecord entry, ConsumerRecord<?, ?> record) {
        return Generations.isStart(entry.after().id()) || BatchHeaders.isSkip(record);
    }

    private static Optional<String> fault(ConsumerRecord<?, ?> record, String what) {
        return Optional.of(record.topic() + " " + what + ", at offset " + record.offset());
    }
}

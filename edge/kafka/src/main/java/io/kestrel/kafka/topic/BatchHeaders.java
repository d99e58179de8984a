package io.kestrel.kafka.topic;

import io.kestrel.kafka.broker.TopicName;
import io.kestrel.protocol.Epoch;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;

/**
 * The headers on a batch's last record: who published it, so that values never depend on who leads, where it was meant to
 * land, a repair's mark, and the topic in which the stream goes on.
 */
public final class BatchHeaders {
    /** An operator has had the IDs before this message skipped. */
    public static final Header SKIP = new RecordHeader("kestrel-skip", new byte[0]);

    private static final String KEY = "kestrel-epoch";
    private static final String OFFSET = "kestrel-offset";
    private static final String MOVED = "kestrel-moved";
    private static final int BYTES = 2 * Long.BYTES;

    /** What a batch's last record shows of how it came to be where it is. */
    enum Origin {
        /** A publisher put it there, knowing all that came before. No copy lies at its original's offset. */
        PLACED,
        /** It is by a release up to 0.3.0, or a copy of such a record. */
        EARLIER_RELEASE,
        UNKNOWN
    }

    private BatchHeaders() {}

    /** A repair of release 0.2.0 has no such header, but names no generation if the topic was empty. */
    static boolean isSkip(ConsumerRecord<?, ?> record) {
        return record.headers().lastHeader(SKIP.key()) != null
                || epochOf(record, "").filter(epoch -> epoch.generation() == 0).isPresent();
    }

    static Origin originOf(ConsumerRecord<?, ?> record) {
        Header meant = record.headers().lastHeader(OFFSET);
        if (meant == null) {
            return epochOf(record, "").isPresent() ? Origin.EARLIER_RELEASE : Origin.UNKNOWN;
        }
        return meant.equals(at(record.offset())) ? Origin.PLACED : Origin.UNKNOWN;
    }

    /** Whether its batch lies elsewhere than its publisher meant it to. Empty unless the record ends a batch. */
    static Optional<Boolean> isMisplaced(ConsumerRecord<?, ?> record) {
        return epochOf(record, "").map(epoch -> originOf(record) == Origin.UNKNOWN);
    }

    public static Header movedTo(TopicName sequel) {
        return new RecordHeader(MOVED, sequel.toString().getBytes(StandardCharsets.UTF_8));
    }

    /** Where the stream goes on, if a publisher has closed the topic with this record. */
    static Optional<TopicName> sequelOf(ConsumerRecord<?, ?> record) {
        return namedSequel(record).filter(sequel -> originOf(record) == Origin.PLACED);
    }

    /** Whether it sends a stock consumer to a later topic. A closing record that is written again has no fence, and may land anywhere. */
    public static boolean isClosing(ConsumerRecord<?, ?> record) {
        return namedSequel(record)
                .filter(sequel -> TopicName.ORDER.compare(sequel, TopicName.of(record.topic())) > 0)
                .isPresent();
    }

    private static Optional<TopicName> namedSequel(ConsumerRecord<?, ?> record) {
        return Optional.ofNullable(record.headers().lastHeader(MOVED))
                .map(Header::value)
                .map(value -> TopicName.of(new String(value, StandardCharsets.UTF_8)))
                .filter(sequel ->
                        sequel.first().equals(TopicName.of(record.topic()).first()));
    }

    public static Header at(long offset) {
        return new RecordHeader(
                OFFSET, ByteBuffer.allocate(Long.BYTES).putLong(offset).array());
    }

    public static Header of(Epoch epoch) {
        return new RecordHeader(
                KEY,
                ByteBuffer.allocate(BYTES)
                        .putLong(epoch.generation())
                        .putLong(epoch.term())
                        .array());
    }

    static Optional<Epoch> epochOf(ConsumerRecord<?, ?> record, String cluster) {
        return Optional.ofNullable(record.headers().lastHeader(KEY))
                .map(Header::value)
                .filter(value -> value.length == BYTES)
                .map(ByteBuffer::wrap)
                .map(value -> new Epoch(cluster, value.getLong(), value.getLong()));
    }
}

package io.kestrel.kafka.publish;

import io.kestrel.client.KestrelException;
import io.kestrel.kafka.broker.Brokers;
import io.kestrel.kafka.broker.ReportedSettings;
import io.kestrel.kafka.broker.TopicName;
import io.kestrel.kafka.broker.Topics;
import io.kestrel.kafka.consumers.ConsumerTables;
import io.kestrel.kafka.consumers.Consumers;
import io.kestrel.kafka.topic.Probe;
import io.kestrel.kafka.topic.TopicRecord;
import io.kestrel.protocol.BusCall;
import io.kestrel.stream.Registry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/** A publisher's rounds beside its writing: how far consumers have come, and whether the topic is still sound. */
final class TopicKeeper implements AutoCloseable {
    static final long ROUND_MS = 250;

    private static final int ROUNDS_A_SWEEP = 20;

    private final Brokers brokers;
    private final String stream;

    private final Probe probe;
    private final ConsumerTables tables;
    private final TopicWatch watch;
    private final Inspection inspection;
    private volatile List<BusCall.Cursor> cursors = List.of();
    private volatile Optional<String> trouble = Optional.empty();
    private volatile Optional<String> closingTrouble = Optional.empty();
    private volatile List<String> closedAlarms = List.of();
    private volatile boolean mayLackNames;
    private boolean tablesSound;
    private @Nullable Publication swept;
    private @Nullable Publication asked;
    private Registry logged;
    private long rounds;

    TopicKeeper(Brokers brokers, String stream, Inspection inspection) {
        this.brokers = brokers;
        this.stream = stream;

        this.probe = new Probe(brokers);
        this.tables = new ConsumerTables(brokers, probe);
        this.logged = Registry.unseen(stream);
        this.watch = new TopicWatch(brokers, stream, probe);
        this.inspection = inspection;
    }

    /** Throws a {@link KestrelException} if the session must end. */
    void round(Publication session) {
        requireTail(session);
        session.onStillHeld();
        boolean sweep = ++rounds % ROUNDS_A_SWEEP == 0;
        try {
            followConsumers(session, sweep);
            trouble = Optional.empty();
        } catch (KafkaException e) {
            trouble = Optional.of("the trim of " + stream
                    + " waits for Kafka, and its consumers may be further on than is shown: " + brokers.explain(e));
            throw e;
        }
        if (sweep) {
            mendClosedTopics(session);
        }
    }

    /** Nothing that is wrong with an earlier topic may stop the stream. */
    private void mendClosedTopics(Publication session) {
        try {
            closedAlarms = new ClosedTopics(brokers, stream, probe, tables.consumers)
                    .mend(logged.names(), session.held().producer());
            closingTrouble = Optional.empty();
        } catch (KafkaException | KestrelException e) {
            closingTrouble = Optional.of(
                    "an earlier topic of " + stream + " may lack its closing record: " + brokers.explain(e));
        }
    }

    /** As of the last round that could read them. For any thread. */
    List<BusCall.Cursor> cursors() {
        return cursors;
    }

    /** Why the last round could not follow the consumers, or why nothing is deleted. For any thread. */
    Optional<String> trouble() {
        return trouble.or(() -> mayLackNames
                ? Optional.of("nothing of " + stream
                        + " is deleted from Kafka, since an upgrade, a restore or a forced admission"
                        + " may have lost a consumer. Register any that is missing, and run kestrel confirm-consumers")
                : closingTrouble);
    }

    /** For any thread. */
    boolean mayLackNames() {
        return mayLackNames;
    }

    /** For any thread. */
    List<String> alarms() {
        Optional<String> unsynced =
                inspection.unsyncedOffsets().filter(cause -> tables.consumers.followsStockConsumer());
        return Stream.of(watch.fault().stream(), unsynced.stream(), closedAlarms.stream())
                .flatMap(alarms -> alarms)
                .toList();
    }

    @Override
    public void close() {
        watch.close();
        tables.close();
        probe.close();
    }

    private void followConsumers(Publication session, boolean sweep) {
        // A fence may have rested on a follower's earlier look at the settings, and may have found a shorter log.
        boolean thorough = sweep || !session.equals(swept);
        if (thorough) {
            inspection.request();
            var topics = new Topics(brokers);
            topics.checkStream(stream);
            tablesSound = ReportedSettings.refusal(topics::checkTables).isEmpty();
        }
        if (!tablesSound) {
            swept = session;
            return;
        }
        List<Registry.Name> names = tables.consumers.follow(names(session), thorough);
        swept = session;
        mayLackNames = logged.owned() && logged.completeIn() != session.epoch().life();
        cursors = Consumers.cursorsOf(names);
        // A stream that has no consumer is never trimmed.
        long consumedId = names.stream().mapToLong(Registry.Name::id).min().orElse(0);
        session.onConsumed(consumedId);
        watch.round(session, sweep);
        if (sweep && logged.owned()) {
            if (!names.equals(logged.names())) {
                logged = tables.registrar(stream, session).advance(logged, names);
            }
            if (!mayLackNames) {
                deleteBefore(consumedId, session);
            }
            tables.cache.forgetAnswers(stream);
        }
    }

    /** It goes to the log only if Kafka's copy differs from what it last found there, or a consumer asks. */
    private Registry names(Publication session) {
        boolean known = session.equals(asked);
        if (!(known && logged.owned()) && !session.ownsNames()) {
            logged = known ? logged : session.read(stream);
            asked = session;
            return tables.cache.readOrOld(logged);
        }
        List<String> questions = tables.cache.questions(stream, false);
        if (!known
                || !questions.isEmpty()
                || tables.cache.oldTableHasChanged(stream)
                || !tables.cache.read(stream).equals(Optional.of(logged))) {
            logged = tables.registrar(stream, session).current();
            asked = session;
            questions.forEach(question -> tables.cache.answer(question, logged));
        }
        return logged;
    }

    /** An idle publisher would not otherwise notice a lost tail, and consumers would wait for the lost messages. */
    private void requireTail(Publication session) {
        TopicPartition partition = session.held().partition();
        if (!brokers.listing().lastKnown().partition(stream).equals(partition)) {
            throw new KestrelException(stream + " has moved from " + partition.topic());
        }
        Probe.End reached = session.held().end();
        Probe.End held;
        try {
            held = probe.end(partition);
        } catch (RetriableException away) {
            throw new KestrelException(brokers.explain(away), away);
        }
        if (held.offset() < reached.offset()) {
            throw new KestrelException(
                    partition.topic() + " ends at offset " + held.offset() + " but had reached " + reached.offset());
        }
        if (held.leaderEpoch() != reached.leaderEpoch()) {
            throw new KestrelException("the leader of " + partition.topic() + " has changed");
        }
    }

    /** Keeps message {@code consumedId} itself, and the last one that is old enough to go. So the tail always stays. */
    private void deleteBefore(long consumedId, Publication session) {
        Publication.Held held = session.held();
        TopicPartition partition = held.partition();
        long startOffset = probe.startOffset(partition);
        long youngOffset = probe.offsetSince(
                partition,
                Math.max(0, held.producer().brokerTimeMs() - brokers.settings().keepMs()));
        long oldId = probe.last(partition, Math.min(youngOffset, held.end().offset()))
                .map(old -> old.position().id())
                .orElse(0L);
        long keptId = Math.min(consumedId, oldId);
        if (keptId < TopicName.of(partition.topic()).firstId()) {
            // Readers take any deletion here, even of a fence's records, to mean that the closed topics have gone too.
            return;
        }
        long keptOffset = Math.min(youngOffset, watch.offsetBefore(keptId));
        Optional<TopicRecord> kept = keptOffset > startOffset
                ? probe.first(partition, keptOffset, probe.stableOffset(partition))
                : Optional.empty();
        if (kept.isPresent()) {
            logged = tables.registrar(stream, session)
                    .announceDeletion(logged, kept.get().after().id());
            Brokers.await(brokers.admin()
                    .deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(keptOffset)))
                    .all());
        }
    }
}

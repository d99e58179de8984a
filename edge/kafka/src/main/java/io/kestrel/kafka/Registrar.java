package io.kestrel.kafka;

import io.kestrel.stream.Registry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a stream's names in its sender's log too, and registers again those that Kafka has lost. The table of names gets each
 * {@link Registry}'s version behind its names. So a name that is missing has been retired if that row is there, and otherwise
 * lost. For one thread.
 */
final class Registrar {
    private final String stream;
    private final Consumers consumers;
    private @Nullable Publication asked;
    private Registry latest;
    private boolean logged;

    Registrar(String stream, Consumers consumers) {
        this.stream = stream;
        this.consumers = consumers;
        this.latest = Registry.unseen(stream);
    }

    /**
     * The names, if they are all that there are, and logged where the rules allow. If not, the next round will have them.
     *
     * @param sweep whether it is time to log cursors that have only risen
     */
    Optional<List<Registry.Name>> names(Publication session, boolean sweep) throws InterruptedException {
        OptionalLong copiedOffset = consumers.copiedOffset(stream);
        // These come first, so that the names have all that they stand for.
        Map<String, Long> rows = consumers.rowOffsets(stream);
        List<Registry.Name> names = consumers.named(stream);
        Predicate<String> isNew = name -> rows.getOrDefault(name, -1L) >= copiedOffset.orElse(Long.MAX_VALUE);
        if (!vouchFor(names, isNew, session, sweep)) {
            return Optional.empty();
        }
        long readOffset = rows.values().stream().mapToLong(row -> row + 1).max().orElse(0);
        if (readOffset > copiedOffset.orElse(0) && (logged || copiedOffset.isPresent())) {
            consumers.setCopiedOffset(stream, readOffset);
        }
        return Optional.of(names);
    }

    private boolean vouchFor(List<Registry.Name> names, Predicate<String> isNew, Publication session, boolean sweep)
            throws InterruptedException {
        if (!session.equals(asked)) {
            Optional<Registry> kept = session.keep(Registry.unseen(stream));
            if (kept.isEmpty()) {
                return false;
            }
            logged = kept.get().version() > 0;
            latest = logged ? kept.get() : latest;
            asked = session;
        }
        long version = consumers.registryVersion(stream);
        if (version < latest.version()) {
            consumers.recall(latest);
            return false;
        }
        List<Registry.Name> next = names.stream()
                .map(name -> dated(name, isNew.test(name.consumer()), version + 1))
                .toList();
        boolean changed =
                next.size() < latest.names().size() || next.stream().anyMatch(name -> name.version() > version);
        if (changed) {
            consumers.setRegistryVersion(stream, version + 1);
        }
        if (changed || (sweep && !(logged && next.equals(latest.names())))) {
            latest = new Registry(stream, changed ? version + 1 : latest.version(), next);
            logged = latest.version() == 0 || session.keep(latest).equals(Optional.of(latest));
        }
        return !session.isOver();
    }

    /** A name keeps its version while its cursor only rises, and it is not registered anew. */
    private Registry.Name dated(Registry.Name name, boolean isNew, long newVersion) {
        long version = latest.names().stream()
                .filter(old -> !isNew
                        && old.consumer().equals(name.consumer())
                        && old.startId() == name.startId()
                        && old.id() <= name.id())
                .map(Registry.Name::version)
                .findFirst()
                .orElse(newVersion);
        return new Registry.Name(name.consumer(), name.startId(), name.id(), version);
    }
}

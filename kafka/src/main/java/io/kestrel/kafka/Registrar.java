package io.kestrel.kafka;

import io.kestrel.stream.Registry;
import java.util.List;
import java.util.Optional;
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
     * Whether the names that have just been read are all that there are, and logged where the rules allow. If not, the next round will have them.
     *
     * @param sweep whether it is time to log cursors that have only risen
     */
    boolean vouchFor(List<Registry.Name> names, Publication session, boolean sweep) throws InterruptedException {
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
        List<Registry.Name> next =
                names.stream().map(name -> dated(name, version + 1)).toList();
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

    /** A name keeps its version while its cursor only rises. */
    private Registry.Name dated(Registry.Name name, long newVersion) {
        long version = latest.names().stream()
                .filter(old -> old.consumer().equals(name.consumer())
                        && old.startId() == name.startId()
                        && old.id() <= name.id())
                .map(Registry.Name::version)
                .findFirst()
                .orElse(newVersion);
        return new Registry.Name(name.consumer(), name.startId(), name.id(), version);
    }
}

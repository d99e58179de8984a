package io.kestrel.kafka.consumers;

import io.kestrel.client.KestrelException;
import io.kestrel.kafka.broker.Retries;
import io.kestrel.kafka.topic.Landmarks;
import io.kestrel.protocol.BusCall;
import io.kestrel.stream.Registry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** What a {@link io.kestrel.kafka.KafkaBus} does for the named consumers. Any thread may call it. */
public final class ConsumerCalls {
    private final Retries calls;
    private final ConsumerTables tables;
    private final @Nullable SenderLog senders;

    public ConsumerCalls(Retries calls, ConsumerTables tables, @Nullable SenderLog senders) {
        this.calls = calls;
        this.tables = tables;
        this.senders = senders;
    }

    /** It needs only Kafka. */
    public BusCall.Cursors describe(String stream, Duration timeout) {
        return calls.retry(timeout, () -> tables.consumers.describe(cached(stream)));
    }

    /** It needs the stream's leader too. */
    public BusCall.Cursors describeConfirmed(String stream, Duration timeout) {
        return describe(confirmedThroughKafka(stream, timeout), timeout);
    }

    /** Without the senders it only confirms a name. */
    public BusCall.Cursors register(String stream, String consumer, Duration timeout) {
        Registry cached = calls.retry(timeout, () -> cached(stream));
        // The cluster's own consumers do not start from the position that this returns.
        Registry names = !cached.owned()
                        && cached.find(consumer).isPresent()
                        && (BusCall.isReserved(consumer) || isUpgrading(stream, timeout))
                ? cached
                : senders == null
                        ? confirmed(stream, timeout)
                        : change(stream, timeout, registrar -> registrar.register(consumer));
        if (names.find(consumer).isEmpty()) {
            throw new KestrelException(notRegistered(stream, consumer) + "; run kestrel register-consumer");
        }
        return describe(names, timeout);
    }

    public void setJavaClientOnly(String stream, String consumer, boolean only, Duration timeout) {
        Registry cached = calls.retry(timeout, () -> cached(stream));
        if (cached.find(consumer).filter(name -> name.javaClientOnly() == only).isEmpty()) {
            change(stream, timeout, registrar -> registrar.setJavaClientOnly(consumer, only));
        }
    }

    public BusCall.Cursors confirmComplete(String stream, long life, Duration timeout) {
        return describe(change(stream, timeout, registrar -> registrar.confirmComplete(life)), timeout);
    }

    public BusCall.Cursors retire(String stream, String consumer, Duration timeout) {
        Registry seen = change(stream, timeout, registrar -> {
            Registry current = registrar.current();
            return current.find(consumer).isPresent() ? current : registrar.renew(current);
        });
        Registry.Name name = seen.find(consumer).orElse(null);
        if (name == null) {
            return describe(seen, timeout);
        }
        Registry left = change(stream, timeout, registrar -> registrar.retire(name));
        return calls.retry(timeout, () -> {
            tables.consumers.forget(stream, name);
            return tables.consumers.describe(left);
        });
    }

    public BusCall.Cursors reset(String stream, String consumer, long afterId, Duration timeout) {
        Registry names = change(stream, timeout, registrar -> registrar.reset(consumer, afterId));
        return calls.retry(timeout, () -> {
            tables.consumers.move(stream, names.find(consumer).orElseThrow(), afterId);
            return tables.consumers.describe(names);
        });
    }

    /** If Kafka's names are out of date it goes to a registration that has ended, where it does no harm. */
    public BusCall.Cursors commit(BusCall.Commit commit, Landmarks known, Duration timeout) {
        String stream = commit.stream();
        Registry cached = calls.retry(timeout, () -> cached(stream));
        Registry names = holderOf(commit, cached).isPresent() ? cached : confirmed(stream, timeout);
        Registry.Name name = holderOf(commit, names)
                .orElseThrow(() -> new KestrelException(
                        names.find(commit.consumer()).isEmpty()
                                ? notRegistered(stream, commit.consumer())
                                : commit.consumer() + " has been retired from " + stream
                                        + " or reset since this consumer was opened"));
        return calls.retry(timeout, () -> commit(names, name, commit.id(), known));
    }

    private BusCall.Cursors commit(Registry names, Registry.Name name, long id, Landmarks known) {
        String stream = names.stream();
        BusCall.Cursors before = tables.consumers.describe(names);
        if (id > before.tail().id()) {
            throw new KestrelException("cannot commit ID " + id + " of " + stream + ", which ends at "
                    + before.tail().id());
        }
        List<BusCall.Cursor> cursors = new ArrayList<>(before.consumers());
        int index = names.names().indexOf(name);
        if (id > cursors.get(index).id()) {
            // One who has read nothing is moving another.
            known.offsetAfter(id)
                    .ifPresentOrElse(
                            offset -> tables.consumers.commit(stream, name, id, offset),
                            () -> tables.consumers.move(stream, name, id));
            cursors.set(index, new BusCall.Cursor(name.consumer(), id));
        }
        return new BusCall.Cursors("", before.trimmed(), before.tail(), cursors, 0, before.holders());
    }

    /** Kafka cannot say, since it also shows the old table if it has been put back from before the upgrade. */
    private boolean isUpgrading(String stream, Duration timeout) {
        SenderLog log = senders;
        return log != null && !calls.retry(timeout, () -> retriable(() -> log.ownsNamesOf(stream)));
    }

    /** Names that are no older than this call. */
    private Registry confirmed(String stream, Duration timeout) {
        return senders != null ? change(stream, timeout, Registrar::current) : confirmedThroughKafka(stream, timeout);
    }

    /** The same for a caller whose key may not reach the sender's log. */
    private Registry confirmedThroughKafka(String stream, Duration timeout) {
        UUID question = UUID.randomUUID();
        long endNs = System.nanoTime() + timeout.toNanos();
        do {
            Optional<Registry> names = calls.retry(timeout, () -> tables.cache.confirmed(stream, question));
            if (names.isPresent()) {
                return names.get();
            }
            LockSupport.parkNanos(Retries.RETRY_NS);
        } while (System.nanoTime() - endNs < 0);
        throw new KestrelException("no leader of " + stream + " has confirmed its consumers in " + timeout.toMillis()
                + " ms, and none does until its group is upgraded from 0.4.0; see kestrel status");
    }

    private Registry change(String stream, Duration timeout, Function<Registrar, Registry> change) {
        SenderLog log = senders;
        if (log == null) {
            throw new KestrelException(
                    "this bus reaches only Kafka, so it cannot change a consumer; use the kestrel command");
        }
        var result = new CompletableFuture<Registry>();
        SenderLog whileWanted = (seenVersion, next) -> {
            // A version that was read after the caller gave up could be that of a later call's change.
            if (result.isDone()) {
                throw new CancellationException();
            }
            return retriable(() -> log.replace(seenVersion, next));
        };
        return calls.retry(result, timeout, () -> change.apply(tables.registrar(stream, whileWanted)));
    }

    private BusCall.Cursors describe(Registry names, Duration timeout) {
        return calls.retry(timeout, () -> tables.consumers.describe(names));
    }

    private Registry cached(String stream) {
        return tables.cache.readOrOld(Registry.unseen(stream));
    }

    private static <T> T retriable(Supplier<T> callToSender) {
        try {
            return callToSender.get();
        } catch (KestrelException away) {
            throw new TimeoutException(away);
        }
    }

    private static Optional<Registry.Name> holderOf(BusCall.Commit commit, Registry names) {
        return names.find(commit.consumer())
                .filter(name -> name.number() == commit.registration() || BusCall.isReserved(name.consumer()));
    }

    private static String notRegistered(String stream, String consumer) {
        return consumer + " is not a registered consumer of " + stream;
    }
}

package io.kestrel.api;

import io.kestrel.client.Chain;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Message;
import io.kestrel.client.StreamConsumer;
import io.kestrel.platform.Key;
import io.kestrel.protocol.BusCall;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One consumer of one stream. It keeps the reader of the last page open for the next, which only saves work: each call says where it
 * stands. There is one reader at most, so a later call ends an earlier one that still waits. For any thread.
 */
final class ConsumerSession implements AutoCloseable {
    record Page(List<Message> messages, StreamPlace next) {}

    final Key key;

    private final ConsumerBus link;
    private final String stream;
    private final String name;

    /** Between two pages, so that a consumer which asks again at once stays within its share of calls. */
    private final long gapNs;

    private @Nullable Reading reading;

    /** Where {@link #reading} stands, or null while a call has it. */
    private @Nullable StreamPlace resting;

    private long answeredNs;
    private boolean closed;

    private record Reading(StreamConsumer consumer, Deque<Message> unsent) {
        StreamPlace startOf(String stream) {
            return new StreamPlace(stream, consumer.registration(), consumer.openedId(), OptionalInt.empty());
        }
    }

    ConsumerSession(ConsumerBus link, String stream, Key key, int callsASecond) {
        this.link = link;
        this.stream = stream;
        this.key = key;
        name = key.identity().subject();
        gapNs = 1_000_000_000L / callsASecond;
        answeredNs = System.nanoTime() - gapNs;
    }

    Page readAfterCommit(int limit, Duration wait) {
        Reading opened = open(() -> StreamConsumer.open(link.bus(), stream, name, Backend.TIMEOUT));
        return read(opened, opened.startOf(stream), limit, wait);
    }

    Page readAfter(long id, int limit, Duration wait) {
        Reading opened = resume(Chain.after(id));
        return read(opened, opened.startOf(stream), limit, wait);
    }

    Page readAfter(StreamPlace place, int limit, Duration wait) {
        Reading taken = takeAt(place);
        if (taken == null) {
            taken = resume(place.chain());
            if (taken.consumer.registration() != place.registration()) {
                taken.consumer.close();
                throw registeredAgain(name, stream);
            }
        }
        return read(taken, place, limit, wait);
    }

    BusCall.Cursors commit(StreamPlace read, long throughId) {
        return link.bus().call(read.commit(name, throughId), Backend.TIMEOUT);
    }

    static Refusal registeredAgain(String name, String stream) {
        return new Refusal(
                        409,
                        name + " has been registered on " + stream + " again since this reading began;"
                                + " if the name is still yours, read on from an ID or from the last commit")
                .as("registered_again", true);
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        replace(null);
        link.closing().run();
    }

    private Reading resume(Chain from) {
        return open(() -> StreamConsumer.resume(link.bus(), stream, name, from, Backend.TIMEOUT));
    }

    private Reading open(Supplier<StreamConsumer> opening) {
        var opened = new Reading(opening.get(), new ArrayDeque<>());
        replace(opened);
        return opened;
    }

    private void replace(@Nullable Reading next) {
        Reading ended;
        synchronized (this) {
            ended = closed && next != null ? next : reading;
            reading = closed && next != null ? reading : next;
            resting = null;
        }
        if (ended != null) {
            ended.consumer.close();
        }
    }

    private synchronized @Nullable Reading takeAt(StreamPlace place) {
        if (!place.equals(resting)) {
            return null;
        }
        resting = null;
        return reading;
    }

    private Page read(Reading taken, StreamPlace from, int limit, Duration wait) {
        LockSupport.parkNanos(dueNs() - System.nanoTime());
        List<Message> messages = new ArrayList<>();
        try {
            int lacking = limit - taken.unsent.size();
            if (lacking > 0) {
                taken.unsent.addAll(taken.consumer.poll(taken.unsent.isEmpty() ? wait : Duration.ZERO, lacking));
            }
        } catch (KestrelException ended) {
            // What came before the failure goes first, and the reader fails again at the next call.
            if (taken.unsent.isEmpty()) {
                taken.consumer.close();
                throw isCurrent(taken) ? ended : new Refusal(503, "a later call of this consumer has ended this one");
            }
        }
        while (messages.size() < limit && !taken.unsent.isEmpty()) {
            messages.add(taken.unsent.remove());
        }
        StreamPlace next = messages.isEmpty()
                ? from
                : from.movedTo(messages.get(messages.size() - 1).position());
        rest(taken, next);
        return new Page(messages, next);
    }

    private synchronized long dueNs() {
        return answeredNs + gapNs;
    }

    private synchronized boolean isCurrent(Reading taken) {
        return taken.equals(reading) || closed;
    }

    private synchronized void rest(Reading taken, StreamPlace place) {
        answeredNs = System.nanoTime();
        if (taken.equals(reading)) {
            resting = place;
        }
    }
}

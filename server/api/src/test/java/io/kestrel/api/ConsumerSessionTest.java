package io.kestrel.api;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.BrokenStreamException;
import io.kestrel.client.Bus;
import io.kestrel.client.Chain;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Message;
import io.kestrel.client.StreamReader;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Key;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Position;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sessions on a bus in memory, which cuts its blocks and fails at random. */
@Timeout(60)
class ConsumerSessionTest {
    private static final String STREAM = "trades-1";
    private static final Key KEY = keyOf("risk", 1);

    private final Random random = new Random(1);
    private final List<Message> stream = new ArrayList<>();
    private final Set<StreamReader> readers = ConcurrentHashMap.newKeySet();
    private final Semaphore waiting = new Semaphore(0);
    private double failing;
    private int opened;
    private int closedLinks;
    private long registration = 7;
    private long committedId;
    private long nowNs;

    static IntStream seeds() {
        return IntStream.range(0, 50);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachMessageComesOnceAndInOrderWhicheverNodeIsAskedAndWhateverIsLost(int seed) {
        random.setSeed(seed);
        failing = 0.05;
        registration = random.nextLong();
        ConsumerSession[] nodes = {session(KEY), session(KEY)};
        List<Message> seen = new ArrayList<>();
        StreamPlace place = null;
        for (int step = 0; step < 400 || seen.size() < stream.size(); step++) {
            publish(step < 400 ? random.nextInt(8) : 0);
            int node = random.nextInt(8) == 0 ? 1 : 0;
            if (random.nextInt(40) == 0) {
                nodes[node].close();
                nodes[node] = session(KEY);
            }
            int limit = 1 + random.nextInt(12);
            try {
                ConsumerSession.Page page = place == null
                        ? nodes[node].readAfterCommit(limit, Duration.ZERO)
                        : random.nextInt(20) == 0
                                ? nodes[node].readAfter(place.id(), limit, Duration.ZERO)
                                : nodes[node].readAfter(place, limit, Duration.ZERO);
                assertThat(page.messages()).hasSizeLessThanOrEqualTo(limit);
                if (random.nextInt(6) != 0) {
                    seen.addAll(page.messages());
                    place = StreamPlace.of(
                            new CallFields(Map.of("next", page.next().toString())), "next");
                    nodes[1 - node].commit(place, place.id());
                    assertThat(committedId).isEqualTo(seen.size());
                }
            } catch (KestrelException outage) {
                assertThat(outage).hasMessage("away");
            }
            assertThat(readers).hasSizeLessThanOrEqualTo(nodes.length);
        }

        assertThat(seen).isEqualTo(stream);
        List.of(nodes).forEach(ConsumerSession::close);
        assertThat(readers).isEmpty();
    }

    @Test
    void aConsumerThatReadsOnKeepsItsReader() {
        publish(100);
        ConsumerSession session = session(KEY);
        StreamPlace place = session.readAfterCommit(3, Duration.ZERO).next();
        while (place.id() < 100) {
            place = session.readAfter(place, 3, Duration.ZERO).next();
        }

        assertThat(opened).isEqualTo(1);
    }

    @Test
    void aPlaceOfAnotherHistoryOrRegistrationIsRefused() {
        publish(10);
        ConsumerSession session = session(KEY);
        StreamPlace place =
                session(KEY).readAfterCommit(1, Duration.ofMinutes(1)).next();
        var other =
                new StreamPlace(STREAM, 7, 1, OptionalInt.of(place.checksum().orElseThrow() + 1));

        assertThatThrownBy(() -> session.readAfter(other, 5, Duration.ofMinutes(1)))
                .isInstanceOf(BrokenStreamException.class);
        registration++;
        assertThatThrownBy(() -> session.readAfter(place, 5, Duration.ZERO)).hasMessageContaining("registered on");
        assertThat(session.readAfter(1, 5, Duration.ZERO).next().registration()).isEqualTo(8);
    }

    @Test
    void aRetryEndsTheCallThatStillWaits() throws InterruptedException {
        ConsumerSession session = session(KEY);
        var first = CompletableFuture.runAsync(() -> session.readAfter(0, 5, Duration.ofHours(1)));
        waiting.acquire();

        assertThat(session.readAfter(0, 5, Duration.ZERO).messages()).isEmpty();

        assertThatThrownBy(first::join).hasMessageContaining("a later call");
        assertThat(readers).hasSize(1);
    }

    @Test
    void aConsumerThatAsksAgainAtOnceStaysWithinItsShare() {
        publish(200);
        var limits = new CallerLimits(20);
        var session = new ConsumerSession(new ConsumerBus(new MemoryBus(), () -> {}), STREAM, KEY, 20);
        StreamPlace place = session.readAfterCommit(1, Duration.ofMinutes(1)).next();
        // More than a burst.
        for (int page = 0; page < 45; page++) {
            limits.onDone(limits.admit(KEY, CallerLimits.Kind.OTHER, System.nanoTime()));
            place = session.readAfter(place, 1, Duration.ofMinutes(1)).next();
        }

        assertThat(place.id()).isEqualTo(46);
    }

    @Test
    void aNameHasOneSessionWhateverItsKeysAndAnIdleOneMakesRoom() throws IOException {
        var sessions = new ConsumerSessions(2, (key, name) -> session(key), () -> nowNs);
        sessions.open(KEY, STREAM);
        ConsumerSession renewed = sessions.open(keyOf("risk", 2), STREAM);
        assertThat(closedLinks).isEqualTo(1);
        assertThat(sessions.find(KEY, STREAM)).isNull();
        sessions.open(keyOf("tax", 1), STREAM);
        assertThatThrownBy(() -> sessions.open(keyOf("late", 1), STREAM)).hasMessageContaining("heap_mib");

        nowNs += ConsumerSessions.MOST_IDLE.toNanos() - 1;
        assertThat(sessions.open(keyOf("risk", 2), STREAM)).isSameAs(renewed);
        nowNs++;
        sessions.closeIdle();

        assertThat(closedLinks).isEqualTo(2);
        sessions.open(keyOf("late", 1), STREAM);
        sessions.close();
        assertThat(closedLinks).isEqualTo(4);
    }

    private static Key keyOf(String name, int serial) {
        return new Key(new Identity(Scope.READ, name, serial), "cluster:secret");
    }

    private ConsumerSession session(Key key) {
        return new ConsumerSession(new ConsumerBus(new MemoryBus(), () -> closedLinks++), STREAM, key, 1_000_000_000);
    }

    private void publish(int count) {
        for (int i = 0; i < count; i++) {
            var message = new UnsafeBuffer(new byte[] {1, (byte) random.nextInt()});
            stream.addAll(Message.allOf(Block.of(positionOf(stream.size()), 1, message)));
        }
    }

    private Position positionOf(int id) {
        return id == 0 ? Position.START : stream.get(id - 1).position();
    }

    private void perhapsFail() {
        if (random.nextDouble() < failing) {
            throw new KestrelException("away");
        }
    }

    private final class MemoryBus implements Bus {
        @Override
        public StreamReader read(String name, Chain from) {
            opened++;
            var reader = new MemoryReader(from);
            readers.add(reader);
            return reader;
        }

        @Override
        public BusCall.Cursors call(BusCall call, Duration timeout) {
            perhapsFail();
            if (call instanceof BusCall.Commit commit) {
                assertThat(commit.registration()).isEqualTo(registration);
                committedId = Math.max(committedId, commit.id());
            }
            return new BusCall.Cursors(
                    "",
                    Position.START,
                    positionOf(stream.size()),
                    List.of(new BusCall.Cursor("risk", committedId)),
                    0,
                    List.of(new BusCall.Holder("risk", registration)));
        }

        @Override
        public void close() {}
    }

    /** As the real ones, it fails for good once it has failed. */
    private final class MemoryReader implements StreamReader {
        private final Chain chain;
        private final CompletableFuture<KestrelException> failure = new CompletableFuture<>();

        MemoryReader(Chain chain) {
            this.chain = chain;
        }

        @Override
        public @Nullable Block poll(Duration wait) {
            int afterId = (int) chain.lastId();
            if (random.nextDouble() < failing) {
                failure.complete(new KestrelException("away"));
            }
            if (failure.isDone() || (afterId == stream.size() && !wait.isZero())) {
                waiting.release();
                throw requireNonNull(failure.join());
            }
            int count = Math.min(stream.size() - afterId, random.nextInt(10) + (wait.isZero() ? 0 : 1));
            if (count == 0) {
                return null;
            }
            byte[] bytes = new byte[2 * count];
            for (int i = 0; i < count; i++) {
                bytes[2 * i] = 1;
                bytes[2 * i + 1] = stream.get(afterId + i).body().getByte(0);
            }
            Block block = Block.of(positionOf(afterId), count, new UnsafeBuffer(bytes));
            chain.advance(STREAM, block).ifPresent(failure::complete);
            return failure.isDone() ? poll(wait) : block;
        }

        @Override
        public void close() {
            readers.remove(this);
            failure.complete(new KestrelException("the reader is closed"));
        }
    }
}

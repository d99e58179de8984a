package io.kestrel.feed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.gateway.session.listing.Listed;
import io.kestrel.gateway.text.MemoryPool;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.protocol.metrics.Readings;
import io.kestrel.websocket.JsonFields;
import io.kestrel.websocket.JsonMessage;
import io.kestrel.websocket.MarketData;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** One loop's subscribers, on a clock that moves only with writes. The test stands for the loop that reads the books. */
class DistributorTest implements BookSource {
    private static final long WRITE_NS = 10_000;
    private static final long KEPT_BYTES = 4 << 20;

    private final List<Topic> topics = new ArrayList<>();
    private final List<Interest> askers = new ArrayList<>();
    private long nowNs;
    private long writeNs = WRITE_NS;
    private int updates;
    private Listed listed = Books.LISTED;
    private final Distributor distributor = new Distributor(
            this, () -> nowNs, Runnable::run, new MemoryPool(0), Distributor.BESIDE_ORDERS_NS, KEPT_BYTES);

    @Override
    public void open(Topic topic) {
        topics.add(topic);
    }

    @Override
    public void close(Topic topic) {
        topics.remove(topic);
    }

    @Override
    public void ask(Interest asker, PageStart from) {
        askers.add(asker);
    }

    @Test
    void aCrowdTakesOneSliceOfEachTurnAndOneWriteForAllThatHasCome() {
        List<Socket> crowd =
                Stream.generate(() -> subscriber("book")).limit(1_000).toList();
        publish(3, 10);
        long longestTurnNs = 0;
        for (boolean more = true; more; ) {
            long startNs = nowNs;
            more = distributor.poll(nowNs);
            longestTurnNs = Math.max(longestTurnNs, nowNs - startNs);
            assertThat(distributor.lagNs()).isEqualTo(more ? nowNs - 1_000 * WRITE_NS : 0);
        }

        assertThat(longestTurnNs).isEqualTo(Distributor.BESIDE_ORDERS_NS);
        assertThat(topics).hasSize(1);
        assertThat(crowd).allSatisfy(socket -> {
            assertThat(socket.got).containsExactly("page 0", "update 1", "update 2", "update 3");
            assertThat(socket.writes).isEqualTo(2);
        });
        assertThat(keptBytes()).isZero();
    }

    @Test
    void theLoopIsBehindWhenItsTurnsCarryTooLittleButNotWhenASocketDoes() {
        Socket slow = subscriber("book");
        slow.full = true;
        publish(1, 10);
        runForMs(2_020);
        slow.full = false;
        for (int ms = 0; ms < 100; ms++) {
            runForMs(1);
            assertThat(distributor.lagNs()).isLessThan(10_000_000);
        }

        // Each turn comes at once, and takes one of these.
        writeNs = 20_000_000;
        publish(100, FrameBatch.BYTES);
        runForMs(1_500);
        assertThat(distributor.lagNs()).isBetween(1_400_000_000L, 1_500_000_000L);
    }

    @Test
    void aBurstGapsOnlyWhoeverHasStalled() {
        Socket slow = subscriber("book");
        Socket stalled = subscriber("book");
        slow.full = true;
        stalled.full = true;
        publish(200, 10_000);
        runForMs(100);
        slow.full = false;
        runForMs(200);

        assertThat(slow.got).hasSize(201).endsWith("update 200");
        assertThat(stalled.got).containsExactly("page 0", "book_gap over 1048576 bytes are unread");
        assertThat(keptBytes()).isZero();
    }

    @Test
    void nothingIsSentThatHasWaitedTenSeconds() {
        Socket stalled = subscriber("levels");
        stalled.full = true;
        publish(1, 10);
        runForMs(10_100);

        assertThat(stalled.got).containsExactly("page 0", "levels_gap an update has been unread for 10 s");
        assertThat(topics).isEmpty();
    }

    @Test
    void memoryIsBoundedHoweverFastUpdatesCome() {
        Socket stalled = subscriber("book");
        stalled.full = true;
        publish(100, 70_000);
        distributor.poll(nowNs);
        assertThat(keptBytes()).isLessThanOrEqualTo(KEPT_BYTES);
        stalled.full = false;
        runForMs(10);

        assertThat(stalled.got).containsExactly("page 0", "book_gap there is no room for the updates that are unread");
    }

    @Test
    void aSlowReaderOfBestPricesGetsTheLatest() {
        Socket slow = subscriber("best");
        slow.full = true;
        publish(500, 10_000);
        runForMs(11_000);
        slow.full = false;
        runForMs(10);

        assertThat(slow.got).containsExactly("page 0", "update 500");
    }

    @Test
    void aPageThatFindsNoRoomIsAskedForAgainAndFollowsTheUpdatesBeforeIt() {
        Socket socket = new Socket().send("subscribe", "book");
        distributor.poll(nowNs);
        answer(new PageStart.AfterLevel(true, 1));
        distributor.poll(nowNs);
        socket.full = true;
        publish(1, 10);
        answer(null);
        runForMs(10);
        socket.full = false;
        runForMs(10);
        publish(1, 10);
        answer(null);
        publish(1, 10);
        runForMs(10);

        assertThat(socket.got).containsExactly("page 0", "update 1", "update 2", "page 2", "update 3");
        assertThat(askers).isEmpty();
    }

    @Test
    void theEndOfABookIsAGapAndTheNextSubscriptionOpensItAgain() {
        Socket socket = subscriber("trades");
        topics.get(0).postEnd("no leader");
        runForMs(1);
        assertThat(topics).isEmpty();
        socket.send("subscribe", "trades").send("subscribe", "trades");
        assertThat(topics).hasSize(1);
        socket.send("unsubscribe", "trades");

        assertThat(socket.got).containsExactly("page 0", "trades_gap no leader", "unsubscribed ");
        assertThat(topics).isEmpty();
        assertThatThrownBy(() -> socket.send("subscribe", "orders")).hasMessageContaining("must be one of book,");
    }

    @Test
    void aSymbolThatGoesToAnotherInstrumentIsAGap() {
        Socket socket = subscriber("book");
        runForMs(2_000);
        assertThat(socket.got).containsExactly("page 0");
        listed = Listed.of(new Instrument(2, "A/B", "0.5", "0.1", 1));
        runForMs(1_000);

        assertThat(socket.got).containsExactly("page 0", "book_gap the symbol now belongs to another instrument");
        socket.send("subscribe", "book");
        assertThat(topics).singleElement().matches(topic -> topic.listed.id() == 2);
    }

    @Test
    void aNumberThatARecoveryHasGivenToAnotherListingGetsANewTopicAtOnce() {
        Socket socket = subscriber("book");
        listed = Listed.of(new Instrument(1, "A/B", "0.5", "0.1", 1));
        new Socket().send("subscribe", "book");
        runForMs(1);

        assertThat(socket.got).containsExactly("page 0", "book_gap the symbol now belongs to another instrument");
        assertThat(topics).singleElement().matches(topic -> topic.listed.equals(listed));
    }

    private Socket subscriber(String channel) {
        Socket socket = new Socket().send("subscribe", channel);
        distributor.poll(nowNs);
        answer(null);
        distributor.poll(nowNs);
        return socket;
    }

    private void answer(@Nullable PageStart next) {
        byte[] page = Frames.of(new JsonMessage("page").put("detail", updates));
        askers.forEach(asker -> asker.topic.postPage(asker, new SubscriberPage.Part(page, next, true)));
        askers.clear();
    }

    private void publish(int count, int bytes) {
        for (int i = 0; i < count; i++) {
            JsonMessage update = new JsonMessage("update").put("detail", ++updates);
            topics.get(0).postUpdate(Frames.of(update.put("filler", "x".repeat(bytes))));
        }
    }

    private void runForMs(long millis) {
        for (long endNs = nowNs + millis * 1_000_000; nowNs < endNs; ) {
            boolean more = distributor.poll(nowNs);
            nowNs += more ? 0 : 1_000_000;
        }
    }

    private long keptBytes() {
        Readings readings = new Readings();
        distributor.measure(readings);
        return requireNonNull(
                requireNonNull(readings.values().get(Metric.QUEUE_BYTES)).get("market_unsent"));
    }

    private final class Socket implements MarketData.Outlet {
        final List<String> got = new ArrayList<>();
        final MarketData.Subscriptions subscriptions = distributor.join(this);
        boolean full;
        int writes;

        Socket send(String type, String channel) {
            JsonFields message = JsonFields.parse("{\"symbol\":\"A/B\",\"channel\":\"" + channel + "\"}");
            subscriptions.take(type, message, symbol -> listed);
            return this;
        }

        @Override
        public long unreadBytes() {
            return full ? FrameBatch.BYTES : 0;
        }

        @Override
        public void send(JsonMessage message) {
            note(Wire.parse(message.toString()));
        }

        @Override
        public void sendFrames(ByteBuf frames) {
            nowNs += writeNs;
            writes++;
            Wire.messages(frames).forEach(this::note);
        }

        private void note(JsonNode message) {
            got.add(message.get("type").asText() + " " + message.path("detail").asText());
        }
    }
}

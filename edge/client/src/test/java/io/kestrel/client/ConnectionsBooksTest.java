package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.platform.Address;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Link;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Keys;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.BookCall;
import io.kestrel.protocol.BookChange;
import io.kestrel.protocol.Instrument;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Writer;
import io.kestrel.testkit.PortBlock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ConnectionsBooksTest {
    private static final Duration WAIT = Duration.ofSeconds(20);

    private final Keys keys = new Keys(Keys.newClusterSecret());
    private final EventLoop node = EventLoop.server("node", keys, Tls.NONE, event -> {}, Throwable::printStackTrace);
    private final Connections connections = new Connections(keys.issue(new Identity(Scope.READ, "md", 1)), Tls.NONE);
    private final List<Member> members = new ArrayList<>();
    private final Leader leader = new Leader();

    @BeforeEach
    void listen() {
        members.add(new Member("a", new Address("127.0.0.1", PortBlock.onePort())));
        node.call(() -> {
            node.network().listen(members.get(0).address(), 1 << 20, leader);
            return leader;
        });
    }

    @AfterEach
    void close() {
        connections.close();
        node.close();
    }

    @Test
    void aListenersExceptionEndsOnlyItsOwnBook() {
        assertEndsOneBook(this::err);
    }

    @Test
    void soDoesACheckedOne() {
        assertEndsOneBook(() -> Undeclared.raise(new IOException("my mistake")));
    }

    private void assertEndsOneBook(Runnable mistake) {
        Heard faulty = follow(1, mistake, () -> {});
        Heard other = follow(2, () -> {}, () -> {});
        leader.changeBooks(1, 2);

        assertThat(faulty.gap).succeedsWithin(WAIT).asString().contains("my mistake");
        assertThat(other.change).succeedsWithin(WAIT);
        assertThat(other.gap).isNotDone();
    }

    @Test
    void everyBookHearsThatTheClientHasFailedThoughEachThrowsAtTheNews() {
        Runnable fatal = () -> {
            throw new OutOfMemoryError("staged");
        };
        List<Heard> books = List.of(follow(1, fatal, this::err), follow(2, () -> {}, this::err));
        leader.changeBooks(1);

        for (Heard book : books) {
            assertThat(book.gap).succeedsWithin(WAIT).asString().contains("the client has failed", "staged");
        }
    }

    @Test
    void closingIsAGapAfterWhichNothingCanBeFollowed() {
        Runnable again = () -> connections.followBook(members, instrument(1), new Heard(() -> {}, () -> {}));
        Heard replaced = follow(1, () -> {}, () -> {});
        Heard book = follow(1, () -> {}, again);
        connections.close();

        assertThat(book.gap).isCompletedWithValue("the connections are closed");
        assertThat(replaced.gap).isNotDone();
        assertThatThrownBy(again::run).hasMessage("the connections are closed");
    }

    @Test
    void listenersThatCloseAtTheirGapAreNotCalledOneInsideAnother() {
        List<String> events = new ArrayList<>();
        Runnable closing = () -> {
            events.add("gap");
            connections.close();
            events.add("closed");
        };
        follow(1, () -> {}, closing);
        follow(2, () -> {}, closing);
        connections.close();

        assertThat(events).containsExactly("gap", "closed", "gap", "closed");
    }

    @Test
    void aCallThatFindsABookBeingReadGetsALaterReading() {
        leader.answering = new CompletableFuture<>();
        Future<Book> first = askForBook();
        Future<Book> second = askForBook();
        leader.answering.complete(true);

        assertThat(Waiting.forResult(second)).isNotSameAs(Waiting.forResult(first));
    }

    @Test
    void followingABookLeavesACallForItAlone() {
        leader.answering = new CompletableFuture<>();
        Future<Book> asked = askForBook();
        Heard book = new Heard(() -> {}, () -> {});
        connections.followBook(members, instrument(1), book);
        leader.answering.complete(true);

        assertThat(book.snapshot).succeedsWithin(WAIT);
        assertThat(asked).succeedsWithin(WAIT);
    }

    /** Returns once another thread waits for its answer. */
    private Future<Book> askForBook() {
        var call = new FutureTask<>(() -> connections.book(members, instrument(1)));
        Thread thread = new Thread(call);
        thread.start();
        while (!call.isDone() && !String.valueOf(LockSupport.getBlocker(thread)).contains("CompletableFuture")) {
            LockSupport.parkNanos(1_000_000);
        }
        return call;
    }

    private Heard follow(int instrument, Runnable atChange, Runnable atGap) {
        Heard heard = new Heard(atChange, atGap);
        connections.followBook(members, instrument(instrument), heard);
        assertThat(heard.snapshot).succeedsWithin(WAIT);
        return heard;
    }

    private void err() {
        throw new IllegalStateException("my mistake");
    }

    private static Instrument instrument(int id) {
        return new Instrument(id, "I" + id, "1", "1", 1);
    }

    private static final class Heard implements BookFeed.Listener {
        final CompletableFuture<Book> snapshot = new CompletableFuture<>();
        final CompletableFuture<Long> change = new CompletableFuture<>();
        final CompletableFuture<String> gap = new CompletableFuture<>();
        private final Runnable atChange;
        private final Runnable atGap;

        Heard(Runnable atChange, Runnable atGap) {
            this.atChange = atChange;
            this.atGap = atGap;
        }

        @Override
        public void onSnapshot(Book book) {
            snapshot.complete(book);
        }

        @Override
        public void onChange(long streamId, BookChange changed) {
            change.complete(streamId);
            atChange.run();
        }

        @Override
        public void onGap(String cause) {
            gap.complete(cause);
            atGap.run();
        }
    }

    /** Leads a matching group whose books are empty. */
    private final class Leader implements Link.Listener {
        volatile CompletableFuture<Boolean> answering = CompletableFuture.completedFuture(true);
        private final CompletableFuture<Block> changes = new CompletableFuture<>();

        void changeBooks(int... instruments) {
            Writer out = new Writer();
            BookChange change = new BookChange();
            change.price = 1;
            change.lots = 1;
            for (int instrument : instruments) {
                change.instrument = instrument;
                change.write(out.beginMessage());
                out.endMessage();
            }
            changes.complete(Block.of(Position.START, instruments.length, out.view()));
        }

        @Override
        public void onOpen(Link link) {}

        @Override
        public void onFrame(Link link, DirectBuffer frame) {
            NodeMessage message = NodeMessage.CODEC.decode(frame);
            Consumer<NodeMessage> say = answer -> link.send(NodeMessage.CODEC.encode(answer));
            if (message instanceof NodeMessage.Watch) {
                say.accept(new NodeMessage.Leadership(1, true, members));
            } else if (message instanceof NodeMessage.Subscribe asked && asked.afterId() == 0) {
                var unused = changes.thenAcceptAsync(
                        block -> say.accept(new NodeMessage.Messages(asked.subscription(), block)), node);
            } else if (message instanceof NodeMessage.Call call) {
                DirectBuffer empty = BookCall.Page.CODEC.encode(new BookCall.Page(0, List.of(), false));
                var unused = answering.thenRunAsync(() -> say.accept(new NodeMessage.Reply(call.call(), empty)), node);
            }
        }

        @Override
        public void onClose(Link link, String cause) {}
    }
}

package io.kestrel.node.port;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Link;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Scope;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.Tls;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Writer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class WaitingFramesTest {
    private static final int LINKS_OF_A_KEY = 256;

    /** One read of a socket brings so many of the smallest frames, however soon the link is paused. */
    private static final int FRAMES_A_READ = 6_900;

    @Test
    void aKeysLinksTogetherLeaveABoundedNumberWaitingAndClosedOnesGiveTheirRoomBack() {
        try (EventLoop loop = EventLoop.client("node", Tls.NONE, failure -> {})) {
            KeyShares shares = new KeyShares(loop, () -> 0);

            List<CallerSession> kept = flood(shares);
            assertThat(kept.size() * FRAMES_A_READ).isBetween(100_000, 300_000);

            kept.forEach(CallerSession::onClosed);
            assertThat(flood(shares)).hasSameSizeAs(kept);
        }
    }

    @Test
    void aQueryWaitsForTheMachinesRestAndHoldsUpNoOtherLink() {
        try (EventLoop loop = EventLoop.client("node", Tls.NONE, failure -> {})) {
            KeyShares shares = new KeyShares(loop, () -> 0);
            List<String> done = new ArrayList<>();
            CallerSession asking = new CallerSession(new ReadersLink(), new Writer(), shares);
            CallerSession other = new CallerSession(new ReadersLink(), new Writer(), shares);
            UnsafeBuffer body = new UnsafeBuffer(new byte[] {7});
            asking.deferCall(
                    new NodeMessage.Call(1, true, body),
                    call -> done.add("query " + call.body().getByte(0)));
            other.defer(body, frame -> done.add("frame"));
            body.putByte(0, (byte) 8);

            shares.poll(loop.nanoTime(), false);
            assertThat(done).containsExactly("frame");
            assertThat(shares.awaitsRest()).isTrue();

            shares.poll(loop.nanoTime(), true);
            assertThat(done).containsExactly("frame", "query 7");
            assertThat(shares.awaitsRest()).isFalse();
            assertThat(asking.unansweredBytes).isZero();
        }
    }

    /** Returns the sessions that were not refused. */
    private static List<CallerSession> flood(KeyShares shares) {
        List<CallerSession> kept = new ArrayList<>();
        DirectBuffer frame = new UnsafeBuffer(new byte[1]);
        for (int link = 0; link < LINKS_OF_A_KEY; link++) {
            CallerSession session = new CallerSession(new ReadersLink(), new Writer(), shares);
            try {
                for (int sent = 0; sent < FRAMES_A_READ; sent++) {
                    session.defer(frame, handled -> {});
                }
                kept.add(session);
            } catch (MalformedException e) {
                session.onClosed();
            }
        }
        return kept;
    }

    private static final class ReadersLink implements Link {
        @Override
        public void send(DirectBuffer frame, int offset, int length) {}

        @Override
        public long queuedBytes() {
            return 0;
        }

        @Override
        public void pauseReads(boolean paused) {}

        @Override
        public Identity identity() {
            return new Identity(Scope.READ, "reader", 1);
        }

        @Override
        public void close() {}
    }
}

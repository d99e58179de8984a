package io.kestrel.platform.real;

import static io.kestrel.platform.real.Loopback.KEYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReserveTest {
    private final Loopback net = new Loopback();
    private final EventLoop reserve = net.server.sibling("reserve");
    private final AtomicBoolean atWork = new AtomicBoolean();
    private final Recorder onReserve = new Recorder();
    private final Recorder onUsual = new Recorder();
    private final List<RawPeer> peers = new ArrayList<>();

    @BeforeEach
    void listenOnTheReserve() {
        Reserve.appoint(reserve, atWork::get);
        net.listen(reserve, 100, onReserve);
    }

    @AfterEach
    void close() throws IOException {
        for (RawPeer peer : peers) {
            peer.close();
        }
        reserve.close();
        net.close();
        assertThat(net.failure).isNotDone();
    }

    @Test
    void aCrowdIsKeptFromALoopThatIsAtWork() throws IOException {
        net.listen(net.server, 100, onUsual);
        crowd(100);
        assertThat(openedOn(reserve, onReserve)).as("while the other loop is idle").isZero();

        atWork.set(true);
        crowd(100);

        assertThat(openedOn(reserve, onReserve)).isGreaterThan(50);
    }

    @Test
    void theReserveGetsNoMoreThanAnotherLoopHas() throws IOException {
        net.listen(net.server, 100, onUsual);
        atWork.set(true);

        crowd(100);

        assertThat(openedOn(reserve, onReserve)).isBetween(1, 50);
    }

    @Test
    void connectionsThatHaveClosedNoLongerCount() throws IOException {
        net.listen(net.server, 100, onUsual);
        crowd(100);
        for (RawPeer peer : peers) {
            peer.close();
            onUsual.awaitClose();
        }
        atWork.set(true);

        crowd(100);

        assertThat(openedOn(reserve, onReserve)).isBetween(1, 50);
    }

    @Test
    void aFewConnectionsAreNoCrowd() throws IOException {
        net.listen(net.server, 100, onUsual);
        atWork.set(true);

        crowd(Reserve.TRICKLE_BURST);

        assertThat(openedOn(reserve, onReserve)).isZero();
    }

    @Test
    void theReserveServesUntilTheOthersListen() throws IOException {
        crowd(1);

        assertThat(openedOn(reserve, onReserve)).isOne();
    }

    /** They dial while the loop that accepts is held, so that it finds them all at once. */
    private void crowd(int size) throws IOException {
        int before = peers.size();
        reserve.call(() -> {
            for (int i = 0; i < size; i++) {
                peers.add(net.dialRaw());
            }
            return size;
        });
        for (int i = before; i < peers.size(); i++) {
            peers.get(i).logIn(Keys.format(KEYS.issue(new Identity(Scope.TRADE, Integer.toString(i + 1), 1))));
        }
    }

    private static int openedOn(EventLoop loop, Recorder heard) {
        return loop.call(heard::unawaitedOpens);
    }
}

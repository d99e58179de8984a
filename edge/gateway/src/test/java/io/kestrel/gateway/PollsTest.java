package io.kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollsTest {
    private final Polls polls = new Polls(0);
    private final Polls.Socket socket = polls.follow(0);

    @Test
    void aQuietSocketsInputIsTwoCyclesOld() {
        cycles(10, 20, 30);

        assertThat(socket.onRead()).isEqualTo(20);
    }

    @Test
    void aPauseOfTheLoopBetweenItsPollAndItsCycleCounts() {
        cycles(10, 20, 700);

        assertThat(socket.onRead()).isEqualTo(20);
    }

    @Test
    void aSocketThatIsReadInEveryPollIsEmptyOnlyOnceAReadSaysSo() {
        for (long nowNs = 10; nowNs <= 50; nowNs += 10) {
            assertThat(socket.onRead()).isZero();
            cycles(nowNs);
        }
        socket.onRead();
        socket.onEmptied();
        cycles(60);

        assertThat(socket.onRead()).isEqualTo(50);
    }

    @Test
    void pollsSayNothingOfASocketThatIsNotRead() {
        cycles(10, 20, 30);
        socket.pause(true);
        cycles(40, 50, 60);
        socket.pause(false);
        cycles(70);

        assertThat(socket.onRead()).isEqualTo(20);
    }

    @Test
    void aPollThatLeavesSocketsUnreadSaysNothing() {
        cycles(10, 20, 30);
        polls.onCycle(40, 30);
        polls.onCycle(50, 30);

        assertThat(socket.onRead()).isEqualTo(20);
    }

    private void cycles(long... timesNs) {
        for (long nowNs : timesNs) {
            polls.onCycle(nowNs, nowNs);
        }
    }
}

package io.kestrel.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A firm, two sockets and a gateway, a millisecond at a time. No message may ever count as younger than it is. */
class WaitsTest {
    private static final int BYTES = 150;
    private static final int WINDOW_MESSAGES = (64 << 10) / BYTES;
    private static final int INBOX_MESSAGES = (4 << 10) / BYTES;
    /** The time between two questions, and the step of this test. */
    private static final long DOUBT_MS = 102;

    /** {@code answer} is the number of the question that it answers, or zero. */
    private record Written(long atMs, long answer) {}

    private record Read(Written message, long emptyMs) {}

    private static final class Link {
        final Waits waits = new Waits();
        final ArrayDeque<Written> firmsSocket = new ArrayDeque<>();
        final ArrayDeque<Written> socket = new ArrayDeque<>();
        final ArrayDeque<Read> inbox = new ArrayDeque<>();
        long nowMs = 1_000;
        long emptyMs = nowMs;
        long opensMs;
        long reopeningMs = 200;
        int takenEachMs = 1;
        boolean answers = true;
        long questions;
        /** By how much the latest order seemed older than it was, and the most that any did. */
        long excessMs;

        long mostExcessMs;

        Link write(int orders) {
            for (int order = 0; order < orders; order++) {
                firmsSocket.add(new Written(nowMs, 0));
            }
            return this;
        }

        /** The gateway's process stands still. */
        Link pause(long ms) {
            transmit();
            nowMs += ms;
            return this;
        }

        Link writeEvery(int gapMs, int orders) {
            for (int order = 0; order < orders; order++) {
                run(gapMs - 1).write(1).run(1);
            }
            return this;
        }

        Link run(long ms) {
            for (long endMs = nowMs + ms; nowMs < endMs; nowMs++) {
                transmit();
                if (inbox.size() <= INBOX_MESSAGES) {
                    read();
                }
                for (int taken = 0; taken < takenEachMs && !inbox.isEmpty(); taken++) {
                    take(inbox.remove());
                }
                if (waits.isQuestionDue(!inbox.isEmpty(), nowMs)) {
                    assertThat(waits.mayAsk(nowMs)).isTrue();
                    waits.onQuestion(++questions, nowMs);
                    if (answers) {
                        firmsSocket.add(new Written(nowMs, questions));
                    }
                }
            }
            return this;
        }

        private void transmit() {
            while (nowMs >= opensMs && !firmsSocket.isEmpty()) {
                socket.add(firmsSocket.remove());
                opensMs = socket.size() == WINDOW_MESSAGES ? Long.MAX_VALUE : opensMs;
            }
        }

        private void read() {
            while (!socket.isEmpty()) {
                inbox.add(new Read(socket.remove(), emptyMs));
            }
            emptyMs = nowMs;
            opensMs = opensMs == Long.MAX_VALUE ? nowMs + reopeningMs : opensMs;
        }

        private void take(Read read) {
            long sinceMs = waits.sinceMs(BYTES, read.emptyMs, nowMs);
            if (read.message.answer != 0) {
                waits.onAnswer(read.message.answer);
            } else {
                excessMs = read.message.atMs - sinceMs;
                mostExcessMs = Math.max(mostExcessMs, excessMs);
                assertThat(excessMs).as("written at %d", read.message.atMs).isNotNegative();
            }
        }
    }

    private final Link link = new Link();

    @Test
    void aFirmThatNothingHoldsUpIsAskedNothing() {
        link.writeEvery(2, 5_000);

        assertThat(link.mostExcessMs).isOne();
        assertThat(link.questions).isZero();
    }

    @Test
    void aPauseAgesOnlyWhatCameDuringIt() {
        link.run(10).pause(3_000).write(1).run(1);
        assertThat(link.excessMs).isEqualTo(3_001);

        assertThat(link.writeEvery(10, 1).excessMs).isOne();
    }

    /** mullion-3: the first message is the Logon. */
    @Test
    void aPileThatComesAWindowAtATimeIsAsOldAsItsSending() {
        link.write(9_000).pause(2_000).run(15_000);

        assertThat(link.inbox).isEmpty();
        assertThat(link.mostExcessMs).isZero();
    }

    /** mullion-2 and mullion-4: no SendingTime can keep a backlog going. */
    @Test
    void anAnswerEndsABacklogAlthoughOrdersKeepComing() {
        link.write(400).writeEvery(100, 80);

        assertThat(link.mostExcessMs).isLessThanOrEqualTo(DOUBT_MS);
        assertThat(link.excessMs).isOne();
        assertThat(link.questions).isLessThan(10);
    }

    @Test
    void aBacklogThatDrainsAsFastAsItGrowsIsAsOldAsItIs() {
        link.write(3_000).writeEvery(1, 30_000);

        assertThat(link.firmsSocket).isNotEmpty();
        assertThat(link.mostExcessMs).isLessThanOrEqualTo(DOUBT_MS);
    }

    @Test
    void aMessageThatComesLongAfterReadingHasStoppedCountsFromItsOwnTime() {
        link.takenEachMs = 0;
        link.write(INBOX_MESSAGES + 1).run(10_000).write(1).takenEachMs = 1;

        assertThat(link.run(1_000).mostExcessMs).isLessThanOrEqualTo(DOUBT_MS);
    }

    @Test
    void theOrdersOfAFirmThatAnswersNothingAgeUntilItFallsSilent() {
        link.answers = false;
        link.write(400).writeEvery(100, 1_000);
        assertThat(link.excessMs).isGreaterThan(99_000);
        assertThat(link.questions).isEqualTo(600);

        assertThat(link.writeEvery(510, 1).excessMs).isOne();
    }

    @Test
    void noMixOfBurstsHoldsAndPausesMakesAnOrderYoungerOrKeepsFreshOnesOld() {
        for (int seed = 0; seed < 200; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Link mixed = new Link();
            mixed.reopeningMs = random.nextInt(490);
            for (int step = 0; step < 12; step++) {
                mixed.takenEachMs = random.nextInt(4) * random.nextInt(20);
                switch (random.nextInt(4)) {
                    case 0 -> mixed.write(1 << random.nextInt(12));
                    case 1 -> mixed.pause(random.nextInt(3_000));
                    case 2 -> mixed.run(random.nextInt(1_500));
                    default -> mixed.writeEvery(1 + random.nextInt(20), random.nextInt(200));
                }
            }
            mixed.takenEachMs = 64;
            while (!mixed.firmsSocket.isEmpty() || !mixed.socket.isEmpty() || !mixed.inbox.isEmpty()) {
                mixed.writeEvery(50, 1).run(1);
            }

            assertThat(mixed.writeEvery(50, 15).excessMs).as("seed %d", seed).isOne();
        }
    }
}

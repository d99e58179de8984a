package io.kestrel.platform.real.cores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.platform.ThreadTimes;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SeatingTest {
    private static final List<String> GROUPS = List.of("o", "m", "b");

    @Test
    void nodesAgreeOnTheDivisionOfTheCoresThatTheyMayUse() {
        assertThat(Seats.divide(cores(8, 40), GROUPS, "o"))
                .contains(new Seats(List.of(8), cores(11, 39), cores(37, 39)));
        assertThat(Seats.divide(cores(8, 40), GROUPS, "b"))
                .contains(new Seats(List.of(10), cores(11, 39), cores(37, 39)));
        assertThat(Seats.divide(cores(8, 40), GROUPS, "gateway"))
                .contains(new Seats(List.of(), cores(11, 39), cores(37, 39)));
    }

    @Test
    void aSmallHostOrOneWithNoReplicaIsNotDivided() {
        assertThat(Seats.divide(cores(0, 4), List.of("o"), "o")).isEmpty();
        assertThat(Seats.divide(cores(0, 32), List.of(), "gateway")).isEmpty();
    }

    /** Each has a process of its own, since it moves every thread. */
    @ParameterizedTest
    @EnumSource
    void threadsMove(Story story) throws Exception {
        assumeTrue(Runtime.getRuntime().availableProcessors() >= 2);
        Process java = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Node.class.getName(),
                        story.name())
                .redirectErrorStream(true)
                .start();

        assertThat(java.getInputStream()).asString(StandardCharsets.UTF_8).endsWith("as told\n");
    }

    enum Story {
        ONLY_FROM_A_BURST_TO_THE_END_OF_A_LULL,
        WITH_THE_LEAD,
        OFF_INHERITED_CORES,
        OFF_A_TAKEN_SEAT_FOR_A_WHILE,
        TO_WARM_UP_ONLY_IF_STARTED_LATE,
        FROM_WARMING_UP_WITH_THE_LEAD_OR_WITH_TIME
    }

    /** Two cores suffice: the leader and a warm-up have the first, and a follower and the others the second. */
    static final class Node {
        private final List<Integer> all = NativeThreads.coresOf(NativeThreads.current());
        private final List<Integer> first = all.subList(0, 1);
        private final List<Integer> second = all.subList(1, 2);
        private final Seats seats = new Seats(first, second, first);
        private final int loop = NativeThreads.current();
        private final int other = startThread("other");
        private Seating seating = new Seating(all, seats, false);
        private long receivedBytes;
        private long waitedNs;

        public static void main(String[] args) {
            Urgency.LOOP.ask();
            new Node().tell(Story.valueOf(args[0]));
            System.out.println("as told");
        }

        private void tell(Story story) {
            look(Seating.LONG_LOOKS, Seating.BUSY_BYTES - 1, true, 0);
            expect(all, all);
            look(1, Seating.BUSY_BYTES, true, 0);
            expect(first, second);
            switch (story) {
                case ONLY_FROM_A_BURST_TO_THE_END_OF_A_LULL -> {
                    look(Seating.LONG_LOOKS - 1, 0, true, 0);
                    expect(first, second);
                    look(1, 0, true, 0);
                    expect(all, all);
                }
                case WITH_THE_LEAD -> {
                    look(1, 0, false, 0);
                    expect(second, second);
                    look(1, 0, true, 0);
                    expect(first, second);
                }
                case OFF_INHERITED_CORES -> {
                    int worker = startThread("worker");
                    look(Seating.REVIEW_LOOKS, 0, true, 0);
                    assertThat(NativeThreads.coresOf(worker)).isEqualTo(second);
                }
                case OFF_A_TAKEN_SEAT_FOR_A_WHILE -> {
                    look(Seating.REVIEW_LOOKS, Seating.BUSY_BYTES, true, Seating.LOOK_NS / 5);
                    expect(first, second);
                    look(Seating.REVIEW_LOOKS, Seating.BUSY_BYTES, true, Seating.LOOK_NS / 2);
                    expect(all, all);
                    look(Seating.LONG_LOOKS - 1, Seating.BUSY_BYTES, true, 0);
                    expect(all, all);
                    look(1, Seating.BUSY_BYTES, true, 0);
                    expect(first, second);
                }
                case TO_WARM_UP_ONLY_IF_STARTED_LATE -> {
                    List<Integer> warming = warmingThreads();
                    look(1, Seating.BUSY_BYTES, false, 0);
                    expectOn(second, warming);
                    seating = new Seating(all, seats, true);
                    look(1, Seating.BUSY_BYTES, false, 0);
                    expectOn(first, warming);
                    expect(second, second);
                }
                case FROM_WARMING_UP_WITH_THE_LEAD_OR_WITH_TIME -> {
                    List<Integer> warming = warmingThreads();
                    seating = new Seating(all, seats, true);
                    look(1, Seating.BUSY_BYTES, true, 0);
                    expectOn(second, warming);
                    look(1, Seating.BUSY_BYTES, false, 0);
                    expectOn(first, warming);
                    look(Seating.WARMING_LOOKS + Seating.REVIEW_LOOKS, Seating.BUSY_BYTES, false, 0);
                    expectOn(second, warming);
                }
            }
        }

        /** The oldest compiler is one that Java never ends. */
        private static List<Integer> warmingThreads() {
            int compiler = NativeThreads.all().stream()
                    .filter(thread -> NativeThreads.nameOf(thread).contains("CompilerT"))
                    .findFirst()
                    .orElseThrow();
            return List.of(compiler, startThread("warm-up"), startThread("practice-log"));
        }

        private static void expectOn(List<Integer> cores, List<Integer> threads) {
            assertThat(threads).map(NativeThreads::coresOf).containsOnly(cores);
        }

        private void look(int times, long bytes, boolean leads, long waitNs) {
            for (int i = 0; i < times; i++) {
                receivedBytes += bytes;
                waitedNs += waitNs;
                seating.look(receivedBytes, leads, new ThreadTimes(1, waitedNs));
            }
        }

        private void expect(List<Integer> ofLoop, List<Integer> ofOther) {
            assertThat(NativeThreads.coresOf(loop)).isEqualTo(ofLoop);
            assertThat(NativeThreads.coresOf(other)).isEqualTo(ofOther);
        }

        private static int startThread(String name) {
            CompletableFuture<Integer> number = new CompletableFuture<>();
            Thread thread = new Thread(() -> {
                number.complete(NativeThreads.current());
                new CompletableFuture<>().join();
            });
            thread.setName(name);
            thread.setDaemon(true);
            thread.start();
            return number.join();
        }
    }

    private static List<Integer> cores(int from, int until) {
        return IntStream.range(from, until).boxed().toList();
    }
}

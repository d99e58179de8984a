package io.kestrel.matching;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.matching.book.RulesVersion;
import io.kestrel.platform.Identity;
import io.kestrel.protocol.BookCall;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Rules;
import io.kestrel.protocol.TradingState;
import io.kestrel.protocol.machine.Directive;
import io.kestrel.replication.Image;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class MatchingPropertiesTest {
    @Property(tries = 200, seed = "1", shrinking = ShrinkingMode.OFF)
    void booksGiveTheReferenceResults(@ForAll long seed) {
        Venue venue = new Venue();
        RandomFlow flow = new RandomFlow(seed);
        for (int block = 0; block < 150; block++) {
            venue.trade(flow.nextBlock());
        }
    }

    @Property(tries = 60, seed = "3", shrinking = ShrinkingMode.OFF)
    void haltsAndPullsGiveTheReferenceResultsWhereverTheyPause(@ForAll long seed) {
        assertThat(IntStream.range(0, 3)
                        .mapToLong(tuning -> digestAfterHaltsAndPulls(seed, tuning))
                        .distinct())
                .hasSize(1);
    }

    @Property(tries = 40, seed = "4", shrinking = ShrinkingMode.OFF)
    void lateRequestsGiveTheReferenceResults(@ForAll long seed) {
        Venue venue = new Venue();
        RandomFlow flow = new RandomFlow(seed);
        SplittableRandom random = new SplittableRandom(seed);
        venue.timeMs = 1L << 40;
        for (int block = 1; block <= 60; block++) {
            var requests = flow.nextBlock();
            requests.forEach(
                    request -> request.deadlineMs = random.nextBoolean() ? 0 : venue.timeMs + random.nextInt(-1, 3));
            venue.tradeDirected(requests, request -> random.nextBoolean(), request -> Optional.empty());
        }
        venue.loseGroup();
    }

    private static long digestAfterHaltsAndPulls(long seed, int tuning) {
        Venue venue = new Venue();
        for (int skipped = 0; skipped < tuning; skipped++) {
            venue.machine = venue.newMachine();
            venue.machine.startRules(RulesVersion.KNOWN, 0);
        }
        RandomFlow flow = new RandomFlow(seed);
        SplittableRandom random = new SplittableRandom(seed);
        for (int block = 1; block <= 100; block++) {
            venue.tradeDirected(flow.nextBlock(), request -> random.nextBoolean(), request -> {
                int instrument = random.nextBoolean() ? 0 : request.instrument;
                return Optional.ofNullable(
                        switch (random.nextInt(300)) {
                            case 0 -> new Directive.SetState(instrument, TradingState.HALTED, 0, 1, 0);
                            case 1 -> new Directive.Restrict(instrument, TradingState.CANCEL_ONLY, 1);
                            case 2 -> new Directive.Protect(request.account, request.number - 1);
                            case 3, 4, 5, 6, 7, 8, 9, 10, 11, 12 ->
                                new Directive.SetState(instrument, TradingState.OPEN, 0, 1, 0);
                            default -> null;
                        });
            });
            if (block % 50 == 0) {
                venue.loseGroup();
            }
        }
        return venue.machine.digest();
    }

    @Example
    void theReplyToAStartOfRulesIsTheSameInEveryRelease() {
        var start = Rules.Start.CODEC.encode(new Rules.Start(Identity.RECOVERY, 5));

        assertThat(Rules.CODEC.decode(new Venue().newMachine().onCommand(start, 1)))
                .isEqualTo(new Rules(5, 5));
    }

    /** The reference never sees the blocks that are undone, of which the last may be paused. */
    @Property(tries = 60, seed = "6", shrinking = ShrinkingMode.OFF)
    void blocksThatAreUndoneLeaveNoTrace(@ForAll long seed) {
        Venue venue = new Venue();
        RandomFlow flow = new RandomFlow(seed);
        for (int undo = 0; undo < 8; undo++) {
            for (int block = 0; block < 10; block++) {
                venue.trade(flow.nextBlock());
            }
            MatchingMachine old = venue.machine;
            byte[] before = bytesOf(old.image());
            long resultId = venue.lastResultId();
            List<List<Request>> undone =
                    Stream.generate(flow::nextBlock).limit(3).toList();
            for (List<Request> block : undone.subList(0, 2)) {
                old.mark();
                venue.apply(old, venue.completed(block));
                // It fills caches, which are in the image.
                old.onQuery(BookCall.CODEC.encode(new BookCall.GetLevels(flow.firstInstrument(), undo % 2 == 0, 0)));
            }
            old.onBlock("orders-1-1", Venue.block(venue.completed(undone.get(2))), 0);

            venue.rewindResultsTo(resultId);
            venue.machine = venue.newMachine();
            venue.machine.takeOverUndone(old);
            old.discard();

            assertThat(bytesOf(venue.machine.image())).isEqualTo(before);
        }
    }

    private static byte[] bytesOf(Image image) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (boolean more = true; more; ) {
            ByteBuffer chunk = ByteBuffer.allocate(1 << 16);
            more = image.writeTo(chunk);
            bytes.write(chunk.array(), 0, chunk.position());
        }
        return bytes.toByteArray();
    }

    @Property(tries = 60, seed = "2", shrinking = ShrinkingMode.OFF)
    void aSnapshotTakenInTrafficReplaysToTheSameResultsAndDigest(@ForAll long seed) throws IOException {
        Venue venue = new Venue();
        RandomFlow flow = new RandomFlow(seed);
        for (int snapshot = 0; snapshot < 3; snapshot++) {
            for (int block = 0; block < 20; block++) {
                venue.trade(flow.nextBlock());
            }
            Image image = venue.machine.image();
            long resultId = venue.lastResultId();
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            List<List<Request>> blocks = new ArrayList<>();
            List<List<String>> results = new ArrayList<>();
            for (boolean more = true; more; ) {
                List<Request> block = flow.nextBlock();
                blocks.add(block);
                results.add(venue.trade(block));
                // Only a leader is asked, and it must stay the same as the others.
                venue.machine.onQuery(BookCall.CODEC.encode(
                        new BookCall.GetLevels(flow.firstInstrument(), blocks.size() % 2 == 0, 0)));
                ByteBuffer chunk = ByteBuffer.allocate(16_384);
                more = image.writeTo(chunk);
                bytes.write(chunk.array(), 0, chunk.position());
            }

            venue.rewindResultsTo(resultId);
            MatchingMachine restored = venue.newMachine();
            restored.restore(new ByteArrayInputStream(bytes.toByteArray()));

            assertThat(blocks.stream()
                            .map(block -> venue.apply(restored, block))
                            .toList())
                    .isEqualTo(results);
            assertThat(restored.digest()).isEqualTo(venue.machine.digest());
            for (boolean buy : new boolean[] {false, true}) {
                var query = BookCall.CODEC.encode(new BookCall.GetLevels(flow.firstInstrument(), buy, 0));
                var answer = venue.machine.onQuery(query);
                assertThat(restored.onQueryAgain(query, venue.machine.extentOf(query, answer)))
                        .isEqualTo(answer);
            }
            venue.machine = restored;
        }
    }
}

package io.kestrel.oms;

import io.kestrel.protocol.Block;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Writer;
import io.kestrel.state.Prefetcher;
import io.kestrel.stream.Outbox;
import java.util.Arrays;

/** The messages and {@link Effect}s of one thread's items, kept until the merge comes to each item. */
final class Postponed {
    // A step is one of these, or an outbox's number with a message's length above it, or an effect's number and four
    // ints.
    private static final int DONE = 0;
    private static final int LEFT = 1;
    private static final int MESSAGE = 2;
    private static final int EFFECT = 3;
    private static final int KIND_MASK = 3;
    private static final int NUMBER_SHIFT = 2;
    private static final int LENGTH_SHIFT = 16;
    private static final int EFFECT_INTS = 5;

    private final Writer messages = new Writer();
    private Outbox[] outboxes = new Outbox[0];
    private Effect[] effects = new Effect[0];
    private int[] steps = new int[1024];
    private int size;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the reads.
    private int fetched;

    private int nextStep;
    private int nextByte;

    Effect standInFor(Effect effect) {
        int step = effects.length << NUMBER_SHIFT | EFFECT;
        effects = Arrays.copyOf(effects, effects.length + 1);
        effects[effects.length - 1] = effect;
        return (first, second, third) -> {
            int at = reserve(EFFECT_INTS);
            int[] to = steps;
            to[at] = step;
            to[at + 1] = first;
            to[at + 2] = second;
            to[at + 3] = (int) (third >>> Integer.SIZE);
            to[at + 4] = (int) third;
        };
    }

    Outbox standInFor(Outbox outbox) {
        outboxes = Arrays.copyOf(outboxes, outboxes.length + 1);
        outboxes[outboxes.length - 1] = outbox;
        return new StandIn((outboxes.length - 1) << NUMBER_SHIFT | MESSAGE);
    }

    void clear() {
        // As in Items.
        for (int at = 0; at < size; at += Prefetcher.LINE_BYTES / Integer.BYTES) {
            steps[at] = 0;
        }
        messages.clear();
        size = 0;
        nextStep = 0;
        nextByte = 0;
    }

    /** Brings it all to the merging thread's cache at once. A line from another core can take 250 ns alone. */
    void fetch() {
        int sum = messages.fetch();
        for (int at = 0; at < size; at += Prefetcher.LINE_BYTES / Integer.BYTES) {
            sum += steps[at];
        }
        fetched = sum;
    }

    /** Ends an item, which has either been applied or been left untouched for the merge. */
    void endItem(boolean applied) {
        addStep(applied ? DONE : LEFT);
    }

    /** Carries out what the next item has postponed. Returns false if it was left. */
    boolean carryOutItem() {
        int[] from = steps;
        int at = nextStep;
        int step = from[at++];
        for (; step > LEFT; step = from[at++]) {
            int number = (char) step >>> NUMBER_SHIFT;
            if ((step & KIND_MASK) == MESSAGE) {
                int length = step >>> LENGTH_SHIFT;
                outboxes[number].add(messages, nextByte, length);
                nextByte += length;
            } else {
                long third = (long) from[at + 2] << Integer.SIZE | Integer.toUnsignedLong(from[at + 3]);
                effects[number].apply(from[at], from[at + 1], third);
                at += EFFECT_INTS - 1;
            }
        }
        nextStep = at;
        return step == DONE;
    }

    private void addStep(int step) {
        int at = reserve(1);
        steps[at] = step;
    }

    private int reserve(int count) {
        if (size + count > steps.length) {
            steps = Arrays.copyOf(steps, 2 * steps.length);
        }
        size += count;
        return size - count;
    }

    /** Where a stream ends is not known until the merge. */
    private final class StandIn implements Outbox {
        private final int step;
        private int start;

        StandIn(int step) {
            this.step = step;
        }

        @Override
        public Writer begin() {
            start = messages.length();
            return messages.beginMessage();
        }

        @Override
        public void end() {
            messages.endMessage();
            addStep((messages.length() - start) << LENGTH_SHIFT | step);
        }

        @Override
        public void append(Block block) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long lastId() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Position last() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Position trimmed() {
            throw new UnsupportedOperationException();
        }
    }
}

package io.kestrel.platform;

import java.util.random.RandomGenerator;

/** Threads that help whichever thread is applying a log. What they compute must not depend on their number or their timing. */
public interface Crew {
    int MOST_THREADS = 8;

    /** No help. */
    Crew NONE = new Crew() {
        @Override
        public int threadsFor(int messages) {
            return 1;
        }

        @Override
        public void run(int parts, Job job) {
            throw new IllegalStateException("nobody was offered");
        }
    };

    /** Work in parts that may run at the same time. */
    interface Job {
        /** Does the next piece of a part, and returns whether any is left. */
        boolean advance(int part);
    }

    /** How many threads, the caller's among them, had best share about this many messages now. */
    int threadsFor(int messages);

    /** Returns when every part has ended. Each sees what the caller wrote before, and the caller sees what they wrote. */
    void run(int parts, Job job);

    /** For tests and the simulator. It offers from one to {@code most} threads at random, and interleaves their pieces on the caller's. */
    static Crew seeded(RandomGenerator random, int most) {
        return new Crew() {
            @Override
            public int threadsFor(int messages) {
                return 1 + random.nextInt(most);
            }

            @Override
            public void run(int parts, Job job) {
                for (int left = (1 << parts) - 1; left != 0; ) {
                    int part = random.nextInt(parts);
                    if ((left & 1 << part) != 0 && !job.advance(part)) {
                        left &= ~(1 << part);
                    }
                }
            }
        };
    }
}

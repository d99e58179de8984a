package io.kestrel.platform;

import org.jspecify.annotations.Nullable;

/**
 * A worker for brief jobs that orders wait for, whose thread may also stand in for the loop. So a frame can be read, written
 * to disk and answered with no other thread having to wake.
 *
 * <p>It stands in only while the loop is between two callbacks or cycles, or in {@link #aside}. It then runs its own
 * {@code done} callbacks, those for frames of the link that it attends, and its errand, and sends what they have sent. The
 * loop may do the first two as well, and does when a job takes long. An agent that never stands in is therefore correct.
 */
public interface Agent extends Worker {
    /** Sets what the agent does in place of the duty cycles. It returns whether they must run now too. */
    default void setErrand(DutyCycle errand) {}

    /** Has the agent read this link, or none. Its reads must never be paused, and its listener must not dial. */
    default void attend(@Nullable Link link) {}

    /** Does work on the loop that shares nothing with the agent, which may stand in meanwhile. Only from a duty cycle. */
    default void aside(Runnable work) {
        work.run();
    }
}

package io.kestrel.platform.real.cores;

import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What a thread asks of Linux's scheduler, which often queues a waking thread behind a running one for a whole 4 ms tick,
 * even beside idle cores. From Linux 6.12 the thread with the shorter slice goes first. None of this needs a privilege, and
 * a kernel may ignore it. See journal/scheduling.md.
 */
public enum Urgency {
    /** Runs for microseconds between waits for the disk, and every order waits for it. */
    LOG(Urgency.NORMAL_POLICY, 0, 100_000),
    /** A replica's loop. */
    LOOP(Urgency.NORMAL_POLICY, 0, 500_000),
    /** No order waits for it. It displaces nobody on waking, and gets a tenth of a core that it must share. */
    BACKGROUND(Urgency.BATCH_POLICY, 10, 0);

    // Linux's numbers on x86-64.
    private static final int NORMAL_POLICY = 0;
    private static final int BATCH_POLICY = 3;
    private static final int SCHED_SETATTR = 314;
    private static final int ATTR_BYTES = 48;

    private static volatile boolean enabled;

    private final long policy;
    private final int nice;
    private final long sliceNs;

    @SuppressWarnings("ImmutableEnumChecker") // It is set once.
    private final AtomicInteger first = new AtomicInteger();

    Urgency(int policy, int nice, long sliceNs) {
        this.policy = policy;
        this.nice = nice;
        this.sliceNs = sliceNs;
    }

    /** Until then nothing is asked, since background work would starve on a host that has no core to spare. */
    public static void enable() {
        enabled = true;
    }

    public static boolean hasSpareCores() {
        return enabled;
    }

    /** Applies to the calling thread, and to those that it starts. Its nice value is relative to the thread's own. */
    public void assume() {
        ifEnabled(this::ask);
    }

    /** Makes threads that assume it, and that keep no process alive. */
    public ThreadFactory daemons(String name) {
        return work -> {
            Thread thread = new Thread(
                    () -> {
                        assume();
                        work.run();
                    },
                    name);
            thread.setDaemon(true);
            return thread;
        };
    }

    /** The same for every thread of the process, Java's own included, so that its collector and compilers outrank none of the others. */
    public void assumeInAllThreads() {
        ifEnabled(() -> NativeThreads.all().forEach(this::ask));
    }

    /** The first thread that assumed it, or zero. */
    int thread() {
        return first.get();
    }

    static void ifEnabled(Runnable wish) {
        try {
            if (enabled) {
                wish.run();
            }
        } catch (LinkageError noJna) {
            // It is only a wish, and must cost no thread its work. Lifeline logs the cause.
            enabled = false;
        }
    }

    void ask() {
        int thread = NativeThreads.current();
        first.compareAndSet(0, thread);
        ask(thread);
    }

    @SuppressWarnings("UnsafeFinalization") // The numbers are not handles.
    private void ask(int thread) {
        long niceness = Math.min(19, Libc.getpriority(0, thread) + nice) & 0xFFFF_FFFFL;
        Libc.syscall(SCHED_SETATTR, thread, new long[] {policy << 32 | ATTR_BYTES, 0, niceness, sliceNs, 0, 0}, 0);
    }
}

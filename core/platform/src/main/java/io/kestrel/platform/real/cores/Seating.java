package io.kestrel.platform.real.cores;

import io.kestrel.platform.ThreadTimes;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/**
 * Keeps a busy process's threads on their {@link Seats}. Every order waits for the leaders' loops. Linux often queues them behind
 * other processes' threads, for a whole tick and beside idle cores, and neither a slice nor a nice value prevents
 * that. A quiet process may run anywhere. So may a leader that finds its core taken, as by another cluster. See journal/seating.md.
 *
 * <p>A replica that starts beside warm nodes would take three or four cores for compiling, just when they have none to spare. So for a
 * while it gets two for that, unless it comes to lead. See journal/restart-under-load.md.
 */
public final class Seating {
    /** The bytes that all of the process's links have received. */
    public static final LongAdder RECEIVED = new LongAdder();

    /** In one look. It is 30,000 to 100,000 orders a second, by the kind of node. */
    static final long BUSY_BYTES = 64 << 10;

    /** Seats are kept through a lull of so many looks, for the next burst. Taken ones are left for as long. */
    static final int LONG_LOOKS = 100;

    /** After so many, the loop's wait is judged, and new threads are moved from the cores that they have inherited. */
    static final int REVIEW_LOOKS = 5;

    /** By then a node has compiled what it runs. */
    static final int WARMING_LOOKS = 300;

    static final long LOOK_NS = 100_000_000;

    /** Two polling loops on one core each wait for half of the time. */
    private static final long CROWDED_WAIT_NS = REVIEW_LOOKS * LOOK_NS / 3;

    /** Java's compilers, and the threads of a warm-up. */
    private static final Pattern WARMING_THREADS = Pattern.compile("(C[12] Compiler|warm-up|practice).*");

    private final List<Integer> cores;
    private final Seats seats;
    private final boolean startedLate;
    private long receivedBytes;
    private long quietLooks = LONG_LOOKS;
    private long looks;
    private long awayUntilLook;
    private long reviewedLook;
    private ThreadTimes reviewedTimes = ThreadTimes.UNKNOWN;
    private boolean seated;
    private boolean asLeader;

    Seating(List<Integer> cores, Seats seats, boolean startedLate) {
        this.cores = cores;
        this.seats = seats;
        this.startedLate = startedLate;
    }

    /**
     * Does nothing unless {@link Urgency} is enabled.
     *
     * @param groups those that have a replica on this host, in an order that all of its nodes share
     * @param startedLate whether this is a replica, and most nodes on this host were warm when it started
     */
    public static void start(List<String> groups, String ownGroup, boolean startedLate, BooleanSupplier leads) {
        Thread thread = new Thread(() -> Urgency.ifEnabled(() -> run(groups, ownGroup, startedLate, leads)), "seating");
        thread.setDaemon(true);
        thread.start();
    }

    private static void run(List<String> groups, String ownGroup, boolean startedLate, BooleanSupplier leads) {
        List<Integer> cores = NativeThreads.coresOf(NativeThreads.current());
        // Under a quota the cores belong to other containers too.
        if (cores.size() == Runtime.getRuntime().availableProcessors()) {
            Seats.divide(cores, groups, ownGroup)
                    .ifPresent(seats -> new Seating(cores, seats, startedLate).keepLooking(leads));
        }
    }

    private void keepLooking(BooleanSupplier leads) {
        while (true) {
            LockSupport.parkNanos(LOOK_NS);
            int loop = Urgency.LOOP.thread();
            look(RECEIVED.sum(), leads.getAsBoolean(), loop == 0 ? ThreadTimes.UNKNOWN : NativeThreads.timesOf(loop));
        }
    }

    void look(long everReceivedBytes, boolean leads, ThreadTimes loopTimes) {
        quietLooks = everReceivedBytes - receivedBytes >= BUSY_BYTES ? 0 : quietLooks + 1;
        receivedBytes = everReceivedBytes;
        boolean reviews = ++looks - reviewedLook >= REVIEW_LOOKS;
        if (seated && asLeader && reviews && isCrowded(loopTimes)) {
            awayUntilLook = looks + LONG_LOOKS;
        }
        boolean sits = quietLooks < LONG_LOOKS && looks >= awayUntilLook;
        if (sits != seated || (sits && (reviews || leads != asLeader))) {
            seated = sits;
            asLeader = leads;
            reviewedLook = looks;
            reviewedTimes = loopTimes;
            NativeThreads.all().forEach(thread -> NativeThreads.confine(thread, coresFor(thread)));
        }
    }

    private boolean isCrowded(ThreadTimes loopTimes) {
        return !reviewedTimes.equals(ThreadTimes.UNKNOWN)
                && loopTimes.waitNs() - reviewedTimes.waitNs() > CROWDED_WAIT_NS;
    }

    private List<Integer> coresFor(int thread) {
        if (!seated) {
            return cores;
        } else if (asLeader && thread == Urgency.LOOP.thread()) {
            return seats.leader();
        }
        boolean heldBack = startedLate && !asLeader && looks < WARMING_LOOKS;
        return heldBack && WARMING_THREADS.matcher(NativeThreads.nameOf(thread)).matches()
                ? seats.warming()
                : seats.others();
    }
}

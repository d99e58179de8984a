package io.kestrel.platform.real;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.real.WatchedThread.Stall;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Logs which of a server's threads has stalled, for how long and where. One thread does that for the whole process, so a thread
 * that never comes back is reported too. See journal/stalls.md.
 */
final class StallWatch {
    private static final long LOOK_NS = 100_000_000;

    /** A stall that goes on is logged after this long, and again when it ends. */
    private static final long LASTING_NS = 2_000_000_000L;

    private static final int FRAMES = 4;

    private final Consumer<String> log;
    private final List<Subject> subjects = new CopyOnWriteArrayList<>();
    private List<GarbageCollectorMXBean> pausingCollectors = List.of();
    private long startedNs;
    private boolean watchesBackground;

    /** The last time in which this watch did not run either. */
    private @Nullable Pause pause;

    StallWatch(Consumer<String> log) {
        this.log = log;
    }

    /** Steps that began earlier are left out. */
    void start(boolean ofBackground) {
        watchesBackground = ofBackground;
        startedNs = System.nanoTime();
        Thread thread = new Thread(this::run, "stall-watch");
        thread.setDaemon(true);
        thread.start();
    }

    /** Returns what ends the watching. */
    Runnable watch(WatchedThread thread) {
        Subject subject = new Subject(thread);
        subjects.add(subject);
        return () -> subjects.remove(subject);
    }

    private void run() {
        pausingCollectors = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> !collector.getName().matches(".*(Cycles|Concurrent).*"))
                .toList();
        long lookedNs = startedNs;
        long collectedMs = collectedMs();
        while (!subjects.isEmpty()) {
            LockSupport.parkNanos(LOOK_NS);
            long nowNs = System.nanoTime();
            long nowCollectedMs = collectedMs();
            if (nowNs - lookedNs >= 2 * LOOK_NS) {
                pause = new Pause(new Stall(lookedNs, nowNs), nowCollectedMs - collectedMs);
            }
            lookedNs = nowNs;
            collectedMs = nowCollectedMs;
            subjects.forEach(subject -> subject.look(nowNs));
        }
    }

    private long collectedMs() {
        long sumMs = 0;
        for (GarbageCollectorMXBean collector : pausingCollectors) {
            sumMs += collector.getCollectionTime();
        }
        return sumMs;
    }

    private static long millis(long ns) {
        return ns / 1_000_000;
    }

    private final class Pause {
        private final Stall span;
        private final long collectedMs;
        private boolean logged;

        Pause(Stall span, long collectedMs) {
            this.span = span;
            this.collectedMs = collectedMs;
        }

        boolean explains(Stall stall) {
            long overlapNs = Math.min(span.endNs() - stall.startNs(), stall.lengthNs())
                    - Math.max(0, span.startNs() - stall.startNs());
            return stall.lengthNs() - overlapNs < LOOK_NS;
        }

        void logOnce(Stall stall) {
            if (!logged) {
                logged = true;
                log.accept("the whole process stalled for " + millis(stall.lengthNs()) + " ms: "
                        + (2 * collectedMs > millis(stall.lengthNs())
                                ? "Java collected garbage for " + collectedMs + " ms"
                                : "it was stopped, or its host gave it no processor"));
            }
        }
    }

    /** What a thread was doing at one moment of a long step. */
    private record Sample(long stepNs, long takenNs, long ranNs, String place) {}

    private final class Subject {
        private final WatchedThread watched;
        private @Nullable Sample sample;

        /** How much of a core the thread has used since the sample, as the end of a sentence. */
        private String usage = "";

        private boolean loggedAsLasting;

        Subject(WatchedThread watched) {
            this.watched = watched;
        }

        void look(long nowNs) {
            if (!watchesBackground && watched.limitNs == WatchedThread.BACKGROUND_LIMIT_NS) {
                return;
            }
            Stall ended = watched.takeEnded();
            if (ended != null && ended.startNs() - startedNs >= 0) {
                onEnded(ended);
            }
            long startNs = watched.startNs();
            if (startNs != WatchedThread.IDLE
                    && startNs - startedNs >= 0
                    && nowNs - startNs >= watched.limitNs - LOOK_NS) {
                lookAtLongStep(new Stall(startNs, nowNs));
            }
        }

        private void onEnded(Stall stall) {
            if (pause != null && pause.explains(stall)) {
                pause.logOnce(stall);
            } else {
                log.accept(name() + " stalled for " + millis(stall.lengthNs()) + " ms" + describe(stall.startNs()));
            }
        }

        private void lookAtLongStep(Stall soFar) {
            Thread thread = requireNonNull(watched.thread());
            long ranNs = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId());
            if (sample == null || sample.stepNs != soFar.startNs()) {
                // Reading a stack stops every thread for a moment, so it is done once.
                String place = placeIn(thread.getStackTrace());
                sample = watched.startNs() == soFar.startNs()
                        ? new Sample(soFar.startNs(), soFar.endNs(), ranNs, place)
                        : null;
                usage = "";
                loggedAsLasting = false;
                return;
            }
            usage = ", using " + Math.min(100, 100 * (ranNs - sample.ranNs) / (soFar.endNs() - sample.takenNs))
                    + "% of a core";
            if (!loggedAsLasting && soFar.lengthNs() >= LASTING_NS && (pause == null || !pause.explains(soFar))) {
                loggedAsLasting = true;
                log.accept(name() + " has been stalled for " + millis(soFar.lengthNs()) + " ms"
                        + describe(soFar.startNs()));
            }
        }

        private String name() {
            return requireNonNull(watched.thread()).getName();
        }

        private String describe(long stepNs) {
            return sample != null && sample.stepNs == stepNs ? usage + ", in " + sample.place : "";
        }
    }

    /** The innermost call, and then the innermost that are this program's own. */
    private static String placeIn(StackTraceElement[] stack) {
        return Arrays.stream(stack)
                .filter(frame -> frame.equals(stack[0]) || frame.getClassName().startsWith("io.kestrel."))
                .filter(frame -> !frame.getClassName().contains("$$Lambda"))
                .limit(FRAMES)
                .map(frame -> frame.getClassName()
                                .substring(frame.getClassName().lastIndexOf('.') + 1) + "." + frame.getMethodName())
                .collect(Collectors.joining(" < "));
    }
}

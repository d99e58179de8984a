package io.kestrel.gateway;

/**
 * What a loop's polls say of when its input came. Nothing shows when a message reached its socket, so it counts as having come when
 * that was last seen empty. That is at most two ticks early on a healthy loop, and it misses no pause of the process.
 */
public final class Polls {
    private long cycleNs;

    /** A poll that began after this has served every socket that had input. */
    private long servedNs;

    public Polls(long nowNs) {
        cycleNs = nowNs;
        servedNs = nowNs;
    }

    /** Call it in each duty cycle, with when a poll last left no socket unread. */
    public void onCycle(long nowNs, long allReadNs) {
        if (allReadNs - cycleNs > 0) {
            servedNs = cycleNs;
        }
        cycleNs = nowNs;
    }

    /** Follows one socket, whose unread input came no earlier than {@code emptyNs}. */
    public Socket follow(long emptyNs) {
        return new Socket(emptyNs);
    }

    /** The same for a socket that has just been read, and whose peer has been waiting for an answer. */
    public Socket follow() {
        return new Socket(servedNs);
    }

    public final class Socket {
        private long emptyNs;

        /** The cycle after which it was last read, or reading was resumed. */
        private long busyNs = cycleNs;

        private boolean paused;

        private Socket(long emptyNs) {
            this.emptyNs = emptyNs;
        }

        /** Returns the earliest time at which the input that has just been read can have come. */
        public long onRead() {
            noticeQuiet();
            busyNs = cycleNs;
            return emptyNs;
        }

        /** The latest read has left nothing behind. */
        public void onEmptied() {
            emptyNs = cycleNs;
        }

        public void pause(boolean pause) {
            if (pause != paused) {
                noticeQuiet();
                paused = pause;
                busyNs = cycleNs;
            }
        }

        private void noticeQuiet() {
            if (!paused && servedNs - busyNs > 0) {
                emptyNs = servedNs;
            }
        }
    }
}

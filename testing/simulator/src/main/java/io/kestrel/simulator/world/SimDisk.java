package io.kestrel.simulator.world;

import io.kestrel.platform.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A host's storage, and the ways in which it can go wrong. */
public final class SimDisk {
    private static final long CAPACITY_BYTES = 1L << 40;
    private static final long SHORTEST_LATENCY_NS = 50 * World.MICROS;
    private static final long SLOW_LATENCY_NS = 150 * World.MILLIS;

    /** A copy of a whole disk, to be put back later or elsewhere. */
    public static final class Backup {
        public static final Backup EMPTY = new Backup(new Folder());

        private final Folder root;

        private Backup(Folder root) {
            this.root = root;
        }
    }

    private final World world;
    private final SimHost host;
    private Folder root = new Folder();
    private long longestLatencyNs = World.MILLIS;
    private boolean slow;
    private boolean stuck;
    private final Set<String> hungLanes = new HashSet<>();
    private boolean full;
    private boolean nearlyFull;
    private boolean nextSyncFails;

    SimDisk(World world, SimHost host) {
        this.world = world;
        this.host = host;
    }

    public Disk root() {
        return new FolderHandle(this, root);
    }

    public void setLongestLatencyNs(long latencyNs) {
        longestLatencyNs = latencyNs;
    }

    public void setSlow(boolean slow) {
        host.note(slow ? "has a slow disk" : "has a quick disk again");
        this.slow = slow;
    }

    /** While a disk is stuck, its host's workers finish nothing. */
    public void setStuck(boolean stuck) {
        host.note(stuck ? "has a stuck disk" : "has its disk move again");
        this.stuck = stuck;
    }

    /** While a lane hangs, the worker of that name finishes nothing, and the others go on. */
    public void setHung(String lane, boolean hung) {
        host.note(hung ? "has its " + lane + " lane hang" : "has its " + lane + " lane move again");
        if (hung) {
            hungLanes.add(lane);
        } else {
            hungLanes.remove(lane);
        }
    }

    /** While a disk is full, no file can grow. */
    public void setFull(boolean full) {
        host.note(full ? "has a full disk" : "has room on its disk again");
        this.full = full;
    }

    /** A nearly full disk reports next to no room, but takes every write. */
    public void setNearlyFull(boolean nearlyFull) {
        host.note(nearlyFull ? "has a nearly full disk" : "has room on its disk again");
        this.nearlyFull = nearlyFull;
    }

    /** What a failed sync should have stored stays readable until the next power cut, and is then gone. */
    public void setNextSyncFails(boolean fails) {
        nextSyncFails = fails;
    }

    public Backup backup() {
        return new Backup(root.syncedCopy());
    }

    /** Swaps the disk of a stopped host. */
    public void restore(Backup backup, String description) {
        if (host.isRunning()) {
            throw new IllegalStateException(host + " is running");
        }
        host.note("gets " + description);
        root = backup.root.syncedCopy();
    }

    /** The paths of all files, such as {@code folder/name}. */
    public List<String> paths() {
        List<String> paths = new ArrayList<>();
        root.walk("", (path, inode) -> paths.add(path));
        return paths;
    }

    /** Every later read of this file fails. */
    public void makeUnreadable(String path) {
        host.note("has a bad sector in " + path);
        root.walk("", (found, inode) -> {
            if (found.equals(path)) {
                inode.spoil();
            }
        });
    }

    public void flipBit(String path) {
        host.note("has a bit flipped in " + path);
        root.walk("", (found, inode) -> {
            if (found.equals(path)) {
                inode.flipBit(world.random());
            }
        });
    }

    public void erase(String path) {
        host.note("loses the file " + path);
        root.erase(path);
    }

    public long usedBytes() {
        return root.usedBytes();
    }

    long freeBytes() {
        return full || nearlyFull ? 0 : CAPACITY_BYTES - usedBytes();
    }

    long drawLatencyNs() {
        return world.random().nextLong(SHORTEST_LATENCY_NS, slow ? SLOW_LATENCY_NS : longestLatencyNs);
    }

    boolean isStuck() {
        return stuck;
    }

    boolean hangs(String lane) {
        return hungLanes.contains(lane);
    }

    void losePower() {
        root.losePower(world.random());
    }

    /** Comes before each change that happens whole or not at all. */
    void beforeChange() {
        if (host.haltsDuringWrite()) {
            throw host.halt();
        }
    }

    void write(Inode inode, long position, ByteBuffer from) throws IOException {
        if (host.haltsDuringWrite()) {
            inode.write(position, from, world.random().nextInt(from.remaining() + 1));
            throw host.halt();
        }
        if (full && position + from.remaining() > inode.size()) {
            inode.write(position, from, world.random().nextInt(from.remaining() + 1));
            throw new InjectedIoException("No space left on device");
        }
        inode.write(position, from, from.remaining());
    }

    void sync(Inode inode) throws IOException {
        beforeChange();
        if (nextSyncFails) {
            nextSyncFails = false;
            host.note("has a sync fail");
            inode.failSync();
            throw new Disk.FailedSync(new InjectedIoException("Input/output error"));
        }
        inode.sync();
    }
}

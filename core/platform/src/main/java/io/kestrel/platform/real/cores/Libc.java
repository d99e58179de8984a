package io.kestrel.platform.real.cores;

import com.sun.jna.Native;
import com.sun.jna.Pointer;
import org.jspecify.annotations.Nullable;

/** The system calls that neither Java nor Netty offers. Only servers use them, so a client needs no JNA. */
public final class Libc {
    static {
        // Otherwise JNA starts a process to list the system's libraries.
        System.setProperty("jna.platform.library.path", "");
        Native.register("libc.so.6");
    }

    private Libc() {}

    public static native int dup2(int from, int to);

    public static native int ppoll(int[] watched, long count, @Nullable Pointer timeout, long[] blockedSignals);

    static native int open(String path, int flags);

    static native int close(int descriptor);

    static native int sync_file_range(int descriptor, long fromBytes, long bytes, int flags);

    static native int getpriority(int which, int who);

    static native int sched_getaffinity(int thread, long bytes, long[] cores);

    static native int sched_setaffinity(int thread, long bytes, long[] cores);

    static native long syscall(long number, long first, long[] second, long third);
}

package io.kestrel.protocol;

import java.util.Arrays;
import org.agrona.DirectBuffer;

/**
 * When the latest entries of one stream reached a leader, were committed and were applied, by its monotonic clock in
 * microseconds. Entry i holds the IDs after those of entry i - 1, through {@code lastIds[i]}.
 */
public final class EntryTimes {
    public final long[] lastIds;
    public final long[] arrivedUs;
    public final int[] commitUs;
    public final int[] applyUs;

    public EntryTimes(int entries) {
        lastIds = new long[entries];
        arrivedUs = new long[entries];
        commitUs = new int[entries];
        applyUs = new int[entries];
    }

    /** The place of the entry that holds an ID, or -1. The first entry may stand for any number of earlier ones, so it never counts. */
    public int entryOf(long id) {
        int found = Arrays.binarySearch(lastIds, id);
        int entry = found >= 0 ? found : -found - 1;
        return entry > 0 && entry < lastIds.length ? entry : -1;
    }

    /** Writes {@code count} entries from a place, going round at the end. */
    public DirectBuffer encode(int first, int count) {
        Writer out = new Writer().varint(count);
        for (int i = 0, before = -1; i < count; i++) {
            int at = (first + i) % lastIds.length;
            out.varint(lastIds[at] - (i == 0 ? 0 : lastIds[before]));
            out.varint(arrivedUs[at] - (i == 0 ? 0 : arrivedUs[before]));
            out.varint(commitUs[at]).varint(applyUs[at]);
            before = at;
        }
        return out.view();
    }

    public static EntryTimes decode(DirectBuffer bytes) {
        Reader in = new Reader().wrap(bytes);
        EntryTimes times = new EntryTimes(in.count());
        for (int i = 0; i < times.lastIds.length; i++) {
            times.lastIds[i] = in.varint() + (i == 0 ? 0 : times.lastIds[i - 1]);
            times.arrivedUs[i] = in.varint() + (i == 0 ? 0 : times.arrivedUs[i - 1]);
            times.commitUs[i] = in.count();
            times.applyUs[i] = in.count();
        }
        return times;
    }
}

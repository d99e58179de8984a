package io.kestrel.state;

import static io.kestrel.state.Fields.getLong;

/**
 * Finds records by the hash of their key; the caller keeps and compares the keys. It is extendible hashing: a directory
 * leads to small segments, and a full segment splits alone, so growth never rehashes the whole index. The hash is public
 * and fixed, so keys must not be ones that a trader can pick freely, such as prices.
 *
 * <p>A segment is 64 buckets of one cache line each. A bucket is a control word and seven entries, each a hash and a
 * record. The control word's lowest byte counts the entries that found the bucket full and went on to the next; its
 * other bytes are seven bits of each entry's hash with the top bit set, or zero, so one subtraction compares them all.
 *
 * <pre>{@code
 * for (int slot = index.first(hash); slot != HashIndex.END; slot = index.next(slot, hash)) {
 *     if (hasKey(index.record(slot))) ...
 * }
 * }</pre>
 */
public final class HashIndex {
    public static final int END = -1;

    private static final int BUCKET_WORDS = 8;
    private static final int SEGMENT_BITS = 9;
    private static final int SEGMENT_WORDS = 1 << SEGMENT_BITS;
    private static final int FULL_SEGMENT = 360;
    private static final long ONE_MORE_BIT = 1L << Integer.SIZE;
    private static final long EACH_TAG = 0x0101010101010100L;
    private static final long TAG_TOPS = EACH_TAG << 7;

    /** A count that reaches this stays there until its segment splits. */
    private static final long PASSED_MASK = 0xFF;

    /** The low bits of a hash to its segment. */
    private final LongArray directory;

    /** For each segment, how many low bits its hashes share (high half) and how many it holds (low half). */
    private final LongArray segments;

    private final LongArray buckets;
    private final long[] moving = new long[SEGMENT_WORDS];

    public HashIndex(Memory memory) {
        directory = memory.array(1);
        segments = memory.array(1);
        buckets = memory.array(SEGMENT_WORDS);
    }

    void markAsCounts() {
        directory.markAsCounts();
        segments.markAsCounts();
        buckets.markAsCounts();
    }

    public static int hash(long key1, long key2) {
        long mixed = mix(key1 * 0xD6E8FEB86659FD93L + key2);
        // With even hashes all segments would fill and split together, and the index would swing between full and half
        // empty. So the low four bits follow about 2^x - 1, which sends some segments twice as many keys as others.
        int x = (int) (mixed >>> 56);
        return ((int) mixed & ~15) | (x * (168 * 256 + 88 * x)) >>> 20;
    }

    static long mix(long value) {
        long mixed = (value ^ value >>> 32) * 0x9E3779B97F4A7C15L;
        return mixed ^ mixed >>> 32;
    }

    /** The first slot with this hash, or {@link #END}. A slot is valid until the index changes. */
    public int first(int hash) {
        return scan(home(hash), TAG_TOPS, hash);
    }

    public int next(int slot, int hash) {
        return scan(slot & -BUCKET_WORDS, TAG_TOPS & (-256L << (8 * slot)), hash);
    }

    public int record(int slot) {
        return (int) buckets.get(slot);
    }

    /** The record in the first slot with this hash, or {@link Pool#NONE}. Either answer usually takes the same path. */
    public int firstRecord(int hash) {
        return firstRecordAt(lineOf(hash), hash);
    }

    /** The same, for a caller that has the hash's {@link #lineOf}. */
    public int firstRecordAt(long bucket, int hash) {
        long control = getLong(bucket, 0);
        long matches = matches(control, hash);
        // With no match this is the control word, which the mask then discards.
        long entry = getLong(bucket, lowest(matches) & 7);
        long found = (Integer.toUnsignedLong(hashOf(entry) ^ hash) - 1 & -(matches >>> 1)) >> 63;
        if (((matches | (control & PASSED_MASK)) & ~found) == 0) {
            return (int) (entry & found);
        }
        int slot = first(hash);
        return slot == END ? Pool.NONE : record(slot);
    }

    /** The address at which a search for a hash starts, valid until the index next grows. */
    public long lineOf(int hash) {
        return buckets.addressOf(home(hash));
    }

    public void add(int hash, int record) {
        int home = home(hash);
        while ((int) segments.get(home >>> SEGMENT_BITS) == FULL_SEGMENT) {
            split(hash);
            home = home(hash);
        }
        place(home, entry(hash, record));
    }

    /** Gives a record's entry to another with the same hash. Returns false if the first has none. */
    public boolean replace(int hash, int record, int replacement) {
        int slot = slotOf(home(hash), hash, record);
        if (slot != END) {
            buckets.set(slot, entry(hash, replacement));
        }
        return slot != END;
    }

    public void remove(int hash, int record) {
        int home = home(hash);
        int slot = slotOf(home, hash, record);
        if (slot == END) {
            throw new IllegalStateException("record " + record + " is not indexed under hash " + hash);
        }
        for (int bucket = home; bucket != (slot & -BUCKET_WORDS); bucket = following(bucket)) {
            countPassed(bucket, -1);
        }
        long bucket = buckets.editAt(slot & -BUCKET_WORDS, 1);
        buckets.putLong(bucket, 0, getLong(bucket, 0) & ~(0xFFL << (8 * slot)));
        count(home, -1);
    }

    private int slotOf(int home, int hash, int record) {
        int slot = scan(home, TAG_TOPS, hash);
        while (slot != END && record(slot) != record) {
            slot = next(slot, hash);
        }
        return slot;
    }

    private int scan(int from, long firstCandidates, int hash) {
        long candidates = firstCandidates;
        int bucket = from;
        do {
            long address = buckets.addressOf(bucket);
            long control = getLong(address, 0);
            for (long matches = matches(control, hash) & candidates; matches != 0; matches &= matches - 1) {
                if (hashOf(getLong(address, lowest(matches))) == hash) {
                    return bucket + lowest(matches);
                }
            }
            if ((control & PASSED_MASK) == 0) {
                break;
            }
            candidates = TAG_TOPS;
            bucket = following(bucket);
        } while (bucket % SEGMENT_WORDS != offset(hash));
        return END;
    }

    private void place(int home, long entry) {
        int bucket = home;
        while ((~buckets.get(bucket) & TAG_TOPS) == 0) {
            countPassed(bucket, 1);
            bucket = following(bucket);
        }
        long control = buckets.get(bucket);
        int free = lowest(~control & TAG_TOPS);
        long address = buckets.editAt(bucket, BUCKET_WORDS);
        buckets.putLong(address, 0, control | tag(hashOf(entry)) << (8 * free));
        buckets.putLong(address, free, entry);
        count(home, 1);
    }

    private void count(int home, int change) {
        long address = segments.editAt(home >>> SEGMENT_BITS, 1);
        segments.putLong(address, 0, getLong(address, 0) + change);
    }

    private void countPassed(int bucket, int change) {
        if ((buckets.get(bucket) & PASSED_MASK) != PASSED_MASK) {
            buckets.add(bucket, change);
        }
    }

    private void split(int hash) {
        int segment = home(hash) >>> SEGMENT_BITS;
        long depth = segments.get(segment) & -ONE_MORE_BIT;
        int bit = 1 << (int) (depth >>> Integer.SIZE);
        if (bit == directory.length()) {
            directory.grow(2 * bit);
            for (int at = 0; at < bit; at++) {
                directory.set(bit + at, directory.get(at));
            }
        }
        int sibling = segments.length();
        segments.grow(sibling + 1);
        buckets.grow((sibling + 1) * SEGMENT_WORDS);
        segments.set(segment, depth + ONE_MORE_BIT);
        segments.set(sibling, depth + ONE_MORE_BIT);
        for (int at = (hash & (bit - 1)) | bit; at < directory.length(); at += 2 * bit) {
            directory.set(at, sibling);
        }
        int count = takeEntries(segment);
        for (int at = 0; at < count; at++) {
            place(home(hashOf(moving[at])), moving[at]);
        }
    }

    private int takeEntries(int segment) {
        long start = buckets.editAt(segment * SEGMENT_WORDS, SEGMENT_WORDS);
        int count = 0;
        for (int bucket = 0; bucket < SEGMENT_WORDS; bucket += BUCKET_WORDS) {
            long control = getLong(start, bucket);
            for (int slot = 1; slot < BUCKET_WORDS; slot++) {
                moving[count] = getLong(start, bucket + slot);
                count += (int) (control >>> (8 * slot + 7)) & 1;
            }
            buckets.putLong(start, bucket, 0);
        }
        return count;
    }

    /** The place where a hash belongs, until the index next grows. */
    private int home(int hash) {
        return (int) directory.get(hash & (directory.length() - 1)) << SEGMENT_BITS | offset(hash);
    }

    private static int offset(int hash) {
        return (hash >>> 26) * BUCKET_WORDS;
    }

    private static long tag(int hash) {
        return (hash >>> 19 & 0x7FL) | 0x80;
    }

    /** The top bit of each tag that is equal, and now and then of one in use that is not. */
    private static long matches(long control, int hash) {
        long differences = control ^ tag(hash) * EACH_TAG;
        return (differences - EACH_TAG) & ~differences & TAG_TOPS;
    }

    private static int lowest(long tagTops) {
        return Long.numberOfTrailingZeros(tagTops) >>> 3;
    }

    private static int following(int bucket) {
        return (bucket & -SEGMENT_WORDS) | ((bucket + BUCKET_WORDS) & (SEGMENT_WORDS - 1));
    }

    private static long entry(int hash, int record) {
        return (long) hash << Integer.SIZE | record;
    }

    private static int hashOf(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }
}

package io.kestrel.state;

import java.util.BitSet;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * One array's part in the checked mode, which is on wherever Java's assertions are. An address is then no pointer, but a
 * ticket that says where it came from, and each use of it is checked. From the lowest bit, a ticket holds the offset in its
 * array, the array's number, the array's epoch, and its rights. So arithmetic on addresses works as it does on pointers.
 */
final class Checks implements Runnable {
    /** A constant, so the compilers drop all that depends on it. */
    static final boolean ON = Checks.class.desiredAssertionStatus();

    private static final int NUMBER_SHIFT = 32;
    private static final int EPOCH_SHIFT = 53;
    private static final int RIGHTS_SHIFT = 57;
    static final int NUMBERS = 1 << (EPOCH_SHIFT - NUMBER_SHIFT);
    private static final int EPOCHS = 1 << (RIGHTS_SHIFT - EPOCH_SHIFT);

    private static final long CLEANING_NS = 500_000_000;

    // Rights. Those above PEEK count the ints that may be written.
    private static final long VIEW = 0;
    private static final long PEEK = 1;
    private static final long EDIT_ANY = 63;

    private static final @Nullable Checks[] ALL = new Checks[ON ? NUMBERS : 0];
    private static final Queue<Integer> SPARE_NUMBERS = new ConcurrentLinkedQueue<>();

    /** Zero is never given out, so a plain number is no ticket. */
    private static int lastNumber;

    private final String name;
    private final int number;
    private final BitSet freed = new BitSet();
    private long address;
    private long lengthBytes;
    private int epoch;

    /** Zero in an array without records. */
    private int recordBytes;

    private boolean keepsNoneZero;

    Checks(String name) {
        this.name = name;
        number = enrol(this);
    }

    private static synchronized int enrol(Checks checks) {
        for (int tries = 0; SPARE_NUMBERS.isEmpty() && lastNumber == NUMBERS - 1; tries++) {
            if (tries == 10) {
                throw new IllegalStateException(
                        "the checked mode cannot follow over " + lastNumber + " arrays at once");
            }
            // Numbers come back only when their arrays are collected, which a large heap may put off for long. Other
            // threads wait meanwhile, so that each does not ask for a collection of its own.
            System.gc();
            LockSupport.parkNanos(CLEANING_NS);
        }
        int number = SPARE_NUMBERS.isEmpty() ? ++lastNumber : SPARE_NUMBERS.remove();
        ALL[number] = checks;
        return number;
    }

    /** The array has been collected. */
    @Override
    public void run() {
        ALL[number] = null;
        SPARE_NUMBERS.add(number);
    }

    void holdRecords(int bytes, boolean noneReadsAsZero) {
        recordBytes = bytes;
        keepsNoneZero = noneReadsAsZero;
    }

    /** Any growth could have moved the array, so it ends the epoch whether or not this one did. */
    void onResized(long newAddress, long newLengthBytes) {
        if (newLengthBytes >>> NUMBER_SHIFT != 0) {
            throw new IllegalStateException("the checked mode cannot follow an array of 4 GiB");
        }
        if (newAddress != address || newLengthBytes != lengthBytes) {
            endEpoch();
        }
        address = newAddress;
        lengthBytes = newLengthBytes;
    }

    /** Makes every address that is out stale. */
    void endEpoch() {
        epoch = (epoch + 1) % EPOCHS;
    }

    void onAllocated(int record) {
        freed.clear(record);
        endEpoch();
    }

    void onFreed(int record) {
        if (record == Pool.NONE) {
            throw misuse("freeing no record", 0);
        }
        freed.set(record);
    }

    /** Each free record starts with the next one's reference. */
    void onRestored(int firstFree) {
        freed.clear();
        for (int record = firstFree; record != Pool.NONE; ) {
            long offset = (long) record * recordBytes;
            if (record < 0 || offset >= lengthBytes || freed.get(record)) {
                throw misuse("a broken list of free records", offset);
            }
            freed.set(record);
            record = UnsafeApi.getInt(address + offset);
        }
    }

    /** The ticket for reading the array's start. */
    long base() {
        return (long) epoch << EPOCH_SHIFT | (long) number << NUMBER_SHIFT;
    }

    private static long offsetOf(long ticket) {
        return ticket & ((1L << NUMBER_SHIFT) - 1);
    }

    static long forPeeking(long ticket) {
        return withRights(ticket, PEEK);
    }

    static long forEditing(long ticket, long bytes) {
        return withRights(ticket, Math.min(EDIT_ANY, PEEK + bytes / Integer.BYTES));
    }

    private static long withRights(long ticket, long rights) {
        return (ticket & ((1L << RIGHTS_SHIFT) - 1)) | rights << RIGHTS_SHIFT;
    }

    /** Where to read {@code size} bytes, which lie {@code field} bytes after the ticket. */
    static long pointerToRead(long ticket, long field, int size) {
        return issuerOf(ticket).locate(ticket, field, size);
    }

    long pointerToWrite(long ticket, long field, int size) {
        long rights = ticket >>> RIGHTS_SHIFT;
        long offset = offsetOf(ticket);
        if (issuerOf(ticket) != this) {
            throw misuse("a write through an address from " + issuerOf(ticket).name, offset);
        }
        if (rights == VIEW || rights == PEEK) {
            throw misuse("a write through an address that is not from edit", offset);
        }
        if (rights != EDIT_ANY && field + size > (rights - PEEK) * Integer.BYTES) {
            throw misuse("a write beyond the bytes that edit was asked for", offset + field);
        }
        if (keepsNoneZero && offset < recordBytes) {
            throw misuse("a write to no record", offset + field);
        }
        return locate(ticket, field, size);
    }

    private static Checks issuerOf(long ticket) {
        Checks issuer = ALL[(int) (ticket >>> NUMBER_SHIFT) & (NUMBERS - 1)];
        if (issuer == null) {
            throw new IllegalStateException("the address " + Long.toHexString(ticket) + " lies outside every array");
        }
        return issuer;
    }

    private long locate(long ticket, long field, int size) {
        long offset = offsetOf(ticket);
        if (field < 0 || offset + field + size > lengthBytes) {
            throw misuse("an access outside the array", offset + field);
        }
        if (((ticket >>> EPOCH_SHIFT) & (EPOCHS - 1)) != epoch) {
            throw misuse("an address that was kept while its array allocated, grew or began an image", offset);
        }
        if (recordBytes != 0) {
            long record = offset / recordBytes;
            if (offset + field + size > (record + 1) * recordBytes) {
                throw misuse("an access beyond the end of record " + record, offset + field);
            }
            if (freed.get((int) record) && ticket >>> RIGHTS_SHIFT != PEEK) {
                throw misuse("a use of record " + record + ", which is free", offset + field);
            }
        }
        return address + offset + field;
    }

    private IllegalStateException misuse(String what, long offset) {
        return new IllegalStateException(what + ", at byte " + offset + " of " + lengthBytes + " in " + name);
    }
}

package io.kestrel.platform;

import org.agrona.DirectBuffer;

/** A few bytes outside the data folder that outlive the process but not a reboot. Calls are cheap and never block. */
public interface Scratchpad {
    int CAPACITY = 8_192;

    /** A replica's witness has so many at the start, and its tick follows. */
    int WITNESS_BYTES = 256;

    /** Its date has so many at the end. */
    int DATE_BYTES = 256;

    /** Just before those, the name of the monotonic clock that its tick and date go by. */
    int CLOCK_BYTES = Long.BYTES;

    /** What was last written, padded with zeros to {@link #CAPACITY}; all zeros after a reboot. */
    byte[] read();

    /** Replaces the contents from the start. A process killed during the call may leave a mixture of old and new. */
    void write(int offset, DirectBuffer bytes);
}

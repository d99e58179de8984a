package io.kestrel.node.oms;

import io.kestrel.platform.Scratchpad;
import io.kestrel.protocol.Since;
import io.kestrel.replication.log.Envelope;
import java.util.List;
import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;

/** What {@link ClockReturns} knows, for the next process. The scratchpad lasts until a reboot, as the steady clock does. */
record ClockNotes(
        List<Long> settingsMs,
        List<Matching> matching,
        boolean closingIsDue,
        @Since(2) List<Long> leftSettingsMs,
        @Since(3) List<Return> lastReturn) {
    private static final Envelope<ClockNotes> ENVELOPE = new Envelope<>(ClockNotes.class);

    record Matching(int group, long sharedSettingMs, long aheadSequence, long doneSequence) {}

    /** The setting that the time came back to, and about when its closing was written. */
    record Return(long settingMs, long timeMs) {}

    static ClockNotes in(Scratchpad pad) {
        return Objects.requireNonNullElse(
                ENVELOPE.open(new UnsafeBuffer(pad.read()), Scratchpad.WITNESS_BYTES),
                new ClockNotes(List.of(), List.of(), false, List.of(), List.of()));
    }

    /** A setting as it is noted, so that the notes do not change with every entry. */
    static long rounded(long settingMs) {
        return settingMs - settingMs % 1_000;
    }

    void writeTo(Scratchpad pad) {
        pad.write(Scratchpad.WITNESS_BYTES, ENVELOPE.seal(this));
    }
}

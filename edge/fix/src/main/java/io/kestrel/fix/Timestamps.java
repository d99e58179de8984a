package io.kestrel.fix;

import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import quickfix.FieldConvertError;
import quickfix.UtcTimestampPrecision;
import quickfix.field.converter.UtcTimestampConverter;

/** Has the library read and write each second only once, since it takes longer over a time than over a dozen other fields. */
final class Timestamps {
    static final long UNUSUAL = Long.MIN_VALUE;

    private static final int SECOND_CHARS = "20270108-14:30:00".length();
    private static final int SLOTS = 16;
    private static final AtomicReferenceArray<@Nullable Second> WRITTEN = new AtomicReferenceArray<>(SLOTS);
    /** By the last digit. */
    private static final AtomicReferenceArray<@Nullable Second> READ = new AtomicReferenceArray<>(SLOTS);

    private static final AtomicReferenceArray<@Nullable Moment> MOMENTS = new AtomicReferenceArray<>(SLOTS);

    private record Moment(long epochMs, String text) {}

    private record Second(long epochS, String text) {}

    private Timestamps() {}

    static boolean hasFraction(int chars) {
        return chars > SECOND_CHARS;
    }

    /** With milliseconds. */
    static String text(long epochMs) {
        int slot = Math.floorMod(epochMs, SLOTS);
        Moment moment = MOMENTS.get(slot);
        if (moment == null || moment.epochMs != epochMs) {
            moment = new Moment(epochMs, write(epochMs));
            MOMENTS.lazySet(slot, moment);
        }
        return moment.text;
    }

    private static String write(long epochMs) {
        long epochS = Math.floorDiv(epochMs, 1_000);
        int slot = Math.floorMod(epochS, SLOTS);
        Second second = WRITTEN.get(slot);
        if (second == null || second.epochS != epochS) {
            LocalDateTime time = LocalDateTime.ofEpochSecond(epochS, 0, ZoneOffset.UTC);
            second = new Second(epochS, UtcTimestampConverter.convert(time, UtcTimestampPrecision.SECONDS));
            WRITTEN.set(slot, second);
        }
        int millis = Math.floorMod(epochMs, 1_000);
        return second.text + '.' + millis / 100 + millis / 10 % 10 + millis % 10;
    }

    /** {@link #UNUSUAL} unless it is a second as the library writes it, and then nothing, or a point and 3, 6 or 9 digits. */
    static long epochMs(String text, int start, int end) {
        int point = start + SECOND_CHARS;
        int digits = end - point - 1;
        if (digits != -1 && ((digits != 3 && digits != 6 && digits != 9) || text.charAt(point) != '.')) {
            return UNUSUAL;
        }
        int millis = 0;
        for (int i = 1; i <= digits; i++) {
            char next = text.charAt(point + i);
            if (next < '0' || next > '9') {
                return UNUSUAL;
            }
            millis = i <= 3 ? 10 * millis + next - '0' : millis;
        }
        int slot = text.charAt(point - 1) % SLOTS;
        Second second = READ.get(slot);
        if (second == null || !text.startsWith(second.text, start)) {
            second = read(text.substring(start, point));
            READ.set(slot, second);
        }
        return second == null ? UNUSUAL : 1_000 * second.epochS + millis;
    }

    private static @Nullable Second read(String text) {
        try {
            LocalDateTime time = UtcTimestampConverter.convertToLocalDateTime(text);
            return UtcTimestampConverter.convert(time, UtcTimestampPrecision.SECONDS)
                            .equals(text)
                    ? new Second(time.toEpochSecond(ZoneOffset.UTC), text)
                    : null;
        } catch (FieldConvertError e) {
            return null;
        }
    }
}

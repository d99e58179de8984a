package io.kestrel.fix;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quickfix.FieldConvertError;
import quickfix.FieldException;
import quickfix.UtcTimestampPrecision;
import quickfix.field.SessionRejectReason;
import quickfix.field.converter.UtcTimestampConverter;

/** Has the library read and write each second only once, since it takes longer over a time than over a dozen other fields. */
final class Timestamps {
    static final long UNUSUAL = Long.MIN_VALUE;

    private static final int SECOND_CHARS = "20270108-14:30:00".length();
    private static final String LEAP_SECOND = "23:59:60";
    private static final Pattern TIME =
            Pattern.compile("(\\d{8})-(\\d\\d:\\d\\d:\\d\\d(?:\\.\\d{3})?)(?:(?<=\\.\\d{3})(?:\\d{3}){1,3})?");
    private static final int SLOTS = 16;
    private static final AtomicReferenceArray<@Nullable Second> WRITTEN = new AtomicReferenceArray<>(SLOTS);
    /** By the last digit. */
    private static final AtomicReferenceArray<@Nullable Second> READ = new AtomicReferenceArray<>(SLOTS);

    private static final AtomicReferenceArray<@Nullable Moment> MOMENTS = new AtomicReferenceArray<>(SLOTS);

    private record Moment(long epochMs, String text) {}

    private record Second(long epochS, String text) {}

    private Timestamps() {}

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

    /**
     * Any time that FIX allows, as Unix time, in which all of a leap second falls on the start of the next day. The library refuses that
     * second, and takes 30 February for the 28th.
     */
    static long parse(int tag, String text) {
        Matcher parts = TIME.matcher(text);
        try {
            if (parts.matches()) {
                LocalDate day = LocalDate.parse(parts.group(1), DateTimeFormatter.BASIC_ISO_DATE);
                LocalDateTime time = parts.group(2).startsWith(LEAP_SECOND)
                        ? day.plusDays(1).atStartOfDay()
                        : day.atTime(LocalTime.parse(parts.group(2)));
                return time.toInstant(ZoneOffset.UTC).toEpochMilli();
            }
        } catch (DateTimeParseException noSuchTime) {
            // Refused below, like any other text.
        }
        throw new FieldException(SessionRejectReason.INCORRECT_DATA_FORMAT_FOR_VALUE, tag);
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

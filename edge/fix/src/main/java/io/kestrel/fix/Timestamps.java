package io.kestrel.fix;

import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.Group;
import quickfix.Message;
import quickfix.MessageFactory;
import quickfix.UtcTimestampPrecision;
import quickfix.field.MsgType;
import quickfix.field.converter.UtcTimestampConverter;

/** Has the library read and write each second only once, since it takes longer over a time than over a dozen other fields. */
final class Timestamps {
    /** Makes the library's usual messages, with headers that use this. */
    static final MessageFactory MESSAGES = new MessageFactory() {
        @Override
        public Message create(String beginString, String type) {
            Message message = new QuickMessage();
            message.getHeader().setString(MsgType.FIELD, type);
            return message;
        }

        @Override
        public Group create(String beginString, String type, int countTag) {
            throw new IllegalArgumentException("the library makes groups from its dictionary");
        }
    };

    private static final int SECOND_CHARS = "20270108-14:30:00".length();
    private static final int SLOTS = 16;
    private static final AtomicReferenceArray<@Nullable Second> WRITTEN = new AtomicReferenceArray<>(SLOTS);
    /** By the last digit. */
    private static final AtomicReferenceArray<@Nullable Second> READ = new AtomicReferenceArray<>(SLOTS);

    private record Second(long epochS, LocalDateTime time, String text) {}

    private Timestamps() {}

    /** With milliseconds. */
    static String text(long epochMs) {
        long epochS = Math.floorDiv(epochMs, 1_000);
        int slot = Math.floorMod(epochS, SLOTS);
        Second second = WRITTEN.get(slot);
        if (second == null || second.epochS != epochS) {
            LocalDateTime time = LocalDateTime.ofEpochSecond(epochS, 0, ZoneOffset.UTC);
            second = new Second(epochS, time, UtcTimestampConverter.convert(time, UtcTimestampPrecision.SECONDS));
            WRITTEN.set(slot, second);
        }
        int millis = Math.floorMod(epochMs, 1_000);
        return second.text + '.' + millis / 100 + millis / 10 % 10 + millis % 10;
    }

    /** What follows the seconds, in nanoseconds. Negative unless it is nothing, or a point and 3, 6 or 9 digits. */
    private static int fractionNs(String text) {
        int digits = text.length() - SECOND_CHARS - 1;
        if (digits == -1) {
            return 0;
        }
        if ((digits != 3 && digits != 6 && digits != 9) || text.charAt(SECOND_CHARS) != '.') {
            return -1;
        }
        int nanos = 0;
        for (int i = 0; i < 9; i++) {
            char next = i < digits ? text.charAt(SECOND_CHARS + 1 + i) : '0';
            if (next < '0' || next > '9') {
                return -1;
            }
            nanos = 10 * nanos + next - '0';
        }
        return nanos;
    }

    @SuppressWarnings("serial")
    private static final class QuickMessage extends Message {
        @Override
        protected Header newHeader() {
            return new QuickHeader();
        }
    }

    @SuppressWarnings("serial")
    private static final class QuickHeader extends Message.Header {
        @Override
        public LocalDateTime getUtcTimeStamp(int field) throws FieldNotFound {
            String text = getString(field);
            int nanos = fractionNs(text);
            // The library takes 24:00:00 for midnight, but no fraction after it.
            if (nanos < 0 || text.startsWith("24", "20270108-".length())) {
                return super.getUtcTimeStamp(field);
            }
            int slot = text.charAt(SECOND_CHARS - 1) % SLOTS;
            Second second = READ.get(slot);
            if (second == null || !text.startsWith(second.text)) {
                LocalDateTime time = super.getUtcTimeStamp(field).withNano(0);
                second = new Second(time.toEpochSecond(ZoneOffset.UTC), time, text.substring(0, SECOND_CHARS));
                READ.set(slot, second);
            }
            return second.time.withNano(nanos);
        }
    }
}

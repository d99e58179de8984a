package io.kestrel.fix;

import io.kestrel.platform.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import quickfix.field.BeginString;
import quickfix.field.CheckSum;

/**
 * Cuts a byte stream into FIX messages, of any version, by their BodyLength. The engine checks what is inside. The bytes between
 * messages are passed on as {@link #isGarbled garbled}, since they too take time and fill the socket. {@link GarbledBytes}
 * decides whether a message behind them counts.
 */
final class FixFramer extends ByteToMessageDecoder {
    static final int MAX_BODY_BYTES = 4 << 10;
    static final String BEGIN_STRING = "8=FIX.4.4\u0001";

    private static final String GARBLED = "?";

    /** In these, {@code #} stands for a digit. */
    private static final String START = "8=FIX.#.#\u00019=";

    private static final String LATER_START = "8=FIXT.#.#\u00019=";
    private static final String TRAILER = "\u000110=###\u0001";

    private static final int MAX_LENGTH_DIGITS = 9;

    /** In place of a place in the buffer: it does not fit there, or that depends on bytes that have yet to come. */
    private static final int NO = -1;

    private static final int NOT_YET = -2;

    static boolean isGarbled(String text) {
        return text.startsWith(GARBLED);
    }

    /** Without the mark of garbled bytes. */
    static String bytesOf(String text) {
        return isGarbled(text) ? text.substring(GARBLED.length()) : text;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        int start = in.readerIndex();
        int end = endOfMessage(in, start);
        while (end == NO) {
            end = endOfMessage(in, ++start);
        }
        if (start > in.readerIndex()) {
            out.add(GARBLED + read(in, start));
        }
        if (end != NOT_YET) {
            out.add(read(in, end));
        }
    }

    private static String read(ByteBuf in, int end) {
        return in.readCharSequence(end - in.readerIndex(), StandardCharsets.ISO_8859_1)
                .toString();
    }

    private static int endOfMessage(ByteBuf in, int start) {
        int digits = endOf(START, in, start);
        digits = digits == NO ? endOf(LATER_START, in, start) : digits;
        if (digits < 0) {
            return digits;
        }
        int bodyBytes = 0;
        int at = digits;
        for (; at < in.writerIndex() && at - digits < MAX_LENGTH_DIGITS && isDigit(in.getByte(at)); at++) {
            bodyBytes = 10 * bodyBytes + in.getByte(at) - '0';
        }
        if (bodyBytes > MAX_BODY_BYTES) {
            in.skipBytes(in.readableBytes());
            throw new MalformedException("BodyLength must be at most " + MAX_BODY_BYTES);
        }
        if (at == in.writerIndex()) {
            return NOT_YET;
        }
        if (at == digits || in.getByte(at) != 1) {
            return NO;
        }
        int end = endOf(TRAILER, in, at + bodyBytes);
        return end == NOT_YET && hasEndedEarly(in, at + 1) ? NO : end;
    }

    /**
     * Whether its fields have led to a CheckSum, which in a well-formed message they do only at its end. A BodyLength that is too high must
     * not hold up the messages that follow.
     */
    private static boolean hasEndedEarly(ByteBuf in, int body) {
        Fields fields = Fields.ofStart(in.toString(body, in.writerIndex() - body, StandardCharsets.ISO_8859_1));
        while (fields.next() && !fields.hasOverrun() && fields.tag() != BeginString.FIELD) {
            if (fields.tag() == CheckSum.FIELD) {
                return fields.fault() == null && endOf(START, in, body + fields.nextAt()) >= 0;
            }
        }
        return false;
    }

    private static int endOf(String pattern, ByteBuf in, int start) {
        for (int i = 0; i < pattern.length(); i++) {
            if (start + i >= in.writerIndex()) {
                return NOT_YET;
            }
            byte next = in.getByte(start + i);
            if (pattern.charAt(i) == '#' ? !isDigit(next) : next != pattern.charAt(i)) {
                return NO;
            }
        }
        return start + pattern.length();
    }

    private static boolean isDigit(byte next) {
        return next >= '0' && next <= '9';
    }
}

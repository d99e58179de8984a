package io.kestrel.fix;

import io.kestrel.platform.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Cuts a byte stream into FIX messages by their BodyLength. The engine checks what is inside. */
final class FixFramer extends ByteToMessageDecoder {
    static final int MAX_BODY_BYTES = 4 << 10;

    static final String BEGIN_STRING = "8=FIX.4.4\u0001";

    private static final String START = BEGIN_STRING + "9=";
    private static final int MAX_LENGTH_DIGITS = 9;
    private static final int TRAILER_BYTES = "10=000\u0001".length();

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        int start = in.readerIndex();
        int bodyBytes = 0;
        for (int at = 0; at < in.readableBytes(); at++) {
            byte next = in.getByte(start + at);
            if (at < START.length()) {
                require(next == START.charAt(at), in, "a message must start with 8=FIX.4.4 and BodyLength");
            } else if (next != 1) {
                boolean digit = next >= '0' && next <= '9' && at < START.length() + MAX_LENGTH_DIGITS;
                bodyBytes = 10 * bodyBytes + next - '0';
                require(
                        digit && bodyBytes <= MAX_BODY_BYTES,
                        in,
                        "BodyLength must be a number of at most " + MAX_BODY_BYTES);
            } else {
                int messageBytes = at + 1 + bodyBytes + TRAILER_BYTES;
                if (in.readableBytes() >= messageBytes) {
                    out.add(in.toString(start, messageBytes, StandardCharsets.ISO_8859_1));
                    in.skipBytes(messageBytes);
                }
                return;
            }
        }
    }

    private static void require(boolean condition, ByteBuf in, String rule) {
        if (!condition) {
            in.skipBytes(in.readableBytes());
            throw new MalformedException(rule);
        }
    }
}

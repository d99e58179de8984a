package io.kestrel.protocol;

import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;

/** CRC-32C that can be continued from a stored value, which {@link CRC32C} does not offer. */
public final class Checksum {
    private static final int POLYNOMIAL = 0x82F63B78;

    private static final class Tools {
        final CRC32C crc = new CRC32C();
        final byte[] piece = new byte[8 << 10];
    }

    private static final ThreadLocal<Tools> TOOLS = ThreadLocal.withInitial(Tools::new);

    private Checksum() {}

    public static int extend(int checksum, DirectBuffer bytes) {
        return extend(checksum, bytes, 0, bytes.capacity());
    }

    /** The checksum of whatever gave {@code checksum}, followed by these bytes. The checksum of nothing is 0. */
    public static int extend(int checksum, DirectBuffer bytes, int offset, int length) {
        Tools tools = TOOLS.get();
        CRC32C crc = tools.crc;
        resume(crc, checksum);
        byte[] array = bytes.byteArray();
        if (array != null) {
            crc.update(array, bytes.wrapAdjustment() + offset, length);
        } else {
            // A view for the CRC to read would be garbage, and the piece stays in the cache.
            for (int done = 0; done < length; ) {
                int count = Math.min(length - done, tools.piece.length);
                bytes.getBytes(offset + done, tools.piece, 0, count);
                crc.update(tools.piece, 0, count);
                done += count;
            }
        }
        return (int) crc.getValue();
    }

    /** Runs the register backwards to find the four bytes that take a fresh CRC to the wanted value. */
    private static void resume(CRC32C crc, int checksum) {
        int register = ~checksum;
        for (int bit = 0; bit < Integer.SIZE; bit++) {
            register = register < 0 ? ((register ^ POLYNOMIAL) << 1) | 1 : register << 1;
        }
        crc.reset();
        for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
            crc.update(~register >>> shift);
        }
    }
}

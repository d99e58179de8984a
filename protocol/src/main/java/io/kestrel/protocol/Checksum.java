package io.kestrel.protocol;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;

/** CRC-32C that can be continued from a stored value, which {@link CRC32C} does not offer. */
public final class Checksum {
    private static final int POLYNOMIAL = 0x82F63B78;

    private Checksum() {}

    public static int extend(int checksum, DirectBuffer bytes) {
        return extend(checksum, bytes, 0, bytes.capacity());
    }

    /** The checksum of whatever gave {@code checksum}, followed by these bytes. The checksum of nothing is 0. */
    public static int extend(int checksum, DirectBuffer bytes, int offset, int length) {
        CRC32C crc = resume(checksum);
        byte[] array = bytes.byteArray();
        ByteBuffer direct = bytes.byteBuffer();
        if (array != null) {
            crc.update(array, bytes.wrapAdjustment() + offset, length);
        } else if (direct != null) {
            crc.update(direct.duplicate().clear().slice(bytes.wrapAdjustment() + offset, length));
        } else {
            byte[] copy = new byte[length];
            bytes.getBytes(offset, copy);
            crc.update(copy);
        }
        return (int) crc.getValue();
    }

    /** Runs the register backwards to find the four bytes that take a fresh CRC to the wanted value. */
    private static CRC32C resume(int checksum) {
        int register = ~checksum;
        for (int bit = 0; bit < Integer.SIZE; bit++) {
            register = register < 0 ? ((register ^ POLYNOMIAL) << 1) | 1 : register << 1;
        }
        CRC32C crc = new CRC32C();
        for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
            crc.update(~register >>> shift);
        }
        return crc;
    }
}

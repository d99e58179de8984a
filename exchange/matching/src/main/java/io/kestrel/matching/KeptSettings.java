package io.kestrel.matching;

import io.kestrel.protocol.Settings;
import io.kestrel.state.Memory;
import io.kestrel.state.Table;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The first order-management group's latest {@link Settings}, kept for the groups that have yet to be told. Matching acts on none of them. */
final class KeptSettings {
    /** Enough for the longest, encoded. */
    private static final int WORDS = 9;

    /** By instrument. None is removed, so they are numbered from 1. */
    private final Table rows;

    KeptSettings(Memory memory) {
        rows = new Table(memory, WORDS);
    }

    boolean isEmpty() {
        return rows.size() == 0;
    }

    void keep(Settings settings) {
        DirectBuffer encoded = Settings.CODEC.encode(settings);
        UnsafeBuffer padded = new UnsafeBuffer(new byte[WORDS * Long.BYTES]);
        padded.putBytes(0, encoded, 0, encoded.capacity());
        int row = rows.findOrInsert(settings.instrument(), 0);
        for (int word = 0; word < WORDS; word++) {
            rows.set(row, word, padded.getLong(word * Long.BYTES, ByteOrder.LITTLE_ENDIAN));
        }
    }

    Stream<Settings> all() {
        return IntStream.rangeClosed(1, rows.size()).mapToObj(this::read);
    }

    private Settings read(int row) {
        UnsafeBuffer padded = new UnsafeBuffer(new byte[WORDS * Long.BYTES]);
        for (int word = 0; word < WORDS; word++) {
            padded.putLong(word * Long.BYTES, rows.get(row, word), ByteOrder.LITTLE_ENDIAN);
        }
        return Settings.CODEC.decode(padded);
    }
}

package io.kestrel.protocol;

/**
 * How a {@link Codec} writes and reads one type. A value's version is the latest among the fields that lead to it.
 *
 * @param versions has bit N set if a field within the type is of version N
 */
record Shape(Encoder encoder, Decoder decoder, int versions) {
    static final int FIRST_VERSION = 1 << 1;

    int newest() {
        return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(versions);
    }

    interface Encoder {
        /** Writes the parts of the value that belong in one section. */
        void write(Object value, int version, int section, Writer out);
    }

    interface Decoder {
        /** {@code sections} has a reader for each version that the message holds. */
        Object read(Reader[] sections, int version);
    }
}

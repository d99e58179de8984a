package io.kestrel.protocol;

/**
 * How a {@link Codec} writes and reads one type. A value's {@code version} is the latest among the fields that lead to it.
 *
 * @param newest the latest version among the fields within the type
 */
record Shape(Encoder encoder, Decoder decoder, int newest) {
    interface Encoder {
        /** Writes the parts of the value that belong in one section. */
        void write(Object value, int version, int section, Writer out);
    }

    interface Decoder {
        /** {@code sections} has a reader for each version that the message holds. */
        Object read(Reader[] sections, int version);
    }
}

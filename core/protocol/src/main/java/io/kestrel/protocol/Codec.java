package io.kestrel.protocol;

import org.agrona.DirectBuffer;

/**
 * Encodes records field by field, for everything that is sent once a batch or less often.
 *
 * <p>Fields may be {@code long}, {@code int}, {@code boolean}, {@code String}, enums, {@code DirectBuffer}, lists,
 * records, and sealed interfaces whose records carry a {@link Tag}. A decoded {@code DirectBuffer} is a view of the
 * input, not a copy. A codec holds no state, so threads may share it.
 *
 * <p>A message is one section for each version: first the fields of version 1, at any depth, then those {@link Since}
 * version 2, and so on. So an older message is a prefix of the newer one, and neither end needs the other's version.
 */
public final class Codec<T> {
    private final Class<T> type;
    private final Shape shape;

    private Codec(Class<T> type) {
        this.type = type;
        this.shape = Shapes.of(type);
    }

    public static <T> Codec<T> of(Class<T> type) {
        return new Codec<>(type);
    }

    /** Whether the encoded member of a sealed interface is of this kind, by its {@link Tag} alone. */
    public static boolean isOfKind(DirectBuffer encoded, Class<? extends Record> kind) {
        return encoded.capacity() > 0
                && (encoded.getByte(0) & 0xFF) == kind.getAnnotation(Tag.class).value();
    }

    public Writer write(T value, Writer out) {
        return write(value, out, Integer.MAX_VALUE);
    }

    /** Leaves out the fields of later versions, for a reader of version 1, which rejects them. */
    public Writer write(T value, Writer out, int version) {
        for (int left = shape.versionsOf(value); left != 0 && firstOf(left) <= version; left &= left - 1) {
            shape.write(value, 1, firstOf(left), out);
        }
        return out;
    }

    public DirectBuffer encode(T value) {
        return write(value, new Writer()).view();
    }

    public DirectBuffer encode(T value, int version) {
        return write(value, new Writer(), version).view();
    }

    /** If the type has later fields, nothing but the value may be left in the reader. */
    public T read(Reader in) {
        Object value = shape.read(in, 1);
        if (!(value instanceof Shape.Unfinished begun)) {
            return type.cast(value);
        }
        for (int left = begun.shape().versions & ~Shape.FIRST_VERSION;
                left != 0 && in.remaining() > 0;
                left &= left - 1) {
            begun.readOn(in, firstOf(left));
        }
        return type.cast(begun.finish());
    }

    private static int firstOf(int versions) {
        return Integer.numberOfTrailingZeros(versions);
    }

    /** Decodes the value at the start of a buffer. What follows is a later version's. */
    public T decode(DirectBuffer bytes) {
        return read(new Reader().wrap(bytes));
    }
}

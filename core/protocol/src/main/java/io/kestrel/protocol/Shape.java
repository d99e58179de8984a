package io.kestrel.protocol;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.MalformedException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** How a {@link Codec} writes and reads one type. A value's version is the latest among the fields that lead to it. */
abstract sealed class Shape {
    static final int FIRST_VERSION = 1 << 1;

    /** Has bit N set if a field within the type is of version N. */
    final int versions;

    private Shape(int versions) {
        this.versions = versions;
    }

    /** Writes the parts of the value that belong in one section. */
    abstract void write(Object value, int version, int section, Writer out);

    /** Reads the value from its own version's section. Gives an {@link Unfinished} if later ones may have more of it. */
    abstract Object read(Reader in, int version);

    /** The value in a message that ends before its section. */
    abstract Object absent();

    /** The {@link #versions} that this value can have. */
    int versionsOf(Object value) {
        return versions;
    }

    /** A number, a truth value, a constant, a text or bytes. They share a class, so that calls to them are inlined. */
    static final class Plain extends Shape {
        enum Kind {
            LONG,
            INT,
            BOOLEAN,
            BYTES,
            STRING,
            ENUM
        }

        private final Kind kind;

        /** An enum's constants. Of any other kind, only the absent value. */
        private final Object[] values;

        Plain(Kind kind, Object... values) {
            super(FIRST_VERSION);
            this.kind = kind;
            this.values = values;
        }

        @Override
        @SuppressWarnings("EnumOrdinal") // That is the format.
        void write(Object value, int version, int section, Writer out) {
            if (version == section) {
                switch (kind) {
                    case LONG -> out.varint((Long) value);
                    case INT -> out.varint(Integer.toUnsignedLong((Integer) value));
                    case BOOLEAN -> out.u8((Boolean) value ? 1 : 0);
                    case BYTES -> writeBytes((DirectBuffer) value, out);
                    case STRING -> writeString((String) value, out);
                    case ENUM -> out.u8(((Enum<?>) value).ordinal());
                }
            }
        }

        @Override
        Object read(Reader in, int version) {
            return switch (kind) {
                case LONG -> Long.valueOf(in.varint());
                case INT -> Integer.valueOf(readInt(in));
                case BOOLEAN -> Boolean.valueOf(in.u8() != 0);
                case BYTES -> readBytes(in);
                case STRING -> readString(in);
                case ENUM -> in.choice(values);
            };
        }

        @Override
        Object absent() {
            return values[0];
        }

        private static int readInt(Reader in) {
            long value = in.varint();
            if (value >>> Integer.SIZE != 0) {
                throw new MalformedException(Long.toUnsignedString(value) + " does not fit in 32 bits");
            }
            return (int) value;
        }

        private static void writeBytes(DirectBuffer bytes, Writer out) {
            out.varint(bytes.capacity()).bytes(bytes);
        }

        private static DirectBuffer readBytes(Reader in) {
            int length = in.count();
            return new UnsafeBuffer(in.buffer(), in.skip(length), length);
        }

        private static void writeString(String text, Writer out) {
            int start = out.length();
            int at = out.varint(text.length()).length();
            byte[] bytes = out.room(text.length());
            int all = 0;
            for (int i = 0; i < text.length(); i++) {
                all |= text.charAt(i);
                bytes[at++] = (byte) text.charAt(i);
            }
            out.extendTo(all < 0x80 ? at : start);
            if (all >= 0x80) {
                writeBytes(new UnsafeBuffer(text.getBytes(StandardCharsets.UTF_8)), out);
            }
        }

        private static String readString(Reader in) {
            int length = in.count();
            return RecentStrings.decode(in.buffer(), in.skip(length), length);
        }
    }

    /** A list or a record. */
    abstract static sealed class Composite extends Shape {
        private Composite(int versions) {
            super(versions);
        }

        abstract Shape shapeAt(int part);

        abstract int sinceAt(int part);

        abstract Object make(Object[] parts);

        final Object readParts(int count, Reader in, int version) {
            Object[] parts = new Object[count];
            for (int part = 0; part < count; part++) {
                if (sinceAt(part) <= version) {
                    Shape shape = shapeAt(part);
                    parts[part] = shape instanceof Plain plain ? plain.read(in, version) : shape.read(in, version);
                }
            }
            return versions >>> version > 1 ? new Unfinished(this, parts) : make(parts);
        }
    }

    /** A record is made with all its fields at once, so its parts wait here for the later sections. Those not yet read are null. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Unfinished(Composite shape, @Nullable Object[] parts) {
        void readOn(Reader in, int section) {
            for (int part = 0; part < parts.length; part++) {
                if (parts[part] instanceof Unfinished inner) {
                    inner.readOn(in, section);
                } else if (parts[part] == null && shape.sinceAt(part) == section) {
                    parts[part] = shape.shapeAt(part).read(in, section);
                }
            }
        }

        Object finish() {
            Object[] whole = new Object[parts.length];
            for (int at = 0; at < whole.length; at++) {
                Object part = parts[at];
                whole[at] = part == null
                        ? shape.shapeAt(at).absent()
                        : part instanceof Unfinished inner ? inner.finish() : part;
            }
            return shape.make(whole);
        }
    }

    static final class OfList extends Composite {
        private final Shape element;

        OfList(Shape element) {
            super(element.versions);
            this.element = element;
        }

        @Override
        void write(Object value, int version, int section, Writer out) {
            List<?> items = (List<?>) value;
            if (version == section) {
                out.varint(items.size());
            }
            for (Object item : items) {
                element.write(item, version, section, out);
            }
        }

        @Override
        Object read(Reader in, int version) {
            int size = in.count();
            if (size > in.remaining()) {
                throw new MalformedException("a list of " + size + " items has " + in.remaining() + " bytes");
            }
            return size == 0 ? absent() : readParts(size, in, version);
        }

        @Override
        Object absent() {
            return List.of();
        }

        @Override
        Shape shapeAt(int part) {
            return element;
        }

        @Override
        int sinceAt(int part) {
            return 1;
        }

        @Override
        Object make(Object[] parts) {
            return List.of(parts);
        }
    }

    record Field(java.lang.reflect.Field member, Shape shape, int since) {
        /** The sections that have some of it, within a value of that version. Nothing within a field is older than the field. */
        int sections(int version) {
            int own = Math.max(version, since);
            return ((shape.versions >> own) | 1) << own;
        }

        /** Numbers are most of the fields, and are written without a box. */
        void write(Object owner, int version, int section, Writer out) {
            try {
                if (member.getType() == long.class) {
                    out.varint(member.getLong(owner));
                } else if (member.getType() == int.class) {
                    out.varint(Integer.toUnsignedLong(member.getInt(owner)));
                } else {
                    shape.write(member.get(owner), Math.max(version, since), section, out);
                }
            } catch (IllegalAccessException e) {
                throw new LinkageError(e.getMessage(), e);
            }
        }
    }

    static final class OfRecord extends Composite {
        private final Constructor<?> constructor;
        private final Field[] fields;

        OfRecord(Constructor<?> constructor, List<Field> fields) {
            super(fields.stream().mapToInt(field -> field.sections(1)).reduce(FIRST_VERSION, (a, b) -> a | b));
            this.constructor = constructor;
            this.fields = fields.toArray(Field[]::new);
        }

        @Override
        void write(Object value, int version, int section, Writer out) {
            for (Field field : fields) {
                if ((field.sections(version) >>> section & 1) != 0) {
                    field.write(value, version, section, out);
                }
            }
        }

        @Override
        Object read(Reader in, int version) {
            return readParts(fields.length, in, version);
        }

        @Override
        Object absent() {
            return new Unfinished(this, new Object[fields.length]).finish();
        }

        @Override
        Shape shapeAt(int part) {
            return fields[part].shape;
        }

        @Override
        int sinceAt(int part) {
            return fields[part].since;
        }

        /** A record's constructor may reject its fields, which makes the input malformed. */
        @Override
        Object make(Object[] parts) {
            try {
                return constructor.newInstance(parts);
            } catch (InvocationTargetException e) {
                throw new MalformedException(String.valueOf(e.getCause()));
            } catch (ReflectiveOperationException e) {
                throw new LinkageError(e.getMessage(), e);
            }
        }
    }

    /** The records of a sealed interface. */
    static final class OfFamily extends Shape {
        record Case(int tag, Shape shape) {}

        private final String name;
        private final Map<Class<?>, Case> byClass;
        private final @Nullable Shape[] byTag = new Shape[256];

        OfFamily(Class<?> family, Map<Class<?>, Case> byClass) {
            super(byClass.values().stream()
                    .mapToInt(member -> member.shape.versions)
                    .reduce(FIRST_VERSION, (a, b) -> a | b));
            this.name = family.getSimpleName();
            this.byClass = byClass;
            for (Case member : byClass.values()) {
                if (byTag[member.tag] != null) {
                    throw new IllegalArgumentException(family + " uses tag " + member.tag + " twice");
                }
                byTag[member.tag] = member.shape;
            }
        }

        @Override
        void write(Object value, int version, int section, Writer out) {
            Case member = caseOf(value);
            member.shape.write(value, version, section, version == section ? out.u8(member.tag) : out);
        }

        @Override
        Object read(Reader in, int version) {
            int tag = in.u8();
            Shape member = byTag[tag];
            if (member == null) {
                throw new MalformedException(tag + " is not a known kind of " + name);
            }
            return member.read(in, version);
        }

        @Override
        Object absent() {
            throw new MalformedException("the message has no " + name);
        }

        @Override
        int versionsOf(Object value) {
            return caseOf(value).shape.versions;
        }

        private Case caseOf(Object value) {
            return requireNonNull(byClass.get(value.getClass()));
        }
    }
}

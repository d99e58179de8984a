package io.kestrel.protocol;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.MalformedException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Works out a type's {@link Shape} by reflection. */
final class Shapes {
    /** Reflection generates classes for each constructor that it uses often, so a type is looked at only once. */
    private static final ClassValue<Shape> KNOWN = new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
            return shapeOf(type);
        }
    };

    private Shapes() {}

    static Shape of(Class<?> type) {
        return KNOWN.get(type);
    }

    private static Shape shapeOf(Type generic) {
        if (generic instanceof ParameterizedType list && list.getRawType() == List.class) {
            return listOf(shapeOf(list.getActualTypeArguments()[0]));
        }
        Class<?> type = (Class<?>) generic;
        if (type == long.class || type == Long.class) {
            return plain((value, out) -> out.varint((Long) value), Reader::varint, 0L);
        } else if (type == int.class || type == Integer.class) {
            return plain((value, out) -> out.varint(Integer.toUnsignedLong((Integer) value)), Shapes::readInt, 0);
        } else if (type == boolean.class) {
            return plain((value, out) -> out.u8((Boolean) value ? 1 : 0), in -> in.u8() != 0, false);
        } else if (type == DirectBuffer.class) {
            return plain(
                    (value, out) -> writeBytes((DirectBuffer) value, out),
                    Shapes::readBytes,
                    new UnsafeBuffer(new byte[0]));
        } else if (type == String.class) {
            return plain((value, out) -> writeString((String) value, out), Shapes::readString, "");
        } else if (type.isEnum()) {
            List<?> values = List.of(type.getEnumConstants());
            Object[] byCode = values.toArray();
            return plain((value, out) -> out.u8(values.indexOf(value)), in -> in.choice(byCode), byCode[0]);
        } else if (type.isRecord()) {
            return recordOf(type);
        } else if (type.isSealed()) {
            return familyOf(type);
        }
        throw new IllegalArgumentException("cannot encode " + type);
    }

    private static Shape plain(BiConsumer<Object, Writer> write, Function<Reader, Object> read, Object absent) {
        return new Shape(
                (value, version, section, out) -> {
                    if (version == section) {
                        write.accept(value, out);
                    }
                },
                (sections, version) -> version > sections.length ? absent : read.apply(sections[version - 1]),
                Shape.FIRST_VERSION);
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
        for (int i = 0; i < text.length(); i++) {
            if (text.charAt(i) >= 0x80) {
                writeBytes(new UnsafeBuffer(text.getBytes(StandardCharsets.UTF_8)), out);
                return;
            }
        }
        out.varint(text.length());
        for (int i = 0; i < text.length(); i++) {
            out.u8(text.charAt(i));
        }
    }

    private static String readString(Reader in) {
        int length = in.count();
        return RecentStrings.decode(in.buffer(), in.skip(length), length);
    }

    private static Shape listOf(Shape element) {
        return new Shape(
                (value, version, section, out) -> {
                    if (version == section) {
                        out.varint(((List<?>) value).size());
                    }
                    ((List<?>) value).forEach(item -> element.encoder().write(item, version, section, out));
                },
                (sections, version) -> {
                    Object[] items = new Object[version > sections.length ? 0 : readSize(sections[version - 1])];
                    Arrays.setAll(items, i -> element.decoder().read(sections, version));
                    return List.of(items);
                },
                element.versions());
    }

    private static int readSize(Reader in) {
        int size = in.count();
        if (size > in.remaining()) {
            throw new MalformedException("a list of " + size + " items has " + in.remaining() + " bytes");
        }
        return size;
    }

    private record Field(java.lang.reflect.Field member, Shape shape, int since) {
        static Field of(RecordComponent component) {
            Since since = component.getAnnotation(Since.class);
            var member = reflect(() -> component.getDeclaringRecord().getDeclaredField(component.getName()));
            member.setAccessible(true);
            return new Field(member, shapeOf(component.getGenericType()), since == null ? 1 : since.value());
        }

        /** Numbers are most of the fields, and are written without a box. */
        void write(Object owner, int version, int section, Writer out) {
            try {
                if (version == section && member.getType() == long.class) {
                    out.varint(member.getLong(owner));
                } else if (version == section && member.getType() == int.class) {
                    out.varint(Integer.toUnsignedLong(member.getInt(owner)));
                } else if (version == section || !member.getType().isPrimitive()) {
                    shape.encoder().write(member.get(owner), version, section, out);
                }
            } catch (IllegalAccessException e) {
                throw new LinkageError(e.getMessage(), e);
            }
        }

        int newest() {
            return Math.max(since, shape.newest());
        }

        /** Nothing within a field is older than the field. */
        int versions() {
            return ((shape.versions() >> since) | 1) << since;
        }
    }

    private static Shape recordOf(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        Field[] fields = Arrays.stream(components).map(Field::of).toArray(Field[]::new);
        Class<?>[] types =
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        Constructor<?> constructor = reflect(() -> type.getDeclaredConstructor(types));
        constructor.setAccessible(true);
        return new Shape(
                (value, version, section, out) -> {
                    for (Field field : fields) {
                        if (section <= Math.max(version, field.newest())) {
                            field.write(value, Math.max(version, field.since), section, out);
                        }
                    }
                },
                (sections, version) -> {
                    Object[] values = new Object[fields.length];
                    for (int i = 0; i < fields.length; i++) {
                        values[i] = fields[i].shape.decoder().read(sections, Math.max(version, fields[i].since));
                    }
                    return reflect(() -> constructor.newInstance(values));
                },
                Arrays.stream(fields).mapToInt(Field::versions).reduce(Shape.FIRST_VERSION, (a, b) -> a | b));
    }

    private static Shape familyOf(Class<?> family) {
        record Case(int tag, Shape shape) {}
        Map<Class<?>, Case> byClass = new HashMap<>();
        Case[] byTag = new Case[256];
        recordsOf(family).forEach(member -> {
            int tag = requireNonNull(member.getAnnotation(Tag.class), member + " has no tag")
                    .value();
            if (byTag[tag] != null) {
                throw new IllegalArgumentException(family + " uses tag " + tag + " twice");
            }
            byTag[tag] = new Case(tag, recordOf(member));
            byClass.put(member, byTag[tag]);
        });
        return new Shape(
                (value, version, section, out) -> {
                    Case member = requireNonNull(byClass.get(value.getClass()));
                    member.shape
                            .encoder()
                            .write(value, version, section, version == section ? out.u8(member.tag) : out);
                },
                (sections, version) -> {
                    if (version > sections.length) {
                        throw new MalformedException("the message has no " + family.getSimpleName());
                    }
                    int tag = sections[version - 1].u8();
                    if (byTag[tag] == null) {
                        throw new MalformedException(tag + " is not a known kind of " + family.getSimpleName());
                    }
                    return byTag[tag].shape.decoder().read(sections, version);
                },
                byClass.values().stream()
                        .mapToInt(member -> member.shape.versions())
                        .reduce(Shape.FIRST_VERSION, (a, b) -> a | b));
    }

    private static Stream<Class<?>> recordsOf(Class<?> type) {
        return type.isRecord()
                ? Stream.of(type)
                : Arrays.stream(type.getPermittedSubclasses()).flatMap(Shapes::recordsOf);
    }

    private interface Reflection<R> {
        R get() throws ReflectiveOperationException;
    }

    /** A record's constructor may reject its fields, which makes the input malformed. */
    private static <R> R reflect(Reflection<R> call) {
        try {
            return call.get();
        } catch (InvocationTargetException e) {
            throw new MalformedException(String.valueOf(e.getCause()));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }
}

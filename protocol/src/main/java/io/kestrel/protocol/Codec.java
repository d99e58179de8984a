package io.kestrel.protocol;

import static java.util.Objects.requireNonNull;

import io.kestrel.platform.MalformedException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Encodes records field by field, for everything that is sent once a batch or less often.
 *
 * <p>Fields may be {@code long}, {@code int}, {@code boolean}, {@code String}, enums, {@code DirectBuffer}, lists,
 * records, and sealed interfaces whose records carry a {@link Tag}. A decoded {@code DirectBuffer} is a view of the
 * input, not a copy. A codec holds no state, so threads may share it.
 */
public final class Codec<T> {
    private interface Decoder {
        Object read(Reader in);
    }

    private record Shape(BiConsumer<Object, Writer> encoder, Decoder decoder) {}

    /** Reflection generates classes for each accessor that it uses often, so a type is looked at only once. */
    private static final ClassValue<Shape> SHAPES = new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
            return shapeOf(type);
        }
    };

    private final Class<T> type;
    private final Shape shape;

    private Codec(Class<T> type) {
        this.type = type;
        this.shape = SHAPES.get(type);
    }

    public static <T> Codec<T> of(Class<T> type) {
        return new Codec<>(type);
    }

    public Writer write(T value, Writer out) {
        shape.encoder.accept(value, out);
        return out;
    }

    public DirectBuffer encode(T value) {
        return write(value, new Writer()).view();
    }

    public T read(Reader in) {
        return type.cast(shape.decoder.read(in));
    }

    /** Decodes a value that fills the buffer. */
    public T decode(DirectBuffer bytes) {
        Reader in = new Reader().wrap(bytes);
        T value = read(in);
        if (in.remaining() > 0) {
            throw new MalformedException(
                    in.remaining() + " stray bytes follow a " + value.getClass().getSimpleName());
        }
        return value;
    }

    private static Shape shapeOf(Type generic) {
        if (generic instanceof ParameterizedType list && list.getRawType() == List.class) {
            return listOf(shapeOf(list.getActualTypeArguments()[0]));
        }
        Class<?> type = (Class<?>) generic;
        if (type == long.class || type == Long.class) {
            return new Shape((value, out) -> out.varint((Long) value), Reader::varint);
        } else if (type == int.class || type == Integer.class) {
            return new Shape((value, out) -> out.varint(Integer.toUnsignedLong((Integer) value)), Codec::readInt);
        } else if (type == boolean.class) {
            return new Shape((value, out) -> out.u8((Boolean) value ? 1 : 0), in -> in.u8() != 0);
        } else if (type == DirectBuffer.class) {
            return new Shape((value, out) -> writeBytes((DirectBuffer) value, out), Codec::readBytes);
        } else if (type == String.class) {
            return new Shape(
                    (value, out) ->
                            writeBytes(new UnsafeBuffer(((String) value).getBytes(StandardCharsets.UTF_8)), out),
                    Codec::readString);
        } else if (type.isEnum()) {
            List<?> values = List.of(type.getEnumConstants());
            Object[] byCode = values.toArray();
            return new Shape((value, out) -> out.u8(values.indexOf(value)), in -> in.choice(byCode));
        } else if (type.isRecord()) {
            return recordOf(type);
        } else if (type.isSealed()) {
            return familyOf(type);
        }
        throw new IllegalArgumentException("cannot encode " + type);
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

    private static String readString(Reader in) {
        int length = in.count();
        return in.buffer().getStringWithoutLengthUtf8(in.skip(length), length);
    }

    private static Shape listOf(Shape element) {
        return new Shape(
                (value, out) -> {
                    out.varint(((List<?>) value).size());
                    ((List<?>) value).forEach(item -> element.encoder.accept(item, out));
                },
                in -> {
                    int size = in.count();
                    if (size > in.remaining()) {
                        throw new MalformedException("a list of " + size + " items has " + in.remaining() + " bytes");
                    }
                    Object[] items = new Object[size];
                    Arrays.setAll(items, i -> element.decoder.read(in));
                    return List.of(items);
                });
    }

    private static Shape recordOf(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        Shape[] fields =
                Arrays.stream(components).map(c -> shapeOf(c.getGenericType())).toArray(Shape[]::new);
        Method[] accessors =
                Arrays.stream(components).map(RecordComponent::getAccessor).toArray(Method[]::new);
        Class<?>[] types =
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
        Constructor<?> constructor = reflect(() -> type.getDeclaredConstructor(types));
        constructor.setAccessible(true);
        Method.setAccessible(accessors, true);
        return new Shape(
                (value, out) -> {
                    for (int i = 0; i < fields.length; i++) {
                        Method accessor = accessors[i];
                        fields[i].encoder.accept(reflect(() -> accessor.invoke(value)), out);
                    }
                },
                in -> {
                    Object[] values = new Object[fields.length];
                    for (int i = 0; i < fields.length; i++) {
                        values[i] = fields[i].decoder.read(in);
                    }
                    return reflect(() -> constructor.newInstance(values));
                });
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
                (value, out) -> {
                    Case member = requireNonNull(byClass.get(value.getClass()));
                    member.shape.encoder.accept(value, out.u8(member.tag));
                },
                in -> {
                    int tag = in.u8();
                    if (byTag[tag] == null) {
                        throw new MalformedException(tag + " is not a known kind of " + family.getSimpleName());
                    }
                    return byTag[tag].shape.decoder.read(in);
                });
    }

    private static Stream<Class<?>> recordsOf(Class<?> type) {
        return type.isRecord()
                ? Stream.of(type)
                : Arrays.stream(type.getPermittedSubclasses()).flatMap(Codec::recordsOf);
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

package io.kestrel.protocol;

import static java.util.Objects.requireNonNull;

import io.kestrel.protocol.Shape.Plain;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    static Shape of(Type generic) {
        return generic instanceof ParameterizedType list && list.getRawType() == List.class
                ? new Shape.OfList(of(list.getActualTypeArguments()[0]))
                : KNOWN.get((Class<?>) generic);
    }

    private static Shape shapeOf(Class<?> type) {
        if (type == long.class || type == Long.class) {
            return new Plain(Plain.Kind.LONG, 0L);
        } else if (type == int.class || type == Integer.class) {
            return new Plain(Plain.Kind.INT, 0);
        } else if (type == boolean.class) {
            return new Plain(Plain.Kind.BOOLEAN, false);
        } else if (type == DirectBuffer.class) {
            return new Plain(Plain.Kind.BYTES, new UnsafeBuffer(new byte[0]));
        } else if (type == String.class) {
            return new Plain(Plain.Kind.STRING, "");
        } else if (type.isEnum()) {
            return new Plain(Plain.Kind.ENUM, (Object[]) type.getEnumConstants());
        } else if (type.isRecord()) {
            return recordOf(type);
        } else if (type.isSealed()) {
            return familyOf(type);
        }
        throw new IllegalArgumentException("cannot encode " + type);
    }

    private static Shape recordOf(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        try {
            List<Shape.Field> fields = new ArrayList<>();
            for (RecordComponent component : components) {
                Since since = component.getAnnotation(Since.class);
                var member = type.getDeclaredField(component.getName());
                member.setAccessible(true);
                fields.add(new Shape.Field(member, of(component.getGenericType()), since == null ? 1 : since.value()));
            }
            Constructor<?> constructor = type.getDeclaredConstructor(
                    Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
            constructor.setAccessible(true);
            return new Shape.OfRecord(constructor, fields);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }

    private static Shape familyOf(Class<?> family) {
        Map<Class<?>, Shape.OfFamily.Case> cases = new HashMap<>();
        recordsOf(family).forEach(member -> {
            Tag tag = requireNonNull(member.getAnnotation(Tag.class), member + " has no tag");
            cases.put(member, new Shape.OfFamily.Case(tag.value(), of(member)));
        });
        return new Shape.OfFamily(family, cases);
    }

    private static Stream<Class<?>> recordsOf(Class<?> type) {
        return type.isRecord()
                ? Stream.of(type)
                : Arrays.stream(type.getPermittedSubclasses()).flatMap(Shapes::recordsOf);
    }
}

package io.kestrel.oms;

import static java.util.Objects.requireNonNull;

import io.kestrel.state.Memory;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Names each array of a machine's {@link Memory} by the first path of fields that leads to it, in the order of their declarations. */
final class ArrayNames {
    private final IdentityHashMap<Object, String> paths = new IdentityHashMap<>();
    private final List<Memory> memories = new ArrayList<>();

    ArrayNames(Object machine) throws ReflectiveOperationException {
        reach(machine, "");
    }

    /** In the order of a snapshot. */
    List<String> through(int layout) throws ReflectiveOperationException {
        List<String> lines = new ArrayList<>();
        for (Object added : (List<?>) valueOf(valueOf(memories.get(0), "layouts"), "all")) {
            int since = (int) valueOf(added, "since");
            if (since <= layout) {
                lines.add(since + "\t"
                        + requireNonNull(paths.get(valueOf(added, "array"))).substring(1));
            }
        }
        return lines;
    }

    private void visit(Object owner) throws ReflectiveOperationException {
        String path = requireNonNull(paths.get(owner));
        if (owner instanceof Object[] items) {
            for (int i = 0; i < items.length; i++) {
                reach(items[i], path + "[" + i + "]");
            }
        }
        for (Class<?> type = owner.getClass(); isOurs(type); type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers()) && !field.isSynthetic()) {
                    field.setAccessible(true);
                    reach(field.get(owner), path + "." + field.getName());
                }
            }
        }
    }

    private void reach(@Nullable Object value, String path) throws ReflectiveOperationException {
        if (value instanceof Memory memory) {
            memories.add(memory);
        } else if (value != null && !value.getClass().isHidden() && paths.putIfAbsent(value, path) == null) {
            visit(value);
        }
    }

    private static boolean isOurs(@Nullable Class<?> type) {
        return type != null && type.getName().startsWith("io.kestrel.");
    }

    private static Object valueOf(Object owner, String name) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return requireNonNull(field.get(owner));
    }
}

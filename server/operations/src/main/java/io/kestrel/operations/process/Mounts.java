package io.kestrel.operations.process;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** This process's mounts, as proc_pid_mountinfo(5) lists them. Java's file stores go by name, and so take a hidden mount for the one over it. */
final class Mounts {
    private static final Set<String> IN_MEMORY = Set.of("tmpfs", "ramfs", "devtmpfs", "rootfs");
    private static final Pattern ESCAPE = Pattern.compile("\\\\([0-7]{3})");

    private record Mount(String device, String point, String type) {}

    private final List<Mount> mounts;

    Mounts(String mountInfo) {
        mounts = mountInfo.lines().map(Mounts::parse).toList();
    }

    static Mounts own() throws IOException {
        return new Mounts(new String(Files.readAllBytes(Path.of("/proc/self/mountinfo")), StandardCharsets.UTF_8));
    }

    private static Mount parse(String line) {
        List<String> fields = List.of(line.split(" ", -1));
        String point = ESCAPE.matcher(fields.get(4))
                .replaceAll(octal -> Matcher.quoteReplacement(Character.toString(Integer.parseInt(octal.group(1), 8))));
        return new Mount(fields.get(2), point, fields.get(fields.indexOf("-") + 1));
    }

    /** The type of an existing file's file system, if that is in memory. */
    Optional<String> memoryTypeOf(Path file) throws IOException {
        long id = (long) Files.getAttribute(file, "unix:dev");
        String device = ((id >> 8) & 0xFFF) + ":" + ((id & 0xFF) | ((id >> 12) & 0xFFF00));
        return mounts.stream()
                .filter(mount -> mount.device.equals(device))
                .map(Mount::type)
                .filter(IN_MEMORY::contains)
                .findFirst();
    }

    boolean hasOneAt(Path realPath) {
        return mounts.stream().anyMatch(mount -> mount.point.equals(realPath.toString()));
    }
}

package io.kestrel.lab.drill;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/** A node's data folder, or a copy of one, and the harm that can come to it. */
record DataFolder(Path path) {
    /** The {@code id}s that a stream's segment holds are those after {@code afterId}, through {@code lastId}. */
    record Segment(Path file, long afterId, long lastId) {}

    void empty() throws IOException {
        for (Path entry : list(path)) {
            IoUtil.delete(entry.toFile(), false);
        }
    }

    void replaceWith(DataFolder other) throws IOException {
        empty();
        try (Stream<Path> entries = Files.walk(other.path)) {
            for (Path entry : entries.skip(1).toList()) {
                Files.copy(entry, path.resolve(other.path.relativize(entry)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }

    /** Safe while the node runs. */
    long bytes() throws IOException {
        long bytes = 0;
        for (Path entry : list(path)) {
            bytes += Files.isDirectory(entry)
                    ? new DataFolder(entry).bytes()
                    : entry.toFile().length();
        }
        return bytes;
    }

    List<Segment> segments(String stream) throws IOException {
        List<Segment> segments = new ArrayList<>();
        for (Path file : list(path.resolve("streams"))) {
            String[] parts = file.getFileName().toString().split("\\.", -1);
            if (parts[0].equals(stream) && file.toString().endsWith(".segment")) {
                segments.add(new Segment(file, Long.parseLong(parts[1]), Long.parseLong(parts[2])));
            }
        }
        segments.sort(Comparator.comparingLong(Segment::afterId));
        return segments;
    }

    /** The log file that was written last. Spare files hold only zeros. */
    Path newestLog() throws IOException {
        List<Path> logs = new ArrayList<>();
        for (Path file : list(path)) {
            if (file.getFileName().toString().startsWith("log-") && writtenBytes(file) > 0) {
                logs.add(file);
            }
        }
        return logs.stream()
                .max(Comparator.comparingLong(file -> file.toFile().lastModified()))
                .orElseThrow(() -> new NoSuchFileException(path + "/log-*"));
    }

    /** The length of a file without the zeros at its end. */
    static int writtenBytes(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int length = bytes.length;
        while (length > 0 && bytes[length - 1] == 0) {
            length--;
        }
        return length;
    }

    /** Flips a bit in each of some bytes. */
    static void flip(Path file, long position, int count) throws IOException {
        try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
            for (long at = position; at < Math.min(position + count, open.length()); at++) {
                open.seek(at);
                int flipped = open.read() ^ 1;
                open.seek(at);
                open.write(flipped);
            }
        }
    }

    private static List<Path> list(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.toList();
        }
    }
}

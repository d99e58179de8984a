package io.kestrel.operations.standby;

import static java.util.Objects.requireNonNull;

import io.kestrel.operations.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.agrona.IoUtil;

/** A file or folder that a keeper stores twice, byte for byte, so that either can mend the other. */
record TwinFile(Path first, Path second) {
    /** Throws if the file is missing or damaged. */
    interface Check {
        void run(Path file) throws IOException;
    }

    /** Releases before 0.7.0 wrote only the first of each file. */
    static TwinFile ofCopy(Path folder) {
        return new TwinFile(folder, folder.resolve("second"));
    }

    TwinFile resolve(String name) {
        return new TwinFile(first.resolve(name), second.resolve(name));
    }

    List<Path> both() {
        return List.of(first, second);
    }

    boolean exists() {
        return Files.exists(first) || Files.exists(second);
    }

    /** False also if either is missing or cannot be read. */
    boolean isAlike() {
        try {
            return Files.mismatch(first, second) < 0;
        } catch (IOException e) {
            return false;
        }
    }

    /** Makes them alike, from the first that is sound. Throws, and changes nothing, if neither is. */
    void mend(Check check) throws IOException {
        if (isAlike()) {
            return;
        }
        try {
            check.run(first);
        } catch (IOException | IllegalArgumentException damage) {
            try {
                check.run(second);
            } catch (IOException | IllegalArgumentException e) {
                throw new IOException(
                        first + " cannot be read, and nor can its second copy: " + damage.getMessage(), e);
            }
            copy(second, first);
            return;
        }
        duplicate();
    }

    /** Durably replaces the second with the first. */
    void duplicate() throws IOException {
        copy(first, second);
    }

    void sync() throws IOException {
        for (Path path : both()) {
            DurableFiles.sync(path);
        }
    }

    void delete() throws IOException {
        for (Path path : both()) {
            Files.deleteIfExists(path);
        }
    }

    void deleteFolders() {
        both().forEach(folder -> IoUtil.delete(folder.toFile(), true));
    }

    private static void copy(Path from, Path to) throws IOException {
        Path folder = Files.createDirectories(requireNonNull(to.getParent()));
        Path draft = folder.resolve(".draft");
        // The bytes pass through this process, since the system's own copy may let both files share their blocks.
        try (InputStream in = Files.newInputStream(from);
                OutputStream out = new BufferedOutputStream(Files.newOutputStream(draft), 1 << 20)) {
            in.transferTo(out);
        }
        DurableFiles.sync(draft);
        Files.move(draft, to, StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.sync(folder);
        DurableFiles.sync(requireNonNull(folder.getParent()));
    }
}

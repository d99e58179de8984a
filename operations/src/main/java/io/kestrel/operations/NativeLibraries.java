package io.kestrel.operations;

import io.kestrel.client.KestrelException;
import io.kestrel.platform.real.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** Netty, JNA, SQLite and Kafka's zstd each unpack a library and load it, which a folder mounted noexec forbids. */
final class NativeLibraries {
    private static final List<String> FOLDER_PROPERTIES =
            List.of("io.netty.native.workdir", "org.sqlite.tmpdir", "ZstdTempFolder", "jna.tmpdir");

    private static boolean placed;

    private NativeLibraries() {}

    /** Call it before the first connection. They go to the temporary folder, or else to the cluster's own. */
    static synchronized void place(Path runDir) throws IOException {
        Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
        // By itself, JNA would choose a folder in the user's home.
        System.getProperties().putIfAbsent("jna.tmpdir", temporary.toString());
        if (!placed && !canLoadFrom(temporary)) {
            if (!Files.isWritable(Files.exists(runDir) ? runDir : runDir.getParent())
                    || !canLoadFrom(PrivateFiles.folder(runDir))) {
                throw new KestrelException("native libraries can be loaded neither from " + temporary + " nor from "
                        + runDir + ": each is mounted noexec, or cannot be written. Name another folder with"
                        + " JAVA_TOOL_OPTIONS=-Djava.io.tmpdir=FOLDER");
            }
            FOLDER_PROPERTIES.forEach(property -> System.setProperty(property, runDir.toString()));
        }
        placed = true;
    }

    private static boolean canLoadFrom(Path folder) {
        Path probe = folder.resolve(".kestrel-probe-" + ProcessHandle.current().pid() + "-" + System.nanoTime());
        try {
            Files.createFile(probe, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            boolean executable = Files.isExecutable(probe);
            Files.delete(probe);
            return executable;
        } catch (IOException unwritable) {
            return false;
        }
    }
}

package io.kestrel.operations.process;

import io.kestrel.client.KestrelException;
import io.kestrel.platform.real.disk.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** Netty, JNA, SQLite and zstd each unpack a library and load it, which fails in a folder that is full or mounted noexec. */
public final class NativeLibraries {
    private static final List<String> FOLDER_PROPERTIES =
            List.of("io.netty.native.workdir", "org.sqlite.tmpdir", "ZstdTempFolder", "jna.tmpdir");

    private static final long ROOM_BYTES = 8 << 20;

    private static boolean placed;

    private NativeLibraries() {}

    /** Call it before the first connection. They go to the temporary folder, or else to the cluster's own. */
    public static synchronized void place(Path runDir) throws IOException {
        Path temporary = Path.of(System.getProperty("java.io.tmpdir"));
        // By itself, JNA would choose a folder in the user's home.
        System.getProperties().putIfAbsent("jna.tmpdir", temporary.toString());
        if (!placed && !canLoadFrom(temporary, ROOM_BYTES)) {
            if (!Files.isWritable(Files.exists(runDir) ? runDir : runDir.getParent())
                    || !canLoadFrom(PrivateFiles.folder(runDir), ROOM_BYTES)) {
                throw new KestrelException("native libraries can be loaded neither from " + temporary + " nor from "
                        + runDir + ": each is mounted noexec, is full, or cannot be written. Name another folder with"
                        + " JAVA_TOOL_OPTIONS=-Djava.io.tmpdir=FOLDER");
            }
            FOLDER_PROPERTIES.forEach(property -> System.setProperty(property, runDir.toString()));
        }
        placed = true;
    }

    static boolean canLoadFrom(Path folder, long bytes) {
        Path probe = folder.resolve(".kestrel-probe-" + ProcessHandle.current().pid() + "-" + System.nanoTime());
        try {
            Files.createFile(probe, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            boolean executable = Files.isExecutable(probe);
            Files.delete(probe);
            return executable && Files.getFileStore(folder).getUsableSpace() >= bytes;
        } catch (IOException unwritable) {
            return false;
        }
    }
}

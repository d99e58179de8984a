package io.kestrel.requests;

import io.kestrel.platform.real.disk.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A sealed part's two files, until they get their names. They are in its day's folder, which may be on another file system. */
record Drafts(Path requests, Path results) implements Closeable {
    static final String SUFFIX = ".draft";

    static Path in(Path folder) throws IOException {
        return Files.createTempFile(folder, null, SUFFIX, PrivateFiles.NEW_FILE);
    }

    Path of(PartTable table) {
        return table == PartTable.REQUESTS ? requests : results;
    }

    /** Deletes them, unless they have been installed. */
    @Override
    public void close() throws IOException {
        Files.deleteIfExists(requests);
        Files.deleteIfExists(results);
    }
}

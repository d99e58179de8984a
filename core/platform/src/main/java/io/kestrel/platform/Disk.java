package io.kestrel.platform;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One flat folder of files. Calls block, so after start-up they belong on a {@link Worker}. Several workers may use
 * one disk, each on files of its own. Contents survive a power cut once their file is synced; creations, renames and
 * deletions once the folder is.
 */
public interface Disk {
    /** Linux goes on showing what a sync could not store, and the next sync succeeds. So reads no longer prove what the disk holds. */
    final class FailedSync extends IOException {
        private static final long serialVersionUID = 1;

        public FailedSync(IOException cause) {
            super("a sync has failed: " + cause.getMessage(), cause);
        }
    }

    /** A folder inside this one, durably created if it is missing. */
    Disk folder(String name) throws IOException;

    /** The names of the files here, sorted. */
    List<String> list() throws IOException;

    /** Opens a file, creating it if it is missing. */
    File create(String name) throws IOException;

    /** Starts to write a file from its beginning, over whatever it holds. Each append returns once it is synced. */
    default Appender createLog(String name) throws IOException {
        return appender(create(name), true);
    }

    /** Starts to write a new, large file without disturbing a log's syncs. Only {@link Appender#finish} syncs it. */
    default Appender createBulk(String name) throws IOException {
        return appender(create(name), false);
    }

    /** Opens a file, or throws {@link java.nio.file.NoSuchFileException}. */
    File open(String name) throws IOException;

    /** Atomically replaces {@code to}. */
    void rename(String from, String to) throws IOException;

    /** Deletes a file if it exists. */
    void delete(String name) throws IOException;

    void syncFolder() throws IOException;

    long freeBytes() throws IOException;

    private static Appender appender(File file, boolean synced) {
        return new Appender() {
            private long size;

            @Override
            public void append(ByteBuffer bytes) throws IOException {
                long position = size;
                size += bytes.remaining();
                file.write(position, bytes);
                if (synced) {
                    file.sync();
                }
            }

            @Override
            public void finish() throws IOException {
                file.sync();
                close();
            }

            @Override
            public void close() throws IOException {
                file.close();
            }
        };
    }

    /** A file that is written in order. Until it is finished, the rest of its last block may be zeroed. */
    interface Appender extends Closeable {
        void append(ByteBuffer bytes) throws IOException;

        /** Syncs and closes a new file, which then holds exactly what was appended. */
        void finish() throws IOException;
    }

    /** An open file. */
    interface File extends Closeable {
        long size() throws IOException;

        /** Fills what remains of {@code into}, stopping early only at the end of the file. */
        void read(long position, ByteBuffer into) throws IOException;

        /**
         * The file's first bytes, for reading, in memory that the system may take back and read again. They outlast the
         * closing of the file, but must not be read once it has been changed or deleted.
         */
        default ByteBuffer map(int bytes) throws IOException {
            ByteBuffer copy = ByteBuffer.allocate(bytes);
            read(0, copy);
            return copy.flip();
        }

        /** Writes all that remains of {@code from}. */
        void write(long position, ByteBuffer from) throws IOException;

        /** Its failure, like that of {@link #syncFolder}, is a {@link FailedSync}. */
        void sync() throws IOException;

        /** The same for a file that is mostly unsynced. It takes longer, and holds up the disk's other users less. */
        default void syncInSteps() throws IOException {
            sync();
        }
    }
}

package io.kestrel.operations.recovery;

import io.kestrel.operations.DurableFiles;
import io.kestrel.operations.csv.StreamCsv;
import io.kestrel.platform.real.disk.PrivateFiles;
import io.kestrel.protocol.Block;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** One stream's messages, saved for an operator. */
final class CsvFile implements Closeable {
    private final Path file;
    private final StreamCsv csv;
    private final BufferedWriter out;

    CsvFile(Path folder, String stream) throws IOException {
        this(folder, stream, stream);
    }

    private CsvFile(Path folder, String stream, String name) throws IOException {
        file = Files.createDirectories(folder).resolve(name + ".csv");
        csv = new StreamCsv(stream);
        out = Files.newBufferedWriter(PrivateFiles.file(file));
        out.append(csv.header()).append('\n');
    }

    /** For messages that may since have been trimmed from where an earlier run found them. */
    static CsvFile besideEarlierOnes(Path folder, String stream) throws IOException {
        String name = stream;
        for (int run = 2; Files.exists(folder.resolve(name + ".csv")); run++) {
            name = stream + "." + run;
        }
        return new CsvFile(folder, stream, name);
    }

    void add(Block block) {
        try {
            out.append(csv.rows(block.after().id(), block.messages(), block.count()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        out.close();
        DurableFiles.sync(file);
    }

    @Override
    public String toString() {
        return file.toString();
    }
}

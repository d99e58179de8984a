package io.kestrel.operations.recovery;

import io.kestrel.operations.DurableFiles;
import io.kestrel.operations.StreamCsv;
import io.kestrel.protocol.Block;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** One stream's messages, saved for an operator. */
final class CsvFile implements Closeable {
    private final Path file;
    private final StreamCsv csv;
    private final BufferedWriter out;

    CsvFile(Path folder, String stream) throws IOException {
        file = Files.createDirectories(folder).resolve(stream + ".csv");
        csv = new StreamCsv(stream);
        out = Files.newBufferedWriter(file);
        out.append(csv.header()).append('\n');
    }

    void add(Block block) throws IOException {
        out.append(csv.rows(block.after().id(), block.messages(), block.count()));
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

package io.kestrel.stream.buffer;

import io.kestrel.platform.Disk;
import io.kestrel.protocol.Block;
import java.io.IOException;

/** Gives a stopped node's data folder messages that its snapshot counts as held. */
public final class SegmentImport {
    private final Disk folder;
    private final String owner;

    /** {@code owner} is the group's stamp. */
    public SegmentImport(Disk dataFolder, String owner) throws IOException {
        this.folder = dataFolder.folder(SegmentFiles.FOLDER);
        this.owner = owner;
    }

    public void add(String stream, Block block) throws IOException {
        Page page = new Page(
                stream, block.after().id(), block.last().id(), block.messages().capacity());
        try (Disk.File file = folder.create(page.file())) {
            SegmentFiles.ENVELOPE.write(new SegmentFiles.Contents(owner, stream, block), file, 0);
            file.sync();
        }
    }

    /** Makes them durable. */
    public void finish() throws IOException {
        folder.syncFolder();
    }
}

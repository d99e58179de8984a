package io.kestrel.stream.buffer;

import io.kestrel.platform.Disk;
import io.kestrel.protocol.Block;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Reads the segment files of a replica that is not running, and changes none. */
public record StoredSegments(Disk dataFolder, String owner) {
    /**
     * Visits, in order, the sound segments that have messages after one ID and none beyond another. That must be where the snapshot
     * ends, since a later segment may be left from entries that were given up.
     */
    public void forEach(String stream, long afterId, long lastId, Consumer<Block> visitor) throws IOException {
        Disk disk = dataFolder.folder(SegmentFiles.FOLDER);
        List<Page> pages = SegmentFiles.pagesIn(disk).stream()
                .filter(page -> page.stream.equals(stream) && page.lastId > afterId && page.lastId <= lastId)
                .sorted(Comparator.comparingLong(page -> page.afterId))
                .toList();
        long visitedId = 0;
        for (Page page : pages) {
            Optional<Block> block = page.afterId < visitedId ? Optional.empty() : SegmentFiles.read(disk, owner, page);
            if (block.isPresent()) {
                visitor.accept(block.get());
                visitedId = page.lastId;
            }
        }
    }
}

package io.kestrel.replication;

import io.kestrel.platform.Disk;
import io.kestrel.protocol.Lineage;
import io.kestrel.replication.snapshot.Snapshot;
import io.kestrel.replication.snapshot.SnapshotFile;
import io.kestrel.replication.snapshot.SnapshotFiles;
import java.io.IOException;

/** Takes from a stopped node's snapshot what release 0.3.0 would not have written of its roll. */
public final class OlderSnapshot {
    private OlderSnapshot() {}

    public static void rewrite(Disk disk) throws IOException {
        try (Disk.File file = SnapshotFiles.open(disk).orElseThrow()) {
            SnapshotFile.Opened source = SnapshotFile.open(file);
            Snapshot head = source.head();
            Snapshot older = new Snapshot(
                    head.owner(),
                    head.id(),
                    head.index(),
                    head.term(),
                    head.timeMs(),
                    head.members(),
                    head.confirmed(),
                    false,
                    Lineage.NONE);
            SnapshotFile.write(disk, older, source.image());
        }
    }
}

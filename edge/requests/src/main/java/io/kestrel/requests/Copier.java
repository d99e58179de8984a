package io.kestrel.requests;

import io.kestrel.client.KestrelException;
import io.kestrel.platform.real.disk.PrivateFiles;
import io.kestrel.requests.parquet.DamagedException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.DirectBuffer;

/** Brings parts from another copy. Nothing counts before it has been synced, and read back against its checksums. */
record Copier(Shelf shelf, RequestSource from) {
    /** A spool is sealed here. */
    void copySealed(Part part) throws IOException {
        if (!part.sealed()) {
            Path spool = copySpool(part);
            try {
                shelf.seal(spool, part.lastId());
            } finally {
                Files.deleteIfExists(spool);
            }
            return;
        }
        try (Drafts drafts = shelf.drafts(part)) {
            shelf.check(copy(part, PartTable.RESULTS, drafts.results()), part);
            shelf.install(shelf.check(copy(part, PartTable.REQUESTS, drafts.requests()), part), drafts);
        } catch (DamagedException e) {
            // The other copy then knows, and stops offering it.
            from.ask(new Question.IsSound(part));
            throw unsound(part, e);
        }
    }

    /** Returns the draft, which may go on beyond the part. */
    Path copySpool(Part part) throws IOException {
        Path draft = Drafts.in(shelf.folder);
        boolean sound = false;
        try (Spool spool = Spool.open(copy(part, PartTable.REQUESTS, draft), shelf.cluster)) {
            sound = spool.part().contains(part);
            if (!sound) {
                throw new DamagedException(draft);
            }
            return draft;
        } catch (DamagedException e) {
            throw unsound(part, e);
        } finally {
            if (!sound) {
                Files.deleteIfExists(draft);
            }
        }
    }

    private static KestrelException unsound(Part part, DamagedException cause) {
        return new KestrelException("its copy of the requests after ID " + part.afterId() + " is damaged", cause);
    }

    private Path copy(Part part, PartTable table, Path draft) throws IOException {
        try (OutputStream out = Files.newOutputStream(PrivateFiles.file(draft))) {
            for (long offset = 0, bytes = 1; bytes > 0; offset += bytes) {
                DirectBuffer piece = from.ask(new Question.ReadFile(part, table, offset));
                bytes = piece.capacity();
                out.write(piece.byteArray(), piece.wrapAdjustment(), piece.capacity());
            }
        }
        Shelf.sync(draft);
        return draft;
    }
}

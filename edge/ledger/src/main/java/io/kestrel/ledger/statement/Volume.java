package io.kestrel.ledger.statement;

import io.kestrel.ledger.files.SealedFile;
import io.kestrel.ledger.files.Sealer;
import io.kestrel.ledger.files.SortedSection;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Cutoff;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Since;
import io.kestrel.protocol.Writer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;

/** A sealed part of a {@link Daybook}: events, their index, what they add to each holding, and notes. For one thread. */
final class Volume implements Events, AutoCloseable {
    /**
     * @param resumable whether a replay can go on from its end
     * @param playable whether its events stand for a replay from the volume before: it has no gap, opening or guess
     * @param day that of its first event in UTC, since 1970
     * @param latestMs the highest time in it
     * @param changesEnd the offset after its last change, or zero
     */
    record Summary(
            int number,
            Place end,
            boolean resumable,
            boolean playable,
            long day,
            long latestMs,
            int bytes,
            int changesEnd) {}

    /** What its writer knew at its end. It had read the changes further than it had replayed them. */
    record Notes(
            Position change,
            Position trade,
            PeriodAccounts.Names names,
            List<Absence> absences,
            List<DirectBuffer> outlines,
            @Since(7) List<Cutoff.Range> hidden) {
        private static final Codec<Notes> CODEC = Codec.of(Notes.class);

        /** Whether its writer would have read the same, had these ranges been hidden instead. */
        boolean holdFor(List<Cutoff.Range> now) {
            return Stream.concat(hidden.stream(), now.stream())
                    .filter(range -> hidden.contains(range) != now.contains(range))
                    .noneMatch(range -> IntStream.rangeClosed(1, outlines.size())
                            .anyMatch(group -> Outline.decode(group, outlines.get(group - 1))
                                    .reaches(range)));
        }
    }

    private record Contents(
            Place start,
            Summary summary,
            SortedSection index,
            SortedSection movements,
            long notes,
            int notesBytes,
            @Since(6) int revision) {
        static final Codec<Contents> CODEC = Codec.of(Contents.class);
    }

    private final SealedFile file;
    private final Contents contents;

    Volume(Path path) throws IOException {
        file = new SealedFile(path);
        try {
            contents = file.trailer(Contents.CODEC);
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    static void write(Path path, Place start, Summary summary, Draft.Snapshot events, Balances movements, Notes notes)
            throws IOException {
        try (Sealer file = new Sealer(path)) {
            file.write(events.bytes);
            SortedSection index = writeIndex(events.sortedIndex(), new SortedSection.Builder(file));
            SortedSection moved = movements.write(new SortedSection.Builder(file));
            long notesAt = file.position();
            file.write(Notes.CODEC.encode(notes));
            file.seal(Contents.CODEC.encode(new Contents(
                    start, summary, index, moved, notesAt, (int) (file.position() - notesAt), Daybook.REVISION)));
        }
    }

    private static SortedSection writeIndex(long[] index, SortedSection.Builder section) throws IOException {
        var steps = new Writer();
        for (int i = 0; i < index.length; ) {
            long account = index[i] >>> Integer.SIZE;
            steps.clear();
            for (int offset = 0; i < index.length && index[i] >>> Integer.SIZE == account; offset = (int) index[i++]) {
                steps.varint((long) (int) index[i] - offset);
            }
            section.add(account, steps.view());
        }
        return section.finish();
    }

    /** The end of the volume before it. */
    Place start() {
        return contents.start;
    }

    /** See {@link Daybook#REVISION}. */
    int revision() {
        return contents.revision;
    }

    Summary summary() {
        return contents.summary;
    }

    Notes notes() throws IOException {
        return file.decode(Notes.CODEC, contents.notes, contents.notesBytes);
    }

    long holdingsMoved() {
        return contents.movements.keys();
    }

    SortedSection.Cursor movementsFrom(long holding) throws IOException {
        return contents.movements.from(file, holding);
    }

    @Override
    public int[] offsetsOf(int account) throws IOException {
        SortedSection.Cursor found = contents.index.from(file, account);
        IntStream.Builder offsets = IntStream.builder();
        for (int offset = 0; found.key() == account && found.value().remaining() > 0; offsets.add(offset)) {
            offset += found.value().count();
        }
        return offsets.build().toArray();
    }

    @Override
    public DirectBuffer read(int offset, int count) throws IOException {
        return file.read(offset, count);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}

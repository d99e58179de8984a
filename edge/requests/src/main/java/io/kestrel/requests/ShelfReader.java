package io.kestrel.requests;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.NoOtherCase;
import io.kestrel.protocol.Recorded.Point;
import io.kestrel.protocol.Writer;
import io.kestrel.requests.parquet.Column;
import io.kestrel.requests.parquet.DamagedException;
import io.kestrel.requests.parquet.ParquetReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Answers questions from the files of a shelf, on the asker's thread. */
record ShelfReader(Shelf shelf) implements RequestSource {
    private static final int MOST_PARTS = 2_048;
    private static final int PIECE_BYTES = 512 << 10;

    @Override
    public DirectBuffer ask(Question question) {
        if (question instanceof Question.ListParts list) {
            return Question.Parts.CODEC.encode(page(list));
        } else if (question instanceof Question.Describe describe) {
            return from(describe.part(), part -> Summary.CODEC.encode(shelf.describe(part)));
        } else if (question instanceof Question.Scan scan) {
            return from(scan.part(), part -> scan(part, scan));
        } else if (question instanceof Question.ReadFile read) {
            return from(read.part(), part -> piece(part, read));
        } else if (question instanceof Question.IsSound check) {
            return from(check.part(), this::soundness);
        } else if (question instanceof Question.IsAccepted asked) {
            return verdict(shelf.hasAccepted(asked.gap()));
        } else if (question instanceof Question.Accept accept) {
            return accept(accept.gap());
        }
        throw new NoOtherCase(question);
    }

    /** The next page starts after this one's last end, so parts that end alike stay together. */
    private Question.Parts page(Question.ListParts list) {
        List<Point> lifeEnds = shelf.lifeEnds.all();
        List<Part> page = new ArrayList<>();
        for (Iterator<Part> parts = shelf.after(list.after(), list.fromMs()).iterator(); parts.hasNext(); ) {
            Part part = parts.next();
            if (page.size() >= MOST_PARTS
                    && part.sealed()
                    && page.get(page.size() - 1).end().isBefore(part.end())) {
                return new Question.Parts(page, true, lifeEnds);
            }
            page.add(part);
        }
        return new Question.Parts(page, false, lifeEnds);
    }

    private DirectBuffer accept(RecordGap gap) {
        try {
            shelf.accept(gap);
            return verdict(true);
        } catch (IOException e) {
            throw new KestrelException("it cannot note the gap: " + e, e);
        }
    }

    private static DirectBuffer verdict(boolean yes) {
        return Question.Verdict.CODEC.encode(new Question.Verdict(yes, 0));
    }

    private DirectBuffer soundness(Part part) throws IOException {
        return part.sealed() && shelf.checkSealed(part)
                ? Question.Verdict.CODEC.encode(new Question.Verdict(true, shelf.fingerprintOf(part)))
                : verdict(!part.sealed());
    }

    private interface Reading {
        DirectBuffer of(Part part) throws IOException;
    }

    private DirectBuffer from(Part named, Reading reading) {
        Part held = shelf.find(named).orElseThrow(() -> absence(named));
        try {
            return held.sealed()
                    ? shelf.steadily(() -> reading.of(held))
                    : reading.of(Part.spooled(held.life(), held.afterId(), named.lastId()));
        } catch (DamagedException | NoSuchFileException e) {
            if (!held.sealed() && shelf.find(named).filter(Part::sealed).isPresent()) {
                return from(named, reading);
            }
            shelf.onDamage(held);
            throw new KestrelException(e.getMessage() + (e instanceof DamagedException ? "" : " is missing"), e);
        } catch (IOException e) {
            throw new KestrelException("its files cannot be read: " + e, e);
        }
    }

    private KestrelException absence(Part named) {
        shelf.requireLoaded();
        return new KestrelException(
                "it lacks the part of the record with IDs " + (named.afterId() + 1) + " to " + named.lastId());
    }

    private DirectBuffer piece(Part part, Question.ReadFile read) throws IOException {
        if (!part.equals(read.part()) || read.offset() < 0) {
            throw new KestrelException("it no longer has that file");
        }
        try (FileChannel file = FileChannel.open(shelf.fileOf(part, read.table()))) {
            ByteBuffer piece = ByteBuffer.allocate(PIECE_BYTES);
            return new UnsafeBuffer(piece, 0, Math.max(0, file.read(piece, read.offset())));
        }
    }

    private DirectBuffer scan(Part part, Question.Scan scan) throws IOException {
        var page = new Page(scan.table().columns(), Math.min(scan.limit(), Question.Scan.MOST_ROWS));
        Path file = shelf.fileOf(part, scan.table());
        if (part.sealed()) {
            try (ParquetReader reader = ParquetReader.open(file)) {
                shelf.summaryIn(reader, part, file);
                scanSealed(reader, scan, page);
            }
        } else {
            try (var rows = new SpooledRows(file, shelf.cluster, part.lastId(), scan.filter())) {
                rows.read(scan.table(), Math.max(0, scan.skip()), page);
            }
        }
        return Question.Rows.CODEC.encode(new Question.Rows(part, page.count, page.columns.size(), page.values.view()));
    }

    private static void scanSealed(ParquetReader file, Question.Scan scan, Page page) throws IOException {
        Question.Filter filter = scan.filter();
        long skip = Math.max(0, scan.skip());
        for (int group = 0; group < file.groups() && page.count < page.limit; group++) {
            if (filter.account() != 0 && !file.mayHave(group, RequestTable.ACCOUNT, filter.account())) {
                continue;
            }
            long[] accounts = file.read(group, RequestTable.ACCOUNT);
            long[] instruments = file.read(group, RequestTable.INSTRUMENT);
            int[] found = IntStream.range(0, accounts.length)
                    .filter(at -> filter.takes(accounts[at], instruments[at]))
                    .toArray();
            int[] wanted = IntStream.of(found)
                    .skip(skip)
                    .limit((long) page.limit - page.count)
                    .toArray();
            skip = Math.max(0, skip - found.length);
            long[][] rows = new long[wanted.length][page.columns.size()];
            for (Column column : wanted.length == 0 ? List.<Column>of() : page.columns) {
                long[] values = file.read(group, column);
                for (int row = 0; row < wanted.length; row++) {
                    rows[row][column.index()] = values[wanted[row]];
                }
            }
            Stream.of(rows).forEach(page::take);
        }
    }

    private static final class Page implements SpooledRows.Sink {
        final Writer values = new Writer();
        final List<Column> columns;
        final int limit;
        int count;

        Page(List<Column> columns, int limit) {
            this.columns = columns;
            this.limit = limit;
        }

        @Override
        public boolean take(long[] row) {
            for (Column column : columns) {
                values.varint(column.of(row) - column.absent());
            }
            return ++count < limit;
        }
    }
}

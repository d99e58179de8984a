package io.kestrel.requests;

import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Recorded;
import io.kestrel.protocol.Since;
import io.kestrel.protocol.Tag;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/** What a {@link RequestSource} can be asked. */
public sealed interface Question {
    /** The parts that end after a point, and may have rows from a time on. Answered with {@link Parts}. */
    @Tag(1)
    record ListParts(Recorded.Point after, long fromMs) implements Question {}

    /** Answered with a {@link Summary}. */
    @Tag(2)
    record Describe(Part part) implements Question {}

    /** Answered with {@link Rows}. */
    @Tag(3)
    record Scan(Part part, PartTable table, Filter filter, int skip, int limit) implements Question {
        static final int MOST_ROWS = 8_192;
    }

    /** Answered with the next bytes of a file, or none at its end. */
    @Tag(4)
    record ReadFile(Part part, PartTable table, long offset) implements Question {}

    /** Has every byte of a sealed part read. Answered with a {@link Verdict}, as the next two are. */
    @Tag(5)
    record IsSound(Part part) implements Question {}

    @Tag(6)
    record IsAccepted(RecordGap gap) implements Question {}

    /** It needs an admin key. */
    @Tag(7)
    record Accept(RecordGap gap) implements Question {}

    /** The {@code fingerprint} is that of a sound sealed part's files, or else zero. */
    record Verdict(boolean yes, @Since(8) long fingerprint) {
        static final Codec<Verdict> CODEC = Codec.of(Verdict.class);
    }

    /** Zero stands for any. Every instrument gets the rows that have none, since a stop's trigger lacks it if the stop had already closed. */
    record Filter(int account, int instrument) {
        static final Filter ALL = new Filter(0, 0);
        static final Filter NONE = new Filter(-1, 0);

        boolean takes(long itsAccount, long itsInstrument) {
            return (account == 0 || account == itsAccount)
                    && (instrument == 0 || instrument == itsInstrument || itsInstrument == 0);
        }
    }

    /** In their order, with all the copy's {@link LifeEnds}. */
    record Parts(List<Part> parts, boolean more, @Since(6) List<Recorded.Point> lifeEnds) {
        static final Parts NONE = new Parts(List.of(), false, List.of());
        static final Codec<Parts> CODEC = Codec.of(Parts.class);
    }

    /**
     * Each value as a varint, less its column's null.
     *
     * @param part the one that was read. It has at least the messages of the one that was named
     */
    record Rows(Part part, int count, int columns, DirectBuffer values) {
        static final Codec<Rows> CODEC = Codec.of(Rows.class);

        List<long[]> decode(PartTable table) {
            Reader in = new Reader().wrap(values);
            List<long[]> rows = new ArrayList<>();
            while (rows.size() < count) {
                long[] row = new long[Math.max(columns, table.columns().size())];
                for (int column = 0; column < columns; column++) {
                    row[column] = in.varint();
                }
                table.columns().forEach(column -> row[column.index()] += column.absent());
                rows.add(row);
            }
            return rows;
        }
    }
}

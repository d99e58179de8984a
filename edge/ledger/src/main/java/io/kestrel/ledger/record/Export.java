package io.kestrel.ledger.record;

import io.kestrel.client.KestrelException;
import io.kestrel.platform.Link;
import io.kestrel.protocol.Generations;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Writer;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** One stream of the record as a file: a format number, and then each {@link Piece} behind its length. */
public final class Export {
    private static final int FORMAT = 1;

    private Export() {}

    /** Takes the pieces of a file, which ends before its {@link Piece.End}. */
    @FunctionalInterface
    public interface Visitor {
        void visit(Piece piece) throws SQLException;
    }

    /**
     * Writes a stream from its start through a position. Returns the gaps in it.
     *
     * @throws KestrelException if the source does not reach that far
     */
    public static List<Gap> write(RecordSource source, String stream, Position last, OutputStream file)
            throws IOException {
        var out = new DataOutputStream(new BufferedOutputStream(file));
        out.writeInt(FORMAT);
        List<Gap> gaps = new ArrayList<>();
        long id = 0;
        while (id < last.id()) {
            Piece piece = through(last, source.read(stream, id));
            if (piece instanceof Piece.Held held) {
                id = held.block().last().id();
            } else if (piece instanceof Piece.Missing missing) {
                gaps.add(missing.gap());
                id = missing.gap().to().id();
            } else if (Generations.isStart(last.id())) {
                // A topic shows a ledger the start of a generation only with its first message.
                break;
            } else {
                throw new KestrelException("no ledger that answers has posted ID " + (id + 1) + " of " + stream);
            }
            write(piece, out);
        }
        write(new Piece.End(id, ""), out);
        out.flush();
        return gaps;
    }

    /** Stops at {@code last}, beyond which a file of 0.2.0 may run. */
    public static void read(InputStream file, Position last, Visitor visitor) throws IOException, SQLException {
        var in = new DataInputStream(new BufferedInputStream(file));
        if (in.readInt() != FORMAT) {
            throw new IOException("the record is of a format that this release does not know");
        }
        // A file of 0.6.0 or earlier does not list the holes with their jump.
        List<Gap> gaps = new ArrayList<>();
        for (Piece piece = through(last, read(in)); !(piece instanceof Piece.End); piece = through(last, read(in))) {
            if (piece instanceof Piece.Missing missing) {
                gaps.add(missing.gap());
                visitor.visit(ExcusedHoles.attach(missing.gap(), missing.unanswered(), gaps));
            } else {
                visitor.visit(piece);
            }
        }
    }

    /** Streams that ended at different moments would give a trade without the deposit that paid for it. */
    private static Piece through(Position last, Piece piece) {
        if (piece instanceof Piece.Held held && held.block().after().id() < last.id()) {
            return held.through(last.id());
        }
        if (piece instanceof Piece.Missing missing && missing.gap().from().id() < last.id()) {
            Gap gap = missing.gap();
            return gap.to().id() <= last.id() ? piece : new Piece.Missing(new Gap(gap.from(), last, gap.cause()));
        }
        return new Piece.End(last.id(), "");
    }

    private static void write(Piece piece, DataOutputStream out) throws IOException {
        byte[] bytes = Writer.copyOf(Piece.CODEC.encode(piece)).byteArray();
        out.writeInt(bytes.length);
        out.write(bytes);
    }

    private static Piece read(DataInputStream in) throws IOException {
        int length = in.readInt();
        if (length > 0 && length <= Link.MAX_FRAME_BYTES) {
            Piece piece = Piece.CODEC.decode(new UnsafeBuffer(in.readNBytes(length)));
            if (!(piece instanceof Piece.Held held) || held.block().isIntact()) {
                return piece;
            }
        }
        throw new IOException("the record's file is damaged");
    }
}

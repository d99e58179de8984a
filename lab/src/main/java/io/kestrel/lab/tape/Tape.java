package io.kestrel.lab.tape;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;

/** Requests and the times at which they are due. Rows lie flat in chunks of longs, 48 bytes each. */
@SuppressWarnings("EnumOrdinal") // Packed and unpacked by the same program.
public final class Tape {
    public static final int MAX_ROWS = 2_000_000_000;

    /** About nine years. */
    public static final long MAX_DUE_US = (1L << 48) - 1;

    private static final int CHUNK_SHIFT = 14;
    private static final int CHUNK_ROWS = 1 << CHUNK_SHIFT;
    private static final int KIND_BITS = 8;
    private static final Action[] ACTIONS = Action.values();
    private static final TimeInForce[] TIFS = TimeInForce.values();

    private static final int DUE_AND_KIND = 0;
    private static final int ACCOUNT_AND_NUMBER = 1;
    private static final int INSTRUMENT = 2;
    private static final int PRICE = 3;
    private static final int QUANTITY = 4;
    private static final int TARGET = 5;
    private static final int ROW_LONGS = 6;

    private long[][] chunks = new long[1][];
    private int rows;

    public int rows() {
        return rows;
    }

    /** Adds a request whose number fits an {@code int}, as it does when an account counts from 1. */
    public void add(long dueUs, Request request) {
        long[] chunk = chunkForNextRow();
        int at = offset(rows++);
        int kind = request.action.ordinal() | request.tif.ordinal() << 3 | (request.buy ? 1 << 5 : 0);
        chunk[at + DUE_AND_KIND] = dueUs << KIND_BITS | kind;
        chunk[at + ACCOUNT_AND_NUMBER] = (long) request.account << Integer.SIZE | request.number;
        chunk[at + INSTRUMENT] = request.instrument;
        chunk[at + PRICE] = request.price;
        chunk[at + QUANTITY] = request.quantity;
        chunk[at + TARGET] = request.target;
    }

    public Request get(int row, Request into) {
        long[] chunk = chunks[row >> CHUNK_SHIFT];
        int at = offset(row);
        int kind = (int) chunk[at + DUE_AND_KIND];
        into.action = ACTIONS[kind & 7];
        into.tif = TIFS[kind >> 3 & 3];
        into.buy = (kind & 1 << 5) != 0;
        into.account = account(row);
        into.number = number(row);
        into.instrument = instrument(row);
        into.price = chunk[at + PRICE];
        into.quantity = chunk[at + QUANTITY];
        into.target = chunk[at + TARGET];
        return into;
    }

    public long dueUs(int row) {
        return field(row, DUE_AND_KIND) >>> KIND_BITS;
    }

    public int account(int row) {
        return (int) (field(row, ACCOUNT_AND_NUMBER) >>> Integer.SIZE);
    }

    public int number(int row) {
        return (int) field(row, ACCOUNT_AND_NUMBER);
    }

    public int instrument(int row) {
        return (int) field(row, INSTRUMENT);
    }

    /** When the last request is due. */
    public long lengthUs() {
        return rows == 0 ? 0 : dueUs(rows - 1);
    }

    /** Drops the requests that are due at {@code endUs} or later. */
    public void endAt(long endUs) {
        while (rows > 0 && dueUs(rows - 1) >= endUs) {
            rows--;
        }
    }

    /** Hands the tape to another process of this program. */
    public void send(DataOutputStream out) throws IOException {
        out.writeInt(rows);
        byte[] bytes = new byte[CHUNK_ROWS * ROW_LONGS * Long.BYTES];
        for (int row = 0; row < rows; row += CHUNK_ROWS) {
            asLongs(bytes).put(chunks[row >> CHUNK_SHIFT]);
            out.write(bytes);
        }
    }

    public static Tape receive(DataInputStream in) throws IOException {
        Tape tape = new Tape();
        byte[] bytes = new byte[CHUNK_ROWS * ROW_LONGS * Long.BYTES];
        for (int rows = in.readInt(); tape.rows < rows; tape.rows = Math.min(rows, tape.rows + CHUNK_ROWS)) {
            in.readFully(bytes);
            asLongs(bytes).get(tape.chunkForNextRow());
        }
        return tape;
    }

    private static LongBuffer asLongs(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder()).asLongBuffer();
    }

    private long[] chunkForNextRow() {
        int index = rows >> CHUNK_SHIFT;
        if (offset(rows) == 0) {
            if (index == chunks.length) {
                chunks = Arrays.copyOf(chunks, 2 * index);
            }
            chunks[index] = new long[CHUNK_ROWS * ROW_LONGS];
        }
        return chunks[index];
    }

    private long field(int row, int field) {
        return chunks[row >> CHUNK_SHIFT][offset(row) + field];
    }

    private static int offset(int row) {
        return (row & CHUNK_ROWS - 1) * ROW_LONGS;
    }
}

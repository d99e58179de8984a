package io.kestrel.lab.tape;

import io.kestrel.protocol.Action;
import io.kestrel.protocol.EveryField;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.TimeInForce;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import org.agrona.collections.LongArrayList;

/** Requests and the times at which they are due. Rows lie flat in chunks of longs, 32 bytes each. */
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
    private static final int INSTRUMENT_AND_TARGET = 2;
    private static final int PRICE_AND_QUANTITY = 3;
    private static final int ROW_LONGS = 4;

    /** Marks a row with a number over 32 bits. In place of its price and quantity is their index in {@link #wide}. */
    private static final int WIDE = 1 << 6;

    private static final long LOW_HALF = 0xFFFF_FFFFL;

    private final LongArrayList wide = new LongArrayList();
    private long[][] chunks = new long[1][];
    private int rows;

    public int rows() {
        return rows;
    }

    /** Adds a request whose number fits an {@code int}, as it does when an account counts from 1. */
    @EveryField(
            of = Request.class,
            except = {"totalBefore", "deadlineMs", "makerRate", "takerRate", "options", "expiryMs", "stopPrice"})
    public void add(long dueUs, Request request) {
        long[] chunk = chunkForNextRow();
        int at = offset(rows++);
        int kind = request.action.ordinal() | request.tif.ordinal() << 3 | (request.buy ? 1 << 5 : 0);
        chunk[at + DUE_AND_KIND] = dueUs << KIND_BITS | kind;
        chunk[at + ACCOUNT_AND_NUMBER] = (long) request.account << Integer.SIZE | request.number;
        chunk[at + INSTRUMENT_AND_TARGET] = (long) request.instrument << Integer.SIZE | (request.target & LOW_HALF);
        chunk[at + PRICE_AND_QUANTITY] = request.price << Integer.SIZE | request.quantity;
        if ((request.price | request.quantity | request.target) >>> Integer.SIZE != 0) {
            chunk[at + DUE_AND_KIND] |= WIDE;
            chunk[at + PRICE_AND_QUANTITY] = wide.size();
            wide.addLong(request.price);
            wide.addLong(request.quantity);
            wide.addLong(request.target);
        }
    }

    @EveryField(
            of = Request.class,
            except = {"totalBefore", "deadlineMs", "makerRate", "takerRate", "options", "expiryMs", "stopPrice"})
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
        long terms = chunk[at + PRICE_AND_QUANTITY];
        boolean isWide = (kind & WIDE) != 0;
        into.price = isWide ? wide.getLong((int) terms) : terms >>> Integer.SIZE;
        into.quantity = isWide ? wide.getLong((int) terms + 1) : terms & LOW_HALF;
        into.target = isWide ? wide.getLong((int) terms + 2) : chunk[at + INSTRUMENT_AND_TARGET] & LOW_HALF;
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
        return (int) (field(row, INSTRUMENT_AND_TARGET) >>> Integer.SIZE);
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
        out.writeInt(wide.size());
        for (long number : wide) {
            out.writeLong(number);
        }
    }

    public static Tape receive(DataInputStream in) throws IOException {
        Tape tape = new Tape();
        byte[] bytes = new byte[CHUNK_ROWS * ROW_LONGS * Long.BYTES];
        for (int rows = in.readInt(); tape.rows < rows; tape.rows = Math.min(rows, tape.rows + CHUNK_ROWS)) {
            in.readFully(bytes);
            asLongs(bytes).get(tape.chunkForNextRow());
        }
        for (int left = in.readInt(); left > 0; left--) {
            tape.wide.addLong(in.readLong());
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

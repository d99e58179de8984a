package io.kestrel.oms.tables;

import io.kestrel.protocol.Capacity;
import io.kestrel.protocol.Note;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.state.Memory;
import io.kestrel.state.Pool;
import io.kestrel.state.Table;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Each account's {@link Note}s. Only its live session may write them, so a login fences them as it does requests. */
public final class FixSessionStore {
    static final long ACCOUNT_BYTES = 128L << 20;
    /** Under the first rules. */
    private static final long GROUP_BYTES = 4L << 30;

    private static final String NO_ROOM = "there is no room for more notes";
    private static final int PAGE_BYTES = 256 << 10;

    // A book's fields. The book of slot 0 counts the bytes of all.
    private static final int NEWEST = 0;
    private static final int BYTES = 1;
    private static final int SESSION_HAS_WRITTEN = 2;
    private static final int WRITERS_LAST_REQUEST = 3;

    // A note's fields.
    private static final int NEWER = 0;
    private static final int OLDER = 1;
    /** Its high half is the room that its memos have set aside. */
    private static final int LENGTH = 2;
    /** Its high half is the last chunk, in a note that has been added to. */
    private static final int FIRST_CHUNK = 3;

    /** The next chunk, then bytes. */
    private static final int CHUNK_WORDS = 8;

    private static final int CHUNK_BYTES = (CHUNK_WORDS - 1) * Long.BYTES;
    private static final int NOTE_OVERHEAD_BYTES = 128;

    /** A memo sets aside what its session's next save will need for that request. A save of many is compressed, and needs little more. */
    private static final int BYTES_PER_MEMO = 640;

    private static final int MOST_BYTES_SET_ASIDE = 16 * BYTES_PER_MEMO;
    /** With less free than this, FIX sessions take no orders either. */
    private static final int LEAST_FREE_BYTES = 64 << 10;

    private final Accounts accounts;
    private final VenueTable venue;
    private final Capacities capacities;
    private final ClientOrderIds ids;
    private final RequestIds requestIds;
    private final Table books;
    private final Table notes;
    private final Pool chunks;
    /** By an account's slot: the number of its session's latest save. */
    private final Table lastSaves;

    FixSessionStore(
            Memory memory,
            Accounts accounts,
            VenueTable venue,
            Capacities capacities,
            ClientOrderIds ids,
            RequestIds requestIds) {
        this.requestIds = requestIds;
        this.ids = ids;
        this.accounts = accounts;
        this.venue = venue;
        this.capacities = capacities;
        books = new Table(memory, 4);
        books.markAsCounts();
        notes = new Table(memory, 4);
        chunks = new Pool(memory, CHUNK_WORDS);
        lastSaves = new Table(memory.since(OmsState.LAYOUT_OF_RULES_4), 1);
    }

    /** Call it before any other session, a broker's included, can use one of the account's request numbers. */
    public void onLogin(int slot) {
        int lastSave = lastSaves.find(slot, 0);
        if (lastSave != Pool.NONE) {
            lastSaves.remove(lastSave);
        }
        int book = books.find(slot, 0);
        if (books.get(book, SESSION_HAS_WRITTEN) != 0) {
            books.set(book, SESSION_HAS_WRITTEN, 0);
            books.set(book, WRITERS_LAST_REQUEST, accounts.get(slot, Accounts.LAST_REQUEST));
        }
    }

    /** Stores all of the notes or none, and none of a save that is no newer than the last. Returns why not, or empty. */
    public String store(int accountId, long token, long save, List<Note> changes) {
        int slot = accounts.slot(accountId);
        if (accounts.get(slot, Accounts.SESSION) == 0 || accounts.detail(slot, Accounts.TOKEN) != token) {
            return "the session has ended";
        }
        boolean numbered = venue.hasRules4();
        if (numbered && save == 0) {
            return "a save without a number may be a late copy; upgrade this gateway";
        }
        if (numbered && save <= lastSaves.get(lastSaves.find(slot, 0), 0)) {
            return "";
        }
        if (!haveOwnKeys(changes)) {
            return "the keys of notes must differ, and not be zero";
        }
        long growth = 0;
        for (Note note : changes) {
            growth += cost(note.value().capacity()) - cost(notes.get(notes.find(slot, note.key()), LENGTH));
        }
        if (venue.hasRules2() && !hasRoom(books.get(books.find(slot, 0), BYTES), growth)) {
            return NO_ROOM;
        }
        int book = books.findOrInsert(slot, 0);
        int all = books.findOrInsert(0, 0);
        if (books.get(book, BYTES) + growth > ACCOUNT_BYTES || books.get(all, BYTES) + growth > GROUP_BYTES) {
            return NO_ROOM;
        }
        books.add(book, BYTES, growth);
        books.add(all, BYTES, growth);
        books.set(book, SESSION_HAS_WRITTEN, 1);
        if (numbered) {
            lastSaves.set(lastSaves.findOrInsert(slot, 0), 0, save);
        }
        for (Note note : changes) {
            remove(book, notes.find(slot, note.key()));
            if (note.value().capacity() > 0) {
                add(book, notes.insert(slot, note.key()), note.value());
            }
        }
        return "";
    }

    /** Adds to the end of a note of the live session's, which is made if need be. Returns false if there is no room. */
    public boolean append(int slot, long key, byte[] from, int start, int end) {
        int book = books.find(slot, 0);
        int row = notes.find(slot, key);
        long length = notes.get(row, LENGTH);
        long setAside = Math.min((length >>> Integer.SIZE) + BYTES_PER_MEMO, MOST_BYTES_SET_ASIDE);
        long longer = setAside << Integer.SIZE | ((int) length + end - start);
        long growth = cost(longer) - cost(length);
        long held = books.get(book, BYTES);
        if (key == 0
                || books.get(book, SESSION_HAS_WRITTEN) == 0
                || (int) length > PAGE_BYTES
                || held + growth > ACCOUNT_BYTES
                || !hasRoom(held, growth)) {
            return false;
        }
        books.add(book, BYTES, growth);
        books.add(books.find(0, 0), BYTES, growth);
        if (row == Pool.NONE) {
            row = notes.insert(slot, key);
            add(book, row, new UnsafeBuffer(from, start, end - start));
        } else {
            lengthen(row, from, start, end);
        }
        notes.set(row, LENGTH, longer);
        return true;
    }

    /** They leave the reserve to the notes, and the largest holders are refused first. */
    public boolean hasRoomForId(int slot, int openOrders) {
        if (venue.hasRules6()) {
            long all = bytes() + ClientOrderIds.BYTES_EACH;
            long held = ids.bytesOf(slot) + requestIds.bytesOf(slot) + ClientOrderIds.BYTES_EACH;
            return all + LEAST_FREE_BYTES <= capacities.of(Capacity.NOTE_BYTES)
                    && capacities.admits(Capacity.NOTE_BYTES, held, all);
        }
        return (openOrders + 1L) * ClientOrderIds.BYTES_EACH + LEAST_FREE_BYTES
                <= capacities.of(Capacity.NOTE_BYTES) - bytes();
    }

    private void lengthen(int row, byte[] from, int start, int end) {
        int first = (int) notes.get(row, FIRST_CHUNK);
        int chunk = (int) (notes.get(row, FIRST_CHUNK) >>> Integer.SIZE);
        for (int next = chunk == Pool.NONE ? first : chunk; next != Pool.NONE; next = (int) chunks.get(chunk, 0)) {
            chunk = next;
        }
        int used = (int) (notes.get(row, LENGTH) - 1) % CHUNK_BYTES + 1;
        for (int at = start; at < end; ) {
            if (used == CHUNK_BYTES) {
                int next = chunks.allocate();
                chunks.set(chunk, 0, next);
                chunk = next;
                used = 0;
            }
            int field = 1 + used / Long.BYTES;
            long word = 0;
            do {
                word |= (from[at++] & 0xFFL) << (Long.SIZE - Byte.SIZE * (used++ % Long.BYTES + 1));
            } while (at < end && used % Long.BYTES != 0);
            chunks.add(chunk, field, word);
        }

        notes.set(row, FIRST_CHUNK, (long) chunk << Integer.SIZE | first);
    }

    public OmsReply.SavesStored storeEach(List<OmsCall.Save> saves) {
        List<String> errors = new ArrayList<>(saves.size());
        for (OmsCall.Save save : saves) {
            errors.add(store(save.account(), save.token(), save.number(), save.notes()));
        }
        return new OmsReply.SavesStored(errors, room());
    }

    private static boolean haveOwnKeys(List<Note> changes) {
        long[] keys = new long[changes.size() + 1];
        for (int i = 0; i < changes.size(); i++) {
            keys[i] = changes.get(i).key();
        }
        // The last one stands for the key that no note may have.
        Arrays.sort(keys);
        for (int i = 1; i < keys.length; i++) {
            if (keys[i] == keys[i - 1]) {
                return false;
            }
        }
        return true;
    }

    /** Gateways keep each session to a share of what is free, since only they know which notes can go. */
    public OmsReply.NotesStored room() {
        long capacity = capacities.of(Capacity.NOTE_BYTES);
        return new OmsReply.NotesStored(capacity - bytes(), capacity);
    }

    /** The memory that all notes and client order IDs take. */
    long bytes() {
        return memoryFor(books.get(books.find(0, 0), BYTES)) + ids.bytes() + requestIds.bytes();
    }

    /** Newcomers are refused at the capacity, so that the table's reserve lets those who have notes go on. */
    private boolean hasRoom(long held, long growth) {
        long all = bytes() + memoryFor(growth);
        return growth <= 0
                || (held == 0
                        ? all <= capacities.of(Capacity.NOTE_BYTES)
                        : capacities.admits(Capacity.NOTE_BYTES, memoryFor(held + growth), all));
    }

    /** A note's cost leaves out the links of its chunks. */
    private static long memoryFor(long cost) {
        return cost + cost / (CHUNK_WORDS - 1);
    }

    /** The notes after this key, or from the first if it is zero. An empty page is the end. */
    public List<Note> page(int accountId, long afterKey) {
        int slot = accounts.slot(accountId);
        long row =
                afterKey == 0 ? books.get(books.find(slot, 0), NEWEST) : notes.get(notes.find(slot, afterKey), OLDER);
        List<Note> page = new ArrayList<>();
        for (long bytes = 0; row != Pool.NONE && bytes < PAGE_BYTES; row = notes.get((int) row, OLDER)) {
            page.add(new Note(notes.key2((int) row), read((int) row)));
            bytes += cost(notes.get((int) row, LENGTH));
        }
        return page;
    }

    /** The account's last request when the last session that wrote notes was over. Later ones are another client's. */
    public long writersLastRequest(int accountId) {
        return books.get(books.find(accounts.slot(accountId), 0), WRITERS_LAST_REQUEST);
    }

    private static long cost(long length) {
        return length == 0 ? 0 : (length >>> Integer.SIZE) + (int) length + NOTE_OVERHEAD_BYTES;
    }

    private void add(int book, int row, DirectBuffer value) {
        int newest = (int) books.get(book, NEWEST);
        if (newest != Pool.NONE) {
            notes.set(newest, NEWER, row);
        }
        notes.set(row, OLDER, newest);
        books.set(book, NEWEST, row);
        notes.set(row, LENGTH, value.capacity());
        int next = Pool.NONE;
        for (int at = (value.capacity() - 1) / CHUNK_BYTES * CHUNK_BYTES; at >= 0; at -= CHUNK_BYTES) {
            int chunk = chunks.allocate();
            chunks.set(chunk, 0, next);
            for (int word = 1; word < CHUNK_WORDS; word++) {
                chunks.set(chunk, word, wordAt(value, at + (word - 1) * Long.BYTES));
            }
            next = chunk;
        }
        notes.set(row, FIRST_CHUNK, next);
    }

    /** Zeros follow the value's end. */
    private static long wordAt(DirectBuffer value, int at) {
        if (at + Long.BYTES <= value.capacity()) {
            return value.getLong(at, ByteOrder.BIG_ENDIAN);
        }
        long word = 0;
        for (int i = 0; at + i < value.capacity(); i++) {
            word |= (value.getByte(at + i) & 0xFFL) << (Long.SIZE - Byte.SIZE * (i + 1));
        }
        return word;
    }

    private DirectBuffer read(int row) {
        int length = (int) notes.get(row, LENGTH);
        ByteBuffer padded = padded(length);
        for (int chunk = (int) notes.get(row, FIRST_CHUNK); chunk != Pool.NONE; chunk = (int) chunks.get(chunk, 0)) {
            for (int word = 1; word < CHUNK_WORDS; word++) {
                padded.putLong(chunks.get(chunk, word));
            }
        }
        return new UnsafeBuffer(padded, 0, length);
    }

    private void remove(int book, int row) {
        if (row == Pool.NONE) {
            return;
        }
        for (int chunk = (int) notes.get(row, FIRST_CHUNK); chunk != Pool.NONE; ) {
            int next = (int) chunks.get(chunk, 0);
            chunks.free(chunk);
            chunk = next;
        }
        int newer = (int) notes.get(row, NEWER);
        int older = (int) notes.get(row, OLDER);
        if (older != Pool.NONE) {
            notes.set(older, NEWER, newer);
        }
        if (newer != Pool.NONE) {
            notes.set(newer, OLDER, older);
        } else {
            books.set(book, NEWEST, older);
        }
        notes.remove(row);
    }

    private static ByteBuffer padded(int length) {
        return ByteBuffer.allocate((length + CHUNK_BYTES - 1) / CHUNK_BYTES * CHUNK_BYTES);
    }
}

package io.kestrel.lab.csv;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.RecordType;
import java.util.Arrays;
import java.util.List;

/** The trimmed cells of one CSV record, reused from record to record so that reading makes no strings. */
final class Cells extends CsvCallbackHandler<Cells> {
    static final long NOT_A_VALUE = -1;

    private static final int MAX_CELLS = 1_000;
    private static final int MAX_SHOWN_CHARS = 40;

    private final int[] starts = new int[MAX_CELLS + 1];
    private char[] chars = new char[256];
    private int count;
    private long line;

    long line() {
        return line;
    }

    boolean isBlank() {
        return starts[count] == 0;
    }

    boolean isEmpty(int cell) {
        return cell >= count || starts[cell] == starts[cell + 1];
    }

    /** The cell as it may be shown in a message: short, and without control characters. */
    String text(int cell) {
        int length = starts[cell + 1] - starts[cell];
        String text = new String(chars, starts[cell], Math.min(length, MAX_SHOWN_CHARS));
        return text.replaceAll("[\\p{Cc}\\p{Cf}]", "?") + (length > MAX_SHOWN_CHARS ? "..." : "");
    }

    /**
     * A whole number up to {@code max}. Spreadsheets add ".0" or ".00", which is dropped; three zeros are not, because
     * 1.000 is a thousand in much of the world.
     */
    long number(int cell, long max) {
        int at = starts[cell];
        int end = starts[cell + 1];
        if (chars[at] == '+') {
            at++;
        }
        int first = at;
        long value = 0;
        for (; at < end && chars[at] >= '0' && chars[at] <= '9'; at++) {
            if (value > Long.MAX_VALUE / 10 || (value = value * 10 + (chars[at] - '0')) < 0) {
                return NOT_A_VALUE;
            }
        }
        return at > first && value <= max && (at == end || isZeroFraction(at, end)) ? value : NOT_A_VALUE;
    }

    /** The word's place in {@code words} from 1, whatever its case. */
    long word(int cell, List<String> words) {
        for (int i = 0; i < words.size(); i++) {
            if (is(cell, words.get(i))) {
                return i + 1L;
            }
        }
        return NOT_A_VALUE;
    }

    /** Compares with a lower-case word, taking a space for an underscore. */
    boolean is(int cell, String word) {
        int start = starts[cell];
        if (starts[cell + 1] - start != word.length()) {
            return false;
        }
        for (int i = 0; i < word.length(); i++) {
            char c = chars[start + i];
            if ((c == ' ' ? '_' : Character.toLowerCase(c)) != word.charAt(i)) {
                return false;
            }
        }
        return true;
    }

    private boolean isZeroFraction(int at, int end) {
        int digits = end - at - 1;
        return (chars[at] == '.' || chars[at] == ',')
                && (digits == 1 || digits == 2)
                && chars[at + 1] == '0'
                && chars[end - 1] == '0';
    }

    @Override
    protected void beginRecord(long startingLine) {
        line = startingLine;
        count = 0;
    }

    @Override
    protected void addField(char[] buffer, int offset, int length, boolean quoted) {
        if (count == MAX_CELLS) {
            throw new IllegalArgumentException("more than " + MAX_CELLS + " columns");
        }
        int from = offset;
        int to = offset + length;
        while (from < to && isSpace(buffer[from])) {
            from++;
        }
        while (to > from && isSpace(buffer[to - 1])) {
            to--;
        }
        int end = starts[count] + to - from;
        if (end > chars.length) {
            chars = Arrays.copyOf(chars, 2 * end);
        }
        System.arraycopy(buffer, from, chars, starts[count], to - from);
        starts[++count] = end;
    }

    private static boolean isSpace(char c) {
        return c <= ' ' || c == '\u00a0';
    }

    @Override
    protected RecordType getRecordType() {
        return RecordType.DATA;
    }

    @Override
    protected int getFieldCount() {
        return count;
    }

    @Override
    protected void setComment(char[] buffer, int offset, int length) {
        count = 0;
    }

    @Override
    protected void setEmpty() {
        count = 0;
    }

    @Override
    protected Cells buildRecord() {
        return this;
    }
}

package io.kestrel.gateway.session.submit;

import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Submission;
import io.kestrel.protocol.Writer;
import org.agrona.DirectBuffer;

/** Items that wait for room in the window, oldest first. */
final class Backlog {
    private static final int KEPT_BYTES = 4 << 10;

    private Writer items = new Writer(0);
    private int taken;

    /** Where the next item is appended. */
    Writer tail() {
        return items;
    }

    int bytes() {
        return items.length() - taken;
    }

    /** Moves whole items until at least {@code wantedBytes} have gone or none are left, and returns how many bytes. */
    int moveTo(Writer batch, int wantedBytes) {
        DirectBuffer view = items.view();
        int end = endOfItems(view, taken, wantedBytes);
        int moved = end - taken;
        batch.bytes(view, taken, moved);
        taken = end;
        if (bytes() == 0) {
            clear();
        } else if (taken > KEPT_BYTES && taken > bytes()) {
            items = new Writer(bytes()).bytes(view, taken, bytes());
            taken = 0;
        }
        return moved;
    }

    /** The same, behind an item that sheds them. */
    int shedTo(Writer batch, int wantedBytes) {
        int bytes = endOfItems(items.view(), taken, wantedBytes) - taken;
        Submission.shed(batch, bytes);
        return moveTo(batch, bytes);
    }

    /** Zero if there is no request, or it has none. */
    long firstDeadlineMs(Reader scratch, Request request) {
        return bytes() == 0 ? 0 : deadlineAt(items.view(), taken, scratch, request);
    }

    /** The bytes of the first requests that are past their deadlines, up to about {@code mostBytes}. */
    int staleBytes(int mostBytes, long logTimeMs, Reader scratch, Request request) {
        DirectBuffer view = items.view();
        int end = taken;
        while (end < view.capacity() && end - taken < mostBytes) {
            long deadlineMs = deadlineAt(view, end, scratch, request);
            if (deadlineMs == 0 || deadlineMs >= logTimeMs) {
                break;
            }
            end += 1 + (view.getByte(end) & 0xFF);
        }
        return end - taken;
    }

    private static long deadlineAt(DirectBuffer items, int at, Reader scratch, Request request) {
        scratch.wrap(items, at + 1, items.getByte(at) & 0xFF).varint();
        request.readPrefix(scratch);
        return request.deadlineMs;
    }

    /** Where a run of whole items ends that has at least {@code wantedBytes}, or all that are left. Shed ones stay with their mark. */
    static int endOfItems(DirectBuffer items, int start, int wantedBytes) {
        int end = start;
        while (end < items.capacity() && end - start < wantedBytes) {
            end += 1 + (items.getByte(end) & 0xFF) + Submission.shedBytesAt(items, end);
        }
        return end;
    }

    void clear() {
        items = items.length() > KEPT_BYTES ? new Writer(0) : items.clear();
        taken = 0;
    }
}

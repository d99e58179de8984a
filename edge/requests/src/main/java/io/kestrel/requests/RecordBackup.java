package io.kestrel.requests;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.Recorded.Point;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Fills a backup's shelf from the ledgers and the group, and gives it back to a ledger. */
public record RecordBackup(Shelf shelf) {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final long POLL_NS = 20_000_000;

    /** A ledger stops offering a part once a copy has found it damaged, so the second try gets past that. */
    private static final int TRIES = 2;

    /**
     * What a backup was left with.
     *
     * @param unanswered why some ledger, which may fill a gap, could not be read. If it is empty, no ledger can fill any
     */
    public record Taken(RequestRecord record, String unanswered) {}

    /** Copies what the ledgers have, and the rest through {@code lastId} from the group. */
    public Taken take(List<RequestSource> ledgers, Upstream group, long lastId) throws IOException {
        var end = new Point(group.state().life(), lastId);
        var record = new RequestRecord(List.of(shelf.source()));
        record.expect(end);
        try (var recorder = new Recorder(shelf, Long.MAX_VALUE)) {
            List<RequestSource> answering = new ArrayList<>();
            for (RequestSource ledger : ledgers) {
                if (copy(ledger, recorder).isEmpty()) {
                    answering.add(ledger);
                }
            }
            follow(group, answering, end, recorder);
            // The trim may have passed the recorder, and what it took is now with the ledgers.
            String unanswered = "";
            for (RequestSource ledger : ledgers) {
                String failure = record.gaps(0).isEmpty() ? "" : copy(ledger, recorder);
                unanswered = unanswered.isEmpty() ? failure : unanswered;
            }
            recorder.sync();
            return new Taken(record, unanswered);
        }
    }

    /** The ledger must be stopped. */
    public void giveTo(Shelf ledger) throws IOException {
        try (var recorder = new Recorder(ledger, 0)) {
            recorder.forgetDamaged();
            recorder.copyFrom(shelf.stopped());
        }
    }

    /** Returns why it could not take all that the ledger has, or nothing. */
    private static String copy(RequestSource ledger, Recorder recorder) throws IOException {
        for (int tried = 1; ; tried++) {
            try {
                recorder.copyFrom(ledger);
                return "";
            } catch (KestrelException e) {
                if (tried == TRIES) {
                    return String.valueOf(e.getMessage());
                }
            }
        }
    }

    private static void follow(Upstream group, List<RequestSource> ledgers, Point end, Recorder recorder)
            throws IOException {
        for (long movedNs = System.nanoTime(); recorder.end().isBefore(end); ) {
            Point before = recorder.end();
            try {
                recorder.step(group, ledgers);
            } catch (KestrelException ignored) {
                // The next member is tried.
            }
            if (!recorder.end().equals(before)) {
                movedNs = System.nanoTime();
            } else if (System.nanoTime() - movedNs > PATIENCE.toNanos()) {
                throw new KestrelException("the requests cannot be read after ID " + before.id());
            } else {
                LockSupport.parkNanos(POLL_NS);
            }
        }
    }
}

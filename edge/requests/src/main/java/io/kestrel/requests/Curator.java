package io.kestrel.requests;

import io.kestrel.client.KestrelException;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Recorded.Point;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looks after a shelf's sealed parts, in blocking steps on a thread of its own: finds damage, fills gaps from other copies, and deletes what is too old. */
public final class Curator {
    /** The disk should have room for this many more days like the last. */
    private static final int SPARE_DAYS = 7;

    private static final long DAY_MS = 86_400_000;
    /** Days whose storage is away come back only while this much more is left, since the database may share the disk. */
    private static final long RESERVE_BYTES = 1L << 30;

    private static final int COPIES_A_STEP = 64;
    private static final long CHECK_NS = 20_000_000;
    private static final long NAP_NS = 100_000_000;
    private static final long LEAST_REST_NS = 500_000_000;
    private static final long MOST_REST_NS = 30_000_000_000L;

    /** While nothing is missing, it rests this many times as long as it has worked. */
    private static final int REST_FACTOR = 200;

    /** Each is empty if all is well. */
    public record Findings(String gap, String shortage) {
        public static final Findings NONE = new Findings("", "");
    }

    private final Shelf shelf;
    private final long retentionMs;
    private final LongSupplier clockMs;
    private final Supplier<OmsReply.Date> groupsDate;
    private @Nullable Part checked;
    private long restNs;
    private int comparedJumps;
    private boolean peerHasFailed;
    private boolean awaitsPeer;
    private volatile int mendedJumps;

    /** By a peer's place in the list: how far its parts have been compared. */
    private final Map<Integer, Point> compared = new HashMap<>();

    /** {@code groupsDate} asks the group's leader, and throws a {@link KestrelException} if it has no answer. */
    public Curator(Shelf shelf, int retentionDays, LongSupplier clockMs, Supplier<OmsReply.Date> groupsDate) {
        this.shelf = shelf;
        retentionMs = retentionDays * DAY_MS;
        this.clockMs = clockMs;
        this.groupsDate = groupsDate;
    }

    /** Only what the recorder has passed is copied, since that is writing the rest. */
    public Findings step(List<RequestSource> peers, Recorder recorder) throws IOException {
        if (!shelf.isLoaded()) {
            return Findings.NONE;
        }
        int jumps = shelf.jumps.get();
        Point durable = recorder.durable();
        long startNs = System.nanoTime();
        do {
            checkNext();
        } while (checked != null && System.nanoTime() - startNs < CHECK_NS);
        long newestMs = shelf.sealedParts().descendingSet().stream()
                .filter(Part::isDated)
                .mapToLong(Part::lastMs)
                .findFirst()
                .orElse(0);
        long keptFromMs = Math.max(0, Math.min(clockMs.getAsLong(), newestMs) - retentionMs);
        Point kept = keptFrom(shelf.source(), shelf.sealedParts().stream(), keptFromMs);
        if (!partsThrough(kept).isEmpty()) {
            deleteOld(keptFromMs);
        }
        shelf.findReturned(kept);
        if (jumps != comparedJumps) {
            shelf.noteEnds();
            comparedJumps = jumps;
            compared.clear();
        }
        boolean more = false;
        peerHasFailed = false;
        for (int peer = 0; peer < peers.size(); peer++) {
            more |= copySome(peer, peers.get(peer), kept, durable, keptFromMs);
        }
        var findings = new Findings(
                gap(peers, keptFromMs),
                shortage(Files.getFileStore(shelf.folder).getUsableSpace()));
        boolean comparing = more || !compared.isEmpty();
        awaitsPeer = !comparing && peerHasFailed && !findings.gap.isEmpty();
        mendedJumps = comparing || awaitsPeer ? mendedJumps : jumps;
        long tookNs = System.nanoTime() - startNs;
        restNs = more || canCatchUp()
                ? 0
                : Math.min(MOST_REST_NS, Math.max(LEAST_REST_NS, (findings.gap.isEmpty() ? REST_FACTOR : 1) * tookNs));
        return findings;
    }

    /** Whether it has yet to copy, or to look for, parts that the recorder has passed over. Any thread may ask. */
    public boolean isBehind() {
        return mendedJumps != shelf.jumps.get();
    }

    /** Whether it is behind, and need not wait for a peer that has failed. */
    boolean canCatchUp() {
        return isBehind() && !awaitsPeer;
    }

    /** Waits until the next step is due. */
    public void rest() {
        for (long leftNs = restNs; leftNs > 0 && !shelf.needsCare; leftNs -= NAP_NS) {
            LockSupport.parkNanos(NAP_NS);
        }
        shelf.needsCare = false;
        restNs = LEAST_REST_NS;
    }

    /** This host's clock and the newest part can both be wrong for one cause, so the group must also vouch for its date. */
    private void deleteOld(long keptFromMs) throws IOException {
        OmsReply.Date date;
        try {
            date = groupsDate.get();
        } catch (KestrelException silence) {
            return;
        }
        if (date.doubt().isEmpty()) {
            long sureMs = Math.min(keptFromMs, date.timeMs() - retentionMs);
            for (Part old : partsThrough(keptFrom(shelf.source(), shelf.sealedParts().stream(), sureMs))) {
                shelf.delete(old);
            }
        }
    }

    private List<Part> partsThrough(Point end) {
        return shelf.sealedParts().stream()
                .takeWhile(part -> !end.isBefore(part.end()))
                .toList();
    }

    private void checkNext() throws IOException {
        checked = checked == null
                ? shelf.sealedParts().stream().findFirst().orElse(null)
                : shelf.sealedParts().higher(checked);
        if (checked != null) {
            shelf.checkSealed(checked);
        }
    }

    /** Nothing goes while a part cannot say which censuses it has. */
    private static Point keptFrom(RequestSource copy, Stream<Part> parts, long keptFromMs) {
        try {
            return Retention.start(parts, keptFromMs, part -> RequestRecord.describe(copy, part));
        } catch (KestrelException damaged) {
            return Point.START;
        }
    }

    /** Returns whether it has copied any. */
    private boolean copySome(int number, RequestSource peer, Point kept, Point durable, long keptFromMs)
            throws IOException {
        int copied = 0;
        try {
            Point after = compared.remove(number);
            if (after == null) {
                // An emptied shelf has no census of its own to start from, and the peer may keep far more.
                after = kept.equals(Point.START) && keptFromMs > 0
                        ? keptFrom(peer, RequestRecord.pagesOf(peer, Point.START, 0), keptFromMs)
                        : kept;
            }
            Question.Parts page = RequestRecord.page(peer, after, 0);
            for (Point end : page.lifeEnds()) {
                if (!durable.isBefore(end)) {
                    shelf.lifeEnds.extendTo(end);
                }
            }
            for (Part part : page.parts()) {
                if (copied >= COPIES_A_STEP && after.isBefore(part.end())) {
                    return true;
                }
                after = part.end();
                compared.put(number, after);
                // A spool will come sealed, so until then it only fills holes.
                if (!durable.isBefore(part.end())
                        && !(part.sealed() ? shelf.holds(part, peer) : shelf.covers(part))
                        && hasRoomFor(part)) {
                    new Copier(shelf, peer).copySealed(part);
                    copied++;
                }
            }
            if (!page.more()) {
                compared.remove(number);
            }
        } catch (KestrelException ignored) {
            // What is still missing shows as a gap.
            peerHasFailed = true;
        }
        return copied > 0;
    }

    private boolean hasRoomFor(Part part) throws IOException {
        return !shelf.isAway(part)
                || shortage(Files.getFileStore(shelf.folder).getUsableSpace() - RESERVE_BYTES)
                        .isEmpty();
    }

    /** A gap that an operator has accepted on another copy is accepted here too. */
    private String gap(List<RequestSource> peers, long keptFromMs) throws IOException {
        try {
            for (RecordGap gap : new RequestRecord(List.of(shelf.source())).gaps(keptFromMs)) {
                if (shelf.hasAccepted(gap)) {
                    continue;
                }
                if (!new RequestRecord(peers).hasAccepted(gap)) {
                    return gap.text();
                }
                shelf.accept(gap);
            }
            return "";
        } catch (KestrelException e) {
            return String.valueOf(e.getMessage());
        }
    }

    String shortage(long freeBytes) {
        long sinceMs = clockMs.getAsLong() - DAY_MS;
        long dailyBytes = shelf.sealedParts().descendingSet().stream()
                .filter(Part::isDated)
                .takeWhile(part -> part.lastMs() > sinceMs)
                .flatMap(part -> Stream.of(PartTable.values()).map(table -> part.fileIn(shelf.folder, table)))
                .mapToLong(file -> file.toFile().length())
                .sum();
        return freeBytes >= SPARE_DAYS * dailyBytes
                ? ""
                : "the last day's requests took " + (dailyBytes >> 20) + " MiB, and the disk has " + (freeBytes >> 20)
                        + " MiB free";
    }
}

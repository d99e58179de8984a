package io.kestrel.ledger;

import io.kestrel.ledger.database.Mender;
import io.kestrel.ledger.database.Poster;
import io.kestrel.ledger.database.Sighting;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.Position;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** One stream of a running ledger: what works on it, and what they last said. For the loop. */
public final class Posting {
    /** After so long, what a database was seen to hold no longer counts. It is well inside the bus's trim margin. */
    public static final long FRESH_NS = 2_000_000_000;

    private static final long SILENT_NS = 15_000_000_000L;
    private static final long INCIDENT_SHOWN_NS = 600_000_000_000L;

    final String stream;
    final Mender mender;
    final TrimRelease release;
    final LateCopies late;

    private final Platform platform;
    private Poster.Progress progress = Poster.Progress.NONE;
    private long progressNs;
    private Optional<Sighting> latest = Optional.empty();
    private boolean cameLate;

    /** How far the other ledgers were when this one started or went back. It is not ready before it is there. */
    private OptionalLong owed = OptionalLong.empty();

    private String releaseTrouble = "";
    private String incident = "";
    private long incidentNs;

    Posting(Platform platform, String stream, Mender mender, TrimRelease release) {
        this.platform = platform;
        this.stream = stream;
        this.mender = mender;
        this.release = release;
        late = new LateCopies(stream);
    }

    Position cursor() {
        return progress.cursor();
    }

    Optional<PostedExtents.Copy> copy(String ledger) {
        return latest.filter(seen -> progress.held() && platform.nanoTime() - seen.seenNs() < FRESH_NS)
                .map(seen -> new PostedExtents.Copy(
                        stream, seen.server().isEmpty() ? ledger : seen.server(), seen.lastId()));
    }

    /** That of a server whose answers take so long that {@link #copy} seldom or never has one. */
    Optional<PostedExtents.Copy> lateCopy() {
        return latest.filter(seen ->
                        cameLate && progress.held() && platform.nanoTime() - seen.seenNs() < LateCopies.OLDEST_NS)
                .map(seen -> new PostedExtents.Copy(stream, seen.server(), seen.lastId()));
    }

    /** Whether its copy will soon stop counting, only because a step is slow. */
    boolean needsLook() {
        return progress.held() && platform.nanoTime() - latest.orElseThrow().seenNs() > FRESH_NS / 2;
    }

    void onSighting(Sighting seen) {
        if (latest.isEmpty() || seen.seenNs() - latest.get().seenNs() > 0) {
            latest = Optional.of(seen);
            cameLate = !seen.server().isEmpty() && platform.nanoTime() - seen.seenNs() > FRESH_NS / 2;
        }
    }

    /** Why the ledger is not doing its job; empty if it is. */
    String trouble() {
        if (!progress.trouble().isEmpty()) {
            return progress.trouble();
        }
        if (platform.nanoTime() - progressNs > SILENT_NS) {
            return "waiting for the database, or for the bus";
        }
        if (owed.isEmpty()) {
            return Ledger.ASKING + ", which they say only while they hear order management";
        }
        return isBehind() ? "catching up with the other ledgers, to ID " + owedId() : releaseTrouble;
    }

    /** Whether other ledgers are known to be further. */
    boolean isBehind() {
        return cursor().id() < owedId();
    }

    long owedId() {
        return owed.orElse(0);
    }

    /** What an operator should know although posting goes on. */
    Stream<String> notices() {
        return Stream.of(mender.unmended(), platform.nanoTime() - incidentNs < INCIDENT_SHOWN_NS ? incident : "")
                .filter(notice -> !notice.isEmpty());
    }

    /** {@code othersId} is the furthest that another ledger is, if that is known. */
    void onProgress(Poster.Progress now, OptionalLong othersId) {
        String before = trouble();
        if (owed.isEmpty() || now.cursor().id() < cursor().id()) {
            owed = othersId;
        }
        progress = now;
        progressNs = platform.nanoTime();
        if (now.held()) {
            long seenNs = now.server().isEmpty() ? progressNs : now.serverSeenNs();
            onSighting(new Sighting(now.server(), now.cursor().id(), seenNs));
        }
        onIncident(now.incident());
        logIfChanged(before);
    }

    void onRelease(String trouble) {
        String before = trouble();
        releaseTrouble = trouble;
        logIfChanged(before);
    }

    /** The first of a burst is kept, as the others follow from it. */
    void onIncident(String found) {
        if (!found.isEmpty() && (incident.isEmpty() || platform.nanoTime() - incidentNs > FRESH_NS)) {
            incident = found;
            platform.log(stream + ": " + found);
        }
        incidentNs = found.isEmpty() ? incidentNs : platform.nanoTime();
    }

    private void logIfChanged(String before) {
        if (!trouble().equals(before)) {
            platform.log(stream + " at ID " + cursor().id() + ": " + (trouble().isEmpty() ? "posting" : trouble()));
        }
    }
}

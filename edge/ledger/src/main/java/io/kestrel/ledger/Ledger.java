package io.kestrel.ledger;

import io.kestrel.client.Bus;
import io.kestrel.client.Connections;
import io.kestrel.client.KestrelException;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.database.Archiver;
import io.kestrel.ledger.database.Database;
import io.kestrel.ledger.database.Ledgers;
import io.kestrel.ledger.database.Mender;
import io.kestrel.ledger.database.Poster;
import io.kestrel.ledger.database.RetiredFiles;
import io.kestrel.ledger.database.Sighting;
import io.kestrel.ledger.database.Tables;
import io.kestrel.ledger.statement.Daybook;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Worker;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Streams;
import io.kestrel.protocol.metrics.Metric;
import io.kestrel.protocol.metrics.Readings;
import io.kestrel.requests.IdleShelf;
import io.kestrel.requests.RequestSource;
import io.kestrel.requests.Shelf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The ledger process: posts the record's streams, keeps its copy whole, and lets the bus trim what is safe. */
public final class Ledger {
    /** Starts the note of a ledger that is doing its job, but has something to tell. */
    public static final String NOTICE = "notice: ";

    /** The trouble of a ledger that has read its own cursor. */
    public static final String ASKING = "asking the other ledgers what they hold";

    public static final ToLongFunction<String> NO_LIMIT = stream -> Long.MAX_VALUE;

    private static final long RELEASE_NS = 200_000_000;
    private static final long MEND_NS = 200_000_000;

    private final Platform platform;
    private final String name;
    private final Database database;
    private final RetiredFiles leftovers;
    private final OtherLedgers peers;
    private final LedgerPort port;
    private final Tables mending;
    private final Bookkeeping bookkeeping;
    private final Map<String, Posting> postings = new LinkedHashMap<>();
    private final Connections connections;
    private final Map<Integer, Recording> recordings = new LinkedHashMap<>();
    private final Map<Integer, IdleShelf> formerShelves = new LinkedHashMap<>();
    private final ServerNames serverNames = new ServerNames();
    private final ToLongFunction<String> releaseLimit;
    private ClusterConfig config;
    private String hazard = "";
    private String daybookTrouble = "";
    private String archiveTrouble = "";

    /** Listens and starts posting. Call it on the loop. The bus and the nodes must be reached with a node key. */
    public Ledger(
            Platform platform,
            ClusterConfig config,
            String name,
            Bus bus,
            Connections connections,
            Revocations revocations) {
        this(platform, config, name, bus, connections, revocations, NO_LIMIT);
    }

    /** The same, but it lets no stream be trimmed beyond the ID that {@code releaseLimit} gives for it. */
    public Ledger(
            Platform platform,
            ClusterConfig config,
            String name,
            Bus bus,
            Connections connections,
            Revocations revocations,
            ToLongFunction<String> releaseLimit) {
        this.releaseLimit = releaseLimit;
        this.platform = platform;
        this.config = config;
        this.name = name;
        database = Database.of(config.node(name));
        leftovers = new RetiredFiles(config.node(name), config.id(), database.archive());
        peers = new OtherLedgers(platform, connections::node, leftovers);
        this.connections = connections;
        mending = tables();
        bookkeeping = new Bookkeeping(config.node(name), tables(), peers.source());
        port = new LedgerPort(platform, this, revocations);
        platform.network().listen(config.node(name).listening(), LedgerPort.MAX_REQUEST_BYTES, port);
        onGrowth(config, bus);
        keepMending(platform.worker("mend"));
        keepBooks(platform.worker("daybook"));
        if (config.node(name).archive().isPresent()) {
            var archiving = new Archiving(
                    new Archiver(tables(), database.archive(), config.id()), bookkeeping, config.node(name));
            keepArchiving(archiving, platform.worker("archive"));
        }
    }

    /**
     * The keys that order management has revoked.
     *
     * @param known whether it has been heard from so lately that no revocation can have succeeded unseen
     */
    public record Revocations(Predicate<Identity> contains, BooleanSupplier known) {}

    /** Takes in the groups and ledgers that are new in the cluster's file, and ledgers that have moved. */
    public void onGrowth(ClusterConfig grown, Bus bus) {
        config = grown;
        Ledgers.all(grown).stream().filter(other -> !other.name().equals(name)).forEach(peers::add);
        for (String stream : Ledgers.streams(grown)) {
            if (!postings.containsKey(stream)
                    && Ledgers.posting(grown, stream).stream()
                            .anyMatch(ledger -> ledger.name().equals(name))) {
                var mender = new Mender(mending, peers.source(), stream);
                var posting = new Posting(platform, stream, mender, new TrimRelease(bus, stream, name));
                postings.put(stream, posting);
                var poster = new Poster(tables(), bus, peers.source(), stream, bookkeeping.follow(stream));
                keepPosting(posting, platform.worker(stream), poster);
                keepReleasing(posting, platform.worker("release-" + stream));
                recordings.computeIfAbsent(
                        Streams.source(stream),
                        group -> new Recording(
                                platform, grown, grown.node(name), group, connections, () -> othersRecording(group)));
                keepLooking(posting, platform.worker("look-" + stream), tables());
            }
        }
    }

    public NodeStatus status() {
        Epoch none = new Epoch(config.id(), config.generation(), 0);
        List<NodeStatus.Input> cursors = new ArrayList<>();
        List<String> troubles = new ArrayList<>();
        List<String> notices = new ArrayList<>();
        postings.forEach((stream, posting) -> {
            cursors.add(new NodeStatus.Input(stream, posting.cursor(), none, 0));
            if (!posting.trouble().isEmpty()) {
                troubles.add(stream + ": " + posting.trouble());
            }
            posting.notices().forEach(notice -> notices.add(stream + ": " + notice));
        });
        Stream.of(hazard, daybookTrouble, archiveTrouble)
                .filter(notice -> !notice.isEmpty())
                .forEach(notices::add);
        recordings.values().stream()
                .filter(Recording::isCatchingUp)
                .forEach(one -> troubles.add(Streams.requests(one.omsGroup) + ": catching up with the other ledgers"));
        recordings.values().stream().flatMap(Recording::notices).forEach(notices::add);
        if (!notices.isEmpty()) {
            troubles.add(NOTICE + String.join("; ", notices));
        }
        return NodeStatus.withoutLog(name, "serving", String.join("; ", troubles), cursors);
    }

    /** Whether a ledger with this note has caught up and posts, and is unready only for want of the bus or of more databases. */
    public static boolean onlyHoldsTheTrim(String note) {
        String trouble = "(?s)[\\w-]+: (" + shortageOf("[0-9]+") + "|" + TrimRelease.NOT_TAKEN + ".*)";
        return Stream.of(note.split("; " + NOTICE, 2)[0].split("; (?=(trades|changes)-[0-9]+: )", -1))
                .allMatch(each -> each.matches(trouble));
    }

    private static String shortageOf(String needed) {
        return "the bus cannot trim until " + needed + " separate databases hold it; run 'kestrel add-ledger'";
    }

    public void measure(Readings out) {
        port.measure(out);
        out.add(Metric.ALARM, "database_log_growing", !hazard.isEmpty());
        out.add(Metric.ALARM, "record_files_failing", !daybookTrouble.isEmpty() || !archiveTrouble.isEmpty());
        out.add(
                Metric.ALARM,
                "record_damaged",
                postings.values().stream()
                        .anyMatch(posting -> !posting.mender.unmended().isEmpty()));
        out.readyIf(recordings.values().stream().noneMatch(Recording::isCatchingUp));
        out.add(
                Metric.ALARM,
                "requests_not_recorded",
                recordings.values().stream().anyMatch(Recording::isStuck));
        out.add(
                Metric.ALARM,
                "requests_missing",
                recordings.values().stream()
                        .anyMatch(one -> !one.findings().gap().isEmpty()));
        out.add(
                Metric.ALARM,
                "requests_filling_disk",
                recordings.values().stream()
                        .anyMatch(one -> !one.findings().shortage().isEmpty()));
        postings.forEach((stream, posting) -> {
            out.readyIf(posting.trouble().isEmpty());
            out.add(Metric.STREAM_RECEIVED_ID, stream, posting.cursor().id());
            out.add(Metric.STREAM_STUCK, stream, !posting.trouble().isEmpty());
        });
    }

    /** A connection for one thread. */
    Tables tables() {
        return new Tables(database, config.id());
    }

    RetiredFiles leftovers() {
        return leftovers;
    }

    /** None while it is catching up, when another ledger's leaves a reader less to replay. */
    Optional<Daybook> daybook() {
        return postings.values().stream().anyMatch(Posting::isBehind) ? Optional.empty() : Optional.of(bookkeeping);
    }

    List<String> streams() {
        return Ledgers.streams(config);
    }

    PostedExtents holdings() {
        return new PostedExtents(
                postings.values().stream()
                        .flatMap(posting -> posting.copy(name).stream())
                        .toList(),
                recordings.values().stream()
                        .map(one -> new PostedExtents.RequestsHeld(one.omsGroup, one.durable()))
                        .toList(),
                postings.values().stream()
                        .flatMap(posting -> posting.lateCopy().stream())
                        .toList());
    }

    RequestSource requests(int omsGroup) {
        Recording recording = recordings.get(omsGroup);
        if (recording != null) {
            return recording.shelf.source();
        }
        if (omsGroup < 1 || omsGroup > config.groups("oms")) {
            return question -> {
                throw new KestrelException("this ledger does not record oms-" + omsGroup);
            };
        }
        NodeConfig own = config.node(name);
        long retentionMs =
                Duration.ofDays(Ledgers.requestRetentionDays(config, omsGroup)).toMillis();
        return formerShelves.computeIfAbsent(
                omsGroup,
                group -> new IdleShelf(
                        new Shelf(own.dataDir(), config.id(), group), () -> System.currentTimeMillis() - retentionMs));
    }

    private Recording.Others othersRecording(int omsGroup) {
        String stream = Streams.trades(omsGroup);
        List<String> others = Ledgers.posting(config, stream).stream()
                .map(NodeConfig::name)
                .filter(other -> !other.equals(name))
                .toList();
        return new Recording.Others(
                others.stream().map(other -> peers.requestsOf(other, omsGroup)).toList(),
                Ledgers.all(config).stream()
                        .map(NodeConfig::name)
                        .filter(other -> !other.equals(name) && !others.contains(other))
                        .map(other -> peers.requestsOf(other, omsGroup))
                        .toList(),
                others.stream()
                        .flatMap(other -> peers.holdingsOf(other).requestsOf(omsGroup).stream())
                        .toList(),
                Ledgers.copiesNeeded(config, stream),
                config.members("oms-" + omsGroup),
                releaseLimit.applyAsLong(Streams.requests(omsGroup)));
    }

    void onDamage(String stream) {
        Optional.ofNullable(postings.get(stream)).ifPresent(posting -> posting.mender.hurry());
    }

    private void keepPosting(Posting posting, Worker worker, Poster poster) {
        long owedId = posting.owedId();
        worker.call(() -> poster.step(owedId), progress -> {
            posting.onProgress(progress, peers.furthestId(posting.stream, Ledgers.posting(config, posting.stream)));
            keepPosting(posting, worker, poster);
        });
    }

    /** A step that waits for a slow commit says nothing meanwhile, so the cursor is then read beside it. */
    private void keepLooking(Posting posting, Worker worker, Tables tables) {
        boolean due = posting.needsLook();
        worker.call(
                () -> {
                    LockSupport.parkNanos(RELEASE_NS);
                    return due ? Sighting.in(tables, posting.stream) : Optional.<Sighting>empty();
                },
                seen -> {
                    seen.ifPresent(posting::onSighting);
                    keepLooking(posting, worker, tables);
                });
    }

    private void keepMending(Worker worker) {
        List<Posting> all = List.copyOf(postings.values());
        worker.call(
                () -> {
                    if (all.stream().filter(posting -> posting.mender.step()).count() == 0) {
                        LockSupport.parkNanos(all.stream()
                                .mapToLong(posting -> posting.mender.dueInNs())
                                .reduce(MEND_NS, Math::min));
                    }
                    return database.hazard();
                },
                found -> {
                    hazard = found;
                    all.forEach(posting -> posting.onIncident(posting.mender.takeIncident()));
                    keepMending(worker);
                });
    }

    private void keepBooks(Worker worker) {
        int omsGroups = config.groups("oms");
        worker.call(() -> bookkeeping.step(omsGroups), trouble -> {
            daybookTrouble = loggedIfNew(trouble, daybookTrouble);
            keepBooks(worker);
        });
    }

    private void keepArchiving(Archiving archiving, Worker worker) {
        List<String> streams = List.copyOf(postings.keySet());
        List<NodeConfig> others = streams.stream()
                .flatMap(stream -> Ledgers.posting(config, stream).stream())
                .filter(other -> !other.name().equals(name))
                .distinct()
                .toList();
        worker.call(() -> archiving.step(streams, others), trouble -> {
            archiveTrouble = loggedIfNew(trouble, archiveTrouble);
            keepArchiving(archiving, worker);
        });
    }

    private String loggedIfNew(String trouble, String before) {
        if (!trouble.isEmpty() && !trouble.equals(before)) {
            platform.log(trouble);
        }
        return trouble;
    }

    private void keepReleasing(Posting posting, Worker worker) {
        List<NodeConfig> ledgers = Ledgers.posting(config, posting.stream);
        long beforeNs = platform.nanoTime();
        long readSinceNs = beforeNs - peers.greatestAgeNs(ledgers, beforeNs) - Posting.FRESH_NS;
        List<PostedExtents> said = ledgers.stream()
                .map(ledger -> ledger.name().equals(name) ? holdings() : peers.holdingsOf(ledger.name()))
                .toList();
        List<PostedExtents.Copy> copies = said.stream()
                .flatMap(holdings -> holdings.copies().stream())
                .filter(copy -> copy.stream().equals(posting.stream))
                .toList();
        int needed = Ledgers.copiesNeeded(config, posting.stream);
        long storages =
                copies.stream().map(PostedExtents.Copy::storage).distinct().count();
        String shortage =
                storages + ledgers.size() - copies.size() >= needed ? "" : shortageOf(Integer.toString(needed));
        long ownId = posting.copy(name).map(PostedExtents.Copy::lastId).orElse(0L);
        List<PostedExtents.Copy> counted = copies.stream()
                .filter(copy ->
                        ledgers.stream().anyMatch(ledger -> ledger.name().equals(copy.storage()))
                                || serverNames.counts(copy.storage(), readSinceNs, platform.nanoTime()))
                .toList();
        long heldId = Math.max(
                TrimRelease.safeId(counted, needed),
                TrimRelease.safeId(posting.late.heldTogether(said, readSinceNs, platform.nanoTime()), needed));
        long safeId = Math.min(heldId, releaseLimit.applyAsLong(posting.stream));
        worker.call(
                () -> {
                    String trouble = posting.release.step(System.nanoTime(), ownId, safeId);
                    LockSupport.parkNanos(RELEASE_NS);
                    return trouble;
                },
                trouble -> {
                    posting.onRelease(trouble.isEmpty() ? shortage : trouble);
                    keepReleasing(posting, worker);
                });
    }
}

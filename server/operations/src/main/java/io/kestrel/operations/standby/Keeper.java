package io.kestrel.operations.standby;

import io.kestrel.client.Connections;
import io.kestrel.client.KestrelException;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.LedgerClient;
import io.kestrel.ledger.database.Database;
import io.kestrel.ledger.record.Piece;
import io.kestrel.platform.Disk;
import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Worker;
import io.kestrel.protocol.Epoch;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Position;
import io.kestrel.protocol.Streams;
import io.kestrel.replication.folder.Mirror;
import io.kestrel.requests.RequestSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one process of a standby site. Its loop fetches the logs, and four workers write them, apply them, fill the ledger and mend it. When a
 * {@link Copy} can be taken no further, it seeds a new one.
 */
public final class Keeper {
    private static final long APPLY_REST_NS = 2_000_000;
    private static final long RECORD_REST_NS = 100_000_000;
    private static final long RETRY_NS = 1_000_000_000;
    /** Less than a reader waits, so that it learns the cause. */
    private static final Duration POSTING = Duration.ofSeconds(3);

    private static final Duration ASKING = Duration.ofSeconds(2);

    private final Platform platform;
    private final KeeperFolder folder;
    private final Disk disk;
    private final Key key;
    private final Connections connections;
    private final Worker writer;
    private final Worker applier;
    private final Worker recorder;
    private final Worker mending;
    private final NodeConfig ledger;
    private final Database database;
    private final FarRows rows;
    private ClusterConfig config;
    private @Nullable Pursuit pursuit;
    private List<String> alarms = List.of();

    /** By the cluster's clock, the time of the copy that could be promoted. Zero if there is none. */
    private volatile long keptMs;

    /** The ledger has all that the logs which were synced by then can give it. */
    private volatile long postedAsOfNs = System.nanoTime();

    /** Call it on the loop. {@code disk} is the keeper's data folder. */
    public Keeper(Platform platform, ClusterConfig config, Disk disk, Key key, Connections connections) {
        this.platform = platform;
        this.config = config;
        this.folder = new KeeperFolder(config.sites().keeperAt(config.sites().standby()));
        this.disk = disk;
        this.key = key;
        this.connections = connections;
        ledger = ledgerAmong(config.sites().waiting());
        database = Database.of(ledger);
        rows = new FarRows(ledger, database, config.id());
        writer = platform.worker("write");
        applier = platform.worker("apply");
        recorder = platform.worker("record");
        mending = platform.worker("mend");
        List<String> groups = groups();
        applier.call(() -> resume(groups), this::pursue);
        platform.add(nowNs -> {
            if (pursuit != null) {
                pursuit.poll(nowNs);
            }
            return false;
        });
    }

    /** The standby site's ledger that its keeper fills. */
    public static NodeConfig ledgerAmong(List<NodeConfig> site) {
        return site.stream()
                .filter(node -> node.group().equals(NodeConfig.LEDGER))
                .findFirst()
                .orElseThrow();
    }

    public void onGrowth(ClusterConfig grown) {
        config = grown;
    }

    /**
     * Reads its ledger, for one thread that may block. It names a stream's end only once it has posted all that it has fetched, so that
     * nothing is added behind a recovery's back.
     */
    public Piece readRows(String stream, long afterId) {
        long askedNs = System.nanoTime();
        while (afterId == Long.MAX_VALUE && postedAsOfNs - askedNs < 0) {
            if (System.nanoTime() - askedNs > POSTING.toNanos()) {
                throw new KestrelException(folder.keeper().name() + " has yet to post all that it has fetched");
            }
            LockSupport.parkNanos(APPLY_REST_NS);
        }
        return rows.read(stream, afterId);
    }

    /** Likewise, its ledger's record of a group's requests. */
    public RequestSource requests(int omsGroup) {
        return rows.requests(omsGroup);
    }

    /** It waits for something only while it could not be promoted. Its inputs say how far its ledger has come. */
    public NodeStatus status() {
        Pursuit now = pursuit;
        String doing = now == null ? "it is reading its files" : now.describe();
        List<NodeStatus.Input> recorded = now == null
                ? List.of()
                : now.copy.recordedIds.entrySet().stream()
                        .map(each -> new NodeStatus.Input(
                                each.getKey(), new Position(each.getValue(), 0), new Epoch(config.id(), 0, 0), 0))
                        .toList();
        Stream<String> losses =
                now == null ? Stream.of() : now.copy.parts.values().stream().flatMap(part -> part.log.loss().stream());
        boolean promotable = keptMs != 0;
        return NodeStatus.withoutLog(
                        folder.keeper().name(),
                        "follower",
                        promotable ? "" : "it has no whole copy yet: " + doing,
                        recorded)
                .withPromotions(config.sites().promotions())
                .withAlarms(Stream.concat(alarms.stream(), losses).toList())
                .withHealth(promotable ? doing : "", 0)
                .withStandbyLag(
                        now != null && now.isCurrent() ? now.lagMs : Math.max(0, platform.epochMillis() - keptMs));
    }

    private List<String> groups() {
        return config.replicatedGroups().stream()
                .filter(group -> !Streams.kind(group).equals("bus"))
                .toList();
    }

    private Pursuit resume(List<String> groups) throws IOException {
        Optional<Path> promotable = folder.promotable();
        Optional<Path> last = folder.resumable();
        try {
            if (promotable.isPresent()) {
                Copy.checkpointIn(promotable.get());
                keptMs = Files.getLastModifiedTime(promotable.get().resolve(Copy.CHECKPOINT))
                        .toMillis();
            }
            if (last.isPresent()) {
                Copy copy = Copy.open(last.get());
                for (Copy.Part part : copy.parts.values()) {
                    part.log.loss().ifPresent(loss -> platform.log(loss + "; fetching them again"));
                    part.log.resume();
                }
                return new Pursuit(copy, true, last.equals(promotable));
            }
        } catch (IOException | IllegalArgumentException e) {
            platform.log("seeding a new copy, because the last cannot be read: " + e.getMessage());
            keptMs = last.equals(promotable) ? 0 : keptMs;
        }
        return seed(groups);
    }

    private Pursuit seed(List<String> groups) throws IOException {
        Copy copy = new Copy(folder.newCopy(), groups);
        Files.createDirectory(copy.stateFolder(0).first());
        return new Pursuit(copy, false, false);
    }

    private void pursue(Pursuit next) {
        pursuit = next;
        next.start();
    }

    /** The work on one copy. */
    private final class Pursuit {
        final Copy copy;
        long lagMs;

        private final List<Puller> pullers = new ArrayList<>();
        private final Checkpointer checkpointer;
        private final long budgetBytes =
                config.tuning().streamBudgetBytes() + 8 * config.tuning().snapshotEveryBytes();
        private @Nullable UnreadFetch unread;
        private boolean loaded;

        /** Whether its streams are an earlier run's, and have yet to be read. */
        private boolean unchecked;

        private long nextLookNs = platform.nanoTime();

        /** The groups that are not asked for more. */
        private List<String> heldBack = List.of();

        private volatile boolean seeded;
        private volatile long appliedAsOfNs = postedAsOfNs;
        private volatile boolean caughtUp;
        private volatile boolean promotable;

        /** Whether this run has seen it caught up, and a cut. */
        private volatile boolean whole;

        private volatile String flaw;
        private volatile String recordsFlaw = "it is opening its ledger";

        /** Why the copy can be taken no further. */
        private volatile String end = "";

        Pursuit(Copy copy, boolean loaded, boolean promotable) throws IOException {
            this.copy = copy;
            this.loaded = loaded;
            unchecked = loaded;
            this.promotable = promotable;
            flaw = loaded ? "it is reading its files" : "it is fetching the groups' snapshots";
            checkpointer = new Checkpointer(
                    copy,
                    disk.folder(copy.folder.getFileName().toString()),
                    config.tuning().snapshotEveryBytes(),
                    budgetBytes);
        }

        void start() {
            for (Copy.Part part : copy.parts.values()) {
                Path snapshot =
                        loaded ? null : copy.stateFolder(0).resolve(part.group).first();
                pullers.add(new Puller(
                        platform, writer, part, snapshot, config.members(part.group), key, cause -> end = cause));
            }
            keepApplying(false);
        }

        boolean isCurrent() {
            return whole && caughtUp;
        }

        String describe() {
            return Stream.concat(
                            pullers.stream().map(Puller::trouble),
                            Stream.of(
                                    heldBack.isEmpty()
                                            ? ""
                                            : "it fetches no more from " + String.join(" or ", heldBack)
                                                    + " while a log or a stream is over its budget",
                                    whole ? "" : flaw,
                                    caughtUp ? "" : "it is catching up",
                                    recordsFlaw))
                    .filter(text -> !text.isEmpty())
                    .limit(2)
                    .collect(Collectors.joining("; "));
        }

        void poll(long nowNs) {
            if (nowNs - nextLookNs >= 0) {
                nextLookNs = nowNs + RECORD_REST_NS;
                heldBack = copy.parts.values().stream()
                        .filter(part -> copy.isBackedUp(part, budgetBytes))
                        .map(part -> part.group)
                        .toList();
                seeded = pullers.stream().allMatch(Puller::hasSnapshot);
                caughtUp = pullers.stream().allMatch(Puller::hasCaughtUp);
                if (!copy.parts.keySet().containsAll(groups())) {
                    end = "the cluster has a new group";
                }
            }
            lagMs = 0;
            for (Puller puller : pullers) {
                lagMs = Math.max(lagMs, TimeUnit.NANOSECONDS.toMillis(nowNs - puller.asOfNs()));
            }
            if (isCurrent()) {
                keptMs = platform.epochMillis() - lagMs;
            }
            for (Puller puller : pullers) {
                puller.poll(nowNs);
                if (!heldBack.contains(puller.group()) && end.isEmpty()) {
                    puller.ask(nowNs, isCurrent(), lagMs);
                }
            }
        }

        private void keepApplying(boolean recording) {
            if (!end.isEmpty()) {
                reseed();
                return;
            }
            boolean records = loaded;
            if (records && !recording) {
                List<LedgerClient> ledgers = config.members(NodeConfig.LEDGER).stream()
                        .map(connections::node)
                        .map(LedgerClient::new)
                        .toList();
                var record = new FarRecord(
                        copy,
                        ledger,
                        database,
                        config.id(),
                        ledgers,
                        group -> connections.oms(config.members("oms-" + group)).within(ASKING)::date);
                keepRecording(record);
                keepMending(record.mender);
            }
            applier.run(this::apply, () -> keepApplying(records));
        }

        private void apply() throws IOException {
            try {
                if (!loaded && seeded) {
                    load();
                }
                long beforeNs = System.nanoTime();
                if (!loaded || !copy.advance()) {
                    appliedAsOfNs = beforeNs;
                    if (!loaded) {
                        postedAsOfNs = beforeNs;
                    }
                    LockSupport.parkNanos(APPLY_REST_NS);
                }
            } catch (IOException e) {
                // Any other copy can still be promoted, as far as it can be read.
                if (e instanceof Mirror.WrongStateException) {
                    promotable = false;
                    folder.condemn(copy.folder);
                }
                end = e.toString();
                return;
            }
            if (loaded) {
                checkpointer.step();
            }
            if (loaded && !whole) {
                judge();
            }
        }

        private void load() throws IOException {
            if (unread == null) {
                copy.load();
                unread = new UnreadFetch(copy, group -> UnreadFetch.sources(connections, config.members(group)));
            }
            if (unread.isDone()) {
                copy.writeCheckpoint(0);
                loaded = true;
                return;
            }
            try {
                flaw = "it is fetching the messages that consumers have yet to read";
                unread.step();
            } catch (KestrelException e) {
                flaw = "it cannot fetch the messages that consumers have yet to read: " + e.getMessage();
                LockSupport.parkNanos(RETRY_NS);
            }
        }

        /** A copy that could be promoted in an earlier run may have been damaged since. */
        private void judge() throws IOException {
            boolean isLatest = caughtUp;
            String found = copy.flaw();
            if (isLatest && unchecked) {
                unchecked = false;
                copy.brokenStream().ifPresent(stream -> end = "it lacks messages of " + stream);
            }
            if (isLatest && found.isEmpty() && end.isEmpty() && (promotable || recordsFlaw.isEmpty())) {
                folder.markPromotable(copy.folder);
                promotable = true;
                whole = true;
            } else if (isLatest && promotable && !found.isEmpty()) {
                keptMs = 0;
            }
            flaw = found;
        }

        private void keepRecording(FarRecord record) {
            if (!end.isEmpty()) {
                recorder.run(record::close, () -> {});
                return;
            }
            recorder.run(
                    () -> {
                        long asOfNs = appliedAsOfNs;
                        try {
                            boolean more = record.step();
                            if (!more) {
                                postedAsOfNs = asOfNs;
                            }
                            recordsFlaw = record.flaw();
                            LockSupport.parkNanos(more ? 0 : RECORD_REST_NS);
                        } catch (IOException | SQLException | KestrelException e) {
                            if (e instanceof KestrelException) {
                                postedAsOfNs = asOfNs;
                            }
                            recordsFlaw = "its ledger cannot be filled: " + e.getMessage();
                            LockSupport.parkNanos(RETRY_NS);
                        }
                    },
                    () -> keepRecording(record));
        }

        private void keepMending(FarMender mender) {
            if (!end.isEmpty()) {
                mending.run(mender::close, () -> {});
                return;
            }
            mending.call(mender::step, news -> {
                news.forEach(platform::log);
                alarms = mender.alarms();
                keepMending(mender);
            });
        }

        /** Each worker first ends what it is doing for this copy. */
        private void reseed() {
            platform.log("seeding a new copy, because " + end);
            pursuit = null;
            pullers.forEach(Puller::close);
            List<String> groups = groups();
            recorder.run(
                    () -> LockSupport.parkNanos(RETRY_NS),
                    () -> writer.run(
                            () -> {},
                            () -> applier.call(
                                    () -> {
                                        checkpointer.stop();
                                        copy.discard();
                                        keptMs = folder.hasCopy() ? keptMs : 0;
                                        return seed(groups);
                                    },
                                    Keeper.this::pursue)));
        }
    }
}

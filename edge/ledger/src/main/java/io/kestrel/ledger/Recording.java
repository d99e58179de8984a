package io.kestrel.ledger;

import io.kestrel.client.Connections;
import io.kestrel.client.GroupClient;
import io.kestrel.client.KestrelException;
import io.kestrel.client.OmsClient;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.platform.MalformedException;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Worker;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.Recorded.Point;
import io.kestrel.protocol.Streams;
import io.kestrel.requests.Curator;
import io.kestrel.requests.Followers;
import io.kestrel.requests.Recorder;
import io.kestrel.requests.RequestSource;
import io.kestrel.requests.Shelf;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A running ledger's record of one group's requests. It has a thread to record, one to look after the files, and one to release the trim. */
final class Recording {
    private static final long STEP_NS = 100_000_000;
    private static final long RETRY_NS = 1_000_000_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** An idle group has no entry of its own in which to notice that the hour is over. */
    private static final long NUDGE_NS = 60_000_000_000L;

    /**
     * The other ledgers that post the group, as of now. One that is away has a source that fails, and no point.
     *
     * @param former the rest, which may have parts from an earlier placement
     */
    record Others(
            List<RequestSource> sources,
            List<RequestSource> former,
            List<Point> reached,
            int copiesNeeded,
            List<Member> omsMembers,
            long releaseLimitId) {
        List<RequestSource> all() {
            return Stream.concat(sources.stream(), former.stream()).toList();
        }

        boolean isAheadOf(Point own) {
            return reached.stream().anyMatch(own::isBefore);
        }
    }

    private record Sample(long timeNs, Point safe) {}

    final int omsGroup;
    final Shelf shelf;
    private final Platform platform;
    private final Supplier<Others> others;
    private final Recorder recorder;
    private final Followers followers;
    private final Curator curator;
    private final GroupClient leader;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private Point longSafe = Point.START;
    private Point released = Point.START;
    private long releasedNs;
    private volatile Point written = Point.START;
    private boolean hasCaughtUp;
    private String trouble = "";
    private Curator.Findings findings = Curator.Findings.NONE;

    /** Starts at once. */
    Recording(
            Platform platform,
            ClusterConfig config,
            NodeConfig ledger,
            int omsGroup,
            Connections connections,
            Supplier<Others> others) {
        this.platform = platform;
        this.omsGroup = omsGroup;
        this.others = others;
        shelf = new Shelf(ledger.dataDir(), config.id(), omsGroup);
        recorder = new Recorder(shelf, config.tuning().streamBudgetBytes() / 32);
        followers = new Followers(connections, config.members("oms-" + omsGroup), omsGroup);
        OmsClient oms = connections.oms(config.members("oms-" + omsGroup)).within(TIMEOUT);
        curator = new Curator(shelf, ledger.requestRetentionDays(), System::currentTimeMillis, oms::date);
        leader = connections.group(config.members("oms-" + omsGroup));
        String stream = Streams.requests(omsGroup);
        keepRecording(platform.worker(stream));
        keepCurating(platform.worker("mend-" + stream));
        keepReleasing(platform.worker("release-" + stream));
    }

    Point durable() {
        return recorder.durable();
    }

    /** Until it is not, another ledger's disk must not be replaced. */
    boolean isCatchingUp() {
        Others now = others.get();
        boolean behind = !hasCaughtUp && now.isAheadOf(written);
        hasCaughtUp |= !behind && now.reached.size() == now.sources.size();
        return behind
                || (!(now.reached.isEmpty() && now.former.isEmpty()) && written.life() != 0 && curator.isBehind());
    }

    boolean isStuck() {
        return !trouble.isEmpty();
    }

    Curator.Findings findings() {
        return findings;
    }

    Stream<String> notices() {
        return Stream.of(trouble, findings.gap(), findings.shortage())
                .filter(notice -> !notice.isEmpty())
                .map(notice -> Streams.requests(omsGroup) + ": " + notice);
    }

    private void keepRecording(Worker worker) {
        Others now = others.get();
        worker.call(() -> record(now), found -> {
            if (!found.isEmpty() && !found.equals(trouble)) {
                platform.log(Streams.requests(omsGroup) + ": " + found);
            }
            trouble = found;
            keepRecording(worker);
        });
    }

    private String record(Others now) {
        try {
            LockSupport.parkNanos(advance(now) ? 0 : STEP_NS);
            return "";
        } catch (IOException | Recorder.Stranded | IllegalArgumentException | MalformedException e) {
            LockSupport.parkNanos(RETRY_NS);
            return e instanceof Recorder.Stranded ? String.valueOf(e.getMessage()) : "it cannot be recorded: " + e;
        }
    }

    /** Returns whether more is waiting. */
    private boolean advance(Others now) throws IOException {
        boolean more = false;
        try {
            more = recorder.step(followers, now.all());
        } catch (Recorder.Stranded e) {
            throw e;
        } catch (KestrelException away) {
            // Order management says itself what is wrong with it.
            followers.alsoTry(now.omsMembers);
        }
        more = more || (recorder.end().equals(written) && now.isAheadOf(written) && recorder.copyNext(now.sources));
        written = recorder.end();
        return more;
    }

    private void keepCurating(Worker worker) {
        List<RequestSource> peers = others.get().all();

        worker.call(() -> curate(peers), found -> {
            findings = found;
            keepCurating(worker);
        });
    }

    private Curator.Findings curate(List<RequestSource> peers) {
        try {
            curator.rest();
            return curator.step(peers, recorder);
        } catch (IOException | MalformedException e) {
            return new Curator.Findings("its files cannot be checked or mended: " + e, "");
        }
    }

    private void keepReleasing(Worker worker) {
        long nowNs = platform.nanoTime();
        Point unneeded = unneeded(others.get(), nowNs);
        boolean due = released.isBefore(unneeded) || (unneeded.life() != 0 && nowNs - releasedNs > NUDGE_NS);
        worker.call(
                () -> {
                    boolean done = due && release(unneeded);
                    LockSupport.parkNanos(2 * STEP_NS);
                    return done;
                },
                done -> {
                    if (done) {
                        released = unneeded;
                        releasedNs = nowNs;
                    }
                    keepReleasing(worker);
                });
    }

    /** What enough ledgers have synced. One that answers and lacks some of that holds it for a while, to be spared copying files. */
    private Point unneeded(Others now, long nowNs) {
        List<Point> reached = Stream.concat(Stream.of(durable()), now.reached.stream())
                .sorted(Comparator.reverseOrder())
                .toList();
        Point held = reached.size() < now.copiesNeeded ? Point.START : reached.get(now.copiesNeeded - 1);
        Point safe = new Point(held.life(), Math.min(held.id(), now.releaseLimitId));
        samples.addLast(new Sample(nowNs, safe));
        while (nowNs - samples.getFirst().timeNs >= TrimRelease.GRACE_NS) {
            longSafe = samples.removeFirst().safe;
        }
        return Collections.min(List.of(safe, Collections.max(List.of(longSafe, reached.get(reached.size() - 1)))));
    }

    private boolean release(Point through) {
        try {
            leader.call(false, OmsCall.CODEC.encode(new OmsCall.ReleaseRequests(through)), TIMEOUT);
            return true;
        } catch (KestrelException away) {
            return false;
        }
    }
}

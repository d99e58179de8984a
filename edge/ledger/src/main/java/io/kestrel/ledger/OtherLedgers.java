package io.kestrel.ledger;

import static java.util.Objects.requireNonNull;

import io.kestrel.client.KestrelException;
import io.kestrel.client.NodeClient;
import io.kestrel.config.NodeConfig;
import io.kestrel.ledger.database.RetiredFiles;
import io.kestrel.ledger.record.Copies;
import io.kestrel.ledger.record.Piece;
import io.kestrel.ledger.record.RecordSource;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Worker;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.requests.RequestSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** The other ledgers: what each last said it holds, and all of them as a source. */
final class OtherLedgers {
    private static final long ASK_NS = 100_000_000;
    private static final long FIRST_ANSWER_NS = 5_000_000_000L;
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final Platform platform;
    private final Function<Member, NodeClient> nodes;
    private final Map<String, LedgerClient> clients = new ConcurrentHashMap<>();
    private final Map<String, Member> members = new HashMap<>();
    private final Map<String, PostedExtents> holdings = new HashMap<>();
    private final Map<String, Long> askedNs = new HashMap<>();

    private final RetiredFiles leftovers;

    /** When this ledger started, or another last said that it runs and cannot tell whether this one's key is good. */
    private volatile long silentSinceNs;

    OtherLedgers(Platform platform, Function<Member, NodeClient> nodes, RetiredFiles leftovers) {
        this.leftovers = leftovers;
        silentSinceNs = platform.nanoTime();
        this.platform = platform;
        this.nodes = nodes;
    }

    /** Asks a ledger at this address from now on. */
    void add(NodeConfig ledger) {
        Member before = members.put(ledger.name(), ledger.member());
        if (!ledger.member().equals(before)) {
            clients.put(ledger.name(), new LedgerClient(nodes.apply(ledger.member())));
        }
        if (before == null) {
            keepAsking(ledger.name(), platform.worker("ask-" + ledger.name()));
        }
    }

    /** Nothing, if the ledger did not answer the last time. */
    PostedExtents holdingsOf(String ledger) {
        return holdings.getOrDefault(ledger, PostedExtents.NONE);
    }

    /** One that has not just answered is not asked, since it may be frozen. */
    RequestSource requestsOf(String ledger, int omsGroup) {
        if (holdings.containsKey(ledger)) {
            return requireNonNull(clients.get(ledger)).requests(omsGroup);
        }
        return question -> {
            throw new KestrelException(ledger + " does not answer");
        };
    }

    /** The longest that it has been since one of these ledgers was asked for copies that {@link #holdingsOf} gives. */
    long greatestAgeNs(List<NodeConfig> ledgers, long nowNs) {
        return ledgers.stream()
                .map(NodeConfig::name)
                .filter(ledger -> !holdingsOf(ledger).copies().isEmpty())
                .mapToLong(ledger -> nowNs - requireNonNull(askedNs.get(ledger)))
                .max()
                .orElse(0);
    }

    /** The furthest that any of these ledgers has just said it has posted. Empty while one may yet say so for the first time. */
    OptionalLong furthestId(String stream, List<NodeConfig> posting) {
        List<String> others = posting.stream()
                .map(NodeConfig::name)
                .filter(clients::containsKey)
                .toList();
        LongSummaryStatistics said = others.stream()
                .flatMap(other -> holdingsOf(other).copies().stream())
                .filter(copy -> copy.stream().equals(stream))
                .mapToLong(PostedExtents.Copy::lastId)
                .summaryStatistics();
        return said.getCount() < others.size() && platform.nanoTime() - silentSinceNs < FIRST_ANSWER_NS
                ? OptionalLong.empty()
                : OptionalLong.of(Math.max(0, said.getMax()));
    }

    /**
     * The ledgers and this one's leftovers, for one thread, which need not be the loop. It takes in those that are added
     * later.
     */
    RecordSource source() {
        return new RecordSource() {
            private Copies copies = new Copies(List.of());
            private List<RecordSource> known = List.of();

            @Override
            public Piece read(String stream, long afterId) {
                List<RecordSource> all = new ArrayList<>(clients.values());
                if (leftovers.exist()) {
                    all.add(0, leftovers);
                }
                if (!all.equals(known)) {
                    known = all;
                    copies = new Copies(all);
                }
                return copies.read(stream, afterId);
            }
        };
    }

    private void keepAsking(String name, Worker worker) {
        LedgerClient client = requireNonNull(clients.get(name));
        long beforeNs = platform.nanoTime();
        worker.call(() -> ask(client), answer -> {
            askedNs.put(name, beforeNs);
            answer.ifPresentOrElse(said -> holdings.put(name, said), () -> holdings.remove(name));
            keepAsking(name, worker);
        });
    }

    private Optional<PostedExtents> ask(LedgerClient client) {
        LockSupport.parkNanos(ASK_NS);
        try {
            return Optional.of(client.holdings(TIMEOUT));
        } catch (KestrelException away) {
            if (String.valueOf(away.getMessage()).contains(NodeStatus.CANNOT_TELL)) {
                silentSinceNs = platform.nanoTime();
            }
            return Optional.empty();
        }
    }
}

package io.kestrel.ledger;

import io.kestrel.client.KestrelException;
import io.kestrel.client.NodeClient;
import io.kestrel.config.NodeConfig;
import io.kestrel.platform.Platform;
import io.kestrel.platform.Worker;
import io.kestrel.protocol.Member;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** The other ledgers: what each last said it holds, and all of them as a source. */
final class Peers {
    private static final long ASK_NS = 100_000_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final Platform platform;
    private final Function<Member, NodeClient> nodes;
    private final Map<String, LedgerClient> clients = new ConcurrentHashMap<>();
    private final Map<String, Holdings> holdings = new HashMap<>();

    Peers(Platform platform, Function<Member, NodeClient> nodes) {
        this.platform = platform;
        this.nodes = nodes;
    }

    /** Starts asking a ledger, unless it is known. */
    void add(NodeConfig ledger) {
        if (!clients.containsKey(ledger.name())) {
            var client = new LedgerClient(nodes.apply(ledger.member()));
            clients.put(ledger.name(), client);
            keepAsking(ledger.name(), client, platform.worker("ask-" + ledger.name()));
        }
    }

    /** Nothing, if the ledger did not answer the last time. */
    Holdings holdingsOf(String ledger) {
        return holdings.getOrDefault(ledger, Holdings.NONE);
    }

    /** For one thread, which need not be the loop. It takes in ledgers that are added later. */
    RecordSource source() {
        return new RecordSource() {
            private Copies copies = new Copies(List.of());
            private int known;

            @Override
            public Piece read(String stream, long afterId) {
                if (known != clients.size()) {
                    List<LedgerClient> all = List.copyOf(clients.values());
                    known = all.size();
                    copies = new Copies(all);
                }
                return copies.read(stream, afterId);
            }
        };
    }

    private void keepAsking(String name, LedgerClient client, Worker worker) {
        worker.call(() -> ask(client), answer -> {
            holdings.put(name, answer);
            keepAsking(name, client, worker);
        });
    }

    private static Holdings ask(LedgerClient client) {
        LockSupport.parkNanos(ASK_NS);
        try {
            return client.holdings(TIMEOUT);
        } catch (KestrelException away) {
            return Holdings.NONE;
        }
    }
}

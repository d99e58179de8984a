package io.kestrel.operations.site;

import io.kestrel.client.KestrelException;
import io.kestrel.client.NodeClient;
import io.kestrel.config.NodeConfig;
import io.kestrel.config.Sites;
import io.kestrel.operations.Threads;
import io.kestrel.operations.process.Ports;
import io.kestrel.stream.Positions;
import java.time.Duration;

/**
 * How far the keeper has filled the ledger of the site that a switchover goes to. The old site's ledgers release nothing beyond that, since
 * the new site's cannot copy from them.
 */
public final class FarLedgerWatch {
    private static final Duration FIRST_CALL = Duration.ofSeconds(30);
    private static final Duration CALL = Duration.ofSeconds(2);
    private static final Duration EVERY = Duration.ofMillis(200);

    private volatile Positions recorded;

    /** Throws unless the keeper answers. */
    public FarLedgerWatch(NodeClient keeper) {
        recorded = Positions.of(keeper.status(FIRST_CALL));
        Threads.daemon("far-ledger", () -> follow(keeper)).start();
    }

    /** Once a switchover has ended the new site's keeper, the old site's may be writing to a ledger's database. */
    public static void requireMayStart(Sites sites, NodeConfig node) {
        if (node.group().equals(NodeConfig.LEDGER)
                && sites.waiting().contains(node)
                && !Ports.isListening(sites.keeperAt(sites.serving()))) {
            throw new IllegalArgumentException(node.name() + " is at the site " + sites.standby()
                    + ", which is the standby. A ledger runs there only in a switchover, beside "
                    + sites.keeperAt(sites.serving()).name());
        }
    }

    public long recordedId(String stream) {
        return recorded.received(stream).id();
    }

    private void follow(NodeClient keeper) {
        while (true) {
            Threads.sleep(EVERY);
            try {
                recorded = Positions.of(keeper.status(CALL));
            } catch (KestrelException away) {
                // The trim waits for it.
            }
        }
    }
}

package io.kestrel.cli.process;

import io.kestrel.client.RevokedKeys;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.NodeConfig;
import io.kestrel.feed.Distributor;
import io.kestrel.feed.FeedServer;
import io.kestrel.feed.WatchedBooks;
import io.kestrel.operations.process.HostResources;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.OpenFiles;
import io.kestrel.platform.real.cores.Urgency;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/** Runs a feed: a loop that reads the books, and loops for subscribers. It checks no subscriber's key, so only its own is used. */
final class FeedProcess {
    private static final int MOST_LOOPS = 16;
    private static final int MOST_LOOPS_BESIDE_OTHERS = 4;

    private FeedProcess() {}

    static void run(NodeStart start) throws IOException {
        // No order waits for a feed, so it gives way to the nodes beside it.
        Urgency.BACKGROUND.assumeInAllThreads();
        NodeConfig node = start.node();
        RevokedKeys revoked = start.followRevocations();
        EventLoop reader = start.loop().sibling(node.name() + ".books");
        WatchedBooks market = reader.call(() -> new WatchedBooks(reader, start.config(), start.key()).lookingOut());
        start.watch().onGrowth(reader, market::onGrowth);

        FeedServer server = new FeedServer(Runtime.getRuntime().maxMemory(), OpenFiles.limit());
        for (int i = 0; i < loopCount(start.config(), node); i++) {
            EventLoop loop = start.loop().sibling(node.name() + "." + i);
            Distributor distributor = loop.call(() -> server.serveOn(loop, market, start.config(), start.key()));
            start.probes().add(loop, distributor::measure);
        }
        start.watch().onGrowth(reader, server::onGrowth);
        Supplier<String> trouble = () -> server.trouble().isEmpty() ? market.trouble() : server.trouble();
        start.probes().add(reader, readings -> {
            market.measure(readings);
            server.measure(readings);
            readings.readyIf(trouble.get().isEmpty());
        });
        EventLoop first = start.loop();
        server.listen(
                first,
                node.listening(node.ports().webSocket()),
                start.cluster().secrets().nodeTls(node));
        server.sockets.closeAtExit();
        start.answerStatus(NodeConfig.FEED, trouble, revoked);
        start.serve(revoked);
    }

    /** Feeds share the cores of a host that they have to themselves, and otherwise a quarter of those that are spare. */
    private static long loopCount(ClusterConfig config, NodeConfig node) {
        List<NodeConfig> beside = config.nodes().stream()
                .filter(other -> other.address().host().equals(node.address().host()))
                .toList();
        long feeds = beside.stream().filter(NodeConfig::isFeed).count();
        long others = beside.size() - feeds;
        int cores = HostResources.local().cores();
        return Math.max(
                1,
                others == 0
                        ? Math.min(MOST_LOOPS, cores / feeds)
                        : Math.min(MOST_LOOPS_BESIDE_OTHERS, (cores - others) / 4 / feeds));
    }
}

package io.kestrel.cli.process;

import static java.util.Objects.requireNonNull;

import io.kestrel.config.NodeConfig;
import io.kestrel.feed.Distributor;
import io.kestrel.feed.WatchedBooks;
import io.kestrel.fix.FixServer;
import io.kestrel.gateway.session.Sessions;
import io.kestrel.gateway.text.TextMemory;
import io.kestrel.gateway.text.TextServer;
import io.kestrel.platform.real.EventLoop;
import io.kestrel.platform.real.OpenFiles;
import io.kestrel.platform.real.Tls;
import io.kestrel.websocket.MarketData;
import io.kestrel.websocket.WebSocketServer;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** A gateway's FIX and WebSocket ports. They have loops to themselves, so that parsing delays no binary trader. */
final class TextPorts {

    private TextPorts() {}

    /** Opens those that the node has. Both are served by all of the loops. */
    static void open(NodeStart start, long loops) throws IOException {
        NodeConfig.Ports ports = start.node().ports();
        if (ports.fix() == 0 && ports.webSocket() == 0) {
            return;
        }
        TextMemory memory = TextMemory.of(Runtime.getRuntime().maxMemory(), OpenFiles.limit());
        List<TextServer> servers = LongStream.range(0, loops)
                .mapToObj(i -> start.loop().sibling(start.node().name() + ".text." + i))
                .map(loop -> loop.call(() -> serverOn(loop, start, memory)))
                .toList();
        EventLoop first = servers.get(0).loop();
        Tls tls = start.cluster().secrets().nodeTls(start.node());

        start.probes().add(first, memory::measure);
        Map<TextServer, MarketData> markets = ports.webSocket() == 0 ? Map.of() : marketsOn(servers, start, memory);
        first.call(() -> {
            if (ports.fix() != 0) {
                FixServer.listen(servers, start.node().listening(ports.fix()), tls);
            }
            if (ports.webSocket() != 0) {
                WebSocketServer.listen(
                                servers,
                                server -> requireNonNull(markets.get(server)),
                                start.node().listening(ports.webSocket()),
                                tls)
                        .closeAtExit();
            }
            return servers;
        });
    }

    /** Books are read and encoded on a loop of their own, and the traders' loops only write to subscribers, in short slices. */
    private static Map<TextServer, MarketData> marketsOn(List<TextServer> servers, NodeStart start, TextMemory memory) {
        EventLoop reader = start.loop().sibling(start.node().name() + ".books");
        WatchedBooks market = reader.call(() -> new WatchedBooks(reader, start.config(), start.key()));
        start.watch().onGrowth(reader, market::onGrowth);
        start.probes().add(servers.get(0).loop(), market::measure);
        Map<TextServer, MarketData> markets = new HashMap<>();
        for (TextServer server : servers) {
            EventLoop loop = server.loop();
            Distributor distributor =
                    loop.call(() -> market.distributeOn(loop, memory.sessionState(), Distributor.BESIDE_ORDERS_NS));
            start.probes().add(loop, distributor::measure);
            markets.put(server, distributor);
        }
        return markets;
    }

    private static TextServer serverOn(EventLoop loop, NodeStart start, TextMemory memory) {

        Sessions sessions = new Sessions(loop, start.config(), start.key());

        start.watch().onGrowth(loop, sessions::onGrowth);
        start.probes().add(loop, sessions::measure);
        TextServer server = new TextServer(loop, sessions, memory);
        loop.add(nowNs -> {
            loop.doze(server.isUnused(nowNs));
            loop.pace(sessions.pollIntervalNs());
            return server.poll(nowNs);
        });
        return server;
    }
}

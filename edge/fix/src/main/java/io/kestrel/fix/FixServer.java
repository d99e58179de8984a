package io.kestrel.fix;

import static java.util.Objects.requireNonNull;

import io.kestrel.gateway.text.TextServer;
import io.kestrel.platform.Address;
import io.kestrel.platform.Worker;
import io.kestrel.platform.real.Tls;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Serves traders in FIX 4.4. */
public final class FixServer {
    private FixServer() {}

    /** Call it on the first server's loop. A session takes several times a binary one's work, so they share it. */
    public static void listen(List<TextServer> servers, Address address, Tls tls) {
        Map<TextServer, Worker> setUps = new HashMap<>();
        servers.forEach(server ->
                setUps.put(server, server.loop().call(() -> server.loop().worker("fix"))));
        requireNonNull(setUps.get(servers.get(0))).run(Dictionary::load, () -> {});
        servers.get(0)
                .listen(
                        address,
                        tls,
                        servers,
                        (server, pipeline) -> pipeline.addLast(
                                new FixFramer(),
                                new FixConnection(server, pipeline.channel(), requireNonNull(setUps.get(server)))));
    }
}

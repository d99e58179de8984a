package io.kestrel.fix;

import io.kestrel.gateway.text.TextServer;
import io.kestrel.platform.Address;
import io.kestrel.platform.Worker;
import io.kestrel.platform.real.Tls;

/** Serves traders in FIX 4.4. */
public final class FixServer {
    private FixServer() {}

    /** Call it on the server's loop. */
    public static void listen(TextServer server, Address address, Tls tls) {
        Worker setUp = server.loop().worker("fix");
        server.listen(
                address,
                tls,
                pipeline -> pipeline.addLast(new FixFramer(), new FixConnection(server, pipeline.channel(), setUp)));
    }
}

package io.kestrel.cli;

import io.kestrel.operations.Layout;
import io.kestrel.platform.real.Keys;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** One cluster for all the tests of a class, which keep apart by using accounts of their own. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SharedVenue {
    final HttpClient http = HttpClient.newHttpClient();
    AccessCluster venue;

    @BeforeAll
    final void start(@TempDir Path dir) throws IOException {
        venue = new AccessCluster(dir, new Layout(), gateways());
    }

    /** On a busy host, one of two may send its traders to the other. A class whose clients do not reconnect should have one. */
    int gateways() {
        return 2;
    }

    @AfterAll
    final void stop() throws IOException {
        venue.close();
    }

    final JsonTrader logOn(int account, int gateway, String moreFields) throws Exception {
        JsonTrader json = new JsonTrader(http, url(gateway));
        json.send("{'type':'logon','heartbeat_ms':300000,'key':'" + Keys.format(venue.cluster.tradeKey(account)) + "'"
                + moreFields + "}");
        json.expect("{'type':'logged_on','account':" + account + "}");
        return json;
    }

    final String url(int gateway) {
        return "ws://127.0.0.1:"
                + venue.cluster.config().node("gateway-" + gateway).ports().webSocket();
    }
}

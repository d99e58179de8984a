package io.kestrel.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Cluster;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The console in a real browser, on a cluster with TLS and with only a read key. */
class ConsoleTest {
    private static final String MARKUP = "<img id=planted src=x>";

    @TempDir
    Path dir;

    @Test
    @Timeout(600)
    void showsTradingAFailoverAndWhatHoldsAStreamUp() throws IOException {
        try (TestCluster local = new TestCluster(dir);
                Browser browser = new Browser(local.port() + 70)) {
            Process console = serve(local.up("--tls"));
            try (SteadyTrading trading = new SteadyTrading(local)) {
                String url = requireNonNull(console.inputReader().readLine()).replace("The console is at ", "");
                assertThat(url).matches("http://127.0.0.1:" + (local.port() + 71) + "/[0-9a-f-]{36}/");
                browser.open(url);
                browser.await("#verdict", "All 14 nodes are working");
                browser.await("#rates .legend .requests", "^[1-9]");
                browser.await("#rates .legend .trades", "^[1-9]");
                browser.await("#waits .legend .p99Ms", "[0-9] m?s");
                browser.await("#stream-results-1", "^results-1(\\t[1-9][0-9,]*){4}\\t");
                assertThat(browser.evaluate("document.querySelector('path.requests').getTotalLength()")
                                .asDouble())
                        .isPositive();

                String leader = local.leaderOf("matching-1");
                browser.await("#group-matching-1 .leader", leader);
                local.process(leader).kill();
                browser.await("#group-matching-1 .down", leader);
                browser.await("#events .leader", "(?!" + leader + ")matching-1-. leads in term");
                browser.await("#waits svg text", "new matching-1 leader");
                browser.await("#verdict", leader + " is down");

                String file = Files.readString(Cluster.fileIn(dir));
                String ledger = "name = \"ledger-1\"\n";
                // The driver refuses this before it connects, and quotes the value.
                String nowhere = "jdbc_url = 'jdbc:postgresql://127.0.0.1:" + (local.port() + 72) + "/x?sslmode="
                        + URLEncoder.encode(MARKUP, StandardCharsets.UTF_8) + "'\n";
                // With two ledgers left, the trim would go on without this one.
                local.ok("stop ledger-2");
                restartLedger(local, file.replace(ledger, ledger + nowhere));
                browser.await("#stream-trades-1.bad", "ledger-. is [0-9,]+ behind; nothing consumed for");
                browser.await("#group-ledger .note", MARKUP);
                assertThat(browser.evaluate("document.querySelector('#planted') === null")
                                .asBoolean())
                        .isTrue();
                assertThat(browser.complaints())
                        .allMatch(complaint -> complaint.contains("view.json") && complaint.contains("503"));
                restartLedger(local, file);
                local.ok("start ledger-2");
                trading.verify();
            } finally {
                console.destroy();
            }
            browser.await("#verdict", "the console does not answer");
        }
    }

    private Process serve(TestCluster local) throws IOException {
        List<String> command = List.of(
                "console",
                "--dir=" + dir,
                "--key-file=" + local.keyFile("read watcher"),
                "--port=" + (local.port() + 71));
        return new ProcessBuilder(Run.commandLine(command))
                .redirectErrorStream(true)
                .start();
    }

    private void restartLedger(TestCluster local, String clusterFile) throws IOException {
        local.ok("stop ledger-1");
        Files.writeString(Cluster.fileIn(dir), clusterFile);
        local.ok("start ledger-1");
    }
}

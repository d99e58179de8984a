package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kestrel.operations.Cluster;
import io.kestrel.operations.process.NodeProcess;
import io.kestrel.platform.real.Keys;
import io.kestrel.testkit.Checkout;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The package in python/, installed from its wheel in a folder of its own. */
@Timeout(600)
class PythonClientTest {
    private static final String MODULES = "flit_core, msgspec, mypy, pip, ruff, tenacity, urllib3";

    @TempDir
    Path dir;

    @BeforeEach
    void install() {
        String python = System.getenv("KESTREL_PYTHON") == null
                ? Programs.find("python3").toString()
                : System.getenv("KESTREL_PYTHON");
        assumeTrue(
                System.getenv("CI") != null
                        || Run.of(List.of(python, "-c", "import " + MODULES)).exit() == 0,
                "needs a Python with " + MODULES + "; name it in KESTREL_PYTHON");
        Run.of(shell(
                        """
                cp -r "$2" source
                cp "$3" .
                "$1" -m pip wheel --quiet --no-index --no-deps --no-build-isolation ./source
                "$1" -m venv --system-site-packages --without-pip env
                env/bin/python -m pip install --quiet --no-index kestrel_client-*-py3-none-any.whl
                mv source/tests .
                """,
                        python,
                        Checkout.file("python/pyproject.toml").resolveSibling("."),
                        Checkout.file("examples/trade.py")))
                .lines();
    }

    @Test
    void itPassesRuffAndMypyAndItsOwnTests() {
        Run.of(shell("""
                env/bin/python -m ruff format --config source/pyproject.toml --diff source/src tests trade.py
                env/bin/python -m ruff check --config source/pyproject.toml source/src tests trade.py
                env/bin/python -m mypy --config-file source/pyproject.toml source/src
                # These see only the installed package, as a user's program does.
                env/bin/python -m mypy --config-file source/pyproject.toml tests trade.py
                env/bin/python -m unittest tests/test_calls.py
                """)).lines();
    }

    @Test
    void theExampleMakesAndReadsEachTradeOnceThroughFailovers() throws Exception {
        try (var test = new TestCluster(dir.resolve("cluster"));
                Cluster cluster = test.up("--tls").open()) {
            String first = test.ok("add-api --port " + (test.port() + 70)).get(0);
            String second = test.ok("add-api --port " + (test.port() + 75)).get(0);
            test.ok("account-mode --account 1 shared");
            test.ok("account-mode --account 2 shared");
            test.ok("deposit --account 1 --asset 0 --amount 11000 --id cash");
            test.ok("deposit --account 2 --asset 1 --amount 101 --id stock");
            test.ok("register-consumer --stream trades-1 bot");
            test.ok("register-consumer --stream results-1 bot");
            Map<String, String> environment = Map.of(
                    "KESTREL_URLS", urlIn(first) + " " + urlIn(second),
                    "SSL_CERT_FILE",
                            cluster.secrets().certificates().authority().toString(),
                    "BUYER_KEY", Keys.format(cluster.tradeKey(1)),
                    "SELLER_KEY", Keys.format(cluster.tradeKey(2)),
                    "CONSUMER_KEY", test.ok("key read bot").get(0));
            Map<Integer, String> killedAfterTrade = Map.of(10, "matching-1", 25, "oms-1", 40, "bus-1", 55, "api");

            List<String> printed = new ArrayList<>();
            Process example = start("exec env/bin/python trade.py", environment);
            try (BufferedReader lines = example.inputReader()) {
                for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                    printed.add(line);
                    String group = killedAfterTrade.get(printed.size());
                    if (group != null) {
                        killDuring(example, test, group);
                    }
                }
                assertThat(printed)
                        .isEqualTo(IntStream.rangeClosed(1, 100)
                                .mapToObj(id -> id + " I1 1 at 100")
                                .toList());
                assertThat(example.waitFor()).isZero();
            } finally {
                example.destroyForcibly();
            }

            assertThat(test.ok("balances --account 1")).anyMatch(row -> row.matches("1,0,1000,0.*"));
            List<String> calls = new ArrayList<>(List.of("env"));
            environment.forEach((name, value) -> calls.add(name + "=" + value));
            calls.addAll(shell("env/bin/python -m unittest tests/venue_calls.py"));
            Run.of(calls).lines();
        }
    }

    /** The example stands still while the victim is found, so that it has work left however slow that is. */
    private static void killDuring(Process example, TestCluster test, String group) throws IOException {
        Run.of(List.of("kill", "-STOP", "" + example.pid())).lines();
        NodeProcess victim = test.process(group.equals("api") ? "api-1" : test.leaderOf(group));
        Run.of(List.of("kill", "-CONT", "" + example.pid())).lines();
        victim.kill();
    }

    private static String urlIn(String added) {
        return added.substring(added.indexOf("https://"));
    }

    private Process start(String script, Map<String, String> environment) throws IOException {
        var builder = new ProcessBuilder(shell(script)).redirectErrorStream(true);
        builder.environment().putAll(environment);
        return builder.start();
    }

    private List<String> shell(String script, Object... arguments) {
        return Stream.concat(Stream.of("sh", "-ec", "cd \"$0\"\n" + script, dir), Stream.of(arguments))
                .map(Object::toString)
                .toList();
    }
}

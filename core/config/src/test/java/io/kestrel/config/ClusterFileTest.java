package io.kestrel.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.platform.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterFileTest {
    private static final Path FILE = Path.of("/etc/kestrel/cluster.toml");
    private static final String TEXT = """
            id = "test"
            instruments = 5
            [tuning]
            trim_margin_ms = 250
            [[node]]
            name = "oms-1-a"
            group = "oms-1"
            address = "127.0.0.1:7000"
            [[node]]
            name = "matching-1-a"
            group = "matching-1"
            address = "[::1]:7001"
            data_dir = "/srv/my \\"data\\""
            [[node]]
            name = "bus-1-a"
            group = "bus-1"
            address = "127.0.0.1:7002"
            """;

    @Test
    void readsValuesAndFillsInDefaults() {
        ClusterConfig config = ClusterFile.parse(TEXT, FILE);

        assertThat(config.instruments()).isEqualTo(5);
        assertThat(config.tuning().trimMarginMs()).isEqualTo(250);
        assertThat(config.tuning().ringBytes()).isEqualTo(Tuning.DEFAULT.ringBytes());
        assertThat(config.node("oms-1-a").dataDir()).isEqualTo(Path.of("/etc/kestrel/data/oms-1-a"));
        assertThat(config.node("matching-1-a").address()).isEqualTo(new Address("::1", 7001));
    }

    @Test
    void readsWhatItWrites() {
        ClusterConfig config = ClusterFile.parse(TEXT, FILE);

        assertThat(ClusterFile.parse(ClusterFile.write(config, Path.of("/etc/kestrel")), FILE))
                .isEqualTo(config);
    }

    @Test
    void addingAndRemovingANodeKeepsTheRestOfTheText() {
        String text = "# Ask Alice first.\n" + TEXT;
        var node = new NodeConfig("gateway-1", "gateway", new Address("127.0.0.1", 7003), Path.of("/srv/gateway"))
                .withPorts(new NodeConfig.Ports(7004, 7005, 7006));

        String grown = ClusterEdits.withNode(text, node, Path.of("/etc/kestrel"));

        assertThat(ClusterFile.parse(grown, FILE).node("gateway-1")).isEqualTo(node);
        assertThat(ClusterEdits.withoutNode(grown, "gateway-1").strip()).isEqualTo(text.strip());
    }

    @Test
    void aGenerationBehindAByteOrderMarkIsReplaced() {
        String text = "\uFEFFgeneration = 2\n" + TEXT.replaceFirst("(?m)^generation.*\n", "");

        assertThat(ClusterFile.parse(ClusterEdits.withGeneration(text, 3), FILE).generation())
                .isEqualTo(3);
    }

    @Test
    void aLedgersArchiveIsReadAndWritten() {
        String ledger =
                "[[node]]\nname = 'ledger-1'\ngroup = 'ledger'\naddress = '127.0.0.1:7003'\narchive_dir = 'old'\n";

        ClusterConfig config = ClusterFile.parse(TEXT + ledger, FILE);

        assertThat(config.node("ledger-1").archive()).contains(new NodeConfig.Archive(Path.of("/etc/kestrel/old"), 30));
        assertThat(ClusterFile.parse(ClusterFile.write(config, Path.of("/etc/kestrel")), FILE))
                .isEqualTo(config);
    }

    @Test
    void zonesAreRankedAsListedOrElseAsFirstNamed() {
        String text = TEXT.replace(":7000\"", ":7000\"\nzone = 'west'").replace(":7002\"", ":7002\"\nzone = 'east'");
        ClusterConfig plain = ClusterFile.parse(text, FILE);
        ClusterConfig listed = ClusterFile.parse("leader_zones = ['east']\n" + text, FILE);

        assertThat(plain.zones().ranks(plain.nodes())).isEqualTo(Map.of("oms-1-a", 1, "bus-1-a", 2, "matching-1-a", 3));
        assertThat(listed.zones().ranks(listed.nodes()))
                .isEqualTo(Map.of("oms-1-a", 2, "bus-1-a", 1, "matching-1-a", 2));
        assertThat(listed.zones().warnings(listed))
                .hasSize(2)
                .first()
                .asString()
                .startsWith("the zone west has 1 of the 1 members of oms-1");
        assertThat(ClusterFile.parse(ClusterFile.write(listed, Path.of("/etc/kestrel")), FILE))
                .isEqualTo(listed);
    }

    @Test
    void readsAWindowsFileTheSame() {
        assertThat(ClusterFile.parse("\uFEFF" + TEXT.replace("\n", "\r\n"), FILE))
                .isEqualTo(ClusterFile.parse(TEXT, FILE));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            instruments = 5      | leader_zones = ["a"]  | :2: leader_zones: no node is in the zone a
            instruments = 5      | leader_zones = [1]    | :2: leader_zones: must be a list of quoted strings
            instruments = 5      | instrument = 5        | :2: instrument: unknown key
            instruments = 5      | instruments = "5"     | :2: instruments: must be a whole number
            instruments = 5      | instruments = -1      | :2: instruments: -1 is not between 0 and
            instruments = 5      | instruments = = 5     | :2: Unexpected
            trim_margin_ms       | trim_margin           | :4: trim_margin: unknown key
            group = "oms-1"      | # none                | :5: group: is missing
            group = "oms-1"      | group = "omx-1"       | :7: group: must be oms-N
            group = "oms-1"      | group = "oms-2"       | node: group oms-1 has no nodes
            name = "oms-1-a"     | name = "../a"         | :6: name: must be
            name = "bus-1-a"     | name = "oms-1-a"      | :15: name: there is already a node named oms-1-a
            :7002                | :7000                 | :17: address: oms-1-a already listens
            :7002                | :70000                | :17: address: must be HOST:PORT
            :7002"               | :7002" ~data_dir="."    | :18: data_dir: must be apart from this file
            :7002"               | :7002" ~data_dir="s3://b" | :18: data_dir: must be a path on this machine, not a URL
            :7002"               | :7002" ~data_dir="data" | :18: data_dir: overlaps that of oms-1-a
            :7002"               | :7002" ~archive_dir="a" | :18: archive_dir: only a ledger has an archive
            :7002"               | :7002" ~archive_after_days=1 | :18: archive_after_days: needs an archive_dir
            """)
    void namesTheLineKeyAndCause(String right, String wrong, String error) {
        assertThatThrownBy(() -> ClusterFile.parse(TEXT.replace(right, wrong.replace('~', '\n')), FILE))
                .isInstanceOf(ConfigException.class)
                .hasMessageStartingWith(FILE.toString())
                .hasMessageContaining(error);
    }

    @Test
    void refusesAFileThatIsMissingOrNotText(@TempDir Path dir) throws IOException {
        Path file = dir.resolve("cluster.toml");
        assertThatThrownBy(() -> ClusterFile.read(file)).hasMessageContaining("there is no cluster file");

        Files.write(file, new byte[] {-1, -2, 0});
        assertThatThrownBy(() -> ClusterFile.read(file)).hasMessageContaining("not UTF-8");
    }
}

package io.kestrel.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ClusterFile;
import io.kestrel.operations.process.HostResources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileWatchTest {
    @TempDir
    Path dir;

    private final List<ClusterConfig> heard = new ArrayList<>();
    private final List<String> logged = new ArrayList<>();
    private String text = "";
    private String moved = "";

    @BeforeEach
    void describe() {
        ClusterConfig config = new Layout(new HostResources(2, 24L << 30)).toConfig(dir);
        text = ClusterFile.write(config, dir).replace("generation = 1", "generation = 2");
        moved = text.replace(config.node("matching-1-a").address().toString(), "127.0.0.2:9");
    }

    @Test
    void aMovedMemberIsPassedOn() throws IOException {
        edit(moved);

        assertThat(heard).singleElement().isEqualTo(ClusterFile.read(Cluster.fileIn(dir)));
    }

    @Test
    void aMovedLedgerIsPassedOn() throws IOException {
        ClusterConfig config = ClusterFile.parse(text, Cluster.fileIn(dir));

        edit(text.replace(config.node("ledger-2").address().toString(), "127.0.0.2:9"));

        assertThat(heard).singleElement().isEqualTo(ClusterFile.read(Cluster.fileIn(dir)));
    }

    /** The replicas count a majority of the ledgers, and await every reader before they start new rules. */
    @ParameterizedTest
    @ValueSource(strings = {"ledger-3", "gateway-1"})
    void aRemovedNodeIsPassedOn(String name) throws IOException {
        edit(Arrays.stream(text.split("(?m)(?=^\\[)", -1))
                .filter(table -> !table.contains('"' + name + '"'))
                .collect(Collectors.joining()));

        assertThat(heard).singleElement().isEqualTo(ClusterFile.read(Cluster.fileIn(dir)));
    }

    @Test
    void aFileFromBeforeARestoreIsIgnored() throws IOException {
        edit(moved.replace("generation = 2", "generation = 1"));

        assertThat(heard).isEmpty();
        assertThat(logged).singleElement().asString().contains("generation");
    }

    private void edit(String edited) throws IOException {
        Path file = Cluster.fileIn(dir);
        DurableFiles.write(file, text);
        try (Cluster cluster = Cluster.open(file)) {
            FileWatch watch = new FileWatch(cluster, logged::add);
            watch.onGrowth(Runnable::run, heard::add);
            DurableFiles.write(file, edited);
            watch.look();
        }
    }
}

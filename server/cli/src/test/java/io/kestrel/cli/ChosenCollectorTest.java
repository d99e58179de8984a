package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.operations.Cluster;
import io.kestrel.operations.Layout;
import io.kestrel.operations.process.Jvm;
import io.kestrel.testkit.Checkout;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A user names a garbage collector in {@code JDK_JAVA_OPTIONS}. */
class ChosenCollectorTest {
    @TempDir
    Path home;

    @Test
    void commandsStillRun() throws IOException {
        String launcher = install().toString();

        for (String command : List.of("halt", "verify")) {
            assertThat(run("-XX:+UseG1GC", List.of("bash", launcher, command, "--help")))
                    .contains("Usage: kestrel " + command);
        }
    }

    @Test
    void aNodeTakesItAndOtherwiseG1EvenOnOneCore() throws IOException {
        try (TestCluster local = new TestCluster(home);
                Cluster cluster =
                        Cluster.create(home, new Layout().port(local.port()).replicas(1))) {
            List<String> node = Jvm.kestrel(
                    Jvm.nodeFlags(cluster.config(), cluster.config().node("ledger-1")), List.of("halt", "--help"));

            assertThat(run("-Xlog:gc -XX:+UseParallelGC", node)).contains("Using Parallel");
            assertThat(run("-Xlog:gc -XX:ActiveProcessorCount=1", node)).contains("Using G1");
        }
    }

    private static String run(String options, List<String> program) {
        List<String> line = new ArrayList<>(
                List.of("env", "JAVA_HOME=" + System.getProperty("java.home"), "JDK_JAVA_OPTIONS=" + options));
        line.addAll(program);
        return String.join("\n", Run.of(line).lines());
    }

    /** The tests have no jar, so this one only points to their classes. */
    private Path install() throws IOException {
        Manifest manifest = new Manifest();
        Attributes main = manifest.getMainAttributes();
        main.put(Attributes.Name.MANIFEST_VERSION, "1.0");
        main.put(Attributes.Name.MAIN_CLASS, Kestrel.class.getName());
        main.put(
                Attributes.Name.CLASS_PATH,
                Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                        .map(entry -> Path.of(entry).toUri().toString())
                        .collect(Collectors.joining(" ")));
        Path jar = Files.createDirectory(home.resolve("lib")).resolve("kestrel.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        return Files.copy(Checkout.file("kestrel"), home.resolve("kestrel"));
    }
}

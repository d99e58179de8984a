package io.kestrel.testkit;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The repository's files, as a test that runs in its module's folder finds them. */
public final class Checkout {
    public static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();

    private Checkout() {}

    public static Path file(String name) {
        return ROOT.resolve(name);
    }

    /** The source of a production class that is named as in {@code oms/OmsMachine}. */
    public static Path source(String name) {
        String module = name.substring(0, name.indexOf('/'));
        return Stream.of("core", "exchange", "edge", "server")
                .map(folder -> file(folder + "/" + module + "/src/main/java/io/kestrel/" + name + ".java"))
                .filter(Files::exists)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no module has " + name));
    }
}

package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.testkit.Checkout;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/** Builds a copy of the whole class path in which one bug is planted, so that production code needs no switches. */
final class Mutant {
    static {
        // Loaders would otherwise share each open jar, and the first to be closed would end the others' reads of it.
        URLConnection.setDefaultUseCaches("jar", false);
    }

    private Mutant() {}

    static URLClassLoader load(PlantedBug bug, Path folder) throws IOException {
        Path file = Checkout.source(bug.source);
        String source = Files.readString(file);
        Pattern original = Pattern.compile(
                Arrays.stream(bug.original.split(" ", -1)).map(Pattern::quote).collect(Collectors.joining("\\s+")));
        assertThat(original.matcher(source).results().count())
                .as(
                        "%s must occur once in %s; if the code has changed, change PlantedBug.%s with it",
                        bug.original, file, bug)
                .isEqualTo(1);
        Path mutated = folder.resolve(file.getFileName());
        Files.writeString(mutated, original.matcher(source).replaceFirst(Matcher.quoteReplacement(bug.replacement)));

        String classPath = System.getProperty("java.class.path");
        int exitCode = ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:none", "-cp", classPath, "-d", folder.toString(), mutated.toString());
        assertThat(exitCode).as("%s compiles", bug).isZero();

        List<URL> urls = new ArrayList<>(List.of(folder.toUri().toURL()));
        for (String entry : classPath.split(File.pathSeparator, -1)) {
            urls.add(Path.of(entry).toUri().toURL());
        }
        return new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    }
}

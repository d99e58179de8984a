package io.kestrel.cli;

import io.kestrel.config.ClusterConfig;
import io.kestrel.testkit.Checkout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A block of Java from the manual, and the heading above it. */
record Example(String heading, String code) {
    private static final Pattern PART = Pattern.compile("(?ms)^#+ ([^\\n]*)$|^```java\\n(.*?)^```$|^```.*?^```$");

    /** What the text around the examples takes as given. */
    private static final String PROGRAM = """
            import io.kestrel.client.*;
            import io.kestrel.platform.*;
            import io.kestrel.platform.real.*;
            import io.kestrel.protocol.*;
            import java.nio.file.*;
            import java.time.*;
            import java.util.*;

            public class Main {
                static String keyText = System.getenv("KESTREL_KEY");
                static Key key = Keys.parse(keyText);
                static List<Key> keys = List.of(key);
                static List<Address> gateways = List.of(new Address("127.0.0.1", 7409));
                static Store store = new Store();
                static TraderListener listener = new TraderListener() {
                    public void onLoggedOn(TraderMessage.LoggedOn logon) {
                        System.out.println("logged on");
                    }
                };

                static class Store {
                    ReportCursor cursor() {
                        return ReportCursor.START;
                    }

                    void save(Report report, ReportCursor cursor) {
                        System.out.println("saved " + report.number + " at " + cursor.lastReport());
                    }
                }

                static void example() throws Exception {
            EXAMPLE
                }

                public static void main(String[] args) throws Exception {
                    example();
                    System.out.println("done");
                    System.in.read();
                }
            }
            """;

    static List<Example> in(String page) throws IOException {
        List<Example> examples = new ArrayList<>();
        String heading = "";
        for (Matcher part = PART.matcher(Files.readString(Checkout.file("docs/" + page))); part.find(); ) {
            heading = part.group(1) != null ? part.group(1) : heading;
            if (part.group(2) != null) {
                examples.add(new Example(heading, part.group(2)));
            }
        }
        return examples;
    }

    /** Compiles and starts it as a user would, with this cluster's ports in place of the default ones. */
    Process start(Path folder, ClusterConfig config, String key) throws IOException {
        String source = PROGRAM.replace("EXAMPLE", code);
        List<String> nodes = List.of("bus-1-a", "bus-1-b", "bus-1-c", "gateway-1", "gateway-2");
        for (int i = 0; i < nodes.size(); i++) {
            source = source.replace(
                    ", " + (7406 + i) + ")",
                    ", " + config.node(nodes.get(i)).address().port() + ")");
        }
        ProcessBuilder java = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                Files.writeString(folder.resolve("Main.java"), source).toString());
        java.environment().put("KESTREL_KEY", key);
        return java.redirectErrorStream(true).start();
    }
}

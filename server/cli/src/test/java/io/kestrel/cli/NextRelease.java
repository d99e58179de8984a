package io.kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.oms.OmsMachine;
import io.kestrel.testkit.Checkout;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * Today's code, changed as a later release may change it: a higher link version, new fields between peers, in the log and
 * in a snapshot's head, and a new version of the order rules.
 */
final class NextRelease {
    /** A release numbers its new fields as its rules, and so beyond all of today's. */
    private static final int NEXT_FIELDS = OmsMachine.RULES_VERSION + 1;

    private final Path folder;
    private final List<String> sources = new ArrayList<>();
    private final String classPath = System.getProperty("java.class.path");

    NextRelease(Path folder) throws IOException {
        this.folder = Files.createDirectories(folder);
        change("platform/Link", source -> raise(source, "VERSION"));
        change("platform/Release", source -> raise(source, "RULES"));
        // These have the constants compiled in.
        for (String user : List.of(
                "platform/real/ClientHandshake",
                "platform/real/ServerHandshake",
                "oms/OmsMachine",
                "oms/CallRules",
                "matching/book/RulesVersion",
                "protocol/Rules")) {
            change(user, UnaryOperator.identity());
        }
        change("replication/raft/PeerMessage", source -> addField(addField(source, "Append"), "Ack"));
        change("replication/snapshot/Snapshot", source -> addField(source, "Snapshot"));
        change("stream/LogCommand", source -> addField(addField(source, "Submit"), "Append"));
        change("protocol/NodeStatus", source -> addField(source, "NodeStatus"));
        String[] arguments = Stream.concat(
                        Stream.of("-proc:none", "-cp", classPath, "-d", folder.toString()), sources.stream())
                .toArray(String[]::new);
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments))
                .isZero();
    }

    /** Runs that release's command, whose nodes are then of that release too. */
    Run run(TestCluster local, String command) {
        List<String> words = new ArrayList<>(List.of(command.split(" ", -1)));
        words.addAll(List.of("--dir", local.dir().toString()));
        List<String> line = Run.commandLine(words);
        line.set(line.indexOf("-cp") + 1, folder + File.pathSeparator + classPath);
        return Run.of(line);
    }

    private void change(String name, UnaryOperator<String> edit) throws IOException {
        Path file = Checkout.source(name);
        sources.add(Files.writeString(folder.resolve(file.getFileName()), edit.apply(Files.readString(file)))
                .toString());
    }

    private static String raise(String source, String constant) {
        Matcher value = find(source, "(int " + constant + " = )([0-9]+)");
        return value.replaceFirst("$1" + (Integer.parseInt(value.group(2)) + 1));
    }

    /** Keeps the old constructor, so that no other class has to change. */
    private static String addField(String source, String record) {
        Matcher header = find(source, "(?s)record " + record + "\\((.*?)\\)(\\s*(?:implements \\w+\\s*)?\\{)");
        String fields = header.group(1);
        String names = Stream.of(fields.split(",", -1))
                .map(field -> field.strip().replaceFirst("(?s).*\\s", ""))
                .collect(Collectors.joining(", "));
        return header.replaceFirst(Matcher.quoteReplacement(
                "record %s(%s, @io.kestrel.protocol.Since(%d) String news)%s public %s(%s) { this(%s, \"news\"); }"
                        .formatted(
                                record,
                                fields,
                                NEXT_FIELDS,
                                header.group(2),
                                record,
                                fields.replaceAll("@Since\\([0-9]+\\)", ""),
                                names)));
    }

    private static Matcher find(String source, String pattern) {
        Matcher matcher = Pattern.compile(pattern).matcher(source);
        assertThat(matcher.find()).as(pattern).isTrue();
        return matcher;
    }
}

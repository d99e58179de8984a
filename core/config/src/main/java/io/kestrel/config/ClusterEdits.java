package io.kestrel.config;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.tomlj.Toml;

/** Changes to the text of a cluster's file, which keep the operator's comments and layout. */
public final class ClusterEdits {
    private ClusterEdits() {}

    /** The text of a file with one more node, at the site that serves. */
    public static String withNode(String text, NodeConfig node, Path home) {
        return withNode(text, node, Sites.servingAfter(movesIn(text)), home);
    }

    public static String withNode(String text, NodeConfig node, String site, Path home) {
        return text.stripTrailing() + "\n\n" + NodeTable.write(node, home) + Sites.lineOf(site);
    }

    /** The text of a file in which the venue has made one more move. */
    public static String withMove(String text, Sites.Move move) {
        List<Sites.Move> moves = new ArrayList<>(movesIn(text));
        moves.add(move);
        return Sites.lineOf(moves)
                + text.replace("\uFEFF", "").replaceFirst("(?m)^[ \\t]*" + Sites.MOVES + "[ \\t]*=[^\\]]*].*\\R", "");
    }

    private static List<Sites.Move> movesIn(String text) {
        return Sites.movesIn(new Section(Path.of(""), Toml.parse(text.replace("\uFEFF", "")), 1));
    }

    /** The text of a file that places one more stream. */
    public static String withStream(String text, String stream, String bus) {
        return text.stripTrailing() + "\n" + StreamTable.write(new Placement(Map.of(stream, bus), Map.of()));
    }

    /** The text of a file without one node's table. */
    public static String withoutNode(String text, String name) {
        return Arrays.stream(text.split("(?m)^(?=[ \\t]*\\[)", -1))
                .filter(table -> !Toml.parse(table).isArray("node")
                        || !name.equals(requireNonNull(Toml.parse(table).getArray("node"))
                                .getTable(0)
                                .getString("name")))
                .collect(Collectors.joining());
    }

    /** The text of a file with another generation. */
    public static String withGeneration(String text, long generation) {
        String plain = text.replace("\uFEFF", "");
        String line = "generation = " + generation;
        Matcher old = Pattern.compile("(?m)^[ \\t]*[\"']?generation[\"']?[ \\t]*=[^#\\r\\n]*")
                .matcher(plain);
        return old.find() ? old.replaceFirst(line) : line + "\n" + plain;
    }
}

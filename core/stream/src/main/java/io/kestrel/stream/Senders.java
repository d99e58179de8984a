package io.kestrel.stream;

import io.kestrel.protocol.Lineage;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The latest roll that each other group has shown, as replicated state. It refuses a leader whom that group's
 * former members have elected, whatever its term. A group whose members have never changed has no row.
 */
public final class Senders {
    public record Sender(String group, long generation, Lineage lineage) {}

    private final NavigableMap<String, Sender> byGroup = new TreeMap<>();

    /** Returns whether the fence's roll is current as far as is known here, and then remembers it. */
    public boolean admit(LogCommand.Fence fence) {
        long generation = fence.epoch().generation();
        Lineage shown = fence.lineage();
        Lineage proof = proofOf(fence.stream(), generation);
        if (proof.outdates(shown, fence.epoch().term())) {
            return false;
        }
        learn(groupOf(fence.stream()), generation, shown);
        return true;
    }

    /** Remembers a committed roll, unless a later one is known. */
    public void learn(String group, long generation, Lineage shown) {
        Sender known = byGroup.get(group);
        if (shown.count() > 0
                && (known == null || known.generation <= generation)
                && !rollOf(group, generation).covers(shown)) {
            keep(new Sender(group, generation, shown));
        }
    }

    /** A restore founds every sender anew, so a proof holds only within its generation. */
    public Lineage proofOf(String stream, long generation) {
        return rollOf(groupOf(stream), generation);
    }

    public Lineage rollOf(String group, long generation) {
        Sender known = byGroup.get(group);
        return known != null && known.generation == generation ? known.lineage : Lineage.NONE;
    }

    public void keep(Sender sender) {
        byGroup.put(sender.group, sender);
    }

    public List<Sender> all() {
        return List.copyOf(byGroup.values());
    }

    /** No name may make this throw, since it comes from the log. */
    private static String groupOf(String stream) {
        String[] words = stream.split("-", -1);
        return switch (words.length > 1 ? words[0] : "") {
            case "orders", "trades", "changes" -> "oms-" + words[1];
            case "receipts", "results" -> "matching-" + words[1];
            default -> "the sender of " + stream;
        };
    }
}

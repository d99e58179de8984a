package io.kestrel.operations.trace;

import io.kestrel.client.KestrelException;
import io.kestrel.operations.trace.Story.Step;
import io.kestrel.protocol.EntryTimes;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.Report;
import io.kestrel.protocol.Streams;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * How long a request's entries took in each group's log, as the leaders of that time remember. Hosts share no clock, so only the
 * entries of the leader that took the request have times since then.
 */
final class StageTimes {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** A large order has thousands of fills, and each costs a call. */
    private static final int MOST_OF_A_KIND = 8;

    private record Message(String stream, long id) {}

    private record Entry(String leader, long arrivedUs, int commitUs, int applyUs) {
        long committedUs() {
            return arrivedUs + commitUs;
        }
    }

    private final Scene scene;
    private final int omsGroup;
    private final String oms;
    private final Map<Long, Report> reports = new LinkedHashMap<>();
    private final List<Message> published = new ArrayList<>();
    private final Set<String> silent = new HashSet<>();
    private int matchingGroup;
    private long orderId;

    StageTimes(Scene scene, int omsGroup) {
        this.scene = scene;
        this.omsGroup = omsGroup;
        this.oms = "oms-" + omsGroup;
    }

    void onRequest(int group, long id) {
        matchingGroup = group;
        orderId = id;
    }

    void onReport(long id, Report report) {
        if (reports.size() < MOST_OF_A_KIND) {
            reports.put(id, report);
        }
    }

    /** For a result or a trade. */
    void onPublished(String stream, long id) {
        if (published.stream().filter(known -> known.stream.equals(stream)).count() < MOST_OF_A_KIND) {
            published.add(new Message(stream, id));
        }
    }

    void tell(Story story) {
        if (orderId == 0) {
            reports.forEach(this::findOrderIdBy);
        }
        Optional<Entry> first = Optional.empty();
        if (orderId != 0) {
            String orders = Streams.orders(omsGroup, matchingGroup);
            first = find(oms, orders, orderId);
            tell(story, first, first, "the request");
            tell(story, first, find("matching-" + matchingGroup, orders, orderId), "the request");
        }
        for (Map.Entry<Long, Report> report : reports.entrySet()) {
            String cause = switch (report.getValue().kind) {
                case REFUSED -> "the request";
                case ACCEPTED -> "matching's receipt";
                default -> "a result";
            };
            tell(
                    story,
                    first,
                    find(oms, Streams.reports(omsGroup), report.getKey()),
                    cause + ", for report ID " + report.getKey());
        }
        for (Message message : published) {
            for (int bus = 1; bus <= scene.cluster().config().groups("bus"); bus++) {
                tell(
                        story,
                        first,
                        find("bus-" + bus, message.stream, message.id),
                        message.stream + " ID " + message.id);
            }
        }
        if (orderId != 0 || !reports.isEmpty()) {
            story.tellIfSilent(Step.TIME, "no node remembers any");
        }
    }

    /** A lone group's requests have their sequences as IDs, unless a restore has parted the two. The receipt's entry shows which. */
    private void findOrderIdBy(long reportId, Report report) {
        if (report.kind == Report.Kind.ACCEPTED && scene.cluster().config().groups("oms") == 1) {
            Optional<Long> receipted = find(oms, Streams.receipts(report.group, omsGroup), report.sequence)
                    .map(Entry::committedUs);
            if (receipted.isPresent()
                    && receipted.equals(
                            find(oms, Streams.reports(omsGroup), reportId).map(Entry::committedUs))) {
                onRequest(report.group, report.sequence);
            }
        }
    }

    private static void tell(Story story, Optional<Entry> first, Optional<Entry> found, String what) {
        found.ifPresent(entry -> story.tell(
                Step.TIME,
                String.format(
                        Locale.ROOT,
                        "%12s  %s took %s: commit %.2f ms, apply %.2f ms",
                        first.filter(start -> start.leader.equals(entry.leader))
                                .map(start -> String.format(
                                        Locale.ROOT, "%+.2f ms", (entry.arrivedUs - start.arrivedUs) / 1e3))
                                .orElse(""),
                        entry.leader,
                        what,
                        entry.commitUs / 1e3,
                        entry.applyUs / 1e3)));
    }

    private Optional<Entry> find(String group, String stream, long id) {
        return scene.status().group(group).stream()
                .filter(node -> node.replica() != null && !silent.contains(node.name()))
                .flatMap(node -> ask(node.name(), stream, id).stream())
                .findFirst();
    }

    private Optional<Entry> ask(String node, String stream, long id) {
        try {
            EntryTimes times = EntryTimes.decode(scene.cluster()
                    .node(node)
                    .control(call -> new NodeMessage.GetEntryTimes(call, stream, id), TIMEOUT));
            int at = times.entryOf(id);
            return at < 0
                    ? Optional.empty()
                    : Optional.of(new Entry(node, times.arrivedUs[at], times.commitUs[at], times.applyUs[at]));
        } catch (KestrelException awayOrRefusing) {
            silent.add(node);
            return Optional.empty();
        }
    }
}

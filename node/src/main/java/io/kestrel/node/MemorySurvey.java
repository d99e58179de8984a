package io.kestrel.node;

import io.kestrel.client.NodeConnection;
import io.kestrel.config.ClusterConfig;
import io.kestrel.matching.MatchingMachine;
import io.kestrel.oms.OmsMachine;
import io.kestrel.platform.Key;
import io.kestrel.protocol.Codec;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.OmsCall;
import io.kestrel.stream.LogCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/**
 * Tells order management's log how much memory its own smallest member has, and the smallest of matching's. The leader
 * asks them all. What one answers lowers the figure at once; it rises only when every member has answered.
 */
final class MemorySurvey {
    /** {@code members} is empty unless the node leads its group. */
    record Answer(long stateBytes, List<Member> members) {
        static final Codec<Answer> CODEC = Codec.of(Answer.class);
    }

    private static final long LOOK_NS = 100_000_000;
    private static final long ASK_NS = 2_000_000_000L;
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final Parts parts;
    private final Key key;
    private final Map<Member, NodeConnection> connections = new LinkedHashMap<>();
    private final Map<Member, Long> answers = new HashMap<>();
    /** By group, as its leader last said. The cluster's file may be older. */
    private final Map<String, List<Member>> members = new HashMap<>();

    private ClusterConfig config;
    private long stateBytes;
    private boolean hasNews;
    private long nextLookNs;
    private long nextAskNs;

    MemorySurvey(Parts parts, Key key) {
        this.parts = parts;
        this.key = key;
        config = parts.config();
        nextLookNs = parts.platform().nanoTime();
        nextAskNs = nextLookNs;
    }

    /** Until it is called, this node limits nothing and asks nobody. */
    void setStateBytes(long bytes) {
        stateBytes = bytes;
    }

    void onGrowth(ClusterConfig grown) {
        config = grown;
    }

    DirectBuffer answer() {
        return Answer.CODEC.encode(new Answer(
                stateBytes, parts.replica().isLeading() ? parts.replica().members() : List.of()));
    }

    void poll(long nowNs) {
        if (nowNs - nextLookNs < 0) {
            return;
        }
        nextLookNs = nowNs + LOOK_NS;
        if (stateBytes == 0 || !parts.replica().isLeading() || !(parts.host().machine() instanceof OmsMachine oms)) {
            connections.values().forEach(NodeConnection::close);
            connections.clear();
            answers.clear();
            nextAskNs = nowNs;
            return;
        }
        connections.values().forEach(connection -> connection.poll(nowNs));
        if (nowNs - nextAskNs >= 0) {
            nextAskNs = nowNs + ASK_NS;
            askAll();
        }
        if (hasNews && parts.replica().hasRoom()) {
            hasNews = false;
            proposeIfChanged(oms.capacities().memory(), oms.rules().started());
        }
    }

    private void askAll() {
        members.put(parts.group(), parts.replica().members());
        List<String> groups = new ArrayList<>(matchingGroups());
        groups.add(parts.group());
        List<Member> all = membersOf(groups);
        connections.forEach((member, connection) -> {
            if (!all.contains(member)) {
                connection.close();
            }
        });
        connections.values().removeIf(NodeConnection::isClosed);
        groups.forEach(group -> membersOf(List.of(group)).forEach(member -> ask(group, member)));
    }

    private void ask(String group, Member member) {
        if (member.name().equals(parts.replica().name())) {
            onAnswer(group, member, new Answer(stateBytes, List.of()));
            return;
        }
        // One that does not answer is asked again in the next round.
        var unused = connections
                .computeIfAbsent(member, absent -> new NodeConnection(parts.platform(), member, key))
                .control(NodeMessage.GetMemory::new, PATIENCE)
                .thenAccept(body -> onAnswer(group, member, Answer.CODEC.decode(body)));
    }

    private void onAnswer(String group, Member member, Answer answer) {
        if (answer.stateBytes() > 0) {
            answers.put(member, answer.stateBytes());
        }
        if (!answer.members().isEmpty()) {
            members.put(group, answer.members());
        }
        hasNews = true;
    }

    private void proposeIfChanged(OmsCall.SetMemory logged, int rules) {
        List<String> matching = matchingGroups();
        int omsGroups = config.groups("oms");
        OmsCall.SetMemory found = new OmsCall.SetMemory(
                least(List.of(parts.group()), logged.stateBytes(), bytes -> bytes),
                least(matching, logged.matchingOrders(), bytes -> Math.max(1, ordersIn(bytes) / omsGroups)),
                matching.size(),
                rules >= 3 ? omsGroups : 0);
        if (!found.equals(logged)) {
            parts.platform()
                    .log("capacities now fit " + (found.stateBytes() >> 20) + " MiB here"
                            + (found.matchingOrders() == 0
                                    ? ""
                                    : " and " + found.matchingOrders() + " orders in matching"));
            parts.proposer().propose(new LogCommand.Call(OmsCall.CODEC.encode(found)), applied -> {});
        }
    }

    private static long ordersIn(long bytes) {
        return Math.min(MatchingMachine.MAX_ORDERS, bytes / MatchingMachine.WORST_BYTES_PER_ORDER);
    }

    /** A member that has not answered may be the one that the logged figure came from. Zero is unknown. */
    private long least(List<String> groups, long logged, LongUnaryOperator fromBytes) {
        return membersOf(groups).stream()
                .map(answers::get)
                .mapToLong(bytes -> bytes == null ? logged : fromBytes.applyAsLong(bytes))
                .filter(figure -> figure != 0)
                .min()
                .orElse(0);
    }

    private List<String> matchingGroups() {
        return IntStream.rangeClosed(1, config.groups("matching"))
                .mapToObj(number -> "matching-" + number)
                .toList();
    }

    private List<Member> membersOf(List<String> groups) {
        return groups.stream()
                .flatMap(group -> members.getOrDefault(group, config.members(group)).stream())
                .toList();
    }
}

package io.kestrel.operations.trace;

import io.kestrel.client.RangeUnavailableException;
import io.kestrel.operations.Cluster;
import io.kestrel.operations.ClusterStatus;
import io.kestrel.operations.ClusterStatus.NodeState;
import io.kestrel.operations.ClusterStatus.StreamState;
import io.kestrel.protocol.Block;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Reader;
import io.kestrel.protocol.Streams;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/** A cluster at one moment. Each group is read from one member, so that its streams and inputs agree with each other. */
record Scene(Cluster cluster, ClusterStatus status) {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final long FIRST_WINDOW = 1 << 16;

    /** Sees messages in no overall order, and perhaps twice. */
    interface Visitor {
        /** Returns true if no earlier message is of interest. */
        boolean visit(long id, Reader message);
    }

    /** Where a search ended. */
    enum End {
        /** It saw everything of interest. */
        WHOLE,
        TRIMMED,
        NO_MEMBER_ANSWERS
    }

    /** The member that is furthest ahead, and of equals a follower, which has less to do. */
    Optional<NodeStatus> member(String group) {
        return status.group(group).stream()
                .flatMap(node -> Stream.ofNullable(node.replica()))
                .filter(replica -> !replica.role().equals("recovering"))
                .max(Comparator.comparingLong(NodeStatus::appliedIndex)
                        .thenComparing(replica -> !replica.role().equals("leader")));
    }

    /** How much of a stream a group has applied, or 0 if none of its members answers. */
    long receivedId(String group, String stream) {
        return member(group).map(replica -> receivedId(replica, stream)).orElse(0L);
    }

    static long receivedId(NodeStatus node, String stream) {
        return node.inputs().stream()
                .filter(input -> input.name().equals(stream))
                .mapToLong(input -> input.tail().id())
                .max()
                .orElse(0);
    }

    boolean isPublished(String stream, long id) {
        return id <= status.stream(stream).map(StreamState::publishedId).orElse(0L);
    }

    /** Why a stream is not being published, as the end of a sentence. */
    String whyUnpublished(String stream) {
        return because(status.stream(stream).map(StreamState::stuck).orElse(""));
    }

    /** What is wrong with a group, as the end of a sentence. */
    String troubleOf(String group) {
        return because(status.leader(group).map(NodeState::note).orElse(status.whyLeaderless(group)));
    }

    static String because(String cause) {
        return cause.isEmpty() ? "; nothing is stuck, so it should be on its way" : ": " + cause;
    }

    /** Reads back from the stream's end in growing windows, because most traces are of recent requests. */
    End search(String group, String stream, Visitor visitor) {
        NodeStatus member = member(group).orElse(null);
        if (member == null) {
            return End.NO_MEMBER_ANSWERS;
        }
        Optional<NodeStatus.Output> held = member.outputs().stream()
                .filter(output -> output.name().equals(stream))
                .findFirst();
        long trimmedId = held.map(output -> output.trimmed().id()).orElse(0L);
        long lastId = held.map(output -> output.last().id()).orElse(0L);
        boolean[] enough = {false};
        for (long window = FIRST_WINDOW; !enough[0] && lastId > trimmedId; ) {
            long afterId = Math.max(trimmedId, lastId - window);
            try {
                cluster.node(member.name())
                        .read(stream, afterId, lastId, TIMEOUT, block -> enough[0] |= visit(block, visitor));
                lastId = afterId;
                window *= 2;
            } catch (RangeUnavailableException overtaken) {
                if (overtaken.trimmedId() <= afterId) {
                    throw overtaken;
                }
                trimmedId = overtaken.trimmedId();
                enough[0] = false;
            }
        }
        return enough[0] || trimmedId == 0 ? End.WHOLE : End.TRIMMED;
    }

    /** Searches one account's reports. Each starts with its account, so the others need no decoding. */
    End searchReports(int omsGroup, int account, Visitor visitor) {
        return search("oms-" + omsGroup, Streams.reports(omsGroup), (id, message) -> {
            int start = message.position();
            int length = message.remaining();
            return message.count() == account && visitor.visit(id, message.wrap(message.buffer(), start, length));
        });
    }

    private static boolean visit(Block block, Visitor visitor) {
        Reader messages = new Reader().wrap(block.messages());
        Reader message = new Reader();
        boolean enough = false;
        for (long id = block.after().id() + 1; messages.nextMessage(message); id++) {
            enough |= visitor.visit(id, message);
        }
        return enough;
    }
}

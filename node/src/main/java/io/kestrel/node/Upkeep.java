package io.kestrel.node;

import io.kestrel.platform.Disk;
import io.kestrel.platform.Identity;
import io.kestrel.platform.Scope;
import io.kestrel.protocol.BusCall;
import io.kestrel.protocol.Eras;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.Rules;
import io.kestrel.protocol.Streams;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.Rehearsal;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A node's side of backup and repair. */
final class Upkeep {
    private static final DirectBuffer NOTHING = new UnsafeBuffer(new byte[0]);

    private final Parts parts;
    private final Requests requests;
    private final MemorySurvey memory;
    private final Disk disk;
    private final SnapshotDownloads downloads;

    /** What a forced admission gives up, until this node has led. */
    private List<NodeStatus.Input> published = List.of();

    Upkeep(Parts parts, Requests requests, MemorySurvey memory, Disk disk) {
        this.memory = memory;
        this.parts = parts;
        this.requests = requests;
        this.disk = disk;
        this.downloads = new SnapshotDownloads(parts.platform(), disk);
    }

    void onRequest(Session session, NodeMessage.Upkeep request) {
        Consumer<DirectBuffer> reply = body -> session.send(new NodeMessage.Reply(request.call(), body));
        String refusal = "";
        if (request instanceof NodeMessage.GetRules) {
            reply.accept(Rules.CODEC.encode(parts.host().machine().rules()));
        } else if (request instanceof NodeMessage.GetMemory) {
            reply.accept(memory.answer());
        } else if (session.scope() != Scope.ADMIN) {
            refusal = "this needs an admin key";
        } else if (request instanceof NodeMessage.GetEntryTimes times) {
            reply.accept(parts.proposer().stopwatch().latest(times.stream()));
        } else if (request instanceof NodeMessage.ReadSnapshot read) {
            downloads.onRead(session, read);
        } else if (request instanceof NodeMessage.Rehearse rehearse) {
            refusal = rehearse(rehearse.tails(), reply);
        } else if (request instanceof NodeMessage.GoOnFrom given) {
            refusal = goOnFrom(given.published(), reply);
        } else if (!parts.replica().isLeading()) {
            refusal = parts.replica().name() + " is not the leader";
        } else if (request instanceof NodeMessage.HoldInput hold) {
            refusal = hold(session.link.identity(), hold.millis(), reply);
        } else if (request instanceof NodeMessage.Skip skip) {
            refusal = skip(session.link.identity(), skip, reply);
        }
        if (!refusal.isEmpty()) {
            session.send(new NodeMessage.Rejected(request.call(), refusal));
        }
    }

    /** Comes before any other proposal of a new leader, so no trader is told anything new under an old number. */
    void onLeadWon() {
        long generation = parts.config().generation();
        if (generation > 1 && !parts.kind().equals("bus") && parts.host().isBlank()) {
            parts.proposer().propose(new LogCommand.StartGeneration(generation, visibleStreams()), applied -> {});
        }
        Rules rules = parts.host().machine().rules();
        if (rules.started() < Math.min(rules.known(), Rules.BASELINE)) {
            // The group is new or comes from 0.1.0, so all its members start on this release.
            parts.proposer().propose(new LogCommand.StartRules(rules.known()), applied -> {});
        }
        parts.proposer()
                .propose(
                        new LogCommand.StartEra(Eras.of(parts.replica().term()), published),
                        applied -> published = List.of());
    }

    void forget(Session session) {
        downloads.forget(session);
    }

    /** This group's streams whose IDs are seen outside the cluster. */
    private List<String> visibleStreams() {
        int number = Streams.source(parts.group());
        return parts.kind().equals("oms")
                ? List.of(Streams.trades(number), Streams.changes(number), Streams.reports(number))
                : List.of(Streams.results(number), Streams.book(number));
    }

    private String hold(Identity by, int millis, Consumer<DirectBuffer> reply) {
        if (millis < 0 || millis > NodeMessage.HoldInput.MAX_MILLIS) {
            return "input is held for at most " + NodeMessage.HoldInput.MAX_MILLIS + " ms";
        }
        requests.hold(millis);
        parts.proposer()
                .propose(
                        new LogCommand.Note(by, "held the input for " + millis + " ms"),
                        applied -> reply.accept(NOTHING));
        return "";
    }

    private String goOnFrom(List<NodeStatus.Input> tails, Consumer<DirectBuffer> reply) {
        String changes = Streams.changes(Streams.source(parts.group()));
        if (!parts.kind().equals("oms")
                || !tails.stream().allMatch(tail -> tail.name().equals(changes))) {
            return "only order management can give up what it has published, and only its changes";
        }
        published = tails;
        reply.accept(NOTHING);
        return "";
    }

    private String skip(Identity by, NodeMessage.Skip skip, Consumer<DirectBuffer> reply) {
        // By name, since the stream's group may have been added after this node read the cluster's file.
        if (!parts.kind().equals("bus") || BusCall.isGuestStream(skip.stream())) {
            return "only the bus skips, and only in the cluster's own streams";
        }
        parts.proposer().propose(new LogCommand.Skip(by, skip.stream(), skip.to()), applied -> reply.accept(NOTHING));
        return "";
    }

    /** This stops the loop for as long as a restart would take, which costs a group with no leader nothing. */
    private String rehearse(List<NodeStatus.Input> tails, Consumer<DirectBuffer> reply) {
        if (parts.replica().hasLeader()) {
            return parts.group() + " has a leader";
        }
        try {
            reply.accept(Rehearsal.Findings.CODEC.encode(Rehearsal.run(
                    parts.platform(),
                    disk,
                    parts.replica(),
                    parts.host().worker(),
                    outboxes -> Node.machineOf(parts.group(), outboxes),
                    tails)));
            return "";
        } catch (IOException e) {
            return "its snapshot cannot be read: " + e.getMessage();
        }
    }
}

package io.kestrel.node.common;

import static java.util.Objects.requireNonNull;

import io.kestrel.node.port.CallerSession;
import io.kestrel.node.port.KeyDesk;
import io.kestrel.platform.Disk;
import io.kestrel.platform.Platform;
import io.kestrel.protocol.KeyBans;
import io.kestrel.protocol.NoOtherCase;
import io.kestrel.protocol.NodeMessage;
import io.kestrel.protocol.NodeStatus;
import io.kestrel.protocol.OmsCall;
import io.kestrel.protocol.OmsReply;
import io.kestrel.protocol.Rules;
import io.kestrel.protocol.Streams;
import io.kestrel.replication.ReplicaView;
import io.kestrel.replication.raft.Lag;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.Machine;
import io.kestrel.stream.Outboxes;
import io.kestrel.stream.apply.MachineAdapter;
import io.kestrel.stream.apply.Proposer;
import io.kestrel.stream.apply.Rehearsal;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A node's side of backup and repair. */
public final class Upkeep {
    /** The body of a reply that says only that its request is done. */
    public static final DirectBuffer NOTHING = new UnsafeBuffer(new byte[0]);

    private final Platform platform;
    private final String group;
    private final ReplicaView replica;
    private final MachineAdapter adapter;
    private final Proposer proposer;
    private final Lag lag;
    private final Feeds feeds;
    private final Disk disk;
    private final Rehearsal.Replay replay;
    private final SnapshotDownloads downloads;
    private final Preparation preparation;
    private final Program program;
    private final Function<Outboxes, Machine> machines;
    private long stateBytes;

    public Upkeep(CommonParts node, Program program, Function<Outboxes, Machine> machines) {
        this.platform = node.platform();
        this.group = node.group();
        this.replica = node.replica();
        this.adapter = node.adapter();
        this.proposer = node.proposer();
        this.lag = new Lag(node.replica());
        this.feeds = node.feeds();
        this.preparation = node.preparation();
        this.disk = node.disk();
        this.replay = node.replica()::replayInto;
        this.downloads = new SnapshotDownloads(platform, disk);
        this.program = program;
        this.machines = machines;
    }

    public void setStateBytes(long bytes) {
        stateBytes = bytes;
    }

    /** Takes what the node's {@link Program} has not. */
    public void onRequest(CallerSession session, NodeMessage.Upkeep request) {
        Consumer<DirectBuffer> reply = body -> session.send(new NodeMessage.Reply(request.call(), body));
        String refusal = "";
        if (request instanceof NodeMessage.GetRules) {
            reply.accept(Rules.CODEC.encode(adapter.machine().rules()));
        } else if (request instanceof NodeMessage.GetExtent question) {
            feeds.onGetExtent(session, question);
        } else if (request instanceof NodeMessage.GetRoll question) {
            reply.accept(RollSurvey.answer(question, lag, adapter));
        } else if (request instanceof NodeMessage.GetMemory) {
            reply.accept(MemoryAnswer.CODEC.encode(
                    new MemoryAnswer(stateBytes, replica.isLeading() ? replica.members() : List.of())));
        } else if (request instanceof NodeMessage.ReplaceRegistry replace) {
            refusal = replaceRegistry(session, replace, reply);
        } else if (request instanceof NodeMessage.GetCredentials question) {
            session.send(question.answer(session.link.identity(), platform));
        } else if (request instanceof NodeMessage.IssueKey issue) {
            new KeyDesk(platform).onIssue(session, issue);
        } else if (request instanceof NodeMessage.GetEntryTimes times) {
            reply.accept(proposer.stopwatch().latest(times.stream(), times.id()));
        } else if (request instanceof NodeMessage.ReadSnapshot read) {
            downloads.onRead(session, read);
        } else if (request instanceof NodeMessage.Rehearse rehearse) {
            refusal = rehearse(rehearse.tails(), reply);
        } else if (request instanceof NodeMessage.GoOnFrom) {
            refusal = "only order management can give up what it has published, and only its changes";
        } else if (request instanceof NodeMessage.KeepRevoked keep) {
            preparation.keepRevoked(replica.term(), session.link.identity(), keep, () -> reply.accept(NOTHING));
        } else if (!replica.isLeading()) {
            refusal = replica.name() + " is not the leader";
        } else if (request instanceof NodeMessage.HoldInput hold) {
            refusal = hold(session, hold, reply);
        } else if (request instanceof NodeMessage.KeepRoll roll) {
            keepRoll(session, roll, reply);
        } else if (request instanceof NodeMessage.Skip) {
            refusal = "only the bus skips, and only in the cluster's own streams";
        } else {
            throw new NoOtherCase(request);
        }
        if (!refusal.isEmpty()) {
            session.send(new NodeMessage.Rejected(request.call(), refusal));
        }
    }

    public void forget(CallerSession session) {
        downloads.forget(session);
    }

    private String hold(CallerSession session, NodeMessage.HoldInput hold, Consumer<DirectBuffer> reply) {
        int millis = hold.millis();
        if (millis < 0 || millis > NodeMessage.HoldInput.MAX_MILLIS) {
            return "input is held for at most " + NodeMessage.HoldInput.MAX_MILLIS + " ms";
        }
        program.holdInput(millis);
        proposer.propose(
                new LogCommand.Note(session.link.identity(), "held the input for " + millis + " ms"),
                session.whileLeading(hold.call(), applied -> reply.accept(NOTHING)));
        return "";
    }

    private void keepRoll(CallerSession session, NodeMessage.KeepRoll roll, Consumer<DirectBuffer> reply) {
        proposer.propose(
                new LogCommand.KeepRoll(roll.group(), roll.generation(), roll.lineage()),
                session.whileLeading(roll.call(), applied -> reply.accept(NOTHING)));
    }

    private String replaceRegistry(
            CallerSession session, NodeMessage.ReplaceRegistry request, Consumer<DirectBuffer> reply) {
        if (!replica.isLeading()) {
            return replica.name() + " is not the leader";
        }
        if (!(LogCommand.CODEC.decode(request.command()) instanceof LogCommand.ReplaceRegistry replace)
                || !program.visibleStreams().contains(replace.next().stream())
                || !replace.next().names().stream().allMatch(name -> Streams.isValidName(name.consumer()))) {
            return group + " keeps only well-named consumers of its own streams";
        }
        int bytes = request.command().capacity();
        session.charge(bytes);
        proposer.propose(replace, session.whileLeading(request.call(), applied -> {
            session.onAnswered(bytes);
            reply.accept(requireNonNull(applied.reply()));
        }));
        return "";
    }

    private List<KeyBans> bansOf(Machine spare) {
        return Streams.kind(group).equals("oms")
                ? List.of(KeyBans.askedOf(query -> OmsReply.CODEC.decode(spare.onQuery(OmsCall.CODEC.encode(query)))))
                : List.of();
    }

    /** This stops the loop for as long as a restart would take, which costs a group with no leader nothing. */
    private String rehearse(List<NodeStatus.Input> tails, Consumer<DirectBuffer> reply) {
        if (replica.hasLeader()) {
            return group + " has a leader";
        }
        try {
            reply.accept(Rehearsal.Findings.CODEC.encode(
                    Rehearsal.run(platform, disk, replay, adapter.worker(), machines, this::bansOf, tails)));
            return "";
        } catch (IOException e) {
            return "its snapshot cannot be read: " + e.getMessage();
        }
    }
}

package io.kestrel.node.common;

import static java.util.Objects.requireNonNull;

import io.kestrel.config.ClusterConfig;
import io.kestrel.node.port.Confirmations;
import io.kestrel.node.routes.Pressures;
import io.kestrel.node.routes.Routes;
import io.kestrel.platform.Disk;
import io.kestrel.platform.Key;
import io.kestrel.platform.Platform;
import io.kestrel.replication.raft.Replica;
import io.kestrel.stream.LogCommand;
import io.kestrel.stream.apply.MachineAdapter;
import io.kestrel.stream.apply.Proposer;
import io.kestrel.stream.buffer.Buffers;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** The parts that every node has, on which its {@link Program} builds. {@code config} is the cluster's file as the node started. */
public record CommonParts(
        Platform platform,
        ClusterConfig config,
        String group,
        Key key,
        Disk disk,
        Replica replica,
        MachineAdapter adapter,
        Proposer proposer,
        Buffers buffers,
        Routes routes,
        Pressures pressures,
        Confirmations confirmations,
        Feeds feeds,
        StandbyDesk standby,
        Preparation preparation) {
    /** Puts a command for the machine into the log, and passes on its reply. */
    public void call(DirectBuffer command, Consumer<DirectBuffer> reply) {
        proposer.propose(new LogCommand.Call(command), applied -> reply.accept(requireNonNull(applied.reply())));
    }
}

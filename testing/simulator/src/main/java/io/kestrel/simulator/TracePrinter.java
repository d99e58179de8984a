package io.kestrel.simulator;

import io.kestrel.protocol.NodeMessage;
import io.kestrel.replication.raft.PeerMessage;
import io.kestrel.simulator.exchange.Exchange;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.SimLink;
import io.kestrel.simulator.world.World;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Tells a run line by line: time in seconds, host, event. A star marks what the simulation did to the host. */
public record TracePrinter(PrintWriter out, boolean withMessages) implements Consumer<Exchange> {
    @Override
    public void accept(Exchange exchange) {
        World world = exchange.world();
        world.trace().onEvent((host, event) -> print(world, host, event));
        if (withMessages) {
            Set<SimHost> replicas = exchange.groups().stream()
                    .flatMap(group -> group.hosts().stream())
                    .collect(Collectors.toSet());
            exchange.wiretap().listen((link, message) -> print(world, link, message));
            world.trace().onSend((link, frame) -> {
                if (replicas.contains(link.local()) && (frame.getByte(0) & 0xFF) < NodeMessage.FIRST_TAG) {
                    print(world, link, PeerMessage.CODEC.decode(frame));
                }
            });
        }
    }

    private void print(World world, SimLink link, Object message) {
        print(
                world,
                link.local().name(),
                "-> " + link.remote() + " "
                        + message.toString().replaceAll("UnsafeBuffer\\{.*?capacity=(\\d+).*?}", "$1 bytes"));
    }

    private void print(World world, String host, String event) {
        out.printf(Locale.ROOT, "%10.6f %-13s %s%n", (double) world.nowNs() / World.SECONDS, host, event);
    }
}

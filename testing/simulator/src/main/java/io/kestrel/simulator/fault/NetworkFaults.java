package io.kestrel.simulator.fault;

import io.kestrel.simulator.exchange.Group;
import io.kestrel.simulator.world.SimHost;
import io.kestrel.simulator.world.SimLink;
import io.kestrel.simulator.world.World;
import java.util.List;

/** Partitions of every shape, and trouble on single links. */
record NetworkFaults(World world, Targets targets, Episodes episodes) {
    /** Cuts a host off from everything. */
    void isolate() {
        separate(List.of(targets.host()), world.hosts());
    }

    /** Cuts a replica off from its peers only, so that it still reaches the bus and its clients. */
    void isolateFromPeers() {
        Group group = targets.group();
        separate(List.of(group.leader().orElse(group.replicas().get(0)).host()), group.hosts());
    }

    /** Cuts a replica off from some of the hosts outside its group, so that it keeps its place in it. */
    void cutFromCallers() {
        Group group = targets.group();
        separate(
                List.of(group.leader().orElse(group.replicas().get(0)).host()),
                world.hosts().stream()
                        .filter(host -> !group.hosts().contains(host) && world.chance(0.6))
                        .toList());
    }

    void separateGroups() {
        separate(
                targets.group().hosts(),
                world.chance(0.5) ? world.hosts() : targets.group().hosts());
    }

    /** Cuts each direction between a group's members, or leaves it, by chance. */
    void cutAtRandom() {
        List<SimHost> hosts = targets.group().hosts();
        for (SimHost from : hosts) {
            hosts.stream().filter(to -> world.chance(0.3)).forEach(to -> cut(List.of(from), List.of(to)));
        }
    }

    /** What a replica's peers send it takes its time. */
    void narrowLinks() {
        Group group = targets.group();
        SimHost to = world.pick(group.hosts());
        long bytesPerSecond = world.spread(10_000, 1_000_000);
        for (SimHost from : group.hosts()) {
            world.network().narrow(from, to, bytesPerSecond);
            episodes.endLater(() -> world.network().narrow(from, to, 0));
        }
    }

    void stallLinks() {
        someLinks().forEach(link -> link.stall(episodes.drawDurationNs()));
    }

    void breakLinks() {
        someLinks().forEach(SimLink::reset);
    }

    void silenceLinks() {
        someLinks().forEach(SimLink::silence);
    }

    private List<SimLink> someLinks() {
        return world.network().linksOf(targets.host()).stream()
                .filter(link -> world.chance(0.3))
                .toList();
    }

    /** Both ways, or one. */
    private void separate(List<SimHost> inside, List<SimHost> among) {
        List<SimHost> outside =
                among.stream().filter(host -> !inside.contains(host)).toList();
        int way = world.random().nextInt(4);
        if (way != 0) {
            cut(inside, outside);
        }
        if (way != 1) {
            cut(outside, inside);
        }
    }

    void cut(List<SimHost> from, List<SimHost> to) {
        world.network().cut(from, to);
        episodes.endLater(() -> world.network().mend(from, to));
    }
}

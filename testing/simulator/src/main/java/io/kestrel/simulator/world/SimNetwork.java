package io.kestrel.simulator.world;

import io.kestrel.platform.Address;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What lies between the hosts. As with TCP, a cut delays a link's frames; only a link's end loses any. */
public final class SimNetwork {
    private static final long SHORTEST_DELAY_NS = 20 * World.MICROS;

    private record Route(SimHost from, SimHost to) {}

    private final World world;
    private final Set<Route> cuts = new HashSet<>();
    private final Set<SimHost> blockedPorts = new HashSet<>();
    private final Map<Route, Long> lastingDelaysNs = new HashMap<>();
    private final Map<Route, Long> bytesPerSecond = new HashMap<>();
    private final Set<SimWire> narrowed = new LinkedHashSet<>();
    private long longestDelayNs = 300 * World.MICROS;
    private double hiccupChance;
    private double lingerChance;
    private int socketBufferBytes = 64 << 10;

    SimNetwork(World world) {
        this.world = world;
    }

    /** Sets the usual delay's bound, and the share of sends that take up to 50 ms, as after a lost packet. */
    public void setDelays(long longestNs, double hiccupChance) {
        this.longestDelayNs = longestNs;
        this.hiccupChance = hiccupChance;
    }

    /** From now on, whatever one host sends to another takes this much longer. The other direction does not. */
    public void delay(SimHost from, SimHost to, long delayNs) {
        lastingDelaysNs.put(new Route(from, to), delayNs);
    }

    public long lastingDelayNs(SimHost from, SimHost to) {
        return lastingDelaysNs.isEmpty() ? 0 : lastingDelaysNs.getOrDefault(new Route(from, to), 0L);
    }

    /** From now on, each link carries only so much a second from one host to another; or any amount, for 0. */
    public void narrow(SimHost from, SimHost to, long newBytesPerSecond) {
        from.note("sends " + (newBytesPerSecond == 0 ? "any" : newBytesPerSecond) + " bytes a second to " + to);
        bytesPerSecond.put(new Route(from, to), newBytesPerSecond);
    }

    /** A frame keeps the rate at which it was sent, even if its route is widened, until this is called. */
    public void retimeFramesUnderWay() {
        narrowed.forEach(SimWire::retime);
        narrowed.clear();
    }

    void onNarrowed(SimWire wire) {
        narrowed.add(wire);
    }

    long sendingNs(SimHost from, SimHost to, int bytes) {
        long rate = bytesPerSecond.isEmpty() ? 0 : bytesPerSecond.getOrDefault(new Route(from, to), 0L);
        return rate == 0 ? 0 : bytes * World.SECONDS / rate;
    }

    /** Sets how often what a link still holds when it is closed arrives up to seconds later, as TCP's retransmissions do. */
    public void setLingerChance(double chance) {
        lingerChance = chance;
    }

    boolean drawLinger() {
        return lingerChance > 0 && world.chance(lingerChance);
    }

    /** Sets how much a link takes before {@link Link#queuedBytes} rises. */
    public void setSocketBufferBytes(int bytes) {
        socketBufferBytes = bytes;
    }

    /** Holds everything that some hosts send to others. The other direction still works. */
    public void cut(List<SimHost> from, List<SimHost> to) {
        world.trace().event("network", "* is cut from " + from + " to " + to);
        cuts.addAll(routes(from, to));
    }

    public void mend(List<SimHost> from, List<SimHost> to) {
        world.trace().event("network", "* is mended from " + from + " to " + to);
        routes(from, to).forEach(cuts::remove);
    }

    public void mendAll() {
        world.trace().event("network", "* is whole again");
        cuts.clear();
        blockedPorts.clear();
    }

    /** Holds every connection to a host, as a firewall would, until {@link #mendAll}. Those that it dials still work. */
    public void blockPort(SimHost host) {
        host.note("has its port blocked");
        blockedPorts.add(host);
    }

    boolean isPortBlocked(SimHost host) {
        return !blockedPorts.isEmpty() && blockedPorts.contains(host);
    }

    public boolean isCut(SimHost from, SimHost to) {
        return !cuts.isEmpty() && cuts.contains(new Route(from, to));
    }

    /** The host's ends of its connections, oldest first. */
    public List<SimLink> linksOf(SimHost host) {
        SimProcess process = host.process();
        return process == null ? List.of() : List.copyOf(process.links());
    }

    SimHost hostAt(Address address) {
        for (SimHost host : world.hosts()) {
            if (host.name().equals(address.host())) {
                return host;
            }
        }
        throw new IllegalArgumentException("no host has the address " + address);
    }

    int socketBufferBytes() {
        return socketBufferBytes;
    }

    long drawDelayNs() {
        return hiccupChance > 0 && world.chance(hiccupChance)
                ? world.spread(World.MILLIS, 50 * World.MILLIS)
                : world.random().nextLong(SHORTEST_DELAY_NS, longestDelayNs);
    }

    private static List<Route> routes(List<SimHost> from, List<SimHost> to) {
        return from.stream()
                .flatMap(sender -> to.stream().map(receiver -> new Route(sender, receiver)))
                .toList();
    }
}

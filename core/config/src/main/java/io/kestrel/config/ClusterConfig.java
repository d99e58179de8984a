package io.kestrel.config;

import io.kestrel.platform.Address;
import io.kestrel.protocol.Member;
import io.kestrel.protocol.Streams;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One cluster, as its file describes it.
 *
 * @param id made at creation; data and peers of another cluster are refused
 * @param generation raised by each restore
 * @param kafka bootstrap servers, or empty for the built-in bus
 * @param nodes those of the site that serves
 */
public record ClusterConfig(
        String id,
        long generation,
        int instruments,
        int accounts,
        String kafka,
        Tuning tuning,
        List<NodeConfig> nodes,
        boolean tlsOnLoopback,
        Placement placement,
        Zones zones,
        Sites sites) {

    /** A new cluster on the built-in bus, with no TLS on loopback. Its streams are dealt to its bus groups. */
    public static ClusterConfig of(String id, int instruments, int accounts, Tuning tuning, List<NodeConfig> nodes) {
        return new ClusterConfig(
                id, 1, instruments, accounts, "", tuning, nodes, false, Placement.dealt(nodes), Zones.NONE, Sites.ONE);
    }

    public ClusterConfig withZones(Zones chosen) {
        return new ClusterConfig(
                id, generation, instruments, accounts, kafka, tuning, nodes, tlsOnLoopback, placement, chosen, sites);
    }

    /** Those of both sites, with their keepers. */
    public List<NodeConfig> everyNode() {
        return !sites.hasStandby()
                ? nodes
                : Stream.of(nodes, sites.waiting(), sites.keepers().values())
                        .flatMap(Collection::stream)
                        .distinct()
                        .toList();
    }

    /** The nodes that run, and take in what a group gives out: gateways, ledgers, feeds, APIs, the standby's keeper, and for order management matching. */
    public List<NodeConfig> readersOf(String group) {
        boolean sendsOrders = Streams.kind(group).equals("oms");
        Stream<NodeConfig> keeper = sites.hasStandby() ? Stream.of(sites.keeperAt(sites.standby())) : Stream.of();
        return Stream.concat(
                        nodes.stream()
                                .filter(node -> !node.isReplica()
                                        || (sendsOrders
                                                && Streams.kind(node.group()).equals("matching"))),
                        keeper)
                .toList();
    }

    /** As if both sites served, for whoever must find a group while it moves. */
    public ClusterConfig spanningSites() {
        return with(everyNode().stream().filter(node -> !node.isKeeper()).toList(), sites);
    }

    /** What a node is to run with. It throws for one that must not run. */
    public ClusterConfig runBy(NodeConfig node) {
        boolean standsBy = sites.of(node).equals(sites.standby());
        if (standsBy == node.isKeeper()) {
            return this;
        } else if ((node.isReplica() || node.isKeeper() || node.group().equals(NodeConfig.LEDGER))
                && sites.lastMove().filter(move -> !move.promotion()).isPresent()) {
            // Each may be needed until the switchover is finished. The keeper must find a group at whichever site.
            List<Sites.Move> earlier = sites.moves().subList(0, sites.moves().size() - 1);
            return with(
                    Stream.concat(
                                    sites.waiting().stream(),
                                    nodes.stream().filter(other -> node.isKeeper() && other.isReplica()))
                            .toList(),
                    new Sites(earlier, sites.serving(), nodes, sites.keepers(), sites.withdrawsAlone()));
        }
        throw new IllegalArgumentException(node.name() + " is at the site " + sites.of(node)
                + (standsBy
                        ? ", which is the standby. Only "
                                + sites.keeperAt(sites.standby()).name() + " runs there"
                        : ", which serves. A keeper runs only at the standby site"));
    }

    public ClusterConfig with(List<NodeConfig> serving, Sites other) {
        return new ClusterConfig(
                id, generation, instruments, accounts, kafka, tuning, serving, tlsOnLoopback, placement, zones, other);
    }

    /** Whether any link is encrypted. Those that leave loopback always are. */
    public boolean usesTls() {
        return tlsOnLoopback
                || !everyNode().stream()
                        .flatMap(node -> Stream.of(node.address(), node.listening()))
                        .allMatch(address -> address.host().matches("localhost|::1|127(\\.[0-9]+){3}"));
    }

    /** Where addresses are translated, a link that looks local at one end may not be. */
    public boolean encryptsLoopback() {
        return tlsOnLoopback
                || (usesTls()
                        && everyNode().stream()
                                .anyMatch(node -> node.hosting().listen().isPresent()));
    }

    public NodeConfig node(String name) {
        return everyNode().stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the cluster has no node named " + name));
    }

    /** The nodes of a group, such as {@code matching-1} or {@code gateway}. */
    public List<Member> members(String group) {
        return nodes.stream()
                .filter(node -> node.group().equals(group))
                .map(NodeConfig::member)
                .toList();
    }

    /** Where traders connect with the binary protocol. */
    public List<Address> gatewayAddresses() {
        return members(NodeConfig.GATEWAY).stream().map(Member::address).toList();
    }

    /** How many groups of a kind there are: {@code oms}, {@code matching} or {@code bus}. They count from 1. */
    public int groups(String kind) {
        return (int) nodes.stream()
                .map(NodeConfig::group)
                .filter(group -> group.startsWith(kind + "-"))
                .distinct()
                .count();
    }

    /** How many nodes are on this one's host, itself included. Feeds and APIs give way to the others, so they count only if it has nothing else. */
    public int nodesBeside(NodeConfig node) {
        List<NodeConfig> beside = nodes.stream()
                .filter(other -> other.address().host().equals(node.address().host()))
                .toList();
        int others = (int) beside.stream().filter(other -> !other.isService()).count();
        return others > 0 ? others : Math.max(1, beside.size());
    }

    /** The names of the replicated groups, in the file's order. */
    public List<String> replicatedGroups() {
        return nodes.stream()
                .filter(NodeConfig::isReplica)
                .map(NodeConfig::group)
                .distinct()
                .toList();
    }

    /** The streams that go to the bus. */
    public List<String> publishedStreams() {
        return Stream.of(
                        IntStream.rangeClosed(1, groups("matching")).mapToObj(Streams::results),
                        IntStream.rangeClosed(1, groups("oms")).mapToObj(Streams::trades),
                        IntStream.rangeClosed(1, groups("oms")).mapToObj(Streams::changes))
                .flatMap(names -> names)
                .toList();
    }

    /** The bus group that carries a stream. */
    public String busOf(String stream) {
        return placement.busOf(stream);
    }
}

package io.kestrel.config;

import io.kestrel.protocol.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A cluster's second site, if it has one. The nodes of the site that serves are the {@link ClusterConfig}'s own.
 *
 * @param moves each time that the venue has changed its site, oldest first. It began at {@link #FIRST}
 * @param standby the site that does not serve, or empty
 * @param waiting its nodes, which do not run
 * @param keepers by site, the one process that runs there while it is the standby
 * @param withdrawsAlone whether a withdrawal is confirmed before the standby has it. That saves a round trip between the sites, but a
 *     promotion may then undo one that was paid. It is for a standby that will be away for long: see journal/sites.md
 */
public record Sites(
        List<Move> moves,
        String standby,
        List<NodeConfig> waiting,
        Map<String, NodeConfig> keepers,
        boolean withdrawsAlone) {
    public static final String FIRST = "primary";
    public static final Sites ONE = new Sites(List.of(), "", List.of(), Map.of(), false);

    static final String MOVES = "site_moves";
    static final String ALONE = "withdraw_without_standby";

    /** A promotion loses data, and a switchover does not. */
    public record Move(boolean promotion, String to) {
        @Override
        public String toString() {
            return (promotion ? "promotion" : "switchover") + " to " + to;
        }
    }

    public boolean hasStandby() {
        return !standby.isEmpty();
    }

    public String serving() {
        return servingAfter(moves);
    }

    public Optional<Move> lastMove() {
        return moves.stream().reduce((earlier, later) -> later);
    }

    public int promotions() {
        return (int) moves.stream().filter(Move::promotion).count();
    }

    public NodeConfig keeperAt(String site) {
        NodeConfig keeper = keepers.get(site);
        if (keeper == null) {
            throw new IllegalArgumentException(
                    hasStandby()
                            ? "the sites are " + serving() + " and " + standby + ", not " + site
                            : "the cluster has no standby site; see kestrel add-site");
        }
        return keeper;
    }

    public String of(NodeConfig node) {
        return waiting.contains(node) || node.equals(keepers.get(standby)) ? standby : serving();
    }

    public Set<String> namesAtStandby() {
        return Stream.concat(waiting.stream(), Stream.ofNullable(keepers.get(standby)))
                .map(NodeConfig::name)
                .collect(Collectors.toSet());
    }

    /** The first generation above one that a site may use. Two sites take turns, so that neither need know what the other has done. */
    public long generationAfter(long generation, String site) {
        return generation + (hasStandby() && generation % 2 == (site.equals(FIRST) ? 1 : 0) ? 2 : 1);
    }

    /** {@code all} has a node for each of the file's tables. */
    static Sites read(Section top, List<NodeConfig> all) {
        List<Move> moves = movesIn(top);
        String serving = servingAfter(moves);
        Set<String> others = new TreeSet<>();
        List<NodeConfig> waiting = new ArrayList<>();
        Map<String, NodeConfig> keepers = new TreeMap<>();
        List<Section> tables = top.sections("node");
        for (int i = 0; i < all.size(); i++) {
            String site = tables.get(i).has("site") ? tables.get(i).name("site") : FIRST;
            if (!site.equals(serving) && others.add(site) && others.size() > 1) {
                throw tables.get(i).error("site", "a cluster has at most two sites");
            }
            if (all.get(i).isKeeper() && keepers.put(site, all.get(i)) != null) {
                throw tables.get(i).error("group", "a site has one keeper");
            }
            if (!all.get(i).isKeeper() && !site.equals(serving)) {
                waiting.add(all.get(i));
            }
        }
        if (others.isEmpty() ? !keepers.isEmpty() : keepers.size() < 2 || !keepers.containsKey(FIRST)) {
            throw top.error(
                    "node",
                    "two sites have a keeper each, and one of them is named " + FIRST
                            + "; a single site has no keeper");
        }
        return new Sites(moves, String.join("", others), waiting, keepers, top.flag(ALONE));
    }

    /** The standby site must be able to take the other's place. */
    void check(ClusterConfig config, Section top) {
        if (!hasStandby()) {
            return;
        }
        if (!config.kafka().isEmpty() || !config.placement().ledgers().isEmpty()) {
            throw top.error("node", "a standby site needs the built-in bus, and ledgers that each post every stream");
        }
        ClusterConfig there = config.with(waiting, ONE);
        if (!Set.copyOf(there.replicatedGroups()).equals(Set.copyOf(config.replicatedGroups()))) {
            throw top.error("node", "both sites must have the same groups");
        }
        Soundness.checkGroups(there, top);
        Map.of(serving(), config, standby, there).forEach((site, nodes) -> {
            List<Member> ledgers = nodes.members(NodeConfig.LEDGER);
            if (ledgers.isEmpty()
                    || !ledgers.get(0)
                            .address()
                            .host()
                            .equals(keeperAt(site).address().host())) {
                throw top.error(
                        "node",
                        keeperAt(site).name() + " must be on the host of its site's first ledger, which it fills");
            }
        });
    }

    static List<Move> movesIn(Section top) {
        List<Move> moves = new ArrayList<>();
        for (String text : top.texts(MOVES)) {
            if (!text.matches("(promotion|switchover) to [a-z0-9_-]+")) {
                throw top.error(MOVES, "only switchover and promote may write this");
            }
            moves.add(new Move(text.startsWith("promotion"), text.substring(text.lastIndexOf(' ') + 1)));
        }
        return moves;
    }

    static String lineOf(List<Move> moves) {
        return Section.lineOfTexts(MOVES, moves.stream().map(Move::toString).toList());
    }

    static String lineOf(String site) {
        return site.equals(FIRST) ? "" : ClusterFile.line("site", site);
    }

    static String servingAfter(List<Move> moves) {
        return moves.isEmpty() ? FIRST : moves.get(moves.size() - 1).to();
    }
}

package io.kestrel.platform.real.cores;

import java.util.List;
import java.util.Optional;

/**
 * Which of a host's cores a node's threads use under load. Every node works out the same division by itself.
 *
 * @param leader one core for the loop that leads this node's group, or none if the node is no replica
 * @param others for all other threads of all nodes. It leaves out the last core, which tends to get the interrupts of a disk with one queue
 * @param warming those of the others on which a late replica compiles and warms up
 */
record Seats(List<Integer> leader, List<Integer> others, List<Integer> warming) {
    private static final int WARMING_CORES = 2;

    /**
     * Nothing if the others would be left with under three quarters of the host.
     *
     * @param groups those that have a replica on the host
     */
    static Optional<Seats> divide(List<Integer> cores, List<String> groups, String ownGroup) {
        if (groups.isEmpty() || 4 * (groups.size() + 1) > cores.size()) {
            return Optional.empty();
        }
        int last = cores.size() - 1;
        return Optional.of(new Seats(
                groups.contains(ownGroup) ? List.of(cores.get(groups.indexOf(ownGroup))) : List.of(),
                cores.subList(groups.size(), last),
                cores.subList(last - WARMING_CORES, last)));
    }
}

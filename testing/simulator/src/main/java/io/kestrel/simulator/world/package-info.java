/** Hosts, processes, a network and disks that run on one thread from one seed. It knows nothing of the exchange. */
@NullMarked
package io.kestrel.simulator.world;

import org.jspecify.annotations.NullMarked;

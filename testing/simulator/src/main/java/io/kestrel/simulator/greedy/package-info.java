/** Clients that take all they can get and keep to no manual. They run on any platform, so drills use them too. */
@NullMarked
package io.kestrel.simulator.greedy;

import org.jspecify.annotations.NullMarked;

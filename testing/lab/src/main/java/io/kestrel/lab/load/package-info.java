/** Plays a tape through the gateways as real clients, and records what comes back. */
@NullMarked
package io.kestrel.lab.load;

import org.jspecify.annotations.NullMarked;

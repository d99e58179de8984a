/** The promises, as checks on what crosses the wire and what clients receive. */
@NullMarked
package io.kestrel.simulator.check;

import org.jspecify.annotations.NullMarked;

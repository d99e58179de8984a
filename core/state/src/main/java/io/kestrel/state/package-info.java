/** Flat memory for state machines, with snapshots that do not pause them. */
@NullMarked
package io.kestrel.state;

import org.jspecify.annotations.NullMarked;

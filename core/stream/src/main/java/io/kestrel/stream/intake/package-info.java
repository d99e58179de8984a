/** Copies results from the bus, or from matching while the bus is late, into order management's log. */
@NullMarked
package io.kestrel.stream.intake;

import org.jspecify.annotations.NullMarked;
